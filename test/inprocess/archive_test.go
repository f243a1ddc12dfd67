package inprocess

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// flakyStore refuses the uploads of the objects whose names contain a string.
type flakyStore struct {
	backup.Store
	refused atomic.Pointer[string]
}

func (s *flakyStore) Put(ctx context.Context, name string, content []byte) error {
	return s.Save(ctx, name, func(w io.Writer) error { _, err := w.Write(content); return err })
}

func (s *flakyStore) Save(ctx context.Context, name string, write func(io.Writer) error) error {
	if part := s.refused.Load(); part != nil && strings.Contains(name, *part) {
		return errors.New("the store is down")
	}
	return s.Store.Save(ctx, name, write)
}

// newArchivingCluster has three sites.
func newArchivingCluster(t *testing.T) (*cluster, *flakyStore) {
	c, store := newCluster(t, 1, 3), &flakyStore{Store: backup.Directory(t.TempDir())}
	for _, m := range c.machines {
		m.stop()
		<-m.stopped
		m.archives = &archive.Stores{Cluster: store, Keep: archive.DefaultKeep}
		c.boot(m)
	}
	time.Sleep(5 * time.Second) // for the mesh to connect
	return c, store
}

// expectRestorable waits until the archive has no gap, and then rebuilds the state of a time.
func (c *cluster) expectRestorable(store *flakyStore, at time.Time, want id.Version) {
	c.t.Helper()
	ctx, in := c.t.Context(), archive.Archive{Store: store}
	time.Sleep(3 * time.Minute) // for the longest pause between two tries
	record, _ := c.registry.Service(serviceName)
	survey := testkit.Must(in.Survey(ctx, serviceName))
	testkit.Check(c.t, survey.Judge(ctx, archive.OwnerOf(record), time.Now()))
	if !survey.IsWhole() {
		c.t.Fatalf("the archive has the damage %v, and the gaps %v", survey.Damage, survey.Gaps)
	}
	c.expectRebuilt(store, at, want)
}

func (c *cluster) expectRebuilt(store *flakyStore, at time.Time, want id.Version) {
	c.t.Helper()
	ctx, in := c.t.Context(), archive.Archive{Store: store}
	plan, err := in.Plan(ctx, serviceName, at)
	if err != nil || plan.Version != want {
		c.t.Fatalf("version %d was restored as %d: %v", want, plan.Version, err)
	}
	v := testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{}))
	testkit.Check(c.t, plan.Rebuild(ctx, v, func(int) {}), v.Close())
}

// settledMoment returns the present, and the version that the service has had for a while.
func (c *cluster) settledMoment(at *machine) (time.Time, id.Version) {
	time.Sleep(time.Second)
	record, _ := c.registry.Service(serviceName)
	return time.Now(), testkit.Must(at.operator.CommittedVersion(c.t.Context(), record.ID))
}

func TestAFounderThatLosesPowerBeforeItsBaseIsStoredLeavesNoGap(t *testing.T) {
	t.Parallel()
	for name, refused := range map[string]string{"only the base fails": "_base", "the store is down": "/"} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, store := newArchivingCluster(t)
				store.refused.Store(&refused)
				c.create(specWith("never", ""))
				c.book(c.machines[1], "first")
				then, version := c.settledMoment(c.machines[1])
				c.book(c.machines[1], "second")
				c.powerOff(c.machines[0])
				c.book(c.machines[1], "third")
				store.refused.Store(nil)
				c.expectRestorable(store, then, version)
			})
		})
	}
}

func TestAnOutageAsARestoreStopsTheServiceLeavesNoGap(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, store := newArchivingCluster(t)
		u := newUndoingIn(t, c)
		time.Sleep(time.Minute)
		store.refused.Store(new("/"))
		u.book(c.machines[0], "unarchived")
		_, last := c.settledMoment(c.machines[0])
		testkit.Check(t, <-u.begin(t.Context()))

		nodes, purger := catalog.Names(c.registry.Nodes()), c.machines[0].purger
		var copies []purge.Item
		testkit.Polling{Every: time.Second, For: patience}.Await(t, "the old copies to be set aside", func() bool {
			copies = purger.List(t.Context(), nodes, serviceName).Items
			return len(copies) == len(nodes)
		})
		if report := purger.Erase(t.Context(), copies); len(report.Failures) < 2 {
			t.Fatalf("the last copies of a write were purged: %+v", report)
		}
		copies[0].Force = true
		if report := purger.Erase(t.Context(), copies[:1]); len(report.Failures) > 0 {
			t.Fatalf("a forced purge: %+v", report)
		}
		c.powerOff(c.machines[1])
		c.boot(c.machines[1])

		store.refused.Store(nil)
		c.expectRestorable(store, u.record().EndingOf(u.Old).StoppedBy(), last)
		if report := purger.Erase(t.Context(), copies); len(report.Failures) > 0 {
			t.Errorf("once the archive is whole: %+v", report)
		}
	})
}

func TestAPrimarysWrongClockGivesNoOtherMomentsState(t *testing.T) {
	for _, clockError := range []time.Duration{time.Minute, -time.Minute, 24 * time.Hour} {
		t.Run(clockError.String(), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c, store := newArchivingCluster(t)
				c.create(specWith("never", ""))
				c.book(c.machines[0], "first")
				c.machines[0].clockError.Store(int64(clockError))
				c.book(c.machines[0], "second")
				then, version := c.settledMoment(c.machines[0])
				time.Sleep(time.Second)
				c.book(c.machines[0], "third")
				c.expectRestorable(store, then, version)
			})
		})
	}
}

func TestADiskThatStillTakesWritesKeepsLogForTheArchive(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, store := newArchivingCluster(t)
		for _, m := range c.machines {
			m.disk.SetCapacity(m.disk.Used() + 450<<20)
		}
		c.create(specWith("never", ""))
		c.book(c.machines[0], "first")
		time.Sleep(time.Minute)
		store.refused.Store(new("/"))
		c.book(c.machines[0], "second")
		then, version := c.settledMoment(c.machines[0])
		for i := range 200 { // The copy is checkpointed meanwhile.
			time.Sleep(time.Second)
			c.book(c.machines[0], fmt.Sprint(i))
		}
		store.refused.Store(nil)
		c.expectRestorable(store, then, version)
	})
}

func TestAFounderThatLosesPowerAfterARecoveryLeavesNoGapInTheNewHistory(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, store := newArchivingCluster(t)
		c.create(specWith("never", ""))
		founder := c.awaitRedundant()
		c.book(founder, "first")
		time.Sleep(time.Minute)
		store.refused.Store(new("_base"))
		for _, m := range c.machines[1:] {
			c.emptyDisk(m, testkit.NewRand(t))
		}
		time.Sleep(30 * time.Second)
		testkit.Check(t, c.recoverNow(founder))
		c.awaitRedundant()
		c.book(c.machines[1], "second")
		then, version := c.settledMoment(c.machines[1])
		c.book(c.machines[1], "third")
		c.powerOff(founder)
		c.book(c.machines[1], "fourth")
		store.refused.Store(nil)
		time.Sleep(3 * time.Minute)
		c.expectRebuilt(store, then, version)
	})
}

func TestAWrongClockAtADeployDelaysNoJob(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.machines[0].clockError.Store(int64(24 * time.Hour))
		time.Sleep(time.Minute)
		expectARun := func() {
			t.Helper()
			since := time.Now()
			time.Sleep(3 * time.Minute)
			last := c.lastRun(c.machines[0])
			if last == nil || last.Time.Before(since) || last.Time.After(time.Now()) {
				t.Errorf("at %v the last run is %+v", time.Now(), last)
			}
		}
		c.create(specWith("never", "schedule: [{cron: '* * * * *', command: [tidy]}]\n"))
		expectARun()
		next := specWith("never", "schedule: [{cron: '*/2 * * * *', command: [tidy]}]\n")
		testkit.Must(c.roll(requestFor("1s", next, startEnv)))
		expectARun()
	})
}

func TestADeletionFirstHasTheReplacedCopiesArchived(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, store := newArchivingCluster(t)
		u := newUndoingIn(t, c)
		time.Sleep(time.Minute)
		store.refused.Store(new("/"))
		u.book(c.machines[0], "unarchived")
		_, last := c.settledMoment(c.machines[0])
		testkit.Check(t, <-u.begin(t.Context()))

		nodes, purger := catalog.Names(c.registry.Nodes()), c.machines[0].purger
		owing, _ := purger.Secure(t.Context(), nodes, u.record().ID)
		if len(owing) < 2 {
			t.Fatalf("only %v would hold up a deletion", owing)
		}
		time.Sleep(10 * time.Minute) // The nodes' own tries are now far apart.
		store.refused.Store(nil)
		owing, silent := purger.Secure(t.Context(), nodes, u.record().ID)
		if len(owing)+len(silent) > 0 {
			t.Fatalf("once the store works: %v %v", owing, silent)
		}
		c.expectRebuilt(store, u.record().EndingOf(u.Old).StoppedBy(), last)
	})
}
