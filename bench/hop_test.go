package bench

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	hopBuilds = flag.String("builds", "", "absolute paths of the programs that BenchmarkHop compares, with commas")
	hopRate   = flag.Float64("hop-rate", 1000, "requests a second for each program in BenchmarkHop")
)

// BenchmarkHop is the CPU that one small read costs a gateway and the node that answers it, with nothing else going on.
// Each build has two nodes of its own. All are under load at once, so that a crowded machine favours none.
func BenchmarkHop(b *testing.B) {
	table, builds := NewTable(b), strings.Split(*hopBuilds, ",")
	services := make([]*rig.Service, len(builds))
	forEach := func(do func(i int)) {
		var all sync.WaitGroup
		for i := range builds {
			all.Go(func() { do(i) })
		}
		all.Wait()
		if b.Failed() {
			b.FailNow()
		}
	}
	forEach(func(i int) {
		sites := []devcluster.Site{{Name: "near", Cores: *cores}, {Name: "far", Cores: *cores}}
		c := rig.UpWith(b, devcluster.Options{Topology: devcluster.Topology{Sites: sites}, Binary: builds[i]})
		services[i] = c.Deploy(Quaystall().With(rig.Spec{"f": 0}), "--primary", "near")
	})
	table.Notef("µs a read", "at the gateway + at the primary; with no hop")
	for round := range 4 {
		rows := make([]string, len(builds))
		forEach(func(i int) {
			forwarded, direct := costOfReads(b, services[i], "far"), costOfReads(b, services[i], "near")
			rows[i] = fmt.Sprintf("%.0f + %.0f; %.0f", forwarded["far-1"], forwarded["near-1"], direct["near-1"])
		})
		for i, row := range rows {
			if round > 0 { // The first starts the reader, and lets the threads be fitted.
				table.Notef(filepath.Base(builds[i]), "%s", row)
			}
		}
	}
}

// costOfReads sends reads to a site at random moments, and returns the microseconds that each took of each node.
func costOfReads(b *testing.B, s *rig.Service, site string) map[string]float64 {
	const clients = 64
	var url string
	for _, gateway := range s.Cluster.Gateways() {
		if gateway.Site == site {
			url = gateway.URL
		}
	}
	var reading sync.WaitGroup
	var reads atomic.Int64
	before, end := s.Cluster.Sample(), time.Now().Add(Length(4*time.Second))
	for range clients {
		reading.Go(func() {
			transport, token := &http.Transport{}, "new"
			defer transport.CloseIdleConnections()
			gap := func() time.Duration { return time.Duration(rand.ExpFloat64() * clients / *hopRate * 1e9) }
			for next := time.Now().Add(gap()); next.Before(end) && !b.Failed(); next = next.Add(gap()) {
				time.Sleep(time.Until(next))
				token = readStall(b, transport, url, s.Name, token)
				reads.Add(1)
			}
		})
	}
	reading.Wait()
	micros := map[string]float64{}
	for node, after := range s.Cluster.Sample().Nodes {
		micros[node] = float64((after.CPU - before.Nodes[node].CPU).Microseconds()) / float64(reads.Load())
	}
	return micros
}

func readStall(b *testing.B, transport *http.Transport, url, service, token string) (nextToken string) {
	stall := 1 + rand.IntN(100)
	request, err := http.NewRequest(http.MethodGet, fmt.Sprintf("%s/stalls/%d", url, stall), nil)
	must(b, err)
	request.Host = service
	request.Header.Set("Driftwell-Session", token)
	response, err := transport.RoundTrip(request)
	must(b, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK || !strings.Contains(string(body), fmt.Sprintf(":%d,", stall)) {
		b.Errorf("stall %d: %s %s %v", stall, response.Status, body, err)
	}
	return response.Header.Get("Driftwell-Session")
}
