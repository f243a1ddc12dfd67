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
	var previous inventory
	for _, found := range s.inventories {
		if len(found.snapshots) == 0 {
			continue
		}
		gaps, err := found.gaps(ctx, previous, o)
		if err != nil {
			return err
		}
		oldest := now.Add(-cmp.Or(found.release.Keep, found.beginning.Keep, DefaultKeep))
		s.Gaps = append(s.Gaps, slices.DeleteFunc(gaps, func(g Gap) bool { return g.To.Before(oldest) })...)
		if previous = found; len(s.Gaps) > maxDamage {
			break
		}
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

// gaps returns those that end at one of the timeline's bases.
func (found inventory) gaps(ctx context.Context, previous inventory, o Owner) (gaps []Gap, _ error) {
	add := func(from time.Time, until Snapshot, why string) {
		b := found.beginning
		gaps = append(gaps, Gap{from, until.Time, why, b.First == 0 || until.Index <= b.Adopted})
	}
	isWanted := func(s Snapshot) bool { return !slices.Contains(found.records, record{s.Index, resumed}) }
	if first := found.snapshots[0]; isWanted(first) {
		from, why, err := found.gapAfter(ctx, previous, o)
		if err != nil {
			return nil, err
		} else if why != "" {
			add(from, first, why)
		}
	}
	var last Snapshot // the last base
	for _, s := range found.snapshots {
		if s.Kind != Base || len(gaps) > maxDamage {
			continue
		}
		isLaterStart := func(start Snapshot) bool { return start.Kind == Start && start.Index > last.Index }
		if i := slices.IndexFunc(found.snapshots, isLaterStart); i >= 0 && found.snapshots[i].Index <= s.Index {
			start := found.snapshots[i]
			if to, reach := found.spanFrom(last); last.Kind != "" && reach < start.Index && isWanted(start) {
				add(to, s, "the log had moved on before it could be stored")
			} else if start.Version < s.Version && reach < s.Index {
				add(start.Time, s, whyNoBase)
			}
		}
		last = s
	}
	return gaps, nil
}

const whyNoBase = "the base of that time is missing, or was never stored"

// spanFrom returns the last time and the last entry to which the segments lead from a base.
func (found inventory) spanFrom(base Snapshot) (to time.Time, reach id.Index) {
	if base.Kind != Base {
		return to, 0
	}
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
	start := lastOf(previous.snapshots, Start, endOfLog)
	if lastOf(previous.snapshots, Base, endOfLog).Index < start.Index {
		return start.Time, whyNoBase, nil
	}
	end, err := previous.PlanEnd(ctx)
	switch hasRestarted := found.Service == previous.Service; {
	case errors.Is(err, ErrDamaged): // That is reported as damage.
	case err != nil && !errors.Is(err, ErrNotArchived):
		return from, "", err
	case hasRestarted && !end.Retired && end.Version != first.Version:
		why = whyRestarted
	case hasRestarted:
	case !end.Retired:
		why = "the service was recovered, replaced or deleted without its members' word that they had stopped"
	case continues && b.First != 0 && b.Adopted == 0 && b.At.IsZero():
		why = whyNoBase
	}
	return end.Proven, why, nil
}
