package inprocess

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACopyWithNoRoomForANewImageIsNamedAndReplaced(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		declared := specWith("3s", "")
		c.create(declared)
		primary, backup := c.awaitRedundant(), c.machines[1]
		backup.platform.isFullOfImages.Store(true)
		deploy := func() error {
			request := release.Request{ID: rand.Text(), Code: &release.Code{Spec: declared, ImageDigest: "sha256:1"}}
			_, err := primary.operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {})
			return err
		}
		err := deploy()
		if refusal, _ := errors.AsType[release.Refusal](err); !strings.Contains(string(refusal), string(backup.Name)+"]") {
			t.Errorf("the first deploy has ended with: %v", err)
		}
		time.Sleep(3 * time.Minute)
		testkit.Check(t, deploy())
	})
}

func TestACopyIsFitAgainOnceRoomHasBeenMadeForAnImage(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		declared := awakeSpec("")
		c.create(declared)
		primary, backup := c.awaitRedundant(), c.machines[1]
		for _, m := range c.machines[1:] {
			m.disk.SetCapacity(m.disk.Used() + 300<<20)
		}
		backup.platform.isFullOfImages.Store(true)
		request := release.Request{ID: rand.Text(), Code: &release.Code{Spec: declared, ImageDigest: "sha256:1"}}
		if _, err := primary.operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {}); err == nil {
			t.Fatal("the deploy has succeeded")
		}
		expectRedundant := func(want bool) {
			t.Helper()
			time.Sleep(10 * time.Second)
			s, err := primary.operator.Status(t.Context(), serviceName)
			testkit.Check(t, err)
			if s.Redundant != want {
				t.Fatalf("redundant: %v, with the warnings %q", s.Redundant, s.Warnings)
			}
		}
		expectRedundant(false)
		backup.disk.SetCapacity(backup.disk.Used() + 2<<30)
		expectRedundant(true)
	})
}
