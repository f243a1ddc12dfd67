//go:build examples

package examples_test

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/bench"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/devcluster/relay"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	loadSeconds = flag.Int("load-seconds", 10, "for how long each load of BenchmarkDatabases runs")
	nodeCores   = flag.Int("node-cores", 0, "how many cores each node of BenchmarkDatabases may use, or 0 for all")
	quorumRTT   = flag.Duration("quorum-rtt", 10*time.Millisecond, "the round trip to a quorum, or a database's standby")
)

// contender is one way to replicate a database. Its clients are at the primary's site.
type contender struct {
	shell
	address string
	// sentBytes counts what has gone to the other copy.
	sentBytes func() int64
	// service is nil for the database's own replication.
	service *rig.Service
}

// BenchmarkDatabases compares both holds with each database's own synchronous replication, whose syncs are real.
func BenchmarkDatabases(b *testing.B) {
	for _, db := range []struct {
		name     string
		startOwn func(*rig.Cluster) contender
		measure  func(contender, *bench.Table)
	}{{"postgres", ownPostgres, measurePostgres}, {"redis", ownRedis, measureRedis}} {
		for _, way := range []string{"own", "sync", "output"} {
			b.Run(db.name+"/"+way, func(b *testing.B) {
				if way == "own" {
					db.measure(db.startOwn(&rig.Cluster{T: b}), bench.NewTable(b))
				} else {
					db.measure(deployDatabase(b, db.name, way), bench.NewTable(b))
				}
			})
		}
	}
}

const postgresSettings = "-c shared_buffers=512MB -c max_connections=300"

func deployDatabase(b *testing.B, name, hold string) contender {
	topology := rig.Sites(*quorumRTT, "london", "paris", "zurich")
	for i := range topology.Sites {
		topology.Sites[i].Cores, topology.Sites[i].Disk = *nodeCores, "8GiB"
	}
	c := rig.Up(b, topology)
	spec := database(c, name, publicPort(hold)).With(rig.Spec{"resources": rig.Spec{"memory": "4GiB"}})
	if name == "postgres" {
		spec["command"] = strings.Fields("/entrypoint postgres " + postgresSettings)
	}
	service := c.Deploy(spec, "--primary", "london")
	address := gateways(service)[0]
	return contender{newShell(c, address), address, func() int64 {
		now := c.Sample()
		return max(now.Link("london", "paris").Bytes, now.Link("london", "zurich").Bytes)
	}, service}
}

// startPair runs the scripts for a primary and its standby. The second finds the first at the port FAR.
func startPair(c *rig.Cluster, user, primary, standby string) contender {
	network := testkit.Must(relay.New(relay.Config{
		Hosts: []relay.Host{
			{Name: "primary", Site: "london", IP: netip.MustParseAddr("127.0.0.2")},
			{Name: "standby", Site: "paris", IP: netip.MustParseAddr("127.0.0.1")},
		},
		Delay: func(string, string) time.Duration { return *quorumRTT / 2 },
	}))
	c.T.Cleanup(network.Close)
	addresses := []string{controltest.FreeAddr(c.T), controltest.FreeAddr(c.T)}
	far := netip.MustParseAddrPort(testkit.Must(network.Listen("primary", addresses[0]))).Port()
	for i, script := range []string{primary, standby} {
		dir := testkit.Must(os.MkdirTemp("", "database")) // A test's own directory is closed to other users.
		c.Must(exec.Command("chown", user, dir).Run())
		server := exec.CommandContext(c.T.Context(), "setpriv", "--reuid", user, "--pdeathsig", "INT", "sh", "-ec", script)
		server.Dir, server.Env = dir, append(shell{}.at(addresses[i]).env, fmt.Sprint("FAR=", far), "PATH=/usr/bin")
		server.Cancel = func() error { return server.Process.Signal(syscall.SIGINT) }
		c.Must(server.Start())
		c.T.Cleanup(func() { _ = server.Wait(); c.Must(os.RemoveAll(dir)) })
	}
	return contender{shell: newShell(c, addresses[0]), address: addresses[0], sentBytes: func() int64 {
		return rig.Sample{Links: network.Traffic()}.Link("london", "paris").Bytes
	}}
}

func ownPostgres(c *rig.Cluster) contender {
	const path = `PATH=$(echo /usr/lib/postgresql/*/bin):$PATH; `
	const serve = "; exec postgres -D . -h $HOST -p $PORT -k '' -c 'synchronous_standby_names=*' " + postgresSettings
	own := startPair(c, "postgres", path+"initdb --auth trust ."+serve,
		path+"until pg_basebackup -h 127.0.0.1 -p $FAR -D . -R -c fast; do sleep 0.2; done"+serve)
	own.await(`psql -At -c 'select sync_state from pg_stat_replication' | grep -x sync`)
	return own
}

func ownRedis(c *rig.Cluster) contender {
	const serve = "exec redis-server --bind $HOST --port $PORT --save '' --appendonly yes --appendfsync always"
	own := startPair(c, "redis", serve+" --repl-diskless-sync-delay 0", serve+" --replicaof 127.0.0.1 $FAR")
	own.await(`printf 'SET a 1\nWAIT 1 2000\n' | redis-cli -h $HOST -p $PORT | grep -x 1`)
	return own
}

func (s shell) await(script string) {
	s.c.Eventually(script, func() error { _, err := s.try(script); return err })
}

// note runs a load, which returns how many operations it made.
func (d contender) note(table *bench.Table, name string, load func() int64) {
	before := d.sentBytes()
	done := load()
	table.Notef(name, "%d/s, %d bytes each", done/int64(*loadSeconds), (d.sentBytes()-before)/done)
}

var (
	processed = regexp.MustCompile(`actually processed: (\d+)`)
	appReady  = regexp.MustCompile(`(?s).*the app was ready (\d+) ms after`)
)

func numberIn(text string, pattern *regexp.Regexp) int64 {
	return testkit.Must(strconv.ParseInt(pattern.FindStringSubmatch(text)[1], 10, 64))
}

func measurePostgres(d contender, table *bench.Table) {
	d.run("pgbench --initialize --init-steps dtGvp --scale 20; psql -c checkpoint")
	pgbench := func(clients int, flags string) func() int64 {
		command := fmt.Sprintf("pgbench -n -c %d -j %d -T %d %s", clients, min(clients, 4), *loadSeconds, flags)
		return func() int64 { return numberIn(d.run(command), processed) }
	}
	// After a checkpoint PostgreSQL logs each page whole at its first change. A steady load has paid for that already.
	d.run("psql -c 'update pgbench_accounts set abalance = 0 where aid % 30 = 0' -c vacuum")
	d.run("pgbench -n -c 4 -t 50") // which also waits until all that has been sent
	for _, clients := range []int{1, 16, 64} {
		d.note(table, fmt.Sprintf("7 statements, by %d", clients), pgbench(clients, ""))
	}
	d.noteWaits(table)
	d.run("psql -c 'alter role postgres set commit_delay = 1000'")
	for _, clients := range []int{16, 64} {
		d.note(table, fmt.Sprintf("with commit_delay, by %d", clients), pgbench(clients, ""))
	}
	d.run("psql -c 'alter role postgres reset commit_delay'")
	script := testkit.Must(filepath.Abs(filepath.Join("testdata", "one-message.sql")))
	d.note(table, "one message, by 64", pgbench(64, "--scale 20 --file "+script))
	d.note(table, "one SELECT, by 1", pgbench(1, "--select-only"))
	d.noteFailover(table, `psql -c 'delete from pgbench_history where tid = 1'`)
}

// noteWaits shows where 16 clients' time goes: by statement, and by what PostgreSQL says that they are waiting for.
func (d contender) noteWaits(table *bench.Table) {
	const script = `pgbench -n -c 16 -j 4 -T 5 --report-per-command > report &
		for _ in {1..80}; do
			echo "select coalesce(wait_event, 'CPU') from pg_stat_activity where application_name = 'pgbench';"
			sleep 0.05
		done | psql -At > waits
		wait $!
		sort waits | uniq -c | sort -rn | awk -v all=$(wc -l < waits) 'NR <= 6 { printf "%s %.0f%% ", $2, 100*$1/all }'`
	table.Notef("what 16 clients wait for", "%s", d.run(script))
	table.Notef("their statements' means", "%s ms", d.run(`awk '$3 ~ /^[A-Z]+;?$/ { printf "%.1f ", $1 }' report`))
}

func measureRedis(d contender, table *bench.Table) {
	set, replies := "SET key:%d %016x%016x\r\n", []string{"+OK"}
	if d.service == nil {
		set, replies = set+"WAIT 1 0\r\n", append(replies, ":1")
	}
	for _, clients := range []int{1, 50, 200} {
		d.note(table, fmt.Sprintf("SET, by %d", clients), d.redisLoad(clients, set, replies...))
	}
	d.note(table, "GET, by 1", d.redisLoad(1, "GET absent:%[1]d\r\n", "$-1"))
	d.noteFailover(table, "redis-cli -h $HOST -p $PORT SET a 1 | grep -x OK")
}

// redisLoad stands in for redis-benchmark, which cannot send WAIT after a command.
// The command is a format for a random key, and for the two halves of a random value.
func (d contender) redisLoad(clients int, command string, replies ...string) func() int64 {
	return func() int64 {
		var done atomic.Int64
		var running errgroup.Group
		for range clients {
			conn := testkit.Must(net.Dial("tcp", d.address))
			running.Go(func() error {
				defer func() { _ = conn.Close() }()
				lines := bufio.NewScanner(conn)
				for began := time.Now(); time.Since(began).Seconds() < float64(*loadSeconds); done.Add(1) {
					_, err := fmt.Fprintf(conn, command, rand.N(1_000_000), rand.Uint64(), rand.Uint64())
					for _, want := range replies {
						if !lines.Scan() || lines.Text() != want {
							return fmt.Errorf("got %q in place of %q: %w", lines.Text(), want, err)
						}
					}
				}
				return nil
			})
		}
		d.c.Must(running.Wait())
		return done.Load()
	}
}

// noteFailover times the first write on a new connection after a power loss. A database's own replication has none.
func (d contender) noteFailover(table *bench.Table, write string) {
	if d.service == nil {
		return
	}
	elsewhere := d.at(gateways(d.service)[1])
	began := time.Now()
	d.c.Must(d.c.PowerOff(d.c.T.Context(), "london-1"))
	elsewhere.run("until " + write + "; do ((SECONDS < 120)); done")
	took := time.Since(began)
	recovery := numberIn(string(d.c.Run("events", d.service.Name)), appReady)
	table.Notef("a failover", "%d ms, of which the database's start took %d", took.Milliseconds(), recovery)
}
