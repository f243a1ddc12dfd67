package e2e_test

import (
	"bufio"
	"context"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/browser"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// dashboardLink runs `driftwell dashboard` until the test ends.
func dashboardLink(t *testing.T, c *rig.Cluster) string {
	ctx, cancel := context.WithCancel(t.Context())
	cmd := c.Command(ctx, "dashboard", "--no-open")
	stdout, err := cmd.StdoutPipe()
	c.Must(err)
	c.Must(cmd.Start())
	t.Cleanup(func() { cancel(); _ = cmd.Wait() })
	link, err := bufio.NewReader(stdout).ReadString('\n')
	c.Must(err)
	return strings.TrimSpace(link)
}

func TestABrowserBooksAStallAndWatchesAFailover(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, devcluster.Topology{Sites: []devcluster.Site{
		{Name: "london", Lat: 51.5, Lon: -0.1}, {Name: "paris", Lat: 48.9, Lon: 2.4}, {Name: "dublin", Lat: 53.3, Lon: -6.3},
	}})
	service := c.Deploy(rig.Quaystall().With(rig.Spec{"consistency": "session"}), "--primary", "london")

	shop := browser.Open(t, strings.Replace(c.Gateway("dublin-1"), "127.0.0.1", "quaystall.localhost", 1))
	shop.Do(chromedp.Click(chromedp.CSS("#stall-2 button")))
	shop.Await("#status", "is booked")
	shop.Await("#stall-2 p", "<1 booking>")

	clients := service.Load(load.Config{Rate: 60})
	tab := browser.Open(t, dashboardLink(t, c))
	tab.Do(chromedp.Click(chromedp.CSS(`#listing a[href="#/quaystall"]`)))
	tab.Await("#heading .pill", "fully redundant")
	tab.Await("#map .label.primary", "<londonprimary · ")
	tab.Await("#tiles strong", " ms>")
	tab.Await("#tiles strong", "B/s>")
	if got := tab.Eval(`document.querySelector("#map .shelf")`); got != "null" {
		t.Error("some sites have no place on the map")
	}

	// The dashboard was asking this node, which is the first in the configuration.
	c.Must(c.PowerOff(t.Context(), "london-1"))
	tab.Await("#map .label.down", "london")
	tab.Await("#map .label.primary", "primary")
	tab.Await("#heading .pill", "redundancy is reduced")
	tab.Await("#events b", "primary-started")
	tab.Await("#day figcaption", "failover")
	tab.Await("#day td", "forwarding")
	tab.Keep("failover")
	clients.Writes(100)
	clients.Check(check.Options{})
}
