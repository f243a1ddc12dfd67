package reuse

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyWhatIsInDemandIsKept(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		made := 0
		s := Stack[int]{New: func() int { made++; return made }, Max: 2}
		for _, object := range []int{s.Take(), s.Take(), s.Take()} {
			s.Put(object)
		}
		for range 10 {
			object := s.Take()
			if object != 2 {
				t.Fatalf("took object %d, and not the last that was kept", object)
			}
			s.Put(object)
			time.Sleep(keepFor / 2)
		}
		first, second := s.Take(), s.Take()
		if first != 2 || second != 4 {
			t.Errorf("took %d and %d, though only the one in use should have been kept", first, second)
		}
		s.Put(first)
		time.Sleep(3 * keepFor)
		if object := s.Take(); object != 5 {
			t.Errorf("object %d outlasted an idle time", object)
		}
	})
}
