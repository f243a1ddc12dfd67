package inprocess

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/testkit"
)

const noPrimaryAfterACleanRestart = "there is no primary after a clean restart"

// stall holds up the syncs of files whose paths have a suffix.
type stall struct {
	suffix string
	until  time.Time
}

type stallingDisk struct {
	disk.FS
	stall *atomic.Pointer[stall]
}

type stallingFile struct {
	disk.File
	path  string
	stall *atomic.Pointer[stall]
}

func (d stallingDisk) wrap(path string, open func(string) (disk.File, error)) (disk.File, error) {
	file, err := open(path)
	// A volume syncs under a lock, and time would stand still while anything waited for that.
	if err != nil || strings.HasPrefix(path, "services") {
		return file, err
	}
	return stallingFile{file, path, d.stall}, nil
}

func (d stallingDisk) Open(path string) (disk.File, error)   { return d.wrap(path, d.FS.Open) }
func (d stallingDisk) Create(path string) (disk.File, error) { return d.wrap(path, d.FS.Create) }

func (f stallingFile) Sync() error {
	if s := f.stall.Load(); s != nil && strings.HasSuffix(f.path, s.suffix) {
		time.Sleep(time.Until(s.until))
	}
	return f.File.Sync()
}

// survivors are the two members of a service whose third site is down for good.
type survivors struct {
	*cluster
	primary, backup *machine
	// stall is that of the primary's disk.
	stall atomic.Pointer[stall]
}

// restartASurvivor has stop leave the backup stopped, with every fault ended. It then starts the backup, and demands a primary.
func restartASurvivor(t *testing.T, stop func(*survivors)) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		s := &survivors{cluster: c, primary: c.machines[0], backup: c.machines[1]}
		s.primary.wrap = func(files disk.FS) disk.FS { return stallingDisk{files, &s.stall} }
		c.powerOff(s.primary)
		c.boot(s.primary)
		time.Sleep(10 * time.Second)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		c.powerOff(c.machines[2])
		c.book(s.primary, "saved")
		time.Sleep(10 * time.Second)
		stop(s)
		time.Sleep(30 * time.Second)
		c.boot(s.backup)
		time.Sleep(2 * time.Minute)
		if now := testkit.Must(s.primary.operator.Status(t.Context(), serviceName)); now.Primary.Node == "" {
			t.Fatalf("%s: %s", noPrimaryAfterACleanRestart, now.Problem)
		}
		c.book(s.primary, "later")
	})
}

func (s *survivors) stopBackup() {
	s.backup.stop()
	<-s.backup.stopped
}

func TestACleanStopWaitsForAStalledDiskWhileOneSiteIsDown(t *testing.T) {
	restartASurvivor(t, func(s *survivors) {
		s.stall.Store(&stall{until: time.Now().Add(5 * time.Second)})
		s.stopBackup()
	})
}

// Only the log stalls, so no look at the disk beforehand would show it.
func TestACleanStopOutlivesAStallThatBeginsWithinItWhileOneSiteIsDown(t *testing.T) {
	restartASurvivor(t, func(s *survivors) {
		s.stall.Store(&stall{suffix: ".wal", until: time.Now().Add(5 * time.Second)})
		s.stopBackup()
	})
}

func TestACleanStopOutlivesABrokenLinkWhileOneSiteIsDown(t *testing.T) {
	restartASurvivor(t, func(s *survivors) {
		s.isolate(s.backup, true)
		time.Sleep(10 * time.Second)
		s.stopBackup()
		s.isolate(s.backup, false)
	})
}

func TestTwoCleanRestartsInARowSurviveWhileOneSiteIsDown(t *testing.T) {
	restartASurvivor(t, func(s *survivors) {
		s.stopBackup()
		s.isolate(s.backup, true)
		s.boot(s.backup)
		time.Sleep(2 * time.Second)
		s.stopBackup()
		s.isolate(s.backup, false)
	})
}

func TestACleanStopWaitsForABrokenLinkWhileOneSiteIsDown(t *testing.T) {
	restartASurvivor(t, func(s *survivors) {
		s.isolate(s.backup, true)
		time.Sleep(10 * time.Second)
		s.backup.stop()
		time.Sleep(3 * time.Second)
		s.isolate(s.backup, false)
		<-s.backup.stopped
	})
}

func TestTheLastNodesOfAClusterStopAtOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ oneIsLost, together bool }{
		"in turn": {}, "together": {together: true}, "in turn, after a loss": {oneIsLost: true}, "together, after a loss": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				cluster := newCluster(t, 1, 3)
				cluster.create(awakeSpec(""))
				cluster.awaitRedundant()
				up := cluster.machines
				if c.oneIsLost {
					cluster.powerOff(up[2])
					up = up[:2]
					time.Sleep(10 * time.Second)
				}
				began := time.Now()
				for _, m := range up {
					m.stop()
					if !c.together {
						<-m.stopped
					}
				}
				for _, m := range up {
					<-m.stopped
				}
				if took := time.Since(began); took > 5*time.Second {
					t.Errorf("the shutdown took %v", took)
				}
			})
		})
	}
}

func TestARebootNeedsNoOperatorWhileOneSiteIsDown(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		c.powerOff(c.machines[2])
		for _, m := range c.machines[:2] {
			c.book(m, "before the reboot of "+string(m.Name))
			c.shutDown(m)
			c.boot(m)
			c.book(m, "after the reboot of "+string(m.Name))
		}
	})
}
