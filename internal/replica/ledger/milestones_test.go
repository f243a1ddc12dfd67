package ledger

import (
	"fmt"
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

// The ledger goes back to any snapshot and is not told. Gateways date retries by any age that it has ever given out.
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
		var dates, datedAt []time.Duration
		t.Repeat(map[string]func(*rapid.T){
			"work": func(t *rapid.T) {
				for range rapid.SampledFrom([]int{1, 5, 30}).Draw(t, "hours") {
					now += time.Hour
					r.pass(time.Hour)
					key := Key{Text: now.String()}
					r.must(r.Put(key, Record{State: AnswerGone}))
					r.commit()
					runs, dates, datedAt = append(runs, run{key, now}), append(dates, r.dating().Date), append(datedAt, now)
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
			"hear of a date": func(t *rapid.T) {
				if len(dates) > 0 {
					r.Reach(rapid.SampledFrom(dates).Draw(t, "date"))
				}
			},
			"fail over": func(*rapid.T) { r.failOver() },
			"": func(t *rapid.T) {
				for _, last := range slices.Backward(runs) {
					if testkit.Must(r.Lookup(last.key)).State != Absent {
						continue
					}
					for i := 0; i < len(dates) && datedAt[i] < last.at+r.options.KeepKeys; i++ {
						for _, date := range []time.Duration{dates[i], exchange.OnlyByName(dates[i])} {
							if covers, _ := r.Covers(date); covers {
								t.Fatalf("the key that ran at %v runs again with the date %v, of %v", last.at, date, datedAt[i])
							}
						}
					}
					return
				}
			},
		})
	})
}

// Each hour has a failover.
func TestDatesLastThroughFailovers(t *testing.T) {
	t.Parallel()
	r := newQueueingRig(t)
	var published []time.Duration
	var known time.Duration
	for hour := range 200 {
		r.failOver()
		r.work(1)
		d := r.dating()
		if d.Outdates(known, AgeStep(lifetime)) {
			known = d.Date
		}
		published = append(published, known)
		waited := published[max(hour-10, 0)]
		covers, age := r.Covers(waited)
		byClock, _ := r.Covers(exchange.NamedLike(age-lifetime+time.Second, age))
		byName, _ := r.Covers(exchange.OnlyByName(waited))
		if !covers || !byClock || waited > 0 && !byName {
			t.Fatalf("after %d hours a write is covered by its date: %v, by a clock: %v, by its name: %v", hour, covers, byClock, byName)
		}
		if len(d.milestones) == 0 || len(d.milestones) > maxMilestones {
			t.Fatalf("after %d hours there are %d milestones", hour, len(d.milestones))
		}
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
	if left := r.dating().milestones; len(left) > 0 {
		t.Errorf("the restored ledger has the milestones %v", left)
	}
}

// Only queued writes come, so the ledger has no Tick unless one runs or it asks for one.
func TestALedgerThatHasOutlivedItsMilestonesTakesQueuedWritesAgain(t *testing.T) {
	t.Parallel()
	r := newQueueingRig(t)
	r.work(5)
	stale := testkit.Must(r.dir.readAll(milestonesName, 1<<30))
	r.work(60)
	r.must(r.dir.replace(milestonesName, stale)) // as a primary from before milestones left it
	r.commit()
	r.failOver()
	_, refusal := r.Covers(0)
	if r.Lags() {
		r.pass(time.Second)
	}
	r.commit()
	byClock, _ := r.Covers(exchange.NamedLike(refusal-time.Minute, refusal))
	if published, _ := r.Covers(r.dating().Date); !byClock || !published || r.Lags() {
		t.Errorf("a new write is covered by a clock: %v, by the ledger's own date: %v; the ledger lags: %v", byClock, published, r.Lags())
	}
}
