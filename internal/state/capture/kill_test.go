package capture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const scannedBytes = 256 << 10

// runScanner keeps reads in flight, and so pages locked.
func runScanner() error {
	fd, err := unix.Open("scanned", unix.O_RDONLY, 0)
	fmt.Println("{}")
	for buf := make([]byte, scannedBytes); err == nil; {
		_, err = unix.Pread(fd, buf, 0)
		err = errors.Join(err, unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED))
	}
	return err
}

// runNode cuts one mount and advances another as fast as it can, each beneath a
// busy app. The apps share its stdout, which so ends when all three are gone.
func runNode() error {
	v, err := volume.Create(crashdisk.New(1), "/volume", volume.Options{})
	if err != nil {
		return err
	}
	head, err := v.Head()
	if err != nil {
		return err
	}
	scanned, err := head.Create(volume.RootInode, "scanned", volume.NewFile{Mode: 0o644}, 1)
	if err != nil {
		return err
	}
	rewrite := func() error {
		_, err := head.WriteAt(scanned.Inode, call{Len: scannedBytes, Seed: rand.Uint64()}.data(), 0, 1)
		return errors.Join(err, sealAndCommit(v, head))
	}
	if err := rewrite(); err != nil {
		return err
	}
	dir := os.Args[1]
	leader, leaderErr := New(dir+"/leader", head, Options{})
	follower, followerErr := New(dir+"/follower", v.View(), Options{Follow: true})
	relay, scanner := child("relay", dir+"/leader"), child("scanner", dir+"/follower")
	relay.Stdout, scanner.Stdout = os.Stdout, os.Stdout
	relay.Stderr = nil // it may die of SIGBUS, loudly
	err = errors.Join(leaderErr, followerErr, relay.Start(), scanner.Start())
	go func() {
		for leader.Cut(context.Background(), noFreezer{}, func() error { return nil }) == nil || leader.Err() == nil {
			continue
		}
	}()
	for err == nil {
		err = rewrite()
		view := v.View()
		err = errors.Join(err, follower.Advance(view, locks.Report{}))
		view.Close()
	}
	return err
}

type noFreezer struct{}

func (noFreezer) Freeze() error { return nil }
func (noFreezer) Thaw() error   { return nil }

func TestKilledNodeLeavesNothingHanging(t *testing.T) {
	t.Parallel()
	r := newRand(t)
	for round := range 40 {
		dir := t.TempDir()
		t.Cleanup(func() { check(t, errors.Join(abort(dir+"/leader"), abort(dir+"/follower"))) })
		cmd := child("node", dir)
		if round%2 == 0 { // as pid 1 of its own namespaces
			cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS}
		}
		node := startCommand(t, cmd)
		node.receive()
		node.receive()
		killed := time.AfterFunc(time.Duration(r.Int64N(int64(20*time.Millisecond))), func() { _ = node.cmd.Process.Kill() })
		gone := make(chan struct{})
		go func() {
			defer close(gone)
			_, _ = io.Copy(io.Discard, node.out)
		}()
		select {
		case <-gone:
		case <-time.After(patience):
			_ = errors.Join(abort(dir+"/leader"), abort(dir+"/follower"))
			t.Fatal("the node or one of its apps hangs")
		}
		if killed.Stop() {
			t.Fatal("the node ended by itself")
		}
		eventually(t, "the mounts are gone", func() bool {
			mounts, err := os.ReadFile("/proc/self/mounts")
			check(t, err)
			return !strings.Contains(string(mounts), dir)
		})
	}
}

// This test must not run beside others, which share the flusher.
func TestKilledFlusherFailsCutsAndIsReplaced(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(0, "f"), call{Op: "write", Text: "cached"})
	thread := int(p.link.Thread())
	check(t, unix.Kill(thread, unix.SIGKILL))
	eventually(t, "the flusher is gone", func() bool { return unix.Kill(thread, 0) != nil })
	if p.Cut(t.Context(), p, neverSeal(t)) == nil {
		t.Fatal("the cut succeeded")
	}
	view := p.volume.View()
	defer view.Close()
	eventually(t, "a new mount works", func() bool {
		m, err := New(t.TempDir(), view, Options{})
		return err == nil && m.Close() == nil
	})
}

// This test must not run beside others either.
func TestAFlusherThatIsStoppedGoesOn(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	thread := int(p.link.Thread())
	defer func() { _ = unix.Kill(thread, unix.SIGCONT) }()
	for range 3 {
		check(t, unix.Kill(thread, unix.SIGSTOP))
		for range 20 { // The first may be answered before the signal arrives.
			answered := make(chan error, 1)
			go func() { answered <- p.link.Pin(nil) }()
			eventually(t, "the flusher answers", func() bool { return len(answered) > 0 })
			check(t, <-answered)
		}
	}
}

// TestKilledFlusherFailsCutsAndIsReplaced meets this case only about once in a thousand kills.
func TestTheFlusherHearsOfTheNodesDeathOnAThreadThatCannotHang(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.link.Thread()))
	check(t, err)
	_, line, _ := strings.Cut(string(status), "SigBlk:")
	var blocked uint64
	_, err = fmt.Sscanf(line, "%x", &blocked)
	check(t, err)
	if blocked&(1<<(unix.SIGUSR1-1)) == 0 {
		t.Error("a thread that waits for the node may be the one that is told of its death")
	}
}

// This test must not run beside others, which share the flusher. A queued write that is blamed twice is given up.
func TestAFlusherWithoutDescriptorsIsNotTheAppsFault(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	flusher := int(p.link.Thread())
	var limit unix.Rlimit
	check(t, unix.Prlimit(flusher, unix.RLIMIT_NOFILE, nil, &limit))
	check(t, unix.Prlimit(flusher, unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}, nil))
	defer func() { check(t, unix.Prlimit(flusher, unix.RLIMIT_NOFILE, &limit, nil)) }()
	p.flushMu.Lock()
	p.must(create(0, "f"), call{Op: "write", Text: "x"})
	p.flushMu.Unlock()
	if err := p.Cut(t.Context(), p, func() error { return nil }); !errors.Is(err, unix.EMFILE) || errors.Is(err, ErrUnsavable) {
		t.Errorf("the cut gives %v", err)
	}
}
