package roster

import (
	"testing"

	"github.com/driftwell/driftwell/internal/id"
)

type ids = []id.Member

func of(next id.Member, voters, others ids) Roster {
	return Roster{Next: next, Voters: voters, Others: others}
}

func TestThePresentGroupSupersedesTheFormerWhateverTheirLogs(t *testing.T) {
	for name, c := range map[string]struct{ present, former Roster }{
		"as they were restored":                 {of(7, ids{4, 5, 6}, nil), of(4, ids{1, 2, 3}, nil)},
		"one of them has often been restarted":  {of(7, ids{4, 5, 6}, nil), of(20, ids{1, 2, 19}, nil)},
		"they are still listed, without a vote": {of(7, ids{4, 5, 6}, ids{1, 2, 3}), of(4, ids{1, 2, 3}, nil)},
		"they have added copies":                {of(7, ids{4, 5, 6}, nil), of(9, ids{1, 2, 3}, ids{7, 8})},
		"an old copy has become a voter":        {of(7, ids{1, 5, 6}, nil), of(5, ids{2, 3, 4}, nil)},
	} {
		if !Later(c.present, 10, c.former, 99) || Later(c.former, 99, c.present, 10) {
			t.Errorf("%s: the former members win", name)
		}
	}
	if known := of(4, ids{1, 2, 3}, nil); !Later(Roster{}, 2, known, 1) || !Later(known, 2, Roster{}, 1) {
		t.Error("without a roster the index must decide")
	}
}

func TestOneIDAtTwoNodesProvesAFork(t *testing.T) {
	earlier, later := of(7, ids{4, 5, 6}, nil), of(8, ids{5, 6, 7}, nil)
	earlier.Nodes = map[id.Member]id.Node{4: "d", 5: "e", 6: "f"}
	later.Nodes = map[id.Member]id.Node{5: "e", 6: "f", 7: "d"}
	if Forked(earlier, later) || Forked(later, earlier) {
		t.Error("a restart was taken for a fork")
	}
	later.Nodes = map[id.Member]id.Node{5: "b", 6: "c", 7: "a"}
	if !Forked(earlier, later) || !Forked(later, earlier) {
		t.Error("two groups were taken for one")
	}
}
