package catalog

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

var restartedOnce = Voting{
	Voters: []id.Node{"a"}, Index: 9, Term: 3,
	Restarts: lineage.Restarts{}.With(lineage.Restart{Nonce: 7, Term: 3, FromIndex: 4, FromTerm: 1}),
}

func TestAVotingIsReadInEveryFormThatWasStored(t *testing.T) {
	present := string(testkit.Must(json.Marshal(restartedOnce)))
	withheld := strings.Replace(present, `"term":3`, `"term":18446744073709551615,"term_after_restart":3`, 1)
	if present == withheld {
		t.Fatalf("the term is not stored as it is: %s", present)
	}
	for stored, want := range map[string]Voting{
		present: restartedOnce, withheld: restartedOnce,
		`{"voters":["a"],"index":9,"term":18446744073709551615}`: {Voters: []id.Node{"a"}},
	} {
		var got Voting
		if err := json.Unmarshal([]byte(stored), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s gave %+v, %v", stored, got, err)
		}
	}
}

// A machine that was off during the upgrade has started with its old program, and has followed the catalog.
func TestARecordThatWasCachedWithoutItsRestartsIsNoFork(t *testing.T) {
	record := Service{ID: id.Service{Name: "shop", Incarnation: 1}, State: Ready, Revision: 5, Voting: restartedOnce}
	copied, dir := record, t.TempDir()
	copied.Voting.Restarts = lineage.Restarts{}
	lines := append(seal(serviceKind+"shop", testkit.Must(json.Marshal(copied))), seal(wholeKey, nil)...)
	testkit.Check(t, os.WriteFile(filepath.Join(dir, recordsFile), lines, 0o600), MigrateCache(dir), MigrateCache(dir))

	c := Open(Config{CacheDir: dir, Logger: slog.New(slog.DiscardHandler)})
	cached, _ := c.Service("shop")
	if !c.whole.Load() || cached.Revision != 5 || len(cached.Voting.Voters) != 1 {
		t.Fatalf("the cache is whole: %v, and has %+v", c.whole.Load(), cached)
	}
	for _, pair := range [][2]Service{{cached, record}, {record, cached}} {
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
