package e2e_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/browser"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// A browser keeps 180 cookies for a host. It drops the oldest, which are the app's.
func TestSessionCookiesDoNotCostABrowserTheAppsOwn(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	others, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 4 {
		writers.Go(func() {
			for ; others.Err() == nil; time.Sleep(rand.N(10 * time.Millisecond)) {
				s.Send("london-1", "POST /order?name=other", "")
			}
		})
	}
	tab := browser.Open(t, strings.Replace(c.Gateway("paris-1"), "127.0.0.1", "till.localhost", 1)+"/login?name=alice")
	for _, requests := range []int{10, 150, 200, 250, 300, 400, 800} {
		tab.Eval(fmt.Sprintf(`Promise.all(Array.from({length: %d}, (_, i) => fetch("/whoami?wait=" + i * 37 %% 100 + "ms&picture=" + i).then(r => r.text())))
			.then(() => fetch("/whoami")).then(r => r.text()).then(who => document.body.textContent = "after %[1]d: [" + who + "]")`, requests))
		tab.Await("body", fmt.Sprintf("after %d:", requests))
		if got := tab.Eval("document.body.textContent"); !strings.Contains(got, "[alice]") {
			t.Fatalf("the app's login cookie is gone %s", got)
		}
	}
}

// As in `make demo`, the sites are ports of one host, over plain HTTP.
func TestChromiumTakesItsSessionToAnotherSiteAndReadsThere(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(40*time.Millisecond, "london", "newyork", "tokyo"))
	deployEverywhere(c, rig.Quaystall().With(rig.Spec{"readers": "live", "consistency": "session"}))
	pageAt := func(node string) string {
		return strings.Replace(c.Gateway(node), "127.0.0.1", "quaystall.localhost", 1)
	}
	tab := browser.Open(t, pageAt("london-1"))
	tab.Resolve(fmt.Sprintf(`fetch("/stalls/7/bookings", {method: "POST", body: %q})`, aBooking))
	tab.Visit(pageAt("tokyo-1"))
	c.Eventually("the copy to serve the browser", func() error {
		got := tab.Resolve(`fetch("/stalls/7").then(async r =>
			(await r.json()).bookings + " at " + r.headers.get("Driftwell-Served-By"))`)
		if !strings.HasPrefix(got, "1 at ") {
			t.Fatalf("the read shows %s", got)
		} else if got != "1 at tokyo" {
			return fmt.Errorf("the read shows %s", got)
		}
		return nil
	})
}

// The clients are browsers in all that they send and keep, and change site faster than a commit travels.
func TestBrowsersReadAtCopiesAndKeepTheirSessionsUnderFaults(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(40*time.Millisecond, "london", "newyork", "tokyo"))
	service := deployEverywhere(c, rig.Quaystall().With(rig.Spec{"readers": "live", "consistency": "session"}))
	run := service.Load(load.Config{Rate: 300, Mix: restlessMix, RealBrowsers: 1})
	run.Writes(300)
	nemesis := faults.New(service, run, rand.Uint64())
	nemesis.Alone(faults.Isolate, status.RoleBackup)
	nemesis.Alone(faults.Pause, status.RolePrimary)
	run.Check(check.Options{})
	if readsAtCopies(c, run) == 0 {
		t.Error("no read was answered away from the primary")
	}
}

// docs/backups.md: a backup needs nothing of its cluster, and old session tokens count as absent.
func TestOldTokensCountAsAbsentAfterARestoreIntoANewCluster(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "backup")
	var token string
	t.Run("the same cluster", func(t *testing.T) {
		c := rig.Up(t, threeSites())
		s := c.Deploy(errandSpec(), "--primary", "london")
		token = s.Expect("200", "london-1", "POST /noise/1", "").Header.Get("Driftwell-Session")
		c.Run("backup", s.Name, path)
		c.Run("delete", s.Name, "--yes")
		c.Run("restore", path, "--primary", "london")
		s.Expect("200", "london-1", "GET /", "", "Driftwell-Session", token)
	})
	t.Run("a new cluster", func(t *testing.T) {
		c := rig.Up(t, threeSites())
		c.Run("restore", path, "--primary", "london")
		(&rig.Service{Cluster: c, Name: "errand"}).Expect("200", "london-1", "GET /", "", "Driftwell-Session", token)
	})
}

func TestATokenOfAnIncarnationThatARestoreHasUndoneCountsAsAbsent(t *testing.T) {
	t.Parallel()
	c, nodes := rig.Up(t, threeSites()), []string{"london-1", "paris-1", "rome-1"}
	s := c.Deploy(errandSpec(), "--primary", "london")
	saveCatalog(c)
	faults.Together(c, c.PowerOff, nodes...)
	faults.Together(c, c.SaveDisk, nodes...)
	faults.Together(c, c.Start, nodes...)
	s.AwaitRedundant()
	c.Run("delete", s.Name, "--yes")
	s = c.Deploy(errandSpec(), "--primary", "london")
	token := s.Expect("200", "london-1", "POST /noise/1", "").Header.Get(tokenHeader)

	all := append([]string{devcluster.Catalog}, nodes...)
	faults.Together(c, c.PowerOff, all...)
	restoreCatalog(c)
	faults.Together(c, c.RestoreDisk, nodes...)
	faults.Together(c, c.Start, all...)
	c.Eventually("the token to be replaced", func() error {
		if answer := s.Send("paris-1", "GET /", "", tokenHeader, token); answer.Outcome() != "200" || answer.Header.Get(tokenHeader) == token {
			return fmt.Errorf("%s: %s", answer.Outcome(), answer.Body)
		}
		return nil
	})
}
