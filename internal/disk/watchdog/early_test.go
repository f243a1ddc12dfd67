package watchdog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

// earlyScene is an [Early] beside a request that waits for as long as the test lasts, unless it is ended.
type earlyScene struct {
	probes          *slowDisk
	files           disk.FS
	stuck           stalledFiles
	endRequest      func()
	othersAreSlow   atomic.Bool
	hung            atomic.Bool
	withdrawals     atomic.Int64
	calls, requests Calls
}

func withEarly(t *testing.T, test func(t *testing.T, s *earlyScene)) {
	testkit.Bubble(t, func(t *testing.T) {
		s := &earlyScene{probes: &slowDisk{FS: crashdisk.New(1)}}
		s.stuck = stalledFiles{FS: crashdisk.New(1), name: "stuck", call: "read", stall: 5 * time.Second}
		s.files = s.calls.Watch(&s.stuck)
		early := &Early{
			FS: s.probes, Path: "probe", Timeout: 10 * time.Second, Calls: &s.calls, Requests: &s.requests,
			OthersCanServe: func(context.Context) bool { return !s.othersAreSlow.Load() },
			OnChange: func(hung bool) {
				s.hung.Store(hung)
				if hung {
					s.withdrawals.Add(1)
				}
			},
		}
		defer time.Sleep(time.Minute) // for a probe to end
		defer testkit.Run(t, early.Run)()
		time.Sleep(1010 * time.Millisecond)
		s.endRequest = s.requests.Begin()
		test(t, s)
	})
}

func (s *earlyScene) write(bytes int) {
	f := testkit.Must(s.files.Create("log"))
	testkit.Must(f.WriteAt(make([]byte, bytes), 0))
	_ = f.Sync()
}

func (s *earlyScene) readStuckFile() {
	_, _ = testkit.Must(s.files.Create("stuck")).ReadAt(make([]byte, 1), 0)
}

func TestAHangIsFoundEarlyWhileARequestWaits(t *testing.T) {
	for name, hang := range map[string]func(*earlyScene){
		"the disk": func(s *earlyScene) { s.probes.delay.Store(int64(5 * time.Second)) },
		"one file": func(s *earlyScene) { go s.readStuckFile() },
	} {
		t.Run(name, func(t *testing.T) {
			withEarly(t, func(t *testing.T, s *earlyScene) {
				hang(s)
				time.Sleep(2300 * time.Millisecond)
				if !s.hung.Load() {
					t.Fatal("the disk does not count as hung")
				}
				time.Sleep(4 * time.Second)
				if s.hung.Load() {
					t.Fatal("the stall is over, and the disk still counts as hung")
				}
				for range 50 {
					hang(s)
					time.Sleep(10 * time.Second)
				}
				if s.withdrawals.Load() != 1 {
					t.Errorf("a disk that keeps stalling has withdrawn its node %d times", s.withdrawals.Load())
				}
			})
		})
	}
}

func TestAHangIsFoundEarlyThoughTheDiskHasStalledBefore(t *testing.T) {
	if testkit.KnownBug(t, "hang 2 is not found early") {
		return
	}
	withEarly(t, func(t *testing.T, s *earlyScene) {
		for i, stall := range []time.Duration{5 * time.Second, 30 * time.Second} {
			s.probes.delay.Store(int64(stall))
			time.Sleep(5 * time.Second)
			if s.withdrawals.Load() <= int64(i) {
				t.Errorf("hang %d is not found early", i+1)
			}
			s.probes.delay.Store(0)
			time.Sleep(time.Minute)
		}
	})
}

func TestNoEarlyVerdictOnADiskThatMayOnlyBeSlowOrWhereItWouldNotHelp(t *testing.T) {
	const stall = 3 * time.Second
	for name, test := range map[string]struct {
		probe     time.Duration
		meanwhile func(*earlyScene)
	}{
		"no request waits":        {stall, func(s *earlyScene) { s.endRequest() }},
		"others' disks stall too": {stall, func(s *earlyScene) { s.othersAreSlow.Store(true) }},
		"each write takes 1 s":    {time.Second, (*earlyScene).readStuckFile},
		"it has much to write":    {stall, func(s *earlyScene) { s.write(96 << 20) }},
		"other writes still end": {stall, func(s *earlyScene) {
			for range 10 {
				s.write(1)
				time.Sleep(time.Second)
			}
		}},
		"it has stalled beside others": {stall, func(s *earlyScene) {
			s.othersAreSlow.Store(true)
			time.Sleep(2 * stall)
			s.othersAreSlow.Store(false)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withEarly(t, func(t *testing.T, s *earlyScene) {
				s.probes.delay.Store(int64(test.probe))
				test.meanwhile(s)
				time.Sleep(time.Minute)
				if s.withdrawals.Load() > 0 {
					t.Error("the disk has counted as hung")
				}
			})
		})
	}
}
