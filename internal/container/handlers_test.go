package container

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cilium/ebpf"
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
			check(t, unix.Kill(helper, unix.SIGKILL))
			if h.Killed() {
				t.Error("a helper's death counts")
			}
			check(t, unix.Kill(worker, unix.SIGKILL))
			if _, err := conn.Read(make([]byte, 1)); err == nil || !h.Killed() {
				t.Errorf("the connection ended with %v, and its handler's death does not count", err)
			}
		})
	}
}

// withoutHangUps makes a container do as it would on a kernel that cannot tell who closed a connection.
func withoutHangUps(c *Container) *Container {
	c.hangUps = nil
	return c
}

// needHangUps skips a test on a machine that has no BPF, or no room for more programs.
func needHangUps(t *testing.T) {
	needNotes(t, CheckHangUps())
}

func needNotes(t *testing.T, err error) {
	if rejected, ok := errors.AsType[*ebpf.VerifierError](err); ok && len(rejected.Log) > 0 {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
}

func needWriters(t *testing.T) {
	needHangUps(t)
	if _, err := readTraceFile("events/" + writePoint + "/id"); err != nil {
		t.Skip("this kernel cannot tell who writes:", err)
	}
}

var kernels = map[string]func(*Container) *Container{"the kernel tells": func(c *Container) *Container { return c }, "it does not": withoutHangUps}

// Its supervisor kills the worker as soon as it has begun to answer.
func TestAWorkerThatIsKilledAtOnceCounts(t *testing.T) {
	for _, address := range []string{":8080", "127.0.0.1:8080", "[::1]:8080"} {
		for name, on := range kernels {
			t.Run(address+" "+name, func(t *testing.T) {
				c := on(start(t, probe("worker", address, "pause", "")))
				conn := dialWorker(t, c)
				expectKillingCounts(t, c, conn, c.KilledWorkers(conn))
				later := laterConn{conn}
				if h := c.WatchHandlers(later, c.KilledWorkers(later)); h.Killed() {
					t.Error("it counts against a later request too")
				} else {
					h.Close()
				}
			})
		}
	}
}

// laterConn stands for another connection to a server that no longer takes any.
type laterConn struct{ net.Conn }

func (c laterConn) LocalAddr() net.Addr {
	address := *c.Conn.LocalAddr().(*net.TCPAddr)
	address.Port++
	return &address
}

// Python's multiprocessing makes such helpers, and they hold the listening socket as workers do.
func TestAHelperThatIsOnlyForkedSpoilsNoAnswer(t *testing.T) {
	needHangUps(t)
	c := start(t, probe("bequeath", ":8080", "fork", "", "echo", ":8081"))
	eventually(t, "the helper has been started", func() bool {
		conn, err := c.Dial(t.Context(), 8081)
		return err == nil && conn.Close() == nil
	})
	conn, err := c.Dial(t.Context(), 8080)
	check(t, err)
	defer func() { _ = conn.Close() }()
	before := c.KilledWorkers(conn)
	killHelper(t, c)
	h := c.WatchHandlers(conn, before)
	defer h.Close()
	if h.Killed() {
		t.Error("its death counts")
	}
}

// A page under uWSGI that kills a helper and does not wait for it closes its connection before the helper does.
func TestAHelperThatInheritedTheConnectionSpoilsNoAnswer(t *testing.T) {
	needHangUps(t)
	c := start(t, probe("disown", ":8080", "pause", ""))
	conn := dialWorker(t, c)
	_, _ = conn.Read(make([]byte, 1))
	h := c.WatchHandlers(conn, 0)
	defer h.Close()
	if h.Killed() {
		t.Error("its death counts")
	}
}

// So does one that takes its signals by sigwait or signalfd.
func TestAServerThatOutlivesASignalWithoutAHandlerIsNotKilled(t *testing.T) {
	needHangUps(t)
	c := start(t, probe("heedless", ":8080", "pause", ""))
	conn := dialWorker(t, c)
	_, _ = conn.Read(make([]byte, 1))
	h := c.WatchHandlers(conn, 0)
	defer h.Close()
	if h.Killed() {
		t.Error("the signal counts")
	}
}

// Some servers run CGI programs so.
func TestAChildThatAnswersWhatItsParentReadAndIsKilledAtOnceCounts(t *testing.T) {
	needWriters(t)
	c := start(t, probe("delegate", ":8080", "pause", ""))
	conn := dialWorker(t, c)
	_, _ = conn.Read(make([]byte, 1))
	h := c.WatchHandlers(conn, 0)
	defer h.Close()
	if !h.Killed() {
		t.Error("the child's death does not count")
	}
}

// endCounts reports whether an answer is doubted that one of the probe's children gives in some manner.
func endCounts(t *testing.T, manner string) bool {
	c := start(t, probe("hand-off", manner, "pause", ""))
	return isDoubted(c, dialWorker(t, c))
}

func isDoubted(c *Container, conn net.Conn) bool {
	_, _ = conn.Read(make([]byte, 1))
	h := c.WatchHandlers(conn, 0)
	defer h.Close()
	return h.Killed()
}

// Python's http.server runs CGI programs so. A script may leave the writing to its own child.
func TestAProgramThatIsKilledCountsThoughItsServerReadsAndClosesLast(t *testing.T) {
	t.Parallel()
	needWriters(t)
	for _, manner := range []string{"serving dying", "serving dying exiting", "serving dying dying"} {
		c := start(t, probe("hand-off", manner, "pause", ""))
		conn := dialWorker(t, c)
		eventually(t, "the server has closed the connection too", func() bool {
			inode, _ := c.socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
			return inode == 0
		})
		if !isDoubted(c, conn) {
			t.Errorf("%s: its death does not count", manner)
		}
	}
}

// A page may end with "timeout 1 tail -f log".
func TestAScriptThatOutlivesItsLastWriterAndExitsSpoilsNoAnswer(t *testing.T) {
	t.Parallel()
	needHangUps(t)
	for _, manner := range []string{"serving exiting", "serving exiting dying", "scripting dying"} {
		if endCounts(t, manner) {
			t.Errorf("%s: the answer is doubted", manner)
		}
	}
}

// busybox httpd runs CGI programs so. Its whole answers end in just the same way.
func TestAProgramThatIsKilledGoesUnnoticedIfItsServerRelaysItsOutput(t *testing.T) {
	t.Parallel()
	if endCounts(t, "relaying dying") {
		t.Error("an answer that a living server has ended is doubted")
	}
}

func TestAShellThatIsKilledGoesUnnoticedIfItsLivingChildEndsTheConnection(t *testing.T) {
	t.Parallel()
	if endCounts(t, "wrapping orphaned-and-closing") {
		t.Error("an answer that a living child has ended is doubted")
	}
}

// So it looks, too, if the kernel skips the program that notes a thread's call of exit.
func TestAServerThatLostAThreadBeforeItReadIsNotKilled(t *testing.T) {
	t.Parallel()
	needHangUps(t)
	if endCounts(t, "bereaved") {
		t.Error("the end of its thread counts")
	}
}

func TestOtherConnectionsChangeNothingForASlowAnswer(t *testing.T) {
	t.Parallel()
	needHangUps(t)
	cut, whole := start(t, probe("hand-off", "wrapping lingering", "converse", ":8081")), start(t, probe("hand-off", "leaving", "converse", ":8081"))
	cutConn, wholeConn := dialWorker(t, cut), dialWorker(t, whole)
	for _, own := range []*Container{cut, whole} {
		converse(t, own, func(conn net.Conn) { _ = conn.Close() })
	}
	converse(t, start(t, probe("converse", ":8081")), func(conn net.Conn) { t.Cleanup(func() { _ = conn.Close() }) })
	killCommand(t, cut, "answer\x00lingering")
	if !isDoubted(cut, cutConn) {
		t.Error("the worker's death does not count")
	}
	killCommand(t, whole, "drain")
	if isDoubted(whole, wholeConn) {
		t.Error("the helper's death counts")
	}
}

func TestAWorkerThatIsKilledCountsAmidThousandsOfItsContainersOpenConnections(t *testing.T) {
	t.Parallel()
	needHangUps(t)
	if err := CheckSocketUsers(); errors.Is(err, os.ErrNotExist) { // no BTF
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	cut, whole := start(t, probe("hand-off", "wrapping lingering", "converse", ":8081")), start(t, probe("hand-off", "leaving", "converse", ":8081"))
	cutConn, wholeConn := dialWorker(t, cut), dialWorker(t, whole)
	for _, own := range []*Container{cut, whole} {
		converse(t, own, func(conn net.Conn) { t.Cleanup(func() { _ = conn.Close() }) })
		emptyTable(own.ownNotes.table) // Whether they push out a given entry depends on the processors that they use.
	}
	killCommand(t, cut, "answer\x00lingering")
	if !isDoubted(cut, cutConn) {
		t.Error("the worker's death does not count")
	}
	killCommand(t, whole, "drain")
	if isDoubted(whole, wholeConn) {
		t.Error("the helper's death counts")
	}
}

// withoutBTF watches as a kernel would that has none. It sees only the processes that are started after its first call.
var withoutBTF = sync.OnceValues(func() (*hangUps, error) {
	h, err := newHangUps(nil)
	if err == nil {
		h.bounded = os.ErrNotExist
	}
	return h, err
})

func startWithoutBTF(t *testing.T, manner string) *Container {
	h, _ := withoutBTF() // If that fails, there are no notes.
	c := start(t, probe("hand-off", manner, "pause", ""))
	c.hangUps = h
	return c
}

func TestWithoutBTFAWorkersKillingCountsAndAHelpersDoesNot(t *testing.T) {
	t.Parallel()
	_, err := withoutBTF()
	needNotes(t, err)
	cut, whole := startWithoutBTF(t, "wrapping dying"), startWithoutBTF(t, "tidy")
	if !isDoubted(cut, dialWorker(t, cut)) {
		t.Error("the worker's death does not count")
	}
	if isDoubted(whole, dialWorker(t, whole)) {
		t.Error("the helper's death counts")
	}
}

// The test empties the table in their place.
func TestAWorkerThatIsKilledCountsAmidThousandsOfConnectionsWithoutBTF(t *testing.T) {
	t.Parallel()
	_, err := withoutBTF()
	needNotes(t, err)
	c := startWithoutBTF(t, "wrapping lingering")
	conn := dialWorker(t, c)
	forgetUsers(t, c)
	killCommand(t, c, "answer\x00lingering")
	if !isDoubted(c, conn) {
		t.Error("its death does not count")
	}
}

func TestAWholeAnswerIsNotDoubtedAmidThousandsOfConnectionsWithoutBTF(t *testing.T) {
	t.Parallel()
	_, err := withoutBTF()
	needNotes(t, err)
	if testkit.KnownBug(t, "a whole answer is doubted") {
		return
	}
	c := startWithoutBTF(t, "leaving")
	conn := dialWorker(t, c)
	forgetUsers(t, c)
	killCommand(t, c, "drain")
	if isDoubted(c, conn) {
		t.Error("a whole answer is doubted")
	}
}

// forgetUsers empties a container's table, if it has one, once its only connection has been read and written.
func forgetUsers(t *testing.T, c *Container) {
	if c.ownNotes.table == nil {
		return
	}
	_, writersUnknown := readTraceFile("events/" + writePoint + "/id")
	eventually(t, "its write has been noted", func() bool {
		var users struct{ Reader, Writer uint32 }
		return c.ownNotes.table.Iterate().Next(new(hangUp), &users) && (users.Writer != 0 || writersUnknown != nil)
	})
	emptyTable(c.ownNotes.table)
}

func emptyTable(table *ebpf.Map) {
	for oldest := new(hangUp); table.NextKey(nil, oldest) == nil; {
		_ = table.Delete(oldest)
	}
}

// converse has a container echo a byte on more connections than a table holds, one after another.
func converse(t *testing.T, c *Container, then func(net.Conn)) {
	eventually(t, "it listens", func() bool {
		conn, err := c.Dial(t.Context(), 8081)
		return err == nil && conn.Close() == nil
	})
	for range maxHangUps * 5 / 4 {
		conn, err := c.Dial(t.Context(), 8081)
		check(t, err)
		_, err = conn.Write([]byte{1})
		check(t, err)
		_, err = io.ReadFull(conn, make([]byte, 1))
		check(t, err)
		then(conn)
	}
}

// killCommand kills the process that has some text among its arguments.
func killCommand(t *testing.T, c *Container, text string) {
	eventually(t, "it runs", func() bool {
		pids, err := c.cgroup.Pids()
		check(t, err)
		return slices.ContainsFunc(pids, func(pid int) bool {
			arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
			return strings.Contains(string(arguments), text) && unix.Kill(pid, unix.SIGKILL) == nil
		})
	})
}

func TestAWorkerThatDiesOfASignalThatItHadBlockedCounts(t *testing.T) {
	needHangUps(t)
	if !endCounts(t, "dying-late") {
		t.Error("its death does not count")
	}
}

func TestAShellThatAnswersThroughItsChildrenAndIsKilledAtOnceCounts(t *testing.T) {
	needHangUps(t)
	if !endCounts(t, "through-a-child") {
		t.Error("its death does not count")
	}
}

// uWSGI kills a worker that waits too long for a program, and that program has inherited the connection.
func TestAWorkerThatIsKilledCountsThoughItsHelperOutlivesIt(t *testing.T) {
	needHangUps(t)
	if !endCounts(t, "outlived") {
		t.Error("its death does not count")
	}
}

// The shell might have had more to say.
func TestAShellThatIsKilledCountsThoughTheChildThatAnswersOutlivesIt(t *testing.T) {
	needHangUps(t)
	if !endCounts(t, "wrapping orphaned") {
		t.Error("its death does not count")
	}
}

// A forking server may be slow to close its own copy of the connection, or keep that until the child has ended.
func TestAWorkerThatIsKilledCountsThoughItsParentClosesLast(t *testing.T) {
	needHangUps(t)
	if !endCounts(t, "wrapping dying") {
		t.Error("its death does not count")
	}
}

// The helper is older than the child that answers, and nobody else is alive when it closes the connection.
func TestAShellThatExitsAndHasItsHelperKilledSpoilsNoAnswer(t *testing.T) {
	needHangUps(t)
	if endCounts(t, "tidy") {
		t.Error("the helper's death counts")
	}
}

func TestAWorkerThatRunsAnotherProgramAndLosesItsThreadsIsNotKilled(t *testing.T) {
	needHangUps(t)
	if endCounts(t, "reborn") {
		t.Error("the end of its threads counts")
	}
}

func TestAWorkerThatExitsWithASignalBlockedIsNotKilled(t *testing.T) {
	needHangUps(t)
	if endCounts(t, "heedless") {
		t.Error("its exit counts")
	}
}

func TestAKillingCountsOnlyInItsOwnContainer(t *testing.T) {
	needHangUps(t)
	c, neighbour := start(t, probe("worker", ":8080", "pause", "")), start(t, probe("pause", ""))
	conn := dialWorker(t, c)
	expectKillingCounts(t, c, conn, 0)
	h := neighbour.WatchHandlers(conn, 0) // as if it had a connection with the same ports
	defer h.Close()
	if h.Killed() {
		t.Error("it counts against the neighbour's answer")
	}
}

// The kernel ends such a process's other threads by SIGKILL, and any of them may be the one that closes its connections.
func TestAWorkerWithThreadsThatExitsIsNotKilled(t *testing.T) {
	c := start(t, probe("worker", ":8080", "pause", ""))
	conn := dialWorker(t, c)
	pids, err := c.cgroup.Pids()
	check(t, err)
	check(t, unix.Kill(pids[slices.IndexFunc(pids, func(pid int) bool { return pid != int(c.pid.Load()) })], unix.SIGQUIT)) // Go exits with 2
	_, _ = conn.Read(make([]byte, 1))
	h := c.WatchHandlers(conn, 0)
	defer h.Close()
	if h.Killed() {
		t.Error("its exit counts")
	}
}

// It was started for the request, or the server has never before given an answer without a length.
func TestAWorkerThatWasNeverSeenAndIsKilledAtOnceCounts(t *testing.T) {
	needHangUps(t)
	c := start(t, probe("worker", ":8080", "pause", ""))
	expectKillingCounts(t, c, dialWorker(t, c), 0)
}

// The node then knows only what a direct client would: the kernel has ended the connection cleanly.
func TestWithoutBPFAWorkerThatIsKilledAtOnceLeavesACleanEnd(t *testing.T) {
	c := withoutHangUps(start(t, probe("worker", ":8080", "pause", "")))
	counts, err := signalCounts(t, c, dialWorker(t, c), 0, unix.SIGKILL)
	if counts || !errors.Is(err, io.EOF) {
		t.Errorf("its answer is doubted: %v; its connection ended with %v", counts, err)
	}
}

func TestAWorkerThatIsTerminatedAtOnceCounts(t *testing.T) {
	needHangUps(t)
	c := start(t, probe("worker", ":8080", "pause", ""))
	conn := dialWorker(t, c)
	expectSignalCounts(t, c, conn, c.KilledWorkers(conn), unix.SIGTERM)
}

// Some other app's killed processes close thousands of connections before the node reads the end of this one.
func TestAWorkerThatIsKilledAtOnceCountsAmidAFloodOfKillings(t *testing.T) {
	needHangUps(t)
	c := start(t, probe("worker", ":8080", "pause", ""))
	conn := dialWorker(t, c)
	expectKillingCounts(t, c, floodedConn{conn, c.hangUps}, c.KilledWorkers(conn))
}

func TestAWorkerThatIsKilledInItsContainersFirstAnswerCountsAmidAFloodOfKillings(t *testing.T) {
	needHangUps(t)
	c := start(t, probe("worker", ":8080", "pause", ""))
	expectKillingCounts(t, c, floodedConn{dialWorker(t, c), c.hangUps}, 0)
}

func TestAContainersTableOfHangUpsEndsWithIt(t *testing.T) {
	needHangUps(t)
	c := start(t, probe("worker", ":8080", "pause", ""))
	c.KilledWorkers(dialWorker(t, c))
	group := c.hangUpGroups()[0]
	check(t, c.hangUps.tables.Lookup(group, new(ebpf.MapID)))
	check(t, c.Close())
	eventually(t, "the table is gone", func() bool {
		return errors.Is(c.hangUps.tables.Lookup(group, new(ebpf.MapID)), ebpf.ErrKeyNotExist)
	})
}

// floodedConn loses the shared notes at each read, as such a flood would push them out.
type floodedConn struct {
	net.Conn
	notes *hangUps
}

func (c floodedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	emptyTable(c.notes.connections)
	return n, err
}

func expectKillingCounts(t *testing.T, c *Container, conn net.Conn, killedBefore uint64) {
	expectSignalCounts(t, c, conn, killedBefore, unix.SIGKILL)
}

func expectSignalCounts(t *testing.T, c *Container, conn net.Conn, killedBefore uint64, signal unix.Signal) {
	if counts, err := signalCounts(t, c, conn, killedBefore, signal); !counts {
		t.Errorf("the connection ended with %v, and its handler's death does not count", err)
	}
}

// signalCounts signals the worker, and reports whether its answer is then doubted, and how the connection ended.
func signalCounts(t *testing.T, c *Container, conn net.Conn, killedBefore uint64, signal unix.Signal) (bool, error) {
	pids, err := c.cgroup.Pids()
	check(t, err)
	check(t, unix.Kill(pids[slices.IndexFunc(pids, func(pid int) bool { return pid != int(c.pid.Load()) })], signal))
	_, err = conn.Read(make([]byte, 1))
	h := c.WatchHandlers(conn, killedBefore) // The node has only now come to read the answer's head.
	defer h.Close()
	time.Sleep(2 * searchAfter)
	return h.Killed(), err
}

// A tracepoint takes 64 programs that read its records, from all of a machine's nodes together.
func TestWithBTFNoProgramTakesOneOfATracepointsPlaces(t *testing.T) {
	t.Parallel()
	needHangUps(t)
	if err := CheckSocketUsers(); err != nil {
		t.Skip(err)
	}
	h, _ := watchHangUps()
	pinned, err := os.ReadDir(fmt.Sprintf("/proc/self/fd/%d", h.keeper))
	check(t, err)
	kinds := map[string]int{}
	for _, each := range pinned {
		_, kind, _ := strings.Cut(each.Name(), "-")
		kinds[kind]++
	}
	if kinds[ebpf.TracePoint.String()] > 0 || kinds[ebpf.Tracing.String()] == 0 {
		t.Errorf("the programs are of these kinds: %v", kinds)
	}
}
