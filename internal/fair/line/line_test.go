package line

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestALineAgreesWithAListThatIsSearched(t *testing.T) {
	for seed := range uint64(20) {
		rng, l := rand.New(rand.NewPCG(seed, 0)), New[int]()
		var waiting, serving []*Place[int]
		take := func(from *[]*Place[int]) *Place[int] {
			i := rng.IntN(len(*from))
			p := (*from)[i]
			*from = slices.Delete(*from, i, i+1)
			return p
		}
		for i := range 2000 {
			p := &Place[int]{Request: i, Client: fmt.Sprint(rng.IntN(1 + int(seed))), Arrived: time.Duration(rng.IntN(50))}
			switch n := rng.IntN(10); {
			case n < 3:
				l.Join(p)
				waiting = append(waiting, p)
			case n < 4 && len(waiting) > 0:
				l.Leave(take(&waiting))
			case n < 6 && len(waiting) > 0:
				p = take(&waiting)
				fallthrough
			case n == 6:
				l.Serve(p)
				serving = append(serving, p)
			case len(serving) > 0:
				l.Done(take(&serving))
			}
			if err := compare(l, waiting, serving); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, i, err)
			}
		}
	}
}

func compare(l *Line[int], waiting, serving []*Place[int]) error {
	inService, known := map[string]int{}, map[string]bool{}
	for _, p := range serving {
		inService[p.Client]++
	}
	for _, p := range slices.Concat(waiting, serving) {
		known[p.Client] = true
	}
	if l.Len() != len(waiting) || len(l.clients) != len(known) || l.served != len(inService) {
		return fmt.Errorf("it counts %d waiting, %d clients and %d served", l.Len(), len(l.clients), l.served)
	}
	byAge := func(a, b *Place[int]) int { return cmp.Or(cmp.Compare(a.Arrived, b.Arrived), a.Request-b.Request) }
	byTurn := func(a, b *Place[int]) int { return cmp.Or(inService[a.Client]-inService[b.Client], byAge(a, b)) }
	if l.Len() > 0 && (l.Oldest() != slices.MinFunc(waiting, byAge) || l.Next() != slices.MinFunc(waiting, byTurn)) {
		return fmt.Errorf("it takes %d for the oldest and %d for the next", l.Oldest().Request, l.Next().Request)
	}
	return nil
}
