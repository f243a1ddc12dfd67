package balancesim

import (
	"testing"
	"time"
)

// smallEdges has every fault of Edges, at a size for the race detector.
func smallEdges(seed uint64) Scenario {
	s := Edges(seed)
	s.Continents, s.Sites, s.Machines, s.Services, s.Awake, s.Added = 1, 12, 12, 400, 120, 1
	s.Length = 45 * time.Minute
	return s
}

func TestARunDependsOnlyOnItsSeed(t *testing.T) {
	s := smallEdges(1)
	s.Length = 5 * time.Minute
	for _, policy := range Policies {
		if first, second := Run(s, policy), Run(s, policy); first != second {
			t.Errorf("%s gave %+v, and then %+v", policy, first, second)
		}
	}
}

func TestSheddingEvensOutAFleetAmidFaults(t *testing.T) {
	for seed := uint64(1); seed <= 2; seed++ {
		today, o := Run(smallEdges(seed), Today), Run(smallEdges(seed), Reserving)
		for claim, holds := range map[string]bool{
			"the busiest machine has less":       o.BusiestShare < today.BusiestShare,
			"any site's heirs can carry it":      o.WorstHeir < 1 && today.WorstHeir > 1,
			"no disk is full":                    o.FullDisks == 0,
			"the new machine has work":           o.AddedLoad > 0.4,
			"the lost copies are all made again": o.Repairs > 0 && o.Unprotected == 0,
			"no service is copied in haste":      o.Copies > 0 && o.HastyCopies == 0,
		} {
			if !holds {
				t.Errorf("seed %d: it is not so that %s: %+v, and today %+v", seed, claim, o, today)
			}
		}
	}
}

func TestANodeThatReservesCopiesFarLessThanPlannersAlone(t *testing.T) {
	s := Markets(1)
	s.Length = 20 * time.Minute
	alone, o := Run(s, Planners), Run(s, Reserving)
	if o.Copies > alone.Copies/2 || o.Unserved > alone.Unserved || o.Refusals == 0 {
		t.Errorf("reserving gave %+v, and planners alone %+v", o, alone)
	}
}

func TestCopiesDieDownThoughDemandGoesOnSwinging(t *testing.T) {
	s := Markets(1)
	s.Busy, s.Swing = 0.45, 0.6
	if o := Run(s, Reserving); o.Copies == 0 || o.LateCopies > o.Copies/4 || o.HastyCopies > 0 {
		t.Errorf("%+v", o)
	}
}

func TestMovesGoOnWhenAThirdOfAllMessagesAreLost(t *testing.T) {
	s := Markets(1)
	s.LostMessages, s.Length = 1.0/3, 30*time.Minute
	if o := Run(s, Reserving); o.BusiestShare > 1.5/32 || o.HastyCopies > 0 {
		t.Errorf("%+v", o)
	}
}
