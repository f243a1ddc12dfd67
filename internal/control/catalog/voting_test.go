package catalog

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func recode[T any](t *testing.T, from any) (to T) {
	t.Helper()
	testkit.Check(t, json.Unmarshal(testkit.Must(json.Marshal(from)), &to))
	return to
}

// A machine that still has an earlier version is refused by its peers, but it follows the catalog, and saves what it understands of each record.
func TestARecordThatAnOlderNodeHasCopiedIsNoFork(t *testing.T) {
	type olderVoting struct {
		Voters []id.Node `json:"voters"`
		Index  id.Index  `json:"index"`
		Term   id.Term   `json:"term"`
	}
	record := Service{ID: id.Service{Name: "shop", Incarnation: 1}, State: Ready, Revision: 5, Voting: Voting{Voters: []id.Node{"a"}, Index: 9, Term: 3}}
	if older := recode[olderVoting](t, record.Voting); older.Index != 9 || older.Term != 3 || !reflect.DeepEqual(recode[Voting](t, older), record.Voting) {
		t.Errorf("without restarts, an older node must read and keep all: it has %+v", older)
	}

	record.Voting.Restarts = record.Voting.Restarts.With(lineage.Restart{Nonce: 7, Term: 3, FromIndex: 4, FromTerm: 1})
	if got := recode[Voting](t, record.Voting); !reflect.DeepEqual(got, record.Voting) {
		t.Errorf("got %+v, want %+v", got, record.Voting)
	}
	older, copied := recode[olderVoting](t, record.Voting), record
	if older.Index != 9 {
		t.Errorf("an older node must see that the group has reached entry 9: it has %+v", older)
	}
	copied.Voting = recode[Voting](t, older)
	for _, pair := range [][2]Service{{copied, record}, {record, copied}} {
		if both, _ := pair[0].with(pair[1]); !reflect.DeepEqual(both.Voting, record.Voting) {
			t.Errorf("the record and its copy together say %+v, want %+v", both.Voting, record.Voting)
		}
	}
}

// An earlier version counted a name's incarnations from 1 again once the catalog had lost its record.
func TestUnrelatedServicesThatWereCountedAlikeEraseNothingOfEachOther(t *testing.T) {
	counted := func(n id.Incarnation, state State, key string) Service {
		return Service{ID: id.Service{Name: "shop", Incarnation: n}, State: state, Revision: uint64(len(key)), TokenKey: []byte(key)}
	}
	lost := counted(1, Ready, "first")
	redeployed := counted(1<<50, Ready, "second")
	redeployed.Ancestors, redeployed.DeployedAs = []id.Incarnation{2}, redeployed.ID.Incarnation
	for _, other := range []Service{counted(1, Ready, "second"), counted(1, Deleted, "second"), counted(2, Ready, "second"), counted(2, Deleted, "second"), redeployed} {
		if other.ID != lost.ID && other.ShowsDeleted(lost.ID) {
			t.Errorf("%s, which is %s, lets the other be erased", other.ID, other.State)
		}
		for _, pair := range [][2]Service{{lost, other}, {other, lost}} {
			both, _ := pair[0].with(pair[1])
			if stopped := both.Contested() || both.Voting.Forked; both.State != Ready || stopped != (other.State == Ready) {
				t.Errorf("with %s, which is %s, the record is %+v", other.ID, other.State, both)
			}
		}
	}
}
