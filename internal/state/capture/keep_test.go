package capture

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

const appendedDirs, appendedFiles, appendedBytes = 16, 512, 10

// appendLine adds a line to a file, and says so if the file was not as long as it had been left.
func appendLine(name string, lines *int64) {
	f := testkit.Must(os.OpenFile(name, os.O_WRONLY|os.O_APPEND, 0))
	if size := testkit.Must(f.Stat()).Size(); size != *lines*appendedBytes {
		fmt.Printf("%s has %d bytes, after %d were appended\n", filepath.Base(name), size, *lines*appendedBytes)
		os.Exit(1)
	}
	testkit.Must(f.Write(make([]byte, appendedBytes)))
	if err := f.Close(); err != nil {
		panic(err)
	}
	*lines++
}

// runAppenderToMany has threads that share no file.
func runAppenderToMany() error {
	const threads = 4
	var appending sync.WaitGroup
	for thread := range threads {
		appending.Go(func() {
			for dir := thread; dir < appendedDirs; dir += threads {
				var lines [appendedFiles]int64
				for range 300 {
					file := rand.IntN(appendedFiles)
					appendLine(fmt.Sprint(dir, "/", file), &lines[file])
				}
				for file := range lines {
					if lines[file] > 0 {
						appendLine(fmt.Sprint(dir, "/", file), &lines[file])
					}
				}
			}
		})
	}
	appending.Wait()
	return nil
}

// runAppenderToLinked appends to files by one name, while other threads look at them by another.
func runAppenderToLinked() error {
	const files = 4
	var done atomic.Bool
	var appending sync.WaitGroup
	for file := range files {
		name := fmt.Sprint("0/", file)
		if err := os.Link(name, name+"-link"); err != nil {
			panic(err)
		}
		go func() {
			for !done.Load() {
				_, _ = os.Stat(name + "-link")
				time.Sleep(rand.N(2 * time.Millisecond))
			}
		}()
		appending.Go(func() {
			var lines int64
			for range 1000 {
				appendLine(name, &lines)
				time.Sleep(rand.N(2 * time.Millisecond))
			}
		})
	}
	appending.Wait()
	done.Store(true)
	return nil
}

// runAppenderToMoving appends to files that gain and lose names, some of which stay open by a name
// that they have lost. Other threads look at all their names, and cause listings of their directories.
func runAppenderToMoving() error {
	const files = 4
	var appending sync.WaitGroup
	for file := range files {
		names := [2]string{fmt.Sprint("0/", file), fmt.Sprint("1/moved-", file)}
		go func(names [2]string) {
			for ; ; time.Sleep(rand.N(time.Millisecond)) {
				_, _ = os.Stat(names[rand.IntN(2)])
				_, _ = os.Stat(fmt.Sprint(rand.IntN(2), "/", rand.IntN(appendedFiles)))
			}
		}(names)
		appending.Go(func() {
			var lines int64
			for range 500 {
				f := testkit.Must(os.OpenFile(names[0], os.O_WRONLY|os.O_APPEND, 0))
				err := errors.Join(os.Link(names[0], names[1]), os.Remove(names[0]))
				names[0], names[1] = names[1], names[0]
				time.Sleep(rand.N(2 * time.Millisecond))
				testkit.Must(f.Write(make([]byte, appendedBytes)))
				if err = errors.Join(err, f.Close()); err != nil {
					panic(err)
				}
				lines++
				time.Sleep(rand.N(2 * time.Millisecond))
				appendLine(names[0], &lines)
			}
		})
	}
	appending.Wait()
	return nil
}

// squeezer is a control group from which the kernel reclaims all that it can, over and over.
type squeezer struct{ dir string }

func startSqueezer(t *testing.T) squeezer {
	name := fmt.Sprint("squeezed-", os.Getpid(), "-", rand.Uint32())
	s, reclaim := squeezer{"/sys/fs/cgroup/memory/" + name}, `echo 0 > "$0"/memory.force_empty`
	if _, err := os.Stat(filepath.Dir(s.dir)); err != nil { // cgroup v2, which fails when it has reclaimed less than was asked
		s, reclaim = squeezer{"/sys/fs/cgroup/" + name}, `echo 1G 2> /dev/null > "$0"/memory.reclaim; test -e "$0"/memory.reclaim`
	}
	check(t, os.Mkdir(s.dir, 0o755))
	t.Cleanup(func() { check(t, os.Remove(s.dir)) })
	startCommand(t, exec.Command("sh", "-c", "while "+reclaim+"; do :; done", s.dir))
	return s
}

// command returns a child that is in the group from its start.
func (s squeezer) command(role string, dir string) *exec.Cmd {
	cmd := exec.Command("bash", "-c", `echo $$ > "$0"/cgroup.procs && exec -a "$@"`, s.dir, role, testkit.Must(os.Executable()), dir)
	cmd.Stderr = os.Stderr
	return cmd
}

// squeeze runs a role on one new mount after another, while the kernel reclaims all that it can from it.
func squeeze(t *testing.T, role string) {
	t.Parallel()
	group := startSqueezer(t)
	for began, mounts := time.Now(), 1; time.Since(began) < 30*time.Second; mounts++ {
		head := testkit.Must(newVolume(t, volume.Options{}).Head())
		for dir := range appendedDirs {
			parent := testkit.Must(head.Create(volume.RootInode, fmt.Sprint(dir), volume.NewFile{Mode: unix.S_IFDIR | 0o755}, 1))
			for file := range appendedFiles {
				testkit.Must(head.Create(parent.Inode, fmt.Sprint(file), volume.NewFile{Mode: 0o644}, 1))
			}
		}
		m := mountView(t, head, Options{})
		out, err := group.command(role, m.Dir()).Output()
		check(t, m.Close())
		if err != nil {
			t.Fatalf("on mount %d: %s%v", mounts, out, err)
		}
	}
}

func TestAPrefetchedListingBringsBackNoOldSize(t *testing.T) { squeeze(t, "appenderToMany") }

func TestFilesThatChangeTheirNamesGetBackNoOldSize(t *testing.T) { squeeze(t, "appenderToMoving") }

func TestALookupOfASecondNameBringsBackNoOldSize(t *testing.T) { squeeze(t, "appenderToLinked") }

// runLooker looks at every name that randomCall uses, from several threads, until it is killed.
func runLooker() error {
	for range 3 {
		go func() {
			runtime.LockOSThread()
			_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 15) // so that it is slow to use its answers
			for r := rand.New(rand.NewPCG(rand.Uint64(), 0)); ; time.Sleep(rand.N(200 * time.Microsecond)) {
				_, _ = os.Lstat(randomCall(r).Path)
			}
		}()
	}
	_, err := os.Stdin.Read(make([]byte, 1))
	return err
}

func TestAKeptFileIsLetGo(t *testing.T) {
	p := startPrimary(t, volumeOfSmallFiles(t, 1), Options{})
	p.must(call{Op: "link", Path: "f0", To: "second"})
	p.commit()
	p.stop()
	p = startPrimary(t, p.volume, Options{})
	file := testkit.Must(p.head.Lookup(volume.RootInode, "f0")).Inode
	if got := p.must(call{Op: "cat", Path: "second"}).Text; got != "file 0" || !p.fs.keeper.isOpen(file) {
		t.Fatalf("a file with two names holds %q, and is not kept", got)
	}
	p.must(call{Op: "unlink", Path: "f0"}, call{Op: "unlink", Path: "second"})
	eventually(t, "the file is freed", func() bool { _, err := p.head.GetAttr(file); return err != nil })
}

// mountLinkedFiles mounts files with two names. lookUp has each looked up by a thread of its own, which then stays. It stops at the first error.
func mountLinkedFiles(t *testing.T, files int) (p *primary, lookUp func() error) {
	p = startPrimary(t, volumeOfSmallFiles(t, files), Options{})
	for i := range files {
		p.must(call{Op: "link", Path: fmt.Sprint("f", i), To: fmt.Sprint("second", i)})
	}
	p.commit()
	p.stop()
	p = startPrimary(t, p.volume, Options{})
	return p, func() (err error) {
		found := make(chan error)
		for i := 0; i < files && err == nil; i++ {
			go func() {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				_, err := os.Lstat(filepath.Join(p.Dir(), fmt.Sprint("second", i)))
				found <- err
				<-t.Context().Done()
			}()
			err = <-found
		}
		return err
	}
}

func TestOneAppsThreadsAndLinksFailNoNeighboursLookup(t *testing.T) {
	const limit = 200
	p, crowd := mountLinkedFiles(t, limit)
	q, neighbour := mountLinkedFiles(t, limit/5)
	var usual unix.Rlimit
	check(t, unix.Prlimit(int(p.link.Thread()), unix.RLIMIT_NOFILE, nil, &usual))
	check(t, unix.Prlimit(int(p.link.Thread()), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: usual.Max}, nil))
	defer func() { check(t, unix.Prlimit(int(p.link.Thread()), unix.RLIMIT_NOFILE, &usual, nil)) }()
	t.Log("the crowd ended with:", crowd())
	if err := neighbour(); err != nil {
		t.Errorf("the neighbour's lookup failed: %v", err)
	}

	q.fs.keeper.mu.Lock()
	own := q.fs.keeper.threads[1]
	q.fs.keeper.mu.Unlock()
	q.must(call{Op: "unlink", Path: fmt.Sprint("f", limit/5-1)}, call{Op: "unlink", Path: fmt.Sprint("second", limit/5-1)})
	eventually(t, "a file that its own flusher kept is freed", func() bool { _, _, files := q.head.Usage(); return files == limit/5 })
	q.stop()
	eventually(t, "its own flusher ends", func() bool { return unix.Kill(int(own), 0) != nil })
}

// A signal or a freeze has the kernel ask us to interrupt a request, and it sends those before any other, such as the flusher's.
func TestSignalsToLookupsThatWaitDoNotStopTheMount(t *testing.T) {
	const threads = 8
	p, _ := mountLinkedFiles(t, threads)
	k, apps := p.fs.keeper, make([]*app, threads)
	for i := range apps {
		apps[i] = startApp(t, "puppet", p.Dir())
	}
	k.linkMu.Lock() // so the lookups wait
	unlock := sync.OnceFunc(k.linkMu.Unlock)
	defer unlock()
	for i, a := range apps {
		a.send(call{Op: "cat", Path: fmt.Sprint("second", i)})
	}
	eventually(t, "all lookups wait", func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		return len(k.wanted) == threads
	})
	for _, a := range apps {
		check(t, a.Freeze())
	}
	time.Sleep(100 * time.Millisecond) // A slower signal only misses the lookup.
	before := p.server.Requests()["other"]
	time.Sleep(100 * time.Millisecond)
	unlock()
	if again := p.server.Requests()["other"] - before; again > 10*threads {
		t.Errorf("the interruptions came %d more times", again)
		check(t, p.Close())
		return
	}
	for i, a := range apps {
		check(t, a.Thaw())
		if got := a.receive(); got.Text != fmt.Sprint("file ", i) {
			t.Errorf("lookup %d gave %+v", i, got)
		}
	}
}
