package archive

// What a survey makes of the objects that it has not found.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Gap is a time that cannot be restored, though the store may have lost nothing. Its two ends can be.
type Gap struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	Why  string    `json:"why"`
	// BeforeUpgrade says that the gap arose at cluster version 3, where a plain restart could leave one.
	BeforeUpgrade bool `json:"before_upgrade,omitempty"`
}

// IsWhole reports that nothing is damaged or missing, and that no gap has arisen since the cluster's upgrade.
func (s *Survey) IsWhole() bool {
	return len(s.Damage) == 0 && !slices.ContainsFunc(s.Gaps, func(g Gap) bool { return !g.BeforeUpgrade })
}

func (s *Survey) addDamage(err error) {
	if len(s.Damage) < maxDamage {
		s.Damage = append(s.Damage, err.Error())
	}
}

// checkRecords compares a timeline with its records. The earlier timelines have been added.
func (s *Survey) checkRecords(found inventory) {
	b := found.beginning
	if b.First == 0 && (found.release.Recorded || slices.Contains(found.records, beginRecord)) {
		s.addDamage(found.damaged(found.recordObject(beginRecord), errors.New("it is missing, or cannot be read")))
	}
	from, wasPruned := found.records.last(pruned)
	isPrevious := func(other inventory) bool { return other.Name == b.Previous && len(other.snapshots) > 0 }
	if b.Previous != "" && !wasPruned && !slices.ContainsFunc(s.inventories, isPrevious) {
		s.addDamage(found.damaged(Timeline{Service: found.Service, Name: b.Previous}.object(), errMissing))
	}
	hasBegun := found.release.Number != 0 || len(found.runs) > 0 || b.First != 0
	switch first := max(b.First, from); {
	case len(found.snapshots) == 0 && hasBegun:
		s.addDamage(found.damaged(found.object("snapshots"), errMissing))
	case len(found.snapshots) > 0 && first != 0 && !found.beginsBy(first):
		s.addDamage(found.damaged(found.object("snapshots"), fmt.Errorf("the base at entry %d is missing", first)))
	}
	if end, _ := found.records.last(ended); end > found.lastEntry() {
		s.addDamage(found.lacks(found.lastEntry() + 1))
	}
}

func (found inventory) beginsBy(entry id.Index) bool {
	return slices.ContainsFunc(found.snapshots, func(s Snapshot) bool { return s.Kind != Increment && s.Index <= entry })
}

// Judge finds the gaps since `keep` ago, and the incarnations that only the catalog knows to be missing.
func (s *Survey) Judge(ctx context.Context, o Owner, now time.Time) error {
	s.noteLostIncarnations(o)
	var w gapWalk
	for _, found := range s.inventories {
		if len(found.snapshots) == 0 || len(w.gaps) > maxDamage {
			continue
		}
		w.oldest = now.Add(-cmp.Or(found.release.Keep, found.beginning.Keep, DefaultKeep))
		if err := w.enter(ctx, found, o); err != nil {
			return err
		}
		for _, snapshot := range found.snapshots {
			w.pass(snapshot)
		}
	}
	s.Gaps = w.gaps
	if lastOf(w.snapshots, Base, endOfLog).Index < lastOf(w.snapshots, Start, endOfLog).Index {
		s.addDamage(w.damaged(w.object("snapshots"), errors.New("the last base is missing, or is still being uploaded")))
	}
	return nil
}

// noteLostIncarnations finds each of which nothing is left, though the one that it took over from is there.
// Pruning removes the older one first.
func (s *Survey) noteLostIncarnations(o Owner) {
	has := func(i id.Incarnation) bool {
		return slices.ContainsFunc(s.inventories, func(found inventory) bool { return found.Service.Incarnation == i })
	}
	served := o.Served()
	for i := 1; i+1 < len(served); i++ {
		isBetween := has(served[i-1]) && slices.ContainsFunc(served[i+1:], has)
		if isBetween && o.Continues(served[i], served[i-1]) && !has(served[i]) {
			s.addDamage(fmt.Errorf("%w: every object of incarnation %d is missing", ErrDamaged, served[i]))
		}
	}
}

// gapWalk goes through all of a name's snapshots, oldest first.
type gapWalk struct {
	// inventory is that of the timeline which it has come to.
	inventory
	oldest time.Time
	gaps   []Gap
	// reach and reachTime are those of the last entry to which the bases so far lead.
	reach     id.Index
	reachTime time.Time
	// open is a gap that the next base will end, if it has a Why.
	open Gap
}

func (w *gapWalk) beginGap(from time.Time, why string) {
	if w.open.Why == "" {
		w.open = Gap{From: from, Why: why}
	}
}

func (w *gapWalk) isResumedAt(s Snapshot) bool {
	return slices.Contains(w.records, record{s.Index, resumed})
}

func (w *gapWalk) enter(ctx context.Context, next inventory, o Owner) error {
	previous, first := w.inventory, next.snapshots[0]
	w.inventory = next
	if at, _ := next.records.last(joined); at == first.Index && at == w.reach && next.beginning.Previous == previous.Name {
		w.reachTime, w.reach = next.spanFrom(first)
		return nil
	}
	from, why, err := next.gapAfter(ctx, previous, o)
	w.reach = 0
	if !w.isResumedAt(first) {
		w.beginGap(from, why)
	}
	return err
}

func (w *gapWalk) pass(s Snapshot) {
	if s.Kind == Increment || s.Index <= w.reach {
		return
	}
	if w.reach != 0 && w.startsAfter(w.reach) && !w.isResumedAt(s) { // Without a start, it is damage.
		w.beginGap(w.reachTime, "the log had moved on before it could be stored")
	}
	if s.Kind == Start {
		if lastOf(w.snapshots, Base, s.Index).Index < s.Index {
			w.beginGap(s.Time, whyNoBase)
		}
		return
	}
	if w.open.Why == whyNoBase && slices.Contains(w.records, record{s.Index, unserved}) {
		w.open = Gap{}
	}
	if b := w.beginning; w.open.Why != "" && !s.Time.Before(w.oldest) && len(w.gaps) <= maxDamage {
		w.gaps = append(w.gaps, Gap{w.open.From, s.Time, w.open.Why, b.First == 0 || s.Index <= b.Adopted})
	}
	w.open = Gap{}
	w.reachTime, w.reach = w.spanFrom(s)
}

const whyNoBase = "the base of that time is missing, or was never stored"

// spanFrom returns the last time and the last entry to which the segments lead from a base.
func (found inventory) spanFrom(base Snapshot) (to time.Time, reach id.Index) {
	linked, reach := chain(found.runs, base.Index)
	to = base.Time
	for _, segment := range linked {
		if segment.To > to.UnixNano() {
			to = time.Unix(0, segment.To)
		}
	}
	return to, reach
}

// gapAfter says why the time between two timelines cannot be restored, if it cannot.
func (found inventory) gapAfter(
	ctx context.Context, previous inventory, o Owner,
) (from time.Time, why string, _ error) {
	b, first := found.beginning, found.snapshots[0]
	continues := o.Continues(found.Service.Incarnation, previous.Service.Incarnation)
	if previous.Name == "" || !continues && b.Previous != previous.Name {
		return from, "", nil
	}
	end, err := previous.PlanEnd(ctx)
	switch hasRestarted := found.Service == previous.Service; {
	case err != nil && !errors.Is(err, ErrNotArchived) && !errors.Is(err, ErrDamaged):
		return from, "", err
	case end.Proven.IsZero() || errors.Is(err, ErrDamaged): // That is reported as damage.
	case hasRestarted && !end.Retired && end.Version != first.Version:
		why = whyRestarted
	case hasRestarted:
	case !end.Retired:
		why = "the service was lost, recovered or ended by force, and may have taken later writes"
	case continues && b.First != 0 && b.Adopted == 0 && (b.At.IsZero() || b.IsLate):
		why = whyNoBase
	}
	return end.Proven, why, nil
}
