package e2e_test

import (
	"path/filepath"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// A client that is told to use a new key runs the write again.
func TestARetryThatHasPickedUpACookieIsNotToldToUseANewKey(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	s.Expect("200", "paris-1", "POST /order?name=a", "", "Idempotency-Key", "first", "Cookie", "login=alice")
	retry := s.Send("rome-1", "POST /order?name=a", "", "Idempotency-Key", "first", "Cookie", "login=alice; _ga=1")
	if retry.Outcome() == "422 key-reused" {
		s.Expect("200", "rome-1", "POST /order?name=a", "", "Idempotency-Key", "second", "Cookie", "login=alice; _ga=1")
	}
	if count := tillCount(s, "paris-1", "a"); count != 1 {
		t.Errorf("the order was made %d times, after its retry was told: %s", count, retry.Body)
	}
}

// docs/backups.md: "A retry of a write that is in the backup gets its saved response".
func TestARestoreKnowsARetryFromBeforeTheCallerChanged(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(errandSpec(), "--primary", "london")
	write := func() rig.Answer {
		return s.Send("london-1", "POST /noise/1", "", "Idempotency-Key", "order-1", "Cookie", "login=alice")
	}
	write()
	c.Deploy(errandSpec().With(rig.Spec{"idempotency": map[string]any{"caller": []string{"cookie:login"}}}))
	if got := write(); got.Status != 200 {
		t.Fatalf("before the backup, a retry got %s", got.Outcome())
	}
	path := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", s.Name, path)
	c.Run("delete", s.Name, "--yes")
	c.Run("restore", path, "--primary", "london")
	if got := write(); got.Status != 200 {
		t.Errorf("after the restore, a retry got %s: %s", got.Outcome(), got.Body)
	}
}

// A key is bound to its host if the service has several, and a restore under another name leaves them all behind.
func TestARestoreUnderAnotherNameKnowsARetry(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(errandSpec().With(rig.Spec{"hosts": []string{"errands.example"}}), "--primary", "london")
	write := func(host, key, request string) rig.Answer {
		return (&rig.Service{Cluster: c, Name: host}).Send("london-1", request, "", "Idempotency-Key", key)
	}
	hosts := []string{s.Name, "errands.example"}
	for _, host := range hosts {
		if got := write(host, host, "POST /noise/1"); got.Status != 200 {
			t.Fatalf("a write at %s got %s", host, got.Outcome())
		}
	}
	for _, names := range [][2]string{{s.Name, "second"}, {"second", "third"}} {
		path := filepath.Join(t.TempDir(), "backup")
		c.Run("backup", names[0], path)
		c.Run("restore", path, "--name", names[1], "--live", "--primary", "london")
		c.Deploy(errandSpec().With(rig.Spec{"name": names[1]}).WithEnv("RELEASE", "2"))
		for _, host := range hosts {
			if got := write(names[1], host, "POST /noise/1"); got.Header.Get("Idempotent-Replayed") != "true" {
				t.Errorf("at %s, the retry of a write to %s got %s", names[1], host, got.Outcome())
			}
			if got := write(names[1], host, "POST /noise/2"); got.Status != 422 {
				t.Errorf("at %s, another request with that key got %s", names[1], got.Outcome())
			}
		}
	}
}
