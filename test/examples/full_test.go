//go:build examples

package examples_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/rig"
)

// PostgreSQL extends a table with zeros, and keeps the pages that belong there in its buffers, of which it has more than the overdraft.
func TestPostgreSQLStartsAgainAtItsQuota(t *testing.T) {
	t.Parallel()
	const batch = 5000
	c := threeSites(t)
	miniflux := examples[slices.IndexFunc(examples, func(e example) bool { return e.name == "miniflux" })]
	service := deployInLondon(c, miniflux.spec(c).With(rig.Spec{"resources": rig.Spec{"disk": "300MiB", "memory": "1GiB"}}))
	sql := func(statement string) (string, error) {
		out, err := c.Try("exec", service.Name, "--sidecar", "db", "--", "psql", "-U", "miniflux", "-At", "-c", statement)
		return strings.TrimSpace(string(out)), err
	}
	saved := 0
	expectRows := func(when string) {
		var rows int
		c.Eventually("the rows "+when, func() error {
			out, err := sql("select count(*) from filler")
			rows, _ = strconv.Atoi(out)
			return err
		})
		if rows != saved && rows != saved+batch { // the statement that failed may have committed
			t.Fatalf("%s there are %d rows of %d", when, rows, saved)
		}
	}

	_, err := sql("create table filler (text text)")
	for c.Must(err); err == nil; saved += batch {
		_, err = sql(fmt.Sprintf("insert into filler select repeat(md5(n::text), 30) from generate_series(1, %d) n", batch))
	}
	saved -= batch
	t.Logf("after %d rows: %v", saved, err)
	expectRows("at the quota")
	c.Run("move", service.Name, "--primary", "tokyo")
	service.Await("the move", func(s status.Service) bool { return s.Primary.Site == "tokyo" })
	expectRows("after a move")
	old := service.Primary()
	c.Must(c.PowerOff(t.Context(), old))
	expectRows("after a power loss")
	c.Must(c.Start(t.Context(), old))
	service.AwaitRedundant()
	service.Verify()

	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("export", service.Name, filepath.Join(t.TempDir(), "state"))
	c.Run("backup", service.Name, backup)
	c.Run("delete", service.Name, "--yes")
	c.Run("restore", backup)
	expectRows("after a restore")
	for _, statement := range []string{"delete from filler where ctid < '(100,0)'", "truncate filler", "checkpoint", "insert into filler select 'x' from generate_series(1, 100000)"} {
		_, err = sql(statement)
		c.Must(err)
	}
}
