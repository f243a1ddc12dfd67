package catalog_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/testkit"
)

// tripCounter relays connections, and counts how often a client sends again after it has been answered.
type tripCounter struct {
	addr     string
	trips    atomic.Int64
	answered atomic.Bool
}

type writerFunc func()

func (f writerFunc) Write(p []byte) (int, error) { f(); return len(p), nil }

// inWaves reads only at each tick, as if from afar. On the loopback, calls that would
// share a round trip are otherwise answered one by one, and could each count as a trip.
type inWaves struct {
	from io.Reader
	tick <-chan time.Time
}

func (w inWaves) Read(p []byte) (int, error) { <-w.tick; return w.from.Read(p) }

// relay returns an address at which join is given each connection, and a new one to the target.
func relay(t *testing.T, target string, join func(client, server net.Conn)) (addr string) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				_ = client.Close()
				continue
			}
			go join(client, server)
		}
	}()
	return listener.Addr().String()
}

func countTrips(t *testing.T, target string) *tripCounter {
	c := new(tripCounter)
	pass := func(to net.Conn, from io.Reader, note writerFunc) {
		_, _ = io.Copy(io.MultiWriter(note, to), from)
		_ = to.Close()
	}
	c.addr = relay(t, target, func(client, server net.Conn) {
		answers := bufio.NewReaderSize(inWaves{server, time.Tick(50 * time.Millisecond)}, 1<<20)
		go pass(client, answers, func() { c.answered.Store(true) })
		pass(server, client, func() {
			if c.answered.Swap(false) {
				c.trips.Add(1)
			}
		})
	})
	return c
}

// createMany returns the records of that many first deploys.
func createMany(t *testing.T, c *catalog.Catalog, n int) []catalog.Service {
	records := make([]catalog.Service, n)
	var creating sync.WaitGroup
	for worker := range 16 {
		creating.Go(func() {
			for i := worker; i < n; i += 16 {
				var err error
				records[i], err = c.Create(t.Context(), "", declare(fmt.Sprint("s", i)), "", "a")
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	creating.Wait()
	return records
}

// Peers tell a node of each deploy while it cannot reach the catalog. Across an ocean,
// a round trip for each of those would outlast the time that a load is given.
func TestANodeThatMissedManyDeploysFollowsAgainAfterFewRoundTrips(t *testing.T) {
	t.Parallel()
	const missed = 400
	cluster := controltest.NewCluster(t, 1)
	writer, _ := follow(t, cluster.Config(node("a")))
	await(t, "the catalog answers", writer.Connected)
	config, counter := cluster.Config(node("b")), countTrips(t, cluster.Members[0].Listen)
	config.Endpoints = []string{counter.addr}
	c, stop := follow(t, config)
	await(t, "the mirror has read all records", c.Connected)
	stop()
	for _, record := range createMany(t, writer, missed) {
		check(t, c.Learn(record))
	}

	counter.trips.Store(0)
	testkit.Run(t, c.Run)
	await(t, "it follows the catalog again", c.Current)
	if trips := counter.trips.Load(); trips > missed/4 {
		t.Errorf("%d deploys took %d round trips", missed, trips)
	}
}
