package container

import (
	"context"
	"io"
	"log"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// Two tenants run one image. Its pages are charged to the first that reads them, and the other tries to keep them from being dropped.
// Only the two containers' own control groups run short of memory.
func TestATenantCannotPinItsNeighboursPages(t *testing.T) {
	for name, mischief := range map[string][]string{
		"control": {"say", "nothing"}, "sendfile": {"pin", "/big"}, "sendfile to sockets": {"pin-in-sockets", "/big"},
		"splice": {"pin-by-splice", "/big"}, "vmsplice": {"pin-by-vmsplice", "/big"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStreet(t, func(*Runtime) {})
			if strings.HasPrefix(name, "sendfile") {
				needUserNamespaces(t)
			}
			config := withBigFile(t, of("alice", "echo", ":80"), 64) // it may take 128 MiB
			neighbour := s.settle(config)
			command := func(ctx context.Context, args ...string) (status int, err error) {
				p, err := neighbour.Exec(Command{Args: probe(args...).args(), Stdout: io.Discard, Stderr: io.Discard})
				check(t, err)
				return p.Wait(ctx)
			}
			reading, stop := context.WithCancel(t.Context())
			defer stop()
			stopped := make(chan struct{})
			go func() { defer close(stopped); _, _ = command(reading, "reread", "/big") }()
			eventually(t, "the neighbour has read the file", func() bool { return neighbour.cgroup.CachedBytes() >= 62*mib })
			time.Sleep(200 * time.Millisecond)
			stop()
			<-stopped

			attacker := of("mallory")
			attacker.Image, attacker.Command = config.Image, probe(append(mischief, "echo", ":80")...).args()
			attacker.Resources.MemoryBytes = 256 * mib
			if err := s.settle(attacker).Err(); err != nil {
				t.Errorf("the attacker's pages went with it: %v", err)
			}

			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if status, err := command(ctx, "hog", strconv.Itoa(80*mib)); status != 0 || err != nil {
				t.Errorf("the neighbour could not take 80 of its 128 MiB: status %d, %v", status, err)
			}
		})
	}
}

func TestATenantLocksNoPagesOfAFile(t *testing.T) {
	got, _ := run(t, of("mallory", "lock", "/probe", "read", "/proc/self/status"))
	if !strings.HasPrefix(got, unix.EAGAIN.Error()+" "+unix.ENOPROTOOPT.Error()) || !strings.Contains(got, "VmLck: 0 kB") {
		t.Errorf("got %s", got)
	}
}

func TestATenantsSendfileAnswersAsTheKernelsDoes(t *testing.T) {
	config := of("", "sendfile-cases", "")
	config.Env["GODEBUG"] = "asyncpreemptoff=1" // a signal would cut a call short
	want, exit := run(t, config)
	if exit.Code != 0 || strings.Contains(want, "false") {
		t.Fatalf("the kernel's gave %q and %v", want, &exit)
	}
	config.Tenant = "alice"
	wantOutput(t, config, want)
}

func TestATenantsProgramCopiesWithoutSplice(t *testing.T) {
	wantOutput(t, of("alice", "copy-around", ""), "<nil> true")
}

func TestOnlyTheOperatorsAppsHaveLeases(t *testing.T) {
	wantOutput(t, probe("lease", "/leased"), "0")
	wantOutput(t, of("alice", "lease", "/leased"), "22") // EINVAL
}

func TestSignalsAndFreezesMakeSendfileRepeatNothing(t *testing.T) {
	c := start(t, of("alice", "sendfile-under-signals", "16"))
	for c.Err() == nil {
		if err := c.Freeze(); err != nil && !c.Ending() {
			t.Fatal(err)
		}
		check(t, c.Thaw())
		time.Sleep(2 * time.Millisecond)
	}
	if exit := c.Err().Error(); exit != "the app exited with status 0" {
		t.Error(exit)
	}
}

func awaitCopiers(t *testing.T, c *Container, count int) (pids []int) {
	t.Helper()
	eventually(t, "there are so many copiers", func() bool { pids = testkit.Must(c.copiers.cgroup.Pids()); return len(pids) == count })
	return pids
}

func TestAContainerThatWaitsInSendfileIsFrozenAndKilled(t *testing.T) {
	needUserNamespaces(t)
	config := of("alice", "sendfile-for-ever", "/probe")
	config.Sidecars = []Sidecar{sidecar("sender", 0, "sendfile-for-ever", "/probe"), sidecar("idle", 0, "wait", "")}
	c := start(t, config)
	awaitCopiers(t, c, 2)
	for range 30 {
		time.Sleep(10 * time.Millisecond)
		check(t, c.Freeze())
		check(t, c.Thaw())
	}
	check(t, c.Err())
	check(t, c.Kill())
	awaitCopiers(t, c, 0)
}

func TestACommandsCopierEndsWithIt(t *testing.T) {
	needUserNamespaces(t)
	c := start(t, of("alice", "wait", ""))
	var output strings.Builder
	p := testkit.Must(c.Exec(Command{Args: probe("copy-around", "").args(), Stdout: &output, Stderr: io.Discard}))
	if status, err := p.Wait(t.Context()); status != 0 || err != nil || output.String() != "<nil> true\n" {
		t.Errorf("got %q, status %d, %v", output.String(), status, err)
	}
	awaitCopiers(t, c, 0)
	check(t, c.Err())
}

func TestAContainerEndsIfItsCopierDies(t *testing.T) {
	needUserNamespaces(t)
	c := start(t, of("alice", "sendfile-for-ever", "/probe"))
	check(t, unix.Kill(awaitCopiers(t, c, 1)[0], unix.SIGKILL))
	street{t: t}.oneEnds("the process that answers its sendfile failed", c)
}

// stuckFile is like stuckRoot, for reads.
type stuckFile struct {
	fs.MemRegularFile
	stuck *stuckRoot
}

func (f *stuckFile) Read(ctx context.Context, _ fs.FileHandle, _ []byte, _ int64) (fuse.ReadResult, syscall.Errno) {
	_, errno := f.stuck.Lookup(ctx, "", nil)
	return nil, errno
}

func TestASendfileThatIsStuckOnItsMountHoldsUpNothingElse(t *testing.T) {
	needUserNamespaces(t)
	t.Parallel()
	asked := make(chan struct{})
	config := of("mallory", "sendfile-for-ever", "/data/file")
	config.StateSource, config.State = t.TempDir(), wholeAtData
	root, file := &fs.Inode{}, &stuckFile{stuck: &stuckRoot{asked: sync.OnceFunc(func() { close(asked) }), release: t.Context().Done()}}
	file.Data, file.Attr.Mode = make([]byte, 10), 0o644
	_, err := fs.Mount(config.StateSource, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, AllowOther: true, IDMappedMount: true, Logger: log.New(io.Discard, "", 0)},
		OnAdd: func(ctx context.Context) {
			root.AddChild("file", root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
		},
	})
	check(t, err)
	t.Cleanup(func() { check(t, unix.Unmount(config.StateSource, unix.MNT_FORCE|unix.MNT_DETACH)) })
	s := newStreet(t, func(*Runtime) {})
	c := testkit.Must(s.Start(config))
	<-asked
	s.wentOn(s.settle(of("alice", "copy-around", "", "echo", ":80")))
	check(t, c.Close())
	awaitCopiers(t, c, 0)
}
