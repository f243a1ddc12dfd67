package capture

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// crowd is some processes that use one mount at once.
type crowd []*app

func startCrowd(t *testing.T, m *Mount) (c crowd) {
	for range 6 {
		c = append(c, startApp(t, "puppet", m.Dir()))
	}
	return c
}

// during has each process make a call while do runs, and returns how they ended.
func (c crowd) during(next func() call, do func()) (errnos []unix.Errno) {
	for _, a := range c {
		a.send(next())
	}
	do()
	for _, a := range c {
		errnos = append(errnos, a.receive().Errno)
	}
	return errnos
}

func crowdedPath(r *rand.Rand) string {
	path := []string{"d", "e"}[r.IntN(2)]
	for range 1 + r.IntN(2) {
		path += fmt.Sprint("/", r.IntN(3))
	}
	return path
}

// crowdedCall changes one of a few names, or uses one so often that its directory becomes calm.
func crowdedCall(r *rand.Rand) call {
	ops := []string{"mkdir", "mkdir", "rmdir", "rename", "rename", "link", "unlink", "unlink", "symlink", "makeAndRemove"}
	if r.IntN(3) == 0 {
		return call{Op: "lstat", Path: crowdedPath(r), Repeat: 4 * usesBeforeLasting}
	}
	c := call{Op: ops[r.IntN(len(ops))], Path: crowdedPath(r), To: crowdedPath(r), Mode: 0o755}
	if c.Op == "rename" && r.IntN(2) == 0 {
		c.Flags = unix.RENAME_EXCHANGE
	}
	return c
}

// expectShown fails unless an app is shown the view's attributes of all but regular files.
func expectShown(t *testing.T, a *app, view *volume.View) {
	t.Helper()
	for path, s := range a.must(call{Op: "stats"}).Stats {
		attr := testkit.Must(view.GetAttr(volume.Inode(s.Ino)))
		got, want := fmt.Sprint(s.Mtim.Nano(), s.Ctim.Nano(), s.Nlink), fmt.Sprint(attr.Mtime, attr.Ctime, attr.Nlink)
		if !attr.IsRegular() && got != want {
			t.Fatalf("%s is shown with %s, and has %s", path, got, want)
		}
	}
}

func TestCrowdedDirectoriesStayRightThroughCutsAndAdvances(t *testing.T) {
	r := newRand(t)
	p, f := startPair(t, twoDirs...)
	writers, readers := startCrowd(t, p.Mount), startCrowd(t, f.Mount)
	look := func() call { return call{Op: "lstat", Path: crowdedPath(r), Repeat: 2 * usesBeforeLasting} }
	for range 150 {
		for range 4 {
			writers.during(func() call { return crowdedCall(r) }, func() { p.commit() })
		}
		expectShown(t, p.app, p.head)
		readers.during(look, func() { check(t, f.advance()) })
		expectShown(t, f.app, p.head)
	}
	sameTree(t, "the committed state", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
}

// This test must not run beside others, which share the flusher.
func TestChangesThatAwaitTheFlusherEnd(t *testing.T) {
	signal := func(s unix.Signal) func(*primary, crowd) {
		return func(p *primary, _ crowd) { check(p.t, unix.Kill(int(p.link.Thread()), s)) }
	}
	for name, fault := range map[string]func(*primary, crowd){
		"flusher stopped": signal(unix.SIGSTOP),
		"flusher killed":  signal(unix.SIGKILL),
		"mount closed":    func(p *primary, _ crowd) { check(p.t, p.Close()) },
		"app frozen": func(p *primary, c crowd) {
			for _, a := range c {
				check(p.t, a.Freeze())
			}
			p.commit()
			for _, a := range c {
				check(p.t, a.Thaw())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
			c, made := startCrowd(t, p.Mount), 0
			for _, a := range c {
				a.must(call{Op: "lstat", Path: "."})
			}
			c.during(func() call { made++; return call{Op: "fillDirs", Path: fmt.Sprint(made, "-"), Len: 50} }, func() {
				eventually(t, "the changes begin", func() bool { return p.Stats().Changes > 10 })
				fault(p, c)
			})
			if name == "flusher killed" { // so that the next mount cannot be sent to it as it dies
				eventually(t, "the flusher is gone", func() bool { return unix.Kill(int(p.link.Thread()), 0) != nil })
			} else if name != "mount closed" {
				p.commit()
				sameTree(t, "the committed state", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
			}
		})
	}
}

// This test must not run beside others, which share the flusher.
func TestChangedDirectoriesCostTheFlusherNoDescriptors(t *testing.T) {
	const dirs = 500
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	count := func() int { return len(testkit.Must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.link.Thread())))) }
	before := count()
	p.must(call{Op: "fillDirs", Path: "d", Len: dirs})
	if more := count() - before; more > dirs/10 {
		t.Errorf("the flusher has %d more descriptors", more)
	}
}

// This test must not run beside others, which share the flusher.
func TestTheKernelHasNewAttributesThoughTheFlusherHasNoDescriptor(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(twoDirs...)
	before := statsOnceCached(t, p.Mount, p.app)
	flusher := int(p.link.Thread())
	var limit unix.Rlimit
	check(t, unix.Prlimit(flusher, unix.RLIMIT_NOFILE, nil, &limit))
	check(t, unix.Prlimit(flusher, unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}, nil))
	defer func() { check(t, unix.Prlimit(flusher, unix.RLIMIT_NOFILE, &limit, nil)) }()
	for _, dir := range []string{"d", "e"} {
		c := call{Op: "mknod", Path: dir + "/p", Mode: unix.S_IFIFO | 0o644}
		p.must(c)
		expectStored(t, p.app, p.head, c, map[string]unix.Stat_t{dir: before[dir]})
	}
}

// A stat can be given old attributes only while the kernel stores an answer. About such a file it stores none.
func TestAPipeThatLosesOneOfItsNamesIsAskedAboutAtEachUse(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "mknod", Path: "p", Mode: unix.S_IFIFO | 0o644}, call{Op: "link", Path: "p", To: "q"})
	statsOnceCached(t, p.Mount, p.app)
	p.must(call{Op: "open", Path: "p", Flags: unix.O_PATH}, call{Op: "unlink", Path: "q"})
	const stats = 4 * usesBeforeLasting
	for range 3 {
		if asked := requestsDuring(p.Mount, func() { p.must(call{Op: "fstat", Repeat: stats}) })["getattr"]; asked < stats {
			t.Fatalf("%d stats have made %d requests", stats, asked)
		}
		expectShown(t, p.app, p.head)
		p.commit()
	}
}

func TestTheKernelHasTheNewCtime(t *testing.T) {
	for name, c := range map[string]call{
		"of a pipe that loses a name": {Op: "unlink", Path: "q"},
		"of a renamed directory":      {Op: "rename", Path: "d", To: "moved"},
	} {
		t.Run(name, func(t *testing.T) {
			if testkit.KnownBug(t, "the kernel has") {
				return
			}
			p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
			p.must(twoDirs...)
			p.must(call{Op: "mknod", Path: "p", Mode: unix.S_IFIFO | 0o644}, call{Op: "link", Path: "p", To: "q"})
			p.flushMu.Lock() // which keeps the flusher from opening them, and so having the kernel look them up
			defer p.flushMu.Unlock()
			before := p.must(call{Op: "stats"}).Stats
			p.must(c)
			expectStored(t, p.app, p.head, c, whatStays(p.head, before))
		})
	}
}

// When the flusher opens a directory, the kernel doubts its name. Should it then find the name gone before it has heard
// of the rename, it may detach what is mounted beneath.
func TestARenamedDirectoryKeepsWhatIsMountedInIt(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	lookers := startCrowd(t, p.Mount)
	for i := range 10 {
		from, to := fmt.Sprint("a", i), fmt.Sprint("b", i)
		p.must(call{Op: "fillDirs", Path: from, Len: 1})
		from += "0"
		p.must(call{Op: "mountScratch", Path: from + "/d"}, call{Op: "put", Path: from + "/d/f"})
		eventually(t, "the directory is calm", func() bool {
			p.must(call{Op: "lstat", Path: from})
			n, _ := p.fs.nodes.get(testkit.Must(p.head.Lookup(volume.RootInode, from)).Inode)
			return !n.expiry.brief
		})
		look := func() call { return call{Op: "lstat", Path: from, Repeat: 40} }
		func() {
			p.flushMu.Lock() // so that only the rename uses the flusher
			defer p.flushMu.Unlock()
			p.must(call{Op: "lstat", Path: from})
			lookers.during(look, func() { p.must(call{Op: "rename", Path: from, To: to}) })
			if requestsDuring(p.Mount, func() { p.must(call{Op: "lstat", Path: to}) })["lookup"] > 0 {
				t.Errorf("rename %d has made the kernel doubt the name", i)
			}
		}()
		if errno := p.try(call{Op: "lstat", Path: to + "/d/f"}).Errno; errno != 0 {
			t.Errorf("after rename %d, the mount is gone: %v", i, errno)
		}
	}
}
