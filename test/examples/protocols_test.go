//go:build examples

package examples_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// shell runs a server's own clients. Their scripts find its address in HOST and PORT.
type shell struct {
	c   *rig.Cluster
	dir string
	env []string
}

func newShell(c *rig.Cluster, address string) shell {
	return shell{c: c, dir: c.T.TempDir()}.at(address)
}

func (s shell) at(address string) shell {
	host, port, _ := net.SplitHostPort(address) // Some scripts need none.
	s.env = []string{
		"HOST=" + host, "PORT=" + port, "PGHOST=" + host, "PGPORT=" + port,
		"PGUSER=postgres", "PGPASSWORD=example", "PGSSLMODE=disable",
	}
	return s
}

func (s shell) try(script string) (string, error) {
	cmd := exec.CommandContext(s.c.T.Context(), "bash", "-euo", "pipefail", "-c", script)
	var complaints bytes.Buffer
	cmd.Dir, cmd.Env, cmd.Stderr = s.dir, append(os.Environ(), s.env...), &complaints
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", script, err, out, &complaints)
	}
	return strings.TrimSpace(string(out)), err
}

func (s shell) run(script string) string {
	s.c.T.Helper()
	out, err := s.try(script)
	s.c.Must(err)
	return out
}

func (s shell) expect(script, want string) {
	s.c.T.Helper()
	if got := s.run(script); got != want {
		s.c.T.Errorf("%s printed %q, want %q", script, got, want)
	}
}

// database returns the spec of an example whose only port is db.
func database(c *rig.Cluster, name string, port rig.Spec) rig.Spec {
	spec := example{name: name}.spec(c)
	maps.Copy(spec["ports"].([]any)[0].(map[string]any), port)
	return spec
}

// publicPort exposes a port at every gateway.
func publicPort(hold string) rig.Spec {
	return rig.Spec{"hold": hold, "expose": "tcp", "public": 27000}
}

// gateways returns the public addresses of a service's port, in the order of the nodes' names.
func gateways(service *rig.Service) []string { return service.AwaitRedundant().Ports[0].Addresses }

func underBothHolds(t *testing.T, rtt time.Duration, test func(c *rig.Cluster, hold string)) {
	t.Parallel()
	for _, hold := range []string{"output", "sync"} {
		t.Run(hold, func(t *testing.T) {
			t.Parallel()
			test(sitesApart(t, rtt), hold)
		})
	}
}

// keepsAllItShowed has clients print the numbers that they add or see, through a power loss and a move.
// In add, $n is a new number.
func keepsAllItShowed(service *rig.Service, client shell, add, peek, list string) {
	finished := make(chan error, 1)
	client.run("touch seen added")
	go func() {
		_, err := client.try(fmt.Sprintf(`
			for writer in 1 2 3 4; do
				for ((n = writer * 1000000; ; n++)); do [ ! -e stop ] || break; %s || true; done >>added &
			done
			until [ -e stop ]; do %s || true; done >>seen
			wait`, add, peek))
		finished <- err
	}()
	addMore := func() {
		enough := fmt.Sprintf("(($(wc -l <added) > %s + 100))", client.run("wc -l <added"))
		client.c.Eventually("more numbers", func() error { _, err := client.try(enough); return err })
	}
	addMore()
	losePowerAndMove(service, new(power), addMore)
	client.run("touch stop")
	client.c.Must(<-finished)
	client.expect(fmt.Sprintf("%s | sort >kept; grep -hx '[0-9]\\+' added seen | sort -u | comm -23 - kept", list), "")
}

func TestPsqlLosesNothingThatItSaw(t *testing.T) {
	underBothHolds(t, usualRTT, func(c *rig.Cluster, hold string) {
		service := deployInLondon(c, database(c, "postgres", publicPort(hold)))
		client := newShell(c, gateways(service)[2])
		client.run(`psql -c 'create table notes (id serial primary key, n int unique)'`)
		keepsAllItShowed(service, client, `psql -qAt -c "insert into notes (n) values ($n) returning n"`,
			`psql -At -c 'select n from notes order by id desc limit 4'`, `psql -At -c 'select n from notes'`)
	})
}

func TestRedisCLILosesNothingThatItSaw(t *testing.T) {
	underBothHolds(t, usualRTT, func(c *rig.Cluster, hold string) {
		const cli = "redis-cli -h $HOST -p $PORT "
		service := deployInLondon(c, database(c, "redis", publicPort(hold)))
		keepsAllItShowed(service, newShell(c, gateways(service)[2]),
			cli+`RPUSH notes $n | grep -qx '[0-9]\+' && echo $n`, cli+"LRANGE notes -4 -1", cli+"LRANGE notes 0 -1")
	})
}

func TestCheckTellsWhichDatabasesSyncFirst(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(0, "london"))
	for _, tried := range []struct{ name, command, want string }{
		{"postgres", "/entrypoint postgres", "is safe to replicate"},
		{"postgres", "/entrypoint postgres -c wal_sync_method=open_datasync", "is safe to replicate"},
		{"postgres", "/entrypoint postgres -c fsync=off", "`hold: sync`? NO."},
		{"postgres", "/entrypoint postgres -c synchronous_commit=off", "? NO."},
		{"redis", "redis-server --dir /var/lib/redis --appendonly yes --appendfsync always", "is safe to replicate"},
		{"redis", "redis-server --dir /var/lib/redis --appendonly yes --appendfsync everysec", "`hold: sync`? NO."},
	} {
		spec := database(c, tried.name, rig.Spec{"hold": "sync"}).With(rig.Spec{"command": strings.Fields(tried.command)})
		samples := filepath.Join("..", "..", "examples", tried.name, "driftwell.requests.yaml")
		report, _ := c.Command(t.Context(), "check", c.WriteSpec(spec), "--requests", samples).CombinedOutput()
		if !strings.Contains(string(report), tried.want) {
			t.Errorf("for %s the report lacks %q:\n%s", tried.command, tried.want, report)
		}
	}
}

// pg_regress and its server must see the same files. So it runs among the container's, but in this machine's network.
func TestPostgreSQLPassesItsOwnRegressionTests(t *testing.T) {
	underBothHolds(t, time.Millisecond, func(c *rig.Cluster, hold string) {
		marker := rand.Text()
		start := `initdb --auth trust && echo 'host all all all trust' >>/data/pg_hba.conf &&
			exec postgres -c 'listen_addresses=*' -c unix_socket_directories= -c cluster_name=` + marker
		service := deployInLondon(c, rig.Spec{
			"name": "regress", "image": testkit.Must(images.Regress(c.T.Context())), "command": []string{"sh", "-c", start},
			"state": "/data", "placement": "manual",
			"ports": []rig.Spec{publicPort(hold).With(rig.Spec{"name": "db", "port": 5432})},
		})
		report := newShell(c, gateways(service)[2]).run(`
			inside() { nsenter --target "$(pgrep --full '^postgres -c .*` + marker + `')" --user --mount --root "$@"; }
			inside setpriv --reuid postgres env -C /regress LANG=C.UTF-8 pg_regress --host $HOST --port $PORT \
				--bindir /usr/local/bin --dlpath /regress --schedule parallel_schedule ||
				{ inside head -n 200 /regress/regression.diffs; false; }`)
		_, verdict, passed := strings.Cut(report, " All ")
		c.T.Log(strings.TrimRight(verdict, "= \n"))
		if !passed {
			c.T.Error(report)
		}
	})
}

func daemon(c *rig.Cluster, port int, command ...string) rig.Spec {
	return rig.Spec{
		"name": "daemon", "image": testkit.Must(images.Daemons(c.T.Context())), "command": command, "state": "/data",
		"placement": "manual", "ports": []rig.Spec{publicPort("output").With(rig.Spec{"name": "main", "port": port})},
	}
}

// Mosquitto saves its messages only as it stops, so they outlast a move, and would not outlast a power loss.
//
//nolint:misspell // it is the name of the broker
func TestMQTTClientsAtTwoGatewaysHearEachOther(t *testing.T) {
	t.Parallel()
	c := threeSites(t)
	addresses := gateways(deployInLondon(c, daemon(c, 1883, "mosquitto", "-c", "/mosquitto.conf")))
	publisher, subscriber := newShell(c, addresses[1]), newShell(c, addresses[2])
	const publish = "mosquitto_pub -h $HOST -p $PORT --topic notes --qos 1 --stdin-line"
	const subscribe = "mosquitto_sub -h $HOST -p $PORT --topic notes --qos 1 --id reader --disable-clean-session "
	subscriber.run(subscribe + "-E")
	publisher.run("seq 1 20 | " + publish)
	c.Run("move", "daemon", "--primary", "newyork")
	publisher.run("seq 21 40 | " + publish)
	subscriber.expect(subscribe+"-C 40", subscriber.run("seq 40"))
}

func TestAPushOverSSHSurvivesAPowerLossAndAMove(t *testing.T) {
	t.Parallel()
	c := threeSites(t)
	client := newShell(c, "")
	key := client.run("ssh-keygen -q -t ed25519 -N '' -f key; cat key.pub; git init --quiet --initial-branch main work")
	service := deployInLondon(c, daemon(c, 22, "/git-server").WithEnv("PUBLIC_KEY", key))
	client = client.at(gateways(service)[2])
	pushAndClone := func() {
		client.run(`
			export GIT_SSH_COMMAND="ssh -F none -i $PWD/key -o UserKnownHostsFile=$PWD/hosts -o StrictHostKeyChecking=accept-new"
			remote=ssh://git@$HOST:$PORT/data/notes.git
			rm -rf copy; git clone --quiet $remote copy; diff --recursive --exclude .git work copy
			cd work; head -c 5M /dev/urandom >$RANDOM; git add .
			git -c user.name=Ada -c user.email=ada@example.com commit --quiet --message more
			git push --quiet $remote main`)
	}
	pushAndClone()
	losePowerAndMove(service, new(power), pushAndClone)
}

func TestPythonsGRPCClientCallsItsServer(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(usualRTT, "london", "newyork", "tokyo"))
	address, roots := c.ServeHTTPS("tokyo-1", "daemon")
	spec := daemon(c, 0, "/grpc-server").With(rig.Spec{"port": 50051})
	delete(spec, "ports")
	service := deployInLondon(c, spec)
	service.AwaitRedundant()
	script := testkit.Must(filepath.Abs(filepath.Join("testdata", "grpc_client.py")))
	call := func() {
		c.Eventually("all four kinds of call", func() error { // The first may meet the old primary's connection.
			_, err := newShell(c, address).try("/usr/bin/python3 " + script + " $HOST:$PORT daemon " + roots)
			return err
		})
	}
	call()
	losePowerAndMove(service, new(power), call)
}
