package container

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/opencontainers/cgroups/fscommon"
	"github.com/opencontainers/runc/libcontainer/seccomp"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/testkit"
)

const mib = 1 << 20

func of(tenant string, args ...string) Config {
	config := probe(args...)
	config.Tenant, config.Resources.MemoryBytes = tenant, 128*mib
	config.Env = map[string]string{"GOMAXPROCS": "2"}
	return config
}

// holder takes so much memory, and then answers.
func holder(tenant string, mebibytes int) Config {
	return of(tenant, "hog", strconv.Itoa(mebibytes*mib), "echo", ":80")
}

// street is a runtime with small shares, in place of a machine that tenants could fill.
type street struct {
	*Runtime
	t *testing.T
}

func newStreet(t *testing.T, change func(*Runtime)) street {
	rt := newRuntime(t, t.TempDir())
	change(rt)
	return street{rt, t}
}

// settle starts a container, and waits until it answers or has ended.
func (s street) settle(config Config) *Container {
	s.t.Helper()
	c, err := s.Start(config)
	check(s.t, err)
	eventually(s.t, "the app answers or ends", func() bool { return c.Err() != nil || echoes(s.t.Context(), c) })
	return c
}

func (s street) wentOn(neighbours ...*Container) {
	s.t.Helper()
	for _, c := range neighbours {
		if !echoes(s.t.Context(), c) {
			s.t.Errorf("the neighbour of tenant %q does not answer: %v", c.config.Tenant, c.Err())
		}
	}
}

// oneEnds waits until one of the containers has ended, and demands words of the reason.
func (s street) oneEnds(words string, containers ...*Container) (ended *Container) {
	s.t.Helper()
	eventually(s.t, "one of the attacker's containers ends", func() bool {
		for _, ended = range containers {
			if notify.Closed(ended.Done()) {
				return true
			}
		}
		return false
	})
	if !strings.Contains(ended.Err().Error(), words) {
		s.t.Errorf("%q is not in: %v", words, ended.Err())
	}
	return ended
}

// Under the race detector, the runtime's own processes add some 25 MiB to each container. With or without that,
// two containers leave room to set up a third, whose app then passes the share.
func TestATenantWhoseContainersTogetherTakeTooMuchMemoryLosesOneOfItsOwn(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 310 * mib, All: 1240 * mib} })
	neighbour := s.settle(holder("alice", 112)) // the largest process
	var greedy []*Container
	for i := range 5 {
		config := holder("tasks", 102) // also the name of a control file
		if i%2 == 0 {
			config.Sidecars = []Sidecar{sidecar("idle", 0, "wait", "")}
		}
		if c, err := s.Start(config); err == nil { // its set-up may be what is killed
			eventually(t, "the app answers or ends", func() bool { return c.Err() != nil || echoes(t.Context(), c) })
			greedy = append(greedy, c)
		}
	}
	s.oneEnds("out of memory (its own, or the 310 MiB that its tenant's containers share", greedy...)
	s.wentOn(neighbour)
}

// Alice has the largest container. Whether a copier takes nothing or 40 MiB, mallory has the most by the time that
// the share is passed, and stays within what the kernel allows her.
func TestOfSeveralGreedyTenantsTheOneWithTheMostMemoryPays(t *testing.T) {
	for name, change := range map[string]func(*Runtime){
		"past their share": func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 512 * mib, All: 512 * mib} },
		"on a machine that others have filled": func(rt *Runtime) {
			rt.Shares.Memory = fair.Share{Each: 512 * mib, All: leastRoomPart * 512 * mib}
			rt.tenants.spare = func() int64 { return -1 << 40 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStreet(t, change)
			neighbour, lesser := s.settle(holder("alice", 100)), s.settle(holder("trudy", 95))
			var greedy []*Container
			for range 4 {
				greedy = append(greedy, s.settle(holder("mallory", 85)))
			}
			s.oneEnds("where 512 MiB is allowed, and its own had the most", greedy...)
			s.wentOn(neighbour, lesser)
		})
	}
}

func TestSharesSqueezeNeitherTheOperatorNorAContainerThatTheTermsAllow(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 32 * mib, All: 128 * mib} })
	own, other, allowed := s.settle(holder("", 100)), s.settle(holder("", 100)), s.settle(holder("alice", 80))
	s.tenants.checkMemory()
	s.wentOn(own, other, allowed)
	if got := s.tenants.cgroup.MemoryLimit(); got != 160*mib {
		t.Errorf("the kernel allows all tenants %s", mebibytes(got))
	}
	for c, want := range map[*Container]int{own: oomScore, allowed: tenantOOMScore} {
		pids, err := c.cgroup.Pids()
		check(t, err)
		if score, _ := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", pids[0])); string(score) != fmt.Sprintln(want) {
			t.Errorf("the score of tenant %q is %s", c.config.Tenant, score)
		}
	}
}

func TestCachedFilesAreNotHeldAgainstATenant(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 64 * mib, All: 64 * mib} })
	var readers []*Container
	for _, tenant := range []string{"alice", "bob"} {
		config := of(tenant, "fill", "/cache/file", "echo", ":80")
		config.Scratch, config.Resources.ScratchBytes = []string{"/cache"}, 64*mib
		readers = append(readers, s.settle(config))
	}
	s.tenants.checkMemory()
	s.wentOn(readers...)
}

func TestATenantsProcessesAreCountedTogether(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Processes = fair.Share{Each: 60, All: 1000} })
	spawner := func(tenant string) *Container {
		config := of(tenant, "spawn", "5", "echo", ":80")
		config.Resources.Processes = 60
		c, _ := s.Start(config) // it may be refused a thread
		if c != nil {
			eventually(t, "the app answers or ends", func() bool { return c.Err() != nil || echoes(t.Context(), c) })
		}
		return c
	}
	first := spawner("mallory")
	for range 5 {
		spawner("mallory")
	}
	if held, err := fscommon.GetCgroupParamUint(first.tenant.cgroup.Dir("pids"), "pids.current"); err != nil || held > 60 {
		t.Errorf("the tenant has %d: %v", held, err)
	}
	s.wentOn(spawner("alice"))
}

func TestATenantWeighsAsMuchAsItsMostPreferredContainer(t *testing.T) {
	s := newStreet(t, func(*Runtime) {})
	weightOf := func(g cgroup.Group) uint64 {
		if weight, err := fscommon.GetCgroupParamUint(g.Dir("cpu"), "cpu.weight"); err == nil {
			return weight / 100
		}
		weight, _ := fscommon.GetCgroupParamUint(g.Dir("cpu"), "cpu.shares")
		return weight / usualCPUShares
	}
	config := holder("alice", 0)
	config.Resources.Preferred = true
	readerConfig := holder("alice", 0)
	readerConfig.Image = config.Image
	check(t, config.Image.Uncache())
	testkit.Must(os.ReadFile(filepath.Join(config.Image.Root, "probe"))) // so that no cached file keeps alice's group
	primary, reader := s.settle(config), s.settle(readerConfig)
	s.settle(holder("bob", 0))
	other := s.settle(holder("bob", 0))
	weights := func() [3]uint64 {
		return [3]uint64{weightOf(reader.tenant.cgroup), weightOf(other.tenant.cgroup), weightOf(s.tenants.cgroup)}
	}
	with := weights()
	check(t, primary.Close())
	if without := weights(); with != [3]uint64{4, 1, 5} || without != [3]uint64{1, 1, 2} {
		t.Errorf("alice, bob and both weigh %v with alice's primary, and %v without", with, without)
	}
	check(t, reader.Close())
	eventually(t, "alice's group is removed", func() bool { _, err := os.Stat(reader.tenant.cgroup.Dir("cpu")); return err != nil })
}

// withBigFile gives config an image of its own, with /big in it, which is cached as one that the node has just unpacked.
func withBigFile(t *testing.T, config Config, mebibytes int) Config {
	root := t.TempDir()
	check(t, os.Link(filepath.Join(config.Image.Root, "probe"), filepath.Join(root, "probe")))
	file := testkit.Must(os.Create(filepath.Join(root, "big")))
	testkit.Must(file.Write(make([]byte, mebibytes*mib)))
	check(t, errors.Join(file.Sync(), file.Close()))
	config.Image.Root = root
	return config
}

// uncountedBytes allows for what each processor has not yet added to a group's statistics.
const uncountedBytes = 16 * mib

// So its own limits bound them.
func TestATenantPaysForThePagesOfItsImageThatItPins(t *testing.T) {
	s := newStreet(t, func(*Runtime) {})
	attacker := s.settle(withBigFile(t, of("mallory", "pin", "/big", "echo", ":80"), 64))
	if cached := attacker.cgroup.CachedBytes(); cached < 64*mib-uncountedBytes {
		t.Errorf("it keeps 64 MiB from being dropped, and is charged %s: %v", mebibytes(cached), attacker.Err())
	}
}

func TestAnAppThatThrashesIsToldThatItIsOutOfMemory(t *testing.T) {
	s := newStreet(t, func(*Runtime) {})
	reader := func(tenant string, heldMebibytes, fileMebibytes int) *Container {
		config := withBigFile(t, of(tenant, "hog", strconv.Itoa(heldMebibytes*mib), "reread", "/big"), fileMebibytes)
		config.Resources.MemoryBytes, config.Resources.CPUs = 256*mib, 0.5
		return testkit.Must(s.Start(config))
	}
	// Neither has room for its file, but the first has more than a sliver.
	roomy, squeezed := reader("alice", 220, 48), reader("mallory", 247, 16)
	s.oneEnds("out of memory", squeezed)
	if roomy.Err() != nil {
		t.Errorf("the other app ended: %v", roomy.Err())
	}
}

func TestCachedFilesStayChargedToATenantThatHasNoContainer(t *testing.T) {
	s := newStreet(t, func(*Runtime) {})
	config := withBigFile(t, of("mallory", "pin", "/big", "echo", ":80"), 32)
	check(t, s.settle(config).Close())
	eventually(t, "its group is dropped, or kept for what it holds", func() bool {
		s.tenants.mu.Lock()
		defer s.tenants.mu.Unlock()
		kept := s.tenants.byName["mallory"]
		return kept == nil || time.Until(kept.keptUntil) > statisticsLag
	})
	if cached := s.settle(config).tenant.cgroup.CachedBytes(); cached < 32*mib-uncountedBytes {
		t.Errorf("its next container pins 32 MiB, and the tenant is charged %s", mebibytes(cached))
	}
}

func TestTheTenantWithTheMostScratchFilesPaysForThem(t *testing.T) {
	for name, change := range map[string]func(*Runtime){
		"past their share": func(rt *Runtime) { rt.Shares.ScratchBytes = 160 * mib },
		"on a disk that is nearly full": func(rt *Runtime) {
			rt.Shares.ScratchBytes, rt.SpareDisk = leastRoomPart*160*mib, func() int64 { return -1 << 40 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStreet(t, change)
			filler := func(tenant string, scratchBytes int64) *Container {
				config := of(tenant, "fill", "/cache/file", "echo", ":80")
				config.Scratch, config.Resources.ScratchBytes = []string{"/cache"}, scratchBytes
				return s.settle(config)
			}
			neighbour, own := filler("alice", 64*mib), filler("", 128*mib)
			s.oneEnds("of scratch files at this node, where 160 MiB is allowed", filler("mallory", 512*mib))
			s.wentOn(neighbour, own)
		})
	}
}

func TestOnAShortDiskScratchFilesMayStayButNotGrow(t *testing.T) {
	var short atomic.Bool
	var looks atomic.Int64
	s := newStreet(t, func(rt *Runtime) {
		rt.DiskRoomOf = func(string) int64 {
			looks.Add(1)
			if short.Load() {
				return -1
			}
			return 1 << 40
		}
	})
	filler := func(tenant, path string, scratchBytes int64) *Container {
		config := of(tenant, "fill", path, "echo", ":80")
		config.Scratch, config.Resources.ScratchBytes = []string{"/cache"}, scratchBytes
		return s.settle(config)
	}
	neighbour := filler("alice", "/cache/file", 64*mib)
	neighbour.scratch.withRoot(unix.Syncfs)
	looks.Store(0)
	eventually(t, "the watcher has seen the neighbour's files", func() bool { return looks.Load() > 2 })
	short.Store(true)
	newcomer, own := filler("bob", "/missing/file", 64*mib), filler("", "/cache/file", 64*mib)
	for range 2 { // a restart earns it nothing
		s.oneEnds("added over 32 MiB of scratch files", filler("mallory", "/cache/file", 64*mib))
	}
	s.wentOn(neighbour, newcomer, own)
}

func smallSocketShares(rt *Runtime) { rt.Shares.Sockets = fair.Share{Each: 16 * mib, All: 32 * mib} }

func TestATenantWhoseSocketsHoldTooMuchIsStopped(t *testing.T) {
	s := newStreet(t, smallSocketShares)
	neighbour := s.settle(holder("alice", 0))
	var output bytes.Buffer
	config := of("mallory", "unread", "75", "wait", "") // over one share, and under the two at which a tenant is barred
	config.Output = &output
	attacker, err := s.Start(config)
	check(t, err)
	const words = "of socket buffers at this node, where 16 MiB is allowed"
	s.oneEnds(words, attacker)
	if !strings.Contains(output.String(), words) {
		t.Errorf("its log has only %q", &output)
	}
	s.wentOn(neighbour)
}

// No control group is charged for these, on either version.
func TestUnacceptedConnectionsCountAgainstATenant(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Sockets = fair.Share{Each: 4 * mib, All: 8 * mib} })
	neighbour, own := s.settle(holder("alice", 0)), s.settle(of("", "unaccepted", "20", "echo", ":80"))
	attacker, err := s.Start(of("mallory", "unaccepted", "100", "wait", ""))
	check(t, err)
	s.oneEnds("of socket buffers", attacker)
	s.wentOn(neighbour, own)
}

func TestAnUnacceptedConnectionHoldsNoMoreThanItCountsAs(t *testing.T) {
	output, _ := run(t, of("mallory", "unaccepted", "10"))
	if sent, err := strconv.Atoi(output); err != nil || seccomp.Enabled && sent > 10*2*BufferBytes { // half is the sender's
		t.Errorf("ten connections took %s bytes", output)
	}
}

func TestATenantWhoseSocketsOutranTheWatcherCannotDoItAgain(t *testing.T) {
	s := newStreet(t, func(*Runtime) {})
	s.tenants.cancel() // the watcher is late
	neighbour, sibling := s.settle(holder("alice", 0)), s.settle(holder("mallory", 0))
	// They must really hold more than a share, or on an idle machine with few CPUs nobody is even measured.
	attacker := s.settle(of("mallory", "unaccepted", "120", "echo", ":80"))
	s.tenants.watching.Wait()
	s.Shares.Sockets = fair.Share{Each: 4 * mib, All: 8 * mib}
	s.tenants.checkSockets()
	for _, c := range []*Container{attacker, sibling} {
		check(t, s.oneEnds("of socket buffers", c).Close())
	}
	if attacker.tenant.keptUntil.IsZero() {
		t.Error("its group would be judged before the kernel's statistics had caught up")
	}
	attacker.tenant.keptUntil = time.Time{}
	s.tenants.dropUnused()
	if !attacker.tenant.keptUntil.IsZero() {
		t.Error("its group was kept for what it holds, and not for the bar")
	}
	if _, err := s.Start(holder("mallory", 0)); err == nil || !strings.Contains(err.Error(), "may start nothing at this node") {
		t.Errorf("a further start gave %v", err)
	}
	s.wentOn(neighbour, s.settle(holder("alice", 0)))
}

func TestATenantHasOnlyTheSocketsThatAreCounted(t *testing.T) {
	if !seccomp.Enabled {
		t.Skip("it needs the tag seccomp")
	}
	const junk = 1 << 32 // which the kernel ignores
	var args, want []string
	for _, each := range [][4]int{
		{unix.AF_UNIX, unix.SOCK_SEQPACKET, 0, 0},
		{unix.AF_INET, unix.SOCK_STREAM | unix.SOCK_CLOEXEC, unix.IPPROTO_TCP, 0},
		{unix.AF_INET6, unix.SOCK_DGRAM, unix.IPPROTO_UDP, 0},
		{unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_ROUTE, 0},
		{unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_USERSOCK, int(unix.EPROTONOSUPPORT)},
		{unix.AF_NETLINK, unix.SOCK_RAW, junk | unix.NETLINK_USERSOCK, int(unix.EPROTONOSUPPORT)},
		{junk | unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_USERSOCK, int(unix.EAFNOSUPPORT)},
		{unix.AF_INET, unix.SOCK_STREAM, unix.IPPROTO_MPTCP, int(unix.EPROTONOSUPPORT)},
		{unix.AF_INET6, unix.SOCK_SEQPACKET | unix.SOCK_NONBLOCK, 0, int(unix.EPROTONOSUPPORT)},
		{unix.AF_KEY, unix.SOCK_RAW, 0, int(unix.EAFNOSUPPORT)},
		{unix.AF_PACKET, unix.SOCK_RAW, 0, int(unix.EAFNOSUPPORT)},
	} {
		args, want = append(args, "socket", fmt.Sprint(each[0], each[1], each[2])), append(want, strconv.Itoa(each[3]))
	}
	wantOutput(t, of("mallory", args...), strings.Join(want, " "))
	wantOutput(t, of("mallory", "call", strconv.Itoa(unix.SYS_IO_SETUP), "self", ""),
		fmt.Sprint(int(unix.ENOSYS), " 1 0 0 / shop-1 3"))
}

// The machine has 200 MiB to spare, less what the attacker's queues can hold.
func TestUnreadNetlinkAnswersCountAgainstATenant(t *testing.T) {
	var attacker atomic.Pointer[Container]
	s := newStreet(t, func(rt *Runtime) {
		smallSocketShares(rt)
		rt.Shares.Memory = fair.Share{Each: 128 * mib, All: 256 * mib}
		rt.tenants.spare = func() int64 { return 200*mib - queuedNetlinkBytes(attacker.Load()) }
	})
	neighbour := s.settle(of("alice", "netlink", "4", "hog", strconv.Itoa(60*mib), "echo", ":80"))
	config := of("mallory", "netlink", "2000", "wait", "")
	config.Resources.MemoryBytes, config.Resources.CPUs = 32*mib, 0.25
	c, err := s.Start(config)
	check(t, err)
	attacker.Store(c)
	s.oneEnds("of socket buffers", c)
	s.wentOn(neighbour)
}

func queuedNetlinkBytes(c *Container) (queued int64) {
	if c == nil {
		return 0
	}
	var table []byte
	_ = inNetwork(c.network, func() (err error) { // it may have been closed
		table, err = os.ReadFile("/proc/thread-self/net/netlink")
		return err
	})
	for line := range strings.Lines(string(table)) {
		n, _ := strconv.ParseInt(strings.Fields(line)[4], 10, 64)
		queued += n
	}
	return queued
}

func TestNoTenantPaysForWhatTheKernelTookForSomebodyUnknown(t *testing.T) {
	const gib = 1 << 30
	byPrograms := procfs.Meminfo{MemAvailableBytes: new(uint64(gib / 2)), SUnreclaimBytes: new(uint64(gib / 2))}
	byKernel := procfs.Meminfo{MemAvailableBytes: new(uint64(gib / 2)), SUnreclaimBytes: new(uint64(4 * gib))}
	if programs, kernel := spareOf(byPrograms, 16*gib), spareOf(byKernel, 16*gib); programs != -gib/2 || kernel <= 0 {
		t.Errorf("%s is spare when programs have the memory, and %s when the kernel has", mebibytes(programs), mebibytes(kernel))
	}
}

func TestWhatAnAppLeavesInTheNodesSocketsCostsItThoseConnections(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Sockets = fair.Share{Each: 8 * mib, All: 16 * mib} })
	config := of("alice", "ignore", ":81", "echo", ":80")
	neighbour := s.settle(config)
	config.Tenant = "mallory"
	attacker, body := s.settle(config), make([]byte, 8*mib)
	stall := func(c *Container) *socket.Conn {
		conn := socket.New(testkit.Must(c.Dial(t.Context(), 81)).(*net.TCPConn))
		t.Cleanup(conn.Reset)
		_ = conn.SetDeadline(time.Now().Add(5 * time.Millisecond)) // it may have been reset
		if sent, _ := conn.Write(body); sent > 2*BufferBytes {
			t.Fatalf("one connection took %d bytes", sent)
		}
		return conn
	}
	modest, greedy := stall(neighbour), []*socket.Conn{}
	for range 40 {
		greedy = append(greedy, stall(attacker))
	}
	eventually(t, "the node's ends hold half a share at most", func() bool {
		var held int64
		for _, conn := range greedy {
			held += conn.HeldBytes()
		}
		return held <= 4*mib
	})
	if modest.IsClosed() {
		t.Error("the neighbour's connection was reset")
	}
	s.wentOn(neighbour, attacker)
}

func BenchmarkCountingNetlinkSockets(b *testing.B) {
	c := start(b, holder("alice", 0))
	for b.Loop() {
		c.uncharged.netlinkBytes()
	}
}

func BenchmarkMeasuringSockets(b *testing.B) {
	c := start(b, holder("alice", 0))
	for b.Loop() {
		_ = c.unaccepted(1<<30).bytes() + c.cgroup.SocketBytes()
	}
}

// The kernel counts these for the owner of a user namespace too. If that were the host's root, a few containers would have them all.
func TestATenantUsesUpNoOthersInotifyOrMessageQueues(t *testing.T) {
	needUserNamespaces(t)
	s := newStreet(t, func(*Runtime) {})
	for _, tenant := range []string{"mallory", "mallory", "mallory", "mallory", "mallory", "alice"} {
		if err := s.settle(of(tenant, "hoard", "", "echo", ":80")).Err(); err != nil {
			t.Fatalf("a container of %s got none: %v", tenant, err)
		}
	}
}
