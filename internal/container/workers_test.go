package container

import (
	"io"
	"net"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAHelperThatIsKilledIsNoWorker(t *testing.T) {
	c := withoutHangUps(start(t, probe("brood", "1", "echo", ":8080")))
	conn := dialWorker(t, c)
	before := c.KilledWorkers(conn)
	killHelper(t, c)
	if c.KilledWorkers(conn) != before || c.Crashes() != 0 {
		t.Error("its death counts")
	}
}

// killHelper returns once the only process beside the first is dead.
func killHelper(t *testing.T, c *Container) {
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
}

// PHP and uWSGI leave their listening socket open in every program that a script starts.
func TestAHelperThatInheritedTheListenerIsNoWorker(t *testing.T) {
	c := withoutHangUps(start(t, probe("bequeath", ":8080", "brood", "1", "echo", ":8081")))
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
	c := withoutHangUps(start(t, probe("brood", "20", "echo", ":8080")))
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
