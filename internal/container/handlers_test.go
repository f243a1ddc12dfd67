package container

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyTheKillingOfAConnectionsOwnHandlerCounts(t *testing.T) {
	for _, address := range []string{":8080", "127.0.0.1:8080", "[::1]:8080"} {
		t.Run(address, func(t *testing.T) {
			c := start(t, probe("brood", "1", "worker", address, "pause", ""))
			conn := dialWorker(t, c)
			h, worker := c.WatchHandlers(conn, c.KilledWorkers(conn)), 0
			defer h.Close()
			eventually(t, "the worker is found", func() bool {
				h.mu.Lock()
				defer h.mu.Unlock()
				for worker = range h.pidfds {
				}
				return worker != 0
			})
			pids, err := c.cgroup.Pids()
			check(t, err)
			helper := pids[slices.IndexFunc(pids, func(pid int) bool { return pid != worker && pid != int(c.pid.Load()) })]
			if check(t, unix.Kill(helper, unix.SIGKILL)); h.Killed() {
				t.Error("a helper's death counts")
			}
			check(t, unix.Kill(worker, unix.SIGKILL))
			if _, err := conn.Read(make([]byte, 1)); err == nil || !h.Killed() {
				t.Errorf("the connection ended with %v, and its handler's death does not count", err)
			}
		})
	}
}

// Its supervisor kills the worker as soon as it has begun to answer.
func TestAWorkerThatIsKilledAtOnceCounts(t *testing.T) {
	for _, address := range []string{":8080", "127.0.0.1:8080", "[::1]:8080"} {
		t.Run(address, func(t *testing.T) {
			c := start(t, probe("worker", address, "pause", ""))
			conn := dialWorker(t, c)
			expectKillingCounts(t, c, conn, c.KilledWorkers(conn))
			if h := c.WatchHandlers(conn, c.KilledWorkers(conn)); h.Killed() {
				t.Error("it counts against a later request too")
			} else {
				h.Close()
			}
		})
	}
}

// It was started for the request, or the server has never before given an answer without a length.
func TestAWorkerThatWasNeverSeenAndIsKilledAtOnceCounts(t *testing.T) {
	if testkit.KnownBug(t, "its handler's death does not count") {
		return
	}
	c := start(t, probe("worker", ":8080", "pause", ""))
	expectKillingCounts(t, c, dialWorker(t, c), 0)
}

func expectKillingCounts(t *testing.T, c *Container, conn net.Conn, killedBefore uint64) {
	pids, err := c.cgroup.Pids()
	check(t, err)
	check(t, unix.Kill(pids[slices.IndexFunc(pids, func(pid int) bool { return pid != int(c.pid.Load()) })], unix.SIGKILL))
	_, err = conn.Read(make([]byte, 1))
	h := c.WatchHandlers(conn, killedBefore) // The node has only now come to read the answer's head.
	defer h.Close()
	if time.Sleep(2 * searchAfter); !h.Killed() {
		t.Errorf("the connection ended with %v, and its handler's death does not count", err)
	}
}

func TestAHelperThatIsKilledIsNoWorker(t *testing.T) {
	c := start(t, probe("brood", "1", "echo", ":8080"))
	conn := dialWorker(t, c)
	before := c.KilledWorkers(conn)
	pids, err := c.cgroup.Pids()
	check(t, err)
	helper := pids[slices.IndexFunc(pids, func(pid int) bool { return pid != int(c.pid.Load()) })]
	fd, err := unix.PidfdOpen(helper, 0)
	check(t, err)
	defer func() { _ = unix.Close(fd) }()
	check(t, unix.Kill(helper, unix.SIGKILL))
	eventually(t, "the helper is dead", func() bool {
		status, gone := exitStatus(helper, fd)
		return gone || status.Signaled()
	})
	if c.KilledWorkers(conn) != before || c.Crashes() != 0 {
		t.Error("its death counts")
	}
}

// PHP and uWSGI leave their listening socket open in every program that a script starts.
func TestAHelperThatInheritedTheListenerIsNoWorker(t *testing.T) {
	c := start(t, probe("bequeath", ":8080", "brood", "1", "echo", ":8081"))
	eventually(t, "the helper has been started", func() bool {
		conn, err := c.Dial(t.Context(), 8081)
		return err == nil && conn.Close() == nil
	})
	conn, err := c.Dial(t.Context(), 8080)
	check(t, err)
	defer func() { _ = conn.Close() }()
	pids, err := c.cgroup.Pids()
	check(t, err)
	helper := pids[slices.IndexFunc(pids, func(pid int) bool { return pid != int(c.pid.Load()) })]
	c.workers.watch(helper) // as if it had been seen between its fork and its exec
	c.KilledWorkers(conn)
	if _, watched := c.workers.pidfds[helper]; watched || len(c.workers.pidfds) != 1 {
		t.Errorf("the helper is %d, and these are watched: %v", helper, c.workers.pidfds)
	}
}

// An app can have a new process with thousands of descriptors for every request.
func TestLooksForWorkersTakeAShareOfAProcessor(t *testing.T) {
	c := start(t, probe("brood", "20", "echo", ":8080"))
	conn, looks := dialWorker(t, c), 0
	for rested := false; !rested; looks++ {
		if looks == 5000 {
			t.Fatal("every request had the processes examined")
		}
		c.workers.examined = nil
		c.KilledWorkers(conn)
		rested = c.workers.examined == nil
	}
}

// dialWorker returns a connection that a worker has accepted.
func dialWorker(t *testing.T, c *Container) (conn net.Conn) {
	eventually(t, "the worker listens", func() bool {
		conn, _ = c.Dial(t.Context(), 8080)
		return conn != nil
	})
	t.Cleanup(func() { _ = conn.Close() })
	_, err := conn.Write([]byte{1})
	check(t, err)
	_, err = io.ReadFull(conn, make([]byte, 1))
	check(t, err)
	return conn
}
