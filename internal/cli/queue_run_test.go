package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/queue"
)

func TestOnlyExpiredWritesThatAreNamedClearlyAreRun(t *testing.T) {
	a, b, c := queue.ID{1}, queue.ID{2}, queue.ID{3}
	listing := queue.Listing{
		Waiting: []queue.Listed{{ID: queue.ID{4}, Key: "waits", State: queue.Waiting}},
		Ended: []queue.Listed{
			{ID: a, Key: "a,1", State: queue.Expired}, {ID: queue.ID{5}, Key: "doubted", State: queue.InDoubt},
			{ID: b, Key: "twin", State: queue.Expired}, {ID: c, Key: "twin", State: queue.Expired},
		},
	}
	for _, test := range []struct {
		names   []string
		want    []queue.ID
		refusal string
	}{
		{want: []queue.ID{a, b, c}},
		{names: []string{"a,1", c.String(), a.String()}, want: []queue.ID{a, c}},
		{names: []string{"a,1", "twin"}, refusal: b.String()},
		{names: []string{"doubted"}, refusal: "is in-doubt"},
		{names: []string{"waits"}, refusal: "is waiting"},
		{names: []string{""}, refusal: "no expired write"},
	} {
		chosen, err := chooseExpired(listing, test.names)
		wrongError := (err != nil) != (test.refusal != "") || err != nil && !strings.Contains(err.Error(), test.refusal)
		if wrongError || !slices.Equal(chosen, test.want) {
			t.Errorf("%q chooses %v, with the error %v", test.names, chosen, err)
		}
	}
}
