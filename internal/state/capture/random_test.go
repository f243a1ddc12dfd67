package capture

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// randomCall needs no knowledge of the tree, so many calls fail: they must do
// so in the same way on the mount as on a plain directory.
func randomCall(r *rand.Rand) call {
	name := func() string {
		if r.IntN(8) == 0 {
			return pick(r, "d", "e", "d/e")
		}
		return pick(r, "", "", "", "d/", "d/e/") + pick(r, "a", "b", "c", "f")
	}
	size := func() int64 { return pick(r, r.Int64N(100), r.Int64N(10_000), r.Int64N(8)*4096, r.Int64N(300_000)) }
	c := call{Path: name(), To: name(), Slot: r.IntN(4), Offset: size(), Len: 1 + size(), Seed: r.Uint64()}
	c.Op = pick(r, "open", "open", "open", "open", "write", "write", "write", "write", "write", "write", "read", "put",
		"mmap", "mmap", "store", "store", "store", "store", "munmap", "close", "ftruncate", "truncate", "fallocate",
		"rename", "rename", "link", "unlink", "unlink", "mkdir", "rmdir", "symlink", "chmod", "chown", "utimes", "fsync")
	switch c.Op {
	case "open":
		c.Mode = 0o644
		c.Flags = pick(r, os.O_RDWR, os.O_RDWR, os.O_RDWR, os.O_WRONLY|os.O_APPEND, os.O_RDWR|os.O_TRUNC, os.O_RDWR|os.O_EXCL) | os.O_CREATE
	case "store":
		c.Offset, c.Len = pick(r, 0, c.Offset), min(c.Len, 9000)
	case "fallocate":
		c.Mode = pick[uint32](r, 0, unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE)
	case "rename":
		c.Flags = pick(r, 0, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE)
	case "mkdir", "rmdir":
		c.Path, c.Mode = pick(r, "d", "e", "d/e"), 0o755
	case "symlink":
		c.To = pick(r, "a", "b", "nowhere")
	case "chmod":
		c.Mode = r.Uint32N(0o4000)
	case "chown":
		c.Offset, c.Len = r.Int64N(3), r.Int64N(3)
	case "utimes":
		c.Offset = r.Int64N(2e18) - 1e17
	}
	return c
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// twins runs calls on a mount at once, and on a plain directory only when a cut
// has covered them. So the directory is always what a backup should hold.
type twins struct {
	t        *testing.T
	opts     Options
	squeezer *squeezer // if set, has the primary's app, and a looker beside it
	looker   *app
	primary  *primary
	backup   *volume.Volume
	plain    *app
	plainDir string
	pending  []call
	outcomes []outcome
}

// crashApp stands in pending for a kill -9 of the app.
var crashApp = call{Op: "crash"}

func (w *twins) do(c call) {
	var o outcome
	if c == crashApp {
		w.restartApp()
	} else {
		o = w.primary.try(c)
	}
	w.pending, w.outcomes = append(w.pending, c), append(w.outcomes, o)
}

func (w *twins) restartApp() {
	w.primary.kill()
	if w.squeezer == nil {
		w.primary.app = startApp(w.t, "puppet", w.primary.Dir())
		return
	}
	if w.looker != nil {
		w.looker.kill()
	}
	w.primary.app = startCommand(w.t, w.squeezer.command("puppet", w.primary.Dir()))
	w.looker = startCommand(w.t, w.squeezer.command("looker", w.primary.Dir()))
}

func (w *twins) restartPlain() {
	w.plain.kill()
	w.plain = startApp(w.t, "puppet", w.plainDir)
}

func (w *twins) cut() {
	var cut *volume.Cut
	check(w.t, w.primary.Cut(w.t.Context(), w.primary, func() (err error) {
		cut, err = w.primary.head.Seal()
		return err
	}))
	if cut != nil {
		w.replicate(cut)
	}
}

func (w *twins) cutAndCompare() {
	t, p := w.t, w.primary
	w.cut()
	for i, c := range w.pending {
		if c.Op == "open" {
			c.Flags &^= unix.O_DIRECT // a disk would refuse what is not aligned
		}
		if c == crashApp {
			w.restartPlain()
		} else if got, want := w.outcomes[i], w.plain.try(c); got.Errno != want.Errno || got.Text != want.Text {
			t.Fatalf("%+v: the mount gave %+v, a plain directory %+v", c, got, want)
		}
	}
	w.pending, w.outcomes = nil, nil

	backup, plain := committedTree(t, w.backup), w.plain.must(call{Op: "tree"}).Tree
	sameTree(t, "the backup, against the mount,", backup, p.must(call{Op: "tree"}).Tree)
	for name, state := range plain {
		state.Mtime = backup[name].Mtime // the calls ran at another time
		plain[name] = state
	}
	sameTree(t, "the backup, against a plain directory,", backup, plain)
}

func (w *twins) replicate(cut *volume.Cut) {
	defer cut.Release()
	encoder, applier := patch.NewEncoder(w.primary.volume, patch.Options{}), patch.NewApplier(w.backup)
	defer encoder.Close()
	check(w.t, encoder.Encode(cut, func(part []byte, _ bool) error {
		_, err := applier.Apply(part)
		return err
	}))
	check(w.t, w.primary.volume.Commit(cut.Version(), nil))
	check(w.t, w.backup.Commit(cut.Version(), nil))
}

// failOver loses all that no cut has covered, and swaps the copies' roles.
func (w *twins) failOver() {
	old := w.primary
	check(w.t, old.Close())
	old.kill()
	old.volume.Rollback()
	w.primary, w.backup = startPrimary(w.t, w.backup, w.opts), old.volume
	if w.squeezer != nil {
		w.restartApp()
	}
	w.pending, w.outcomes = nil, nil
	w.restartPlain()
}

func TestBackupMatchesPlainDirectory(t *testing.T) {
	t.Parallel()
	for _, opts := range []Options{{}, {Locks: true}} {
		t.Run(fmt.Sprintf("locks=%v", opts.Locks), func(t *testing.T) {
			t.Parallel()
			r := newRand(t)
			w := &twins{t: t, opts: opts, backup: newVolume(t, volume.Options{}), plainDir: t.TempDir()}
			check(t, os.Chmod(w.plainDir, 0o755))
			w.primary = startPrimary(t, newVolume(t, volume.Options{}), opts)
			w.plain = startApp(t, "puppet", w.plainDir)
			for range 10_000 {
				switch n := r.IntN(1000); {
				case n < 1:
					w.failOver()
				case n < 3:
					w.do(crashApp)
				case n < 50:
					w.cutAndCompare()
				default:
					w.do(randomCall(r))
				}
			}
			w.cutAndCompare()
		})
	}
}

// The kernel forgets each file as soon as the app has closed it, while other threads look it up by all of its names.
func TestBackupMatchesPlainDirectoryUnderMemoryPressure(t *testing.T) {
	t.Parallel()
	r := newRand(t)
	w := &twins{t: t, squeezer: new(startSqueezer(t)), backup: newVolume(t, volume.Options{}), plainDir: t.TempDir()}
	check(t, os.Chmod(w.plainDir, 0o755))
	w.primary = startPrimary(t, newVolume(t, volume.Options{}), Options{})
	w.plain = startApp(t, "puppet", w.plainDir)
	w.restartApp()
	for step := range 12_000 {
		switch n, c := r.IntN(1000), randomCall(r); {
		case step%3000 == 2999:
			w.failOver()
		case n < 5:
			w.do(crashApp)
		case n < 25:
			w.cutAndCompare()
		case n < 150:
			w.do(call{Op: "link", Path: c.Path, To: randomCall(r).Path})
		case n < 600:
			w.do(call{Op: "open", Path: c.Path, Slot: c.Slot, Flags: os.O_WRONLY | os.O_APPEND})
			w.do(call{Op: "write", Slot: c.Slot, Len: 10, Seed: c.Seed})
			w.do(call{Op: "close", Slot: c.Slot})
		default:
			w.do(c)
		}
	}
	w.cutAndCompare()
}

// rareCall is randomCall with what fewer apps do.
func rareCall(r *rand.Rand) call {
	c := randomCall(r)
	if r.IntN(6) == 0 {
		odd := pick(r, " ", "-\n", "é", `\`, "...", "PaxHeaders.0", strings.Repeat("n", 255), strings.Repeat("n", 256))
		*pick(r, &c.Path, &c.To) = pick(r, "", "d/") + odd
	}
	switch n := r.IntN(20); {
	case c.Op == "open" && n < 8:
		c.Flags = pick(r, os.O_RDWR|unix.O_DIRECT, os.O_RDWR|unix.O_DIRECT, os.O_RDWR|os.O_SYNC, os.O_RDONLY, os.O_WRONLY, os.O_RDWR|os.O_APPEND) | os.O_CREATE
	case c.Op == "fallocate" && n < 8:
		c.Mode = pick[uint32](r, unix.FALLOC_FL_ZERO_RANGE, unix.FALLOC_FL_ZERO_RANGE|unix.FALLOC_FL_KEEP_SIZE)
	case c.Op == "chmod":
		c.Mode = r.Uint32N(0o10000) | pick[uint32](r, 0, 0o777, 0o777)
	case c.Op == "write" && n < 3:
		c.Text = string(make([]byte, c.Len))
	case c.Op == "write" && n < 6:
		c.Op, c.Flags = pick(r, "copy_file_range", "sendfile"), r.IntN(4)
	case c.Op == "write" && n < 7:
		c.Op = "writev"
	case c.Op == "symlink" && n < 8:
		c.Op, c.Mode = "mknod", pick[uint32](r, unix.S_IFIFO, unix.S_IFSOCK, unix.S_IFREG)|0o644
		c.Path = pick(r, "p", "d/p")
	case c.Op == "utimes" && n < 10:
		c.Op = "mtime"
	}
	if r.IntN(60) == 0 && c.Op != "store" && c.Op != "utimes" && c.Op != "chown" {
		c.Offset += pick[int64](r, 1<<32-4096, 1<<40)
	}
	return c
}

// expectArchived restores the backup's files from their archive.
func (w *twins) expectArchived(opts volume.Options) {
	view, restored := w.backup.View(), newVolume(w.t, opts)
	defer view.Close()
	head := testkit.Must(restored.Head())
	head.AllowOverdraft(UsualOverdraftBytes)
	defer head.Restoring()()
	var stream bytes.Buffer
	check(w.t, tarball.Export(w.t.Context(), view, volume.RootInode, &stream))
	check(w.t, tarball.Import(w.t.Context(), head, &stream, tarball.Options{}))
	check(w.t, sealAndCommit(restored, head))
	want := committedTree(w.t, w.backup)
	maps.DeleteFunc(want, func(_ string, f fileState) bool { return f.Mode&unix.S_IFMT == unix.S_IFSOCK })
	sameTree(w.t, "the restored state", committedTree(w.t, restored), want)
}

func TestRareCallsMatchAPlainDirectoryAtEveryCopy(t *testing.T) {
	t.Parallel()
	for _, squeezed := range []bool{false, true} {
		t.Run(fmt.Sprint("squeezed=", squeezed), func(t *testing.T) {
			t.Parallel()
			r, opts := newRand(t), volume.Options{QuotaBytes: 1 << 30}
			w := &twins{t: t, backup: newVolume(t, opts), plainDir: t.TempDir()}
			check(t, os.Chmod(w.plainDir, 0o755))
			w.primary, w.plain = startPrimary(t, newVolume(t, opts), Options{}), startApp(t, "puppet", w.plainDir)
			if squeezed {
				w.squeezer = new(startSqueezer(t))
				w.restartApp()
			}
			var reader *follower
			for step := range 4000 {
				switch n := r.IntN(1000); {
				case step%1000 == 0:
					w.failOver()
					m := mountView(t, w.backup.View(), Options{Follow: true})
					reader = &follower{Mount: m, app: startApp(t, "puppet", m.Dir())}
				case squeezed && step%500 == 250:
					w.do(call{Op: "appendWatched", Path: "log", To: "watched", Len: 150})
					w.cutAndCompare()
				case n < 5:
					w.do(crashApp)
				case n < 30:
					w.cutAndCompare()
					view := w.backup.View()
					sameTimes(t, view, w.primary.app)
					check(t, reader.Advance(view, locks.Report{}))
					view.Close()
					sameTree(t, "a reader", reader.must(call{Op: "tree"}).Tree, committedTree(t, w.backup))
					w.expectArchived(opts)
				default:
					w.do(rareCall(r))
				}
			}
			w.cutAndCompare()
		})
	}
}
