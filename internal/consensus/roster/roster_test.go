package roster

import (
	"testing"

	"github.com/driftwell/driftwell/internal/id"
)

func TestThePresentGroupSupersedesTheFormerWhateverTheirLogs(t *testing.T) {
	type ids = []id.Member
	for name, c := range map[string]struct{ present, former Roster }{
		"as they were restored":                 {Roster{7, ids{4, 5, 6}, nil}, Roster{4, ids{1, 2, 3}, nil}},
		"one of them has often been restarted":  {Roster{7, ids{4, 5, 6}, nil}, Roster{20, ids{1, 2, 19}, nil}},
		"they are still listed, without a vote": {Roster{7, ids{4, 5, 6}, ids{1, 2, 3}}, Roster{4, ids{1, 2, 3}, nil}},
		"they have added copies":                {Roster{7, ids{4, 5, 6}, nil}, Roster{9, ids{1, 2, 3}, ids{7, 8}}},
		"an old copy has become a voter":        {Roster{7, ids{1, 5, 6}, nil}, Roster{5, ids{2, 3, 4}, nil}},
	} {
		if !Later(c.present, 10, c.former, 99) || Later(c.former, 99, c.present, 10) {
			t.Errorf("%s: the former members win", name)
		}
	}
	if known := (Roster{4, ids{1, 2, 3}, nil}); !Later(Roster{}, 2, known, 1) || !Later(known, 2, Roster{}, 1) {
		t.Error("without a roster the index must decide")
	}
}
