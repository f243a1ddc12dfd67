package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
)

// nextRecord returns a record after one more change of the kinds that a catalog allows. A new incarnation is given.
func nextRecord(s Service, next id.Incarnation, random *rand.Rand) Service {
	s.Revision++
	switch {
	case s.State == Deleted:
		if s.TokenKey == nil {
			s.TokenKey = []byte{byte(random.Uint32()), byte(random.Uint32())}
		}
		s.refound("a")
		s.State, s.Release, s.ID.Incarnation, s.DeployedAs = Creating, 1, next, next
	case s.State == Creating && random.IntN(4) > 0:
		s.State = Ready
	case s.State == Creating || random.IntN(5) == 0:
		s.Endings = s.EndingsWith(Retired{Restarts: s.Voting.Restarts})
		s.Abandoned = s.State == Creating && random.IntN(2) == 0
		s.State, s.Voting, s.Release = Deleted, Voting{}, 0
	case random.IntN(5) == 0:
		s.Endings = s.EndingsWith(Retired{})
		s.refound("a")
		s.ID.Incarnation = next
	case random.IntN(3) == 0:
		s.Release++
	default:
		v := &s.Voting
		if random.IntN(2) == 0 {
			v.Term++
			restart := lineage.Restart{Nonce: random.Uint64(), Term: v.Term, FromIndex: v.Index, FromTerm: v.Term - 1}
			v.Restarts = v.Restarts.With(restart)
		}
		v.Index++
	}
	return s
}

// history returns the records of a name. If restores is set, each change may go on from any earlier one.
func history(random *rand.Rand, restores bool) []Service {
	records := []Service{{ID: id.Service{Name: "shop"}, State: Deleted}}
	for step := range id.Incarnation(30) {
		from := len(records) - 1
		if restores && random.IntN(6) == 0 {
			from = random.IntN(len(records))
		}
		records = append(records, nextRecord(records[from], countedBelow+step, random))
	}
	return records[1:]
}

// Otherwise a node that is merely behind would seal a sound catalog.
func TestNoRecordAddsAnythingToALaterOneOfItsHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		records := history(rand.New(rand.NewPCG(seed, 0)), false)
		for i, later := range records {
			for _, earlier := range records[:i+1] {
				if _, news := later.with(earlier); news {
					t.Fatalf("seed %d: %+v adds to %+v", seed, earlier, later)
				}
			}
		}
	}
}

// Otherwise the catalog would be sealed again and again.
func TestMirrorsOfAnyHistoriesSoonHaveNothingToAdd(t *testing.T) {
	t.Parallel()
	const maxRounds = 4
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		records := history(random, true)
		random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		mirrors, stored := slices.Clone(records[:6]), Service{}
		for round, merging := 0, true; merging; round++ {
			if round > maxRounds {
				t.Fatalf("seed %d: the mirrors still add to %+v", seed, stored)
			}
			merging = false
			for i := range mirrors {
				var news bool
				stored, news = stored.with(mirrors[i])
				merging = merging || news
				for watcher := range mirrors {
					mirrors[watcher], _ = mirrors[watcher].with(stored)
				}
			}
		}
	}
}
