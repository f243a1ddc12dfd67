package capture

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// volumeOfSmallFiles has files from f0 on, in its root.
func volumeOfSmallFiles(t testing.TB, files int) *volume.Volume {
	v := newVolume(t, volume.Options{})
	head, err := v.Head()
	check(t, err)
	defer head.Close()
	for i := range files {
		file, err := head.Create(volume.RootInode, fmt.Sprint("f", i), volume.NewFile{Mode: syscall.S_IFREG | 0o666}, 1)
		check(t, err)
		_, err = head.WriteAt(file.Inode, fmt.Append(nil, "file ", i), 0, 1)
		check(t, err)
	}
	check(t, sealAndCommit(v, head))
	return v
}

// requestsDuring returns the requests that a mount receives while do runs.
func requestsDuring(m *Mount, do func()) map[string]uint64 {
	before := m.server.Requests()
	do()
	after := m.server.Requests()
	for op := range after {
		after[op] -= before[op]
		if after[op] == 0 {
			delete(after, op)
		}
	}
	return after
}

var kindsOfMount = map[string]Options{"primary": {Locks: true}, "reader": {Locks: true, Follow: true}}

// startOn mounts the committed version of v, with a puppet in it that has finished starting.
func startOn(t testing.TB, v *volume.Volume, opts Options) (*Mount, *app) {
	view := v.View()
	t.Cleanup(view.Close)
	m := mountView(t, view, opts)
	if opts.Follow {
		_, err := m.Settle()
		check(t, err)
	}
	return m, startApp(t, "puppet", m.Dir())
}

func TestReadingASmallFileCostsOneRoundTrip(t *testing.T) {
	const files = 5000
	v := volumeOfSmallFiles(t, files)
	for name, opts := range kindsOfMount {
		t.Run(name, func(t *testing.T) {
			m, app := startOn(t, v, opts)
			for _, cache := range []string{"cold", "warm"} {
				requests := requestsDuring(m, func() { app.must(call{Op: "catMany", Path: "f", Len: files}) })
				delete(requests, "release") // the app does not wait for those
				var awaited uint64
				for _, count := range requests {
					awaited += count
				}
				if awaited > files*3/2 {
					t.Errorf("to read %d %s files, the app waited for %v", files, cache, requests)
				}
			}
			sameTree(t, "the mount", app.must(call{Op: "tree"}).Tree, committedTree(t, v))
		})
	}
}

func TestAllSmallFilesArePrefetchedOnceManyHaveBeenOpened(t *testing.T) {
	const files = 3000
	r, p := newRand(t), startPrimary(t, volumeOfSmallFiles(t, files), Options{})
	p.must(call{Op: "mkdir", Path: "d"}, call{Op: "mkdir", Path: "d/e"}, call{Op: "rename", Path: "f2999", To: "d/e/deep"})
	deep := volume.Inode(p.must(call{Op: "stats"}).Stats["d/e/deep"].Ino)
	p.commit()
	p.stop()
	p = startPrimary(t, p.volume, Options{})
	p.must(call{Op: "catMany", Path: "f", Len: manySmallFiles})

	// These race with the prefetching, which must undo none of them.
	want := map[string]string{}
	for _, i := range r.Perm(files - 1)[:500] {
		name := fmt.Sprint("f", i)
		want[name] = "file"
		if i%2 == 0 {
			p.must(call{Op: "truncate", Path: name, Len: 4})
		} else {
			want[name] = fmt.Sprint("mine ", i)
			p.must(create(i, name), call{Op: "write", Slot: i, Text: "mine"})
		}
	}
	eventually(t, "the last file is prefetched", func() bool { n, _ := p.fs.nodes.get(deep); return n.touched })
	for name, text := range want {
		if got := p.must(call{Op: "cat", Path: name}).Text; got != text {
			t.Errorf("%s holds %q, want %q", name, got, text)
		}
	}
	const directories = 2 // which the kernel looks up again, since the flusher has opened them by handle
	requests := requestsDuring(p.Mount, func() { p.must(call{Op: "cat", Path: "d/e/deep"}) })
	if requests["lookup"] > directories || requests["read"] > 0 {
		t.Errorf("reading a prefetched file took %v", requests)
	}
}

func TestASmallFileIsNotPrefetchedOverWhatTheAppWrote(t *testing.T) {
	p := startPrimary(t, volumeOfSmallFiles(t, 1), Options{})
	p.must(create(0, "f0"), call{Op: "write", Text: "mine"})
	if got := p.must(call{Op: "cat", Path: "f0"}).Text; got != "mine 0" {
		t.Errorf("the file holds %q", got)
	}
}

// BenchmarkSmallFiles reads 20,000 files, in a plain directory, on a new mount, and on that mount again.
func BenchmarkSmallFiles(b *testing.B) {
	const files = 20_000
	plain := startApp(b, "puppet", b.TempDir())
	for i := range files {
		plain.must(call{Op: "put", Path: fmt.Sprint("f", i), Text: fmt.Sprint("file ", i)})
	}
	b.Run("plain", func(b *testing.B) { plain.must(call{Op: "catMany", Path: "f", Len: files, Repeat: b.N}) })
	v := volumeOfSmallFiles(b, files)
	for name, opts := range kindsOfMount {
		m, app := startOn(b, v, opts)
		for _, cache := range []string{"cold", "warm"} {
			b.Run(name+"/"+cache, func(b *testing.B) {
				for op, count := range requestsDuring(m, func() { app.must(call{Op: "catMany", Path: "f", Len: files, Repeat: b.N}) }) {
					b.ReportMetric(float64(count)/files/float64(b.N), op+"/file")
				}
			})
		}
	}
}
