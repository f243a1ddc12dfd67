package e2e_test

import (
	"crypto/rand"
	"testing"
	"time"
)

// The backup's disk has room for writes, and none for the new image. The primary and the witness are enough for the deploy.
func TestAServiceThatIsCalledRedundantCanFailOver(t *testing.T) {
	for name, freeMiB := range map[string]int64{"control": 1000, "the backup has no room for the image": 400} {
		t.Run(name, func(t *testing.T) {
			c := opsUp(t)
			s := c.Deploy(opsSpec(nil), "--primary", "london")
			primary, backup, witness := opsRoles(s)
			c.Must(c.FillDisk(t.Context(), backup, freeMiB<<20))
			ballast := make([]byte, 30<<20)
			_, _ = rand.Read(ballast) // never fails
			if _, err := c.Try(deployArgs(c, c.Extended(s.Spec, map[string]string{"ballast": string(ballast)}))...); err != nil {
				return // a refusal is safe
			}
			opsNote(s, witness, "before")
			reported := s.AwaitRedundant()
			c.Must(c.PowerOff(t.Context(), primary))
			began := time.Now()
			back := opsWithin(100*time.Second, func() bool { return s.Send(witness, "GET /notes", "").Status == 200 })
			if took := time.Since(began); took > 20*time.Second {
				t.Errorf("with redundant = %v and the warnings %q, the loss of one node stopped the service for %v (back: %v)\n%s",
					reported.Redundant, reported.Warnings, took.Round(time.Second), back, c.Run("status", s.Name))
			}
		})
	}
}
