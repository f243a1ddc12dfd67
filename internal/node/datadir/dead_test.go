package datadir

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

const nodeDirEnv = "DATADIR_TEST_NODE"

func TestMain(m *testing.M) {
	if dir := os.Getenv(nodeDirEnv); dir != "" {
		waitForOwnMount(dir)
	}
	os.Exit(m.Run())
}

// silentRoot answers no lookup.
type silentRoot struct{ fs.Inode }

func (*silentRoot) Lookup(context.Context, string, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	fmt.Println("asked")
	time.Sleep(time.Hour)
	return nil, syscall.ENOENT
}

func waitForOwnMount(dir string) {
	lock, mount := testkit.Must(Lock(dir)), filepath.Join(dir, "mounts")
	_ = os.Mkdir(mount, 0o700) // or else the mount fails
	testkit.Must(fs.Mount(mount, &silentRoot{}, &fs.Options{MountOptions: fuse.MountOptions{Name: "driftwell", DirectMountStrict: true}}))
	go func() { _, _ = os.Stat(filepath.Join(mount, "file")); os.Exit(1) }()
	time.Sleep(time.Hour)
	runtime.KeepAlive(lock)
}

// startNode returns once a node, in namespaces of its own, is waiting for its mount.
func startNode(t *testing.T) (dir string, process *os.Process) {
	dir = filepath.Join(t.TempDir(), "a node")
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), nodeDirEnv+"="+dir), os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS}
	out := testkit.Must(cmd.StdoutPipe())
	testkit.Check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have ended
		testkit.Check(t, AbortDeadMounts(dir))
		_ = cmd.Wait() // it was killed
	})
	testkit.Must(bufio.NewReader(out).ReadString('\n'))
	return dir, cmd.Process
}

func TestOnlyTheMountsOfTheDirectorysDeadNodeAreAborted(t *testing.T) {
	t.Parallel()
	dead, deadNode := startNode(t)
	deadNeighbour, neighbour := startNode(t)
	alive, _ := startNode(t)
	testkit.Check(t, deadNode.Kill())
	testkit.Check(t, neighbour.Kill())
	testkit.Check(t, AbortDeadMounts(alive))
	if _, err := Lock(dead); err == nil {
		t.Fatal("the killed node did not hang, so the test shows nothing")
	}

	testkit.Check(t, AbortDeadMounts(dead))
	testkit.Check(t, testkit.Must(Lock(dead)).Close())
	if !IsHeld(alive) || !IsHeld(deadNeighbour) {
		t.Errorf("another mount was aborted: the live node holds on: %v, and the dead neighbour: %v", IsHeld(alive), IsHeld(deadNeighbour))
	}
}

// The kernel gives its list of locks in pieces, and passes over one whenever an earlier one goes between two.
func TestAHolderIsFoundThoughOtherLocksComeAndGo(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	var dirs []string
	for i := range 200 {
		dirs = append(dirs, filepath.Join(root, fmt.Sprint(i)))
		lock := testkit.Must(Lock(dirs[i]))
		t.Cleanup(func() { _ = lock.Close() })
	}
	for i := range 2 {
		testkit.Run(t, func(ctx context.Context) {
			for ctx.Err() == nil {
				if lock, err := Lock(filepath.Join(root, fmt.Sprint("busy", i))); err == nil { // Another test's child may have it for a moment.
					_ = lock.Close()
				}
			}
		})
	}
	for _, dir := range slices.Repeat(dirs, 4) {
		if len(threadsOfHolders(dir)) == 0 {
			t.Fatalf("nobody seems to hold %s", dir)
		}
	}
}
