package replica

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyADeletionErasesACopyThatHasServed(t *testing.T) {
	const earlier, own, later id.Incarnation = 1 << 40, 1 << 41, 1 << 42
	shop := func(n id.Incarnation) id.Service { return id.Service{Name: "shop", Incarnation: n} }
	mine, spread := []id.Incarnation{own}, catalog.Voting{Voters: []id.Node{"a"}}
	for name, test := range map[string]struct {
		record catalog.Service
		want   fate
	}{
		"deleted":                     {catalog.Service{ID: shop(own), State: catalog.Deleted}, erased},
		"deleted, and deployed again": {catalog.Service{ID: shop(later), State: catalog.Ready, Ancestors: mine, DeployedAs: later}, erased},
		"recovered, and then deleted": {catalog.Service{ID: shop(later), State: catalog.Deleted, Ancestors: mine}, erased},

		"abandoned":                     {catalog.Service{ID: shop(own), State: catalog.Deleted, Abandoned: true}, setAside},
		"abandoned, and deployed again": {catalog.Service{ID: shop(later), State: catalog.Ready, DeployedAs: later}, setAside},
		"recovered":                     {catalog.Service{ID: shop(later), State: catalog.Ready, Ancestors: mine, DeployedAs: own, Revision: 2, Voting: spread}, setAside},
		"displaced":                     {catalog.Service{ID: shop(later), State: catalog.Ready, Displaced: mine, DeployedAs: later}, setAside},
		"displaced by one now deleted":  {catalog.Service{ID: shop(later), State: catalog.Deleted, Displaced: mine}, setAside},
		"a stranger is deleted":         {catalog.Service{ID: shop(later), State: catalog.Deleted}, setAside},

		"unknown":           {catalog.Service{}, leftAlone},
		"ready":             {catalog.Service{ID: shop(own), State: catalog.Ready}, leftAlone},
		"being recovered":   {catalog.Service{ID: shop(later), State: catalog.Ready, Ancestors: mine, DeployedAs: own, Revision: 2}, leftAlone},
		"contested":         {catalog.Service{ID: shop(later), State: catalog.Ready, Rivals: []catalog.Service{{ID: shop(own), State: catalog.Ready}}}, leftAlone},
		"the mirror is old": {catalog.Service{ID: shop(earlier), State: catalog.Deleted}, leftAlone},
	} {
		if got := fateOf(shop(own), test.record, false); got != test.want {
			t.Errorf("%s: the fate is %d, want %d", name, got, test.want)
		}
	}
}

// Whoever adds a way to remove files must say here why it cannot lose a saved write.
func TestNothingElseErasesACopy(t *testing.T) {
	allowed := map[string]int{
		"ended.go":              2, // as fateOf says, or an operator
		"setaside/setaside.go":  1, // for ended.go
		"member/found.go":       3, // a first deploy that failed
		"member/staged.go":      2, // the volume of a restore, which no member has adopted
		"member/node.go":        1, // the same, after a restart
		"member/fetch.go":       1, // a copy that was already being overwritten
		"member/actions.go":     1, // what is left once the group has dropped the copy (I7)
		"member/remains.go":     1, // half of a duplicate
		"member/unread.go":      3, // half of a duplicate, or of a log that is still where it was
		"diskspace/retained.go": 2, // copies that their group has dropped
		"tombstones.go":         1, // records of deleted instances, once their service is deleted too
		"store/files.go":        1, // a marker
		"host.go":               1, // an empty probe of the disk
	}
	testkit.Check(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source := string(testkit.Must(os.ReadFile(path)))
		if strings.Count(source, "Disk.RemoveAll(") > allowed[path] || strings.Contains(source, "SetAside.Erase(") && path != "ended.go" {
			t.Errorf("%s removes a directory in a new place", path)
		}
		return nil
	}))
}
