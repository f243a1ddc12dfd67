//go:build examples

package examples_test

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

//go:embed testdata/stores.py
var storesScript string

// These keep a number as storesScript does: PHP's workers in a file under flock, and Node in one that it replaces.
const (
	phpStore = `<?php $write = $_SERVER['REQUEST_METHOD'] == 'POST'; $f = fopen('/data/n', 'c+'); flock($f, $write ? LOCK_EX : LOCK_SH);
$text = fread($f, 99) ?: '0 0';
if ($write) { $n = (int) $text + 1; rewind($f); fwrite($f, "$n $n"); $text = "$n"; }
header('Content-Length: ' . strlen($text)); echo $text;`
	nodeStore = `const fs = require('fs'), read = () => fs.existsSync('/data/n') ? fs.readFileSync('/data/n', 'utf8') : '0 0';
require('http').createServer((q, r) => {
  if (q.method != 'POST') return r.end(read());
  const n = parseInt(read()) + 1;
  fs.writeFileSync('/data/next', n + ' ' + n); fs.renameSync('/data/next', '/data/n'); r.end('' + n);
}).listen(8080)`
)

func storeSpecs() map[string]rig.Spec {
	specs := map[string]rig.Spec{
		"php":  {"command": []string{"sh", "-c", `printf %s "$0" >/tmp/app.php && PHP_CLI_SERVER_WORKERS=3 exec php -q -S 0.0.0.0:8080 /tmp/app.php`, phpStore}},
		"node": {"command": []string{"node", "-e", nodeStore}},
	}
	for _, store := range []string{
		"sqlite delete", "sqlite truncate mmap", "sqlite persist reopen", "sqlite delete killed",
		"sqlite wal", "sqlite wal mmap", "sqlite wal reopen", "sqlite wal killed", "names", "mapped", "inside cwd", "inside handle",
	} {
		specs[strings.ReplaceAll(store, " ", "-")] = rig.Spec{"command": []string{"python3", "-c", storesScript}}.WithEnv("STORE", store)
	}
	return specs
}

// Every answer must show one number in all its places, and one that is as new as the level demands.
func TestReadersOfOrdinaryStoresAnswerRightly(t *testing.T) {
	for name, store := range storeSpecs() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := threeSites(t)
			spec := store.With(rig.Spec{
				"name": "store", "image": testkit.Must(images.Servers(t.Context())), "port": 8080, "state": "/data", "health": "/", "placement": "manual",
				"reads":   []any{rig.Spec{"match": "GET /session", "consistency": "session"}, rig.Spec{"match": "GET /eventual", "consistency": "eventual"}, "GET /"},
				"readers": "live", "disposable": []string{"app.db-shm"},
			})
			s := deployInLondon(c, spec)
			n := &counting{service: s}
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer func() { stop(); running.Wait() }()
			var gateways []string
			for _, node := range c.Nodes() {
				gateways = append(gateways, node.Gateway)
			}
			for range 4 {
				running.Go(func() { n.run(ctx, newBrowser(ctx, http.DefaultTransport, s.Name, gateways...)) })
			}
			use := func() { n.await(40) }
			ofLive := []string{"served", "advances"}
			if strings.HasPrefix(name, "inside") {
				ofLive = nil // Each write ends its live reader.
			}
			use()
			awaitReaders(s, ofLive...)
			c.Run("exec", s.Name, "--", "sh", "-c", "flock /data/lock ls /data")
			losePowerAndMove(s, new(power), use)
			awaitReaders(s, ofLive...)
			c.Deploy(spec.With(rig.Spec{"readers": "snapshot"}))
			use()
			awaitReaders(s, "served")
			c.Run("rollback", s.Name)
			use()
			awaitReaders(s, ofLive...)
			stop()
			running.Wait()
			t.Logf("%d writes, and %d reads, of which %d were answered outside London", n.saved.Load(), n.reads.Load(), n.elsewhere.Load())
			for _, e := range c.Events(s.Name) {
				if strings.HasPrefix(e.Kind, "reader-") {
					t.Logf("%s: %s", e.Kind, e.Message)
				}
			}
		})
	}
}

// awaitReaders returns once each of these counts of the readers has grown. Only a live reader advances.
func awaitReaders(s *rig.Service, counts ...string) {
	s.Cluster.T.Helper()
	for _, count := range counts {
		sum := func() (sum float64) {
			for _, node := range s.Cluster.Nodes() {
				sum += s.Cluster.Metrics(node.Name).Sum("driftwell_reader_" + count + "_total")
			}
			return sum
		}
		before := sum()
		s.Cluster.Eventually("the readers' count of "+count+" to grow", func() error {
			if sum() < before+5 && !s.Cluster.T.Failed() {
				return errors.New("it has not")
			}
			return nil
		})
	}
}

// counting is the clients of one store.
type counting struct {
	service *rig.Service
	// saved is the highest number that a write has been answered with.
	saved            atomic.Int64
	reads, elsewhere atomic.Int64
}

func (n *counting) await(writes int64) {
	goal := n.saved.Load() + writes
	n.service.Cluster.Eventually("more writes", func() error {
		if n.saved.Load() < goal && !n.service.Cluster.T.Failed() {
			return errors.New("there are too few")
		}
		return nil
	})
}

func (n *counting) run(ctx context.Context, b *browser) {
	var seen int64 // in this session
	for notify.Sleep(ctx, rand.N(40*time.Millisecond)) {
		next := []string{"POST /", "GET /", "GET /session", "GET /session", "GET /session", "GET /eventual"}[rand.IntN(6)]
		least := map[string]int64{"POST /": n.saved.Load() + 1, "GET /": n.saved.Load(), "GET /session": seen}[next]
		answer, err := b.do(request{line: next})
		if ctx.Err() != nil || errors.Is(err, errInDoubt) {
			continue
		}
		number, bad := strconv.ParseInt(strings.Join(slices.Compact(strings.Fields(answer.Body)), " "), 10, 64)
		if err != nil || bad != nil || answer.Status != http.StatusOK || number < least {
			n.service.Cluster.T.Error(fmt.Errorf("%s needs at least %d: %w", next, least, errors.Join(err, unexpected(request{line: next}, answer))))
			return
		}
		if next != "GET /eventual" {
			seen = number
		}
		for old := n.saved.Load(); next == "POST /" && old < number && !n.saved.CompareAndSwap(old, number); {
			old = n.saved.Load()
		}
		if next != "POST /" {
			n.reads.Add(1)
			if answer.Header.Get("Driftwell-Served-By") != "london" {
				n.elsewhere.Add(1)
			}
		}
	}
}
