package ledger

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

const lifetime = 12 * time.Hour

func newQueueingRig(t testkit.T) *rig {
	r := newRig(t, 1<<30)
	r.options.QueueLifetime = lifetime
	r.failOver()
	return r
}

func (r *rig) dating() Dating {
	view := r.volume.View()
	defer view.Close()
	return testkit.Must(ReadDating(view))
}

// work runs a new key every hour.
func (r *rig) work(hours int) {
	for range hours {
		r.pass(time.Hour)
		r.must(r.Put(Key{Text: fmt.Sprint(r.head.Version())}, Record{State: AnswerGone}))
		r.commit()
	}
}

// snapshot returns what takes the ledger back to its committed state.
func (r *rig) snapshot() (restore func()) {
	view, files := r.volume.View(), map[string][]byte{}
	defer view.Close()
	for _, entry := range testkit.Must(view.ReadDir(volume.SystemInode, "", 0)) {
		files[entry.Name] = testkit.Must(directory{view}.readAll(entry.Name, 1<<30))
	}
	return func() {
		r.volume = testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{}))
		r.failOver()
		for name, data := range files {
			r.must(r.dir.replace(name, data))
		}
		r.commit()
		r.failOver()
	}
}

// The ledger goes back to any snapshot and is not told. Retries carry any stamp that it has ever given out.
func TestNoDateOfAnyHistoryCoversAForgottenKey(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		type run struct {
			key Key
			at  time.Duration
		}
		r := newQueueingRig(t)
		var now time.Duration
		var runs []run // of the present history
		var restores []func()
		var stamps []exchange.Stamp
		var datedAt []time.Duration
		names := r.drawShortNames()
		r.failOver()
		t.Repeat(map[string]func(*rapid.T){
			"work": func(t *rapid.T) {
				for range rapid.SampledFrom([]int{1, 5, 30}).Draw(t, "hours") {
					now += time.Hour
					r.pass(time.Hour)
					key := Key{Text: now.String()}
					r.must(r.Put(key, Record{State: AnswerGone}))
					r.commit()
					// A queue of disk format 2 has the date.
					d := r.dating()
					stamps = append(stamps, d.Reading().Stamp, exchange.JoinStamp(d.Date(), 0))
					runs, datedAt = append(runs, run{key, now}), append(datedAt, now, now)
				}
			},
			"take a snapshot": func(*rapid.T) {
				restore, kept := r.snapshot(), slices.Clone(runs)
				restores = append(restores, func() { restore(); runs = slices.Clone(kept) })
			},
			"restore": func(t *rapid.T) {
				if len(restores) > 0 {
					rapid.SampledFrom(restores).Draw(t, "snapshot")()
				}
			},
			"finish the upgrade": func(*rapid.T) { names.long = true },
			"fail over":          func(*rapid.T) { r.failOver() },
			"": func(t *rapid.T) {
				for _, last := range slices.Backward(runs) {
					if testkit.Must(r.Lookup(last.key)).State != Absent {
						continue
					}
					for i := 0; i < len(stamps) && datedAt[i] < last.at+r.options.KeepKeys; i++ {
						if covers, _ := r.Covers(stamps[i]); covers {
							t.Fatalf("the key that ran at %v runs again with the stamp %v, of %v", last.at, stamps[i], datedAt[i])
						}
					}
					return
				}
			},
		})
	})
}

// Each hour has a failover. A gateway uses a stamp for as long as it may, and the write then waits for its lifetime.
func TestStampsLastThroughFailoversAndAnUpgrade(t *testing.T) {
	t.Parallel()
	r := newQueueingRig(t)
	names := r.drawShortNames()
	var stamps []exchange.Stamp
	for hour := range 200 {
		if hour == 60 {
			names.long = true
		}
		r.failOver()
		r.work(1)
		d := r.dating()
		stamps = append(stamps, d.Reading().Stamp)
		for _, stamp := range stamps {
			mayWait := d.Age-stamp.Age <= exchange.StampLife(lifetime)+lifetime
			if covers, _ := r.Covers(stamp); mayWait && !covers {
				t.Fatalf("after %d hours a write with the stamp %v has expired", hour, stamp)
			}
		}
		_, _, err := r.dir.stat(longNamesFile)
		if long := d.Reading().HasLongName(); long != (err == nil) || long && hour < 60 || !long && hour > 61 {
			t.Fatalf("after %d hours the stamp is %v, and the file of long names gives %v", hour, d.Reading(), err)
		}
		if len(d.milestones) > maxMilestones || d.Reading().Lag > ageStep(lifetime) {
			t.Fatalf("after %d hours there are %d milestones, and the last lags by %v", hour, len(d.milestones), d.Reading().Lag)
		}
	}
}

func TestAStampWithOnlyAMilestonesLastDigitsIsOfAnotherHistory(t *testing.T) {
	t.Parallel()
	r := newQueueingRig(t)
	r.work(100)
	own := r.dating().Reading().Stamp
	for _, name := range []uint64{own.Name + exchange.ShortNames, own.Name % exchange.ShortNames} {
		if covers, _ := r.Covers(exchange.Stamp{Age: own.Age, Name: name}); covers {
			t.Errorf("the name %d passes for %d", name, own.Name)
		}
	}
}

// A restored backup has no milestones until its first Tick.
func TestALedgerWithoutMilestonesTakesNoStampForMoreThanItsAge(t *testing.T) {
	t.Parallel()
	r := newQueueingRig(t)
	r.work(100)
	r.must(Rebase(r.head))
	r.commit()
	r.failOver()
	own, ahead := r.dating().Reading().Stamp, exchange.Stamp{Age: 1000 * time.Hour, Name: 7}
	if covers, _ := r.Covers(own); !covers {
		t.Error("its own stamp does not count")
	}
	r.work(70)
	if covers, _ := r.Covers(ahead); covers {
		t.Error("a stamp of a lost history covers keys that have been forgotten")
	}
}

func TestABackupsLedgerHasNoMilestones(t *testing.T) {
	t.Parallel()
	r := newQueueingRig(t)
	r.work(5)
	r.must(RemoveMilestones(r.head))
	r.must(Rebase(r.head))
}

// A node from before milestones leaves them in the backups that it serves.
func TestABackupThatHasMilestonesCanBeRestored(t *testing.T) {
	t.Parallel()
	r := newQueueingRig(t)
	r.work(5)
	r.must(Rebase(r.head))
	r.commit()
	var left milestones
	r.must(left.load(r.dir))
	if len(left) > 0 {
		t.Errorf("the restored ledger has the milestones %v", left)
	}
}

func TestALedgerWhoseLastMilestoneIsTooOldAsksForATick(t *testing.T) {
	t.Parallel()
	for name, outlive := range map[string]func(*rig){
		"a deploy has added a queued route": func(r *rig) {
			r.options.QueueLifetime = 0
			r.failOver()
			r.work(20)
			r.options.QueueLifetime = lifetime
		},
		"an old primary kept no milestones": func(r *rig) {
			stale := testkit.Must(r.dir.readAll(datesFile, 1<<30))
			r.work(70)
			r.must(r.dir.replace(datesFile, stale))
			r.commit()
		},
	} {
		r := newQueueingRig(t)
		r.drawShortNames()
		r.failOver()
		r.work(5)
		outlive(r)
		r.failOver()
		if r.NeedsMilestone() {
			r.pass(time.Second)
		}
		r.commit()
		reading := r.dating().Reading()
		if covers, _ := r.Covers(reading.Stamp); !covers || reading.Lag > time.Second || r.NeedsMilestone() {
			t.Errorf("%s: the reading %v is covered: %v", name, reading, covers)
		}
	}
}

// shortNames gives milestones the names of disk format 2, until long is set.
type shortNames struct {
	random io.Reader
	long   bool
}

func (s *shortNames) Read(name []byte) (int, error) {
	n, err := io.ReadFull(s.random, name)
	if !s.long && n == 8 {
		binary.LittleEndian.PutUint64(name, 1+binary.LittleEndian.Uint64(name)%(exchange.ShortNames-1))
	}
	return n, err
}

func (r *rig) drawShortNames() *shortNames {
	names := &shortNames{random: r.options.Random}
	r.options.Random = names
	return names
}
