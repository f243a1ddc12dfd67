package e2e_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// These are the controls: Driftwell knows that such work is under way.
func TestAReaderShowsNoHalfOfWorkThatDriftwellCanSee(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec())
	for _, how := range []string{"", "chunks", "locked-job", "dying"} {
		purseStaysWhole(s, func() { s.Send("london-1", "POST /move?pause=2s&how="+how, "") })
	}
	purseStaysWhole(s, func() { s.Cluster.Run("move", s.Name, "--primary", "newyork") })
}

func TestAReaderShowsNoHalfOfAWriteThatIsAnsweredWithEvents(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec())
	purseStaysWhole(s, func() { s.Expect("200", "london-1", "POST /move?pause=2s&how=events", "") })
}

func TestAReaderShowsNoHalfOfAWriteWhoseServerDiedBehindASupervisor(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec().With(rig.Spec{"command": []string{"/purse", "supervised"}}))
	purseStaysWhole(s, func() { s.Expect("502", "london-1", "POST /move?how=dying", "") })
}

// The job's lock goes with its process, and no write is there to fail.
func TestAReaderShowsNoHalfOfALockedJobWhoseServerDiedBehindASupervisor(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec().With(rig.Spec{"command": []string{"/purse", "supervised"}}))
	purseStaysWhole(s, func() { s.Expect("200", "london-1", "POST /move?pause=2s&how=dying-job", "") })
}

// The write succeeds, and the worker's lock comes and goes while it runs.
func TestAReaderShowsNoHalfOfALockedJobThatDiesDuringAWrite(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec())
	purseStaysWhole(s, func() { s.Expect("200", "london-1", "POST /move?pause=2s&how=dying-worker", "") })
}

// The process that took the lock lives, and lets go of it properly.
func TestAReaderShowsNoHalfOfAWorkerThatDiedUnderItsParentsLock(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec())
	purseStaysWhole(s, func() { s.Expect("200", "london-1", "POST /move?pause=2s&how=dying-heir", "") })
}

// With `health`, that is asked after any write. Without it, only the kernel's count of exits tells.
func TestAReaderShowsNoHalfOfAWorkerThatOnlyItsExitGivesAway(t *testing.T) {
	t.Parallel()
	declared := purseSpec()
	delete(declared, "health")
	s := purseDeploy(t, declared)
	purseStaysWhole(s, func() { s.Expect("200", "london-1", "POST /move?pause=2s&how=dying-heir", "") })
}

// The write succeeds, its lock is let go and no process ends. Only `health` tells.
func TestAReaderShowsNoHalfOfWorkThatOnlyHealthGivesAway(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec())
	purseStaysWhole(s, func() { s.Expect("200", "london-1", "POST /move?pause=2s&how=giving-up", "") })
}

// `health` waits for the repair and then succeeds, while the repair is still in the kernel's cache.
func TestAReaderShowsNoHalfThatWasMendedInTheCacheWhileHealthWaited(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"mending-in-place", "mending-mapped"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s := purseDeploy(t, purseSpec().With(rig.Spec{"health": "/patient-healthz"}))
			purseStaysWhole(s, func() { s.Expect("200", "london-1", "POST /move?pause=500ms&how="+how, "") })
		})
	}
}

func TestAReaderShowsNoHalfOfAWriteWhoseConnectionTheAppDropped(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec())
	purseStaysWhole(s, func() {
		if answer := s.Send("london-1", "POST /move?pause=2s&how=dropping", ""); answer.Status != 409 {
			t.Errorf("the dropped write got %s", answer.Outcome())
		}
	})
}

// No request runs and nothing fails. The new primary is not healthy yet, and so would show nobody its files.
func TestAReaderShowsNoHalfOfANewPrimarysStartUp(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec())
	s.Expect("200", "london-1", "POST /move-at-start", "")
	purseStaysWhole(s, func() { s.Cluster.Run("move", s.Name, "--primary", "newyork") })
}

// The job's lock hides it, until the app that holds the lock is gone.
func TestAReaderShowsNoLockedJobThatTheNextPrimaryRollsBack(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec().WithEnv("SLOW_RECOVERY", "1"))
	purseStaysWhole(s, func() {
		s.Expect("200", "london-1", "POST /move?pause=1m&how=locked-job", "")
		time.Sleep(300 * time.Millisecond)
		s.Cluster.Run("move", s.Name, "--primary", "newyork")
	})
}

func TestAReaderShowsNoHalfOfAStopThatOutlastedItsGrace(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec().With(rig.Spec{"stop_grace": "1s"}).WithEnv("MOVE_AT_STOP", "1", "SLOW_RECOVERY", "1"))
	purseStaysWhole(s, func() { s.Cluster.Run("move", s.Name, "--primary", "newyork") })
}

// The command's own request to the app goes on without it.
func TestAReaderShowsNoHalfOfACommandThatWasKilled(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec())
	purseStaysWhole(s, func() {
		command := s.Cluster.Command(t.Context(), "exec", s.Name, "--", "/purse", "ask")
		out, err := command.StdoutPipe()
		s.Cluster.Must(err)
		s.Cluster.Must(command.Start())
		_, err = bufio.NewReader(out).ReadString('\n')
		s.Cluster.Must(errors.Join(err, command.Process.Kill()))
		_ = command.Wait() // it was killed
	})
}

// A running service cannot tell this job from two that are each finished. So `driftwell check` must not recommend a reader that shows it.
func TestAReaderShowsNoHalfOfAJobThatHoldsNoLock(t *testing.T) {
	t.Parallel()
	c := &rig.Cluster{T: t}
	binary, err := rig.Binary()
	c.Must(err)
	samples := filepath.Join(t.TempDir(), "requests.yaml")
	c.Must(os.WriteFile(samples, []byte("- {request: 'POST /move?pause=20ms'}\n- {request: GET /coins}\n"), 0o600))
	out, _ := exec.CommandContext(t.Context(), binary, "check", c.WriteSpec(purseSpec()), "--requests", samples, "--json").Output()
	var report struct {
		Readers string `json:"recommended_readers"`
	}
	c.Must(json.Unmarshal(out, &report))
	t.Logf("it recommends `readers: %s`", report.Readers)
	if report.Readers == "none" {
		return
	}
	s := purseDeploy(t, purseSpec().With(rig.Spec{"readers": report.Readers}))
	purseStaysWhole(s, func() { s.Expect("200", "london-1", "POST /move?pause=2s&how=job", "") })
}

// The tenant has not asked `driftwell check`. The job begins while nothing else runs, which gives it away.
func TestLiveReadersGiveWayToAJobThatHoldsNoLock(t *testing.T) {
	t.Parallel()
	s := purseDeploy(t, purseSpec())
	job := func() { s.Expect("200", "london-1", "POST /move?pause=2s&how=later-job", "") }
	purseStaysWhole(s, job)
	s.Cluster.Run("move", s.Name, "--primary", "newyork")
	s.Await("a warning", func(seen status.Service) bool {
		return strings.Contains(strings.Join(seen.Warnings, " "), "no write running")
	})
}

// From outside, this is a write that changes some files, and later a job that changes others. Each might be whole.
func TestAJobThatBeginsDuringAWriteMisleadsALiveReaderButNoSnapshot(t *testing.T) {
	t.Parallel()
	for readers, misled := range map[string]bool{"live": true, "snapshot": false} {
		t.Run(readers, func(t *testing.T) {
			t.Parallel()
			s := purseDeploy(t, purseSpec().With(rig.Spec{"readers": readers}))
			answers, wrong, first := watchPurse(s, func() {
				token := s.Expect("200", "london-1", "POST /move?pause=20s&how=begun-job", "").Header.Get(tokenHeader)
				s.Send(purseFar, "GET /coins", "", tokenHeader, token)
			})
			if answers == 0 || (wrong > 0) != misled {
				t.Errorf("%d of %d answers showed half of a move, the first %s", wrong, answers, first)
			}
		})
	}
}

// What a write leaves in the cache, and what a read does to a lock or to SQLite's index, must not be taken for a job.
func TestAppsWithNoJobKeepTheirLiveReaders(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	for _, spec := range []rig.Spec{rig.Quaystall(), rig.Hostile("journal"), rig.Hostile("mmap"), rig.Hostile("renames")} {
		s := deployEverywhere(c, spec.With(rig.Spec{"readers": "live"}))
		clients := s.Load(load.Config{Rate: 200, Mix: load.Mix{Writes: 0.3, ReadAfterWrite: 0.3, Hops: 0.2}})
		clients.Writes(60)
		c.Run("move", s.Name, "--primary", "newyork")
		clients.Writes(60)
		clients.Check(check.Options{})
		for _, e := range c.Events(s.Name) {
			if strings.Contains(e.Message, "no write running") {
				t.Errorf("%s: %s", s.Name, e.Message)
			}
		}
	}
}
