package e2e_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/test/rig"
)

// A flipped bit in the same place is mended within seconds: see TestTheScrubFindsAFlippedBitThatNobodyReads.
func TestACopyWithAnUnreadableSectorIsRebuiltOrReplaced(t *testing.T) {
	t.Parallel()
	dir, blob := coldBlob(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome", "oslo")) // one to spare
	s := c.Deploy(rig.Hostile("blobs").With(rig.Spec{"readers": "none", "sleep": "never"}), "--import", dir, "--primary", "london")
	s.Verify()
	backup := nodeWithRole(s, status.RoleBackup)
	machines, err := c.Status(t.Context())
	c.Must(err)
	paths, _ := filepath.Glob(filepath.Join(machines.Node(backup).Dir, "services/*/volume/blocks"))
	c.Must(c.Stop(t.Context(), backup))
	spoilSector(t, c, paths[0], blob[len(blob)/2:][:64])
	since := time.Now()
	c.Must(c.Start(t.Context(), backup))

	// A copy that is down is replaced after a minute.
	redundant, samples := 0, 0
	for ; time.Since(since) < 100*time.Second; time.Sleep(time.Second) {
		for _, e := range c.Events(s.Name) {
			if e.Kind == "copied" && e.Time.After(since) {
				s.Verify()
				return
			}
		}
		var reported status.Service
		samples++
		if c.TryJSON(&reported, "status", s.Name) == nil && reported.Redundant {
			redundant++
		}
	}
	t.Errorf("100 s later no new copy has been made, and status said %d times in %d that the service is redundant", redundant, samples)
	events := c.Events(s.Name)
	for _, e := range events[max(0, len(events)-6):] {
		t.Log(e.Time.Sub(since).Round(time.Millisecond), e.Node, e.Kind, e.Message)
	}
}

// One member's disk fails slowly, and a fourth site is free. In the last half minute of a minute and a half, writes must be prompt again.
func TestAVerySlowDiskIsReplaced(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"primary", "backup"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := opsUp(t, "oslo")
			s := c.Deploy(opsSpec(shortLog), "--primary", "london")
			primary, backup, witness := opsRoles(s)
			slowDisk(c, map[string]string{"primary": primary, "backup": backup}[role])
			outcomes, slowest := map[string]int{}, time.Duration(0)
			began := time.Now()
			for pace := time.Tick(200 * time.Millisecond); time.Since(began) < 90*time.Second; <-pace {
				sent := time.Now()
				a := s.Send(witness, "POST /files/same?bytes=2000000", "")
				if sent.Sub(began) > time.Minute {
					outcomes[a.Outcome()]++
					slowest = max(slowest, time.Since(sent))
				}
			}
			if len(outcomes) != 1 || outcomes["200"] == 0 || slowest > 3*time.Second {
				t.Errorf("in the last 30 s writes got %v, and took up to %v:\n%s", outcomes, slowest, c.Run("status", s.Name))
			}
		})
	}
}

// One bit rots in the packed image, which a running app does not use. The state is sound, and the owner
// still has the image. The service must go on, or at least come back when it is deployed again.
func TestAServiceOutlivesOneBitOfItsImage(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "a backup finds it", "a restart finds it"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, rig.Sites(10*time.Millisecond, "london"))
			declared := rig.Quaystall().With(rig.Spec{"f": 0, "readers": "none"})
			s := c.Deploy(declared)
			s.Expect("200", "london-1", "GET /healthz", "")
			packs, _ := filepath.Glob(filepath.Join(c.Nodes()[0].Dir, "images", "*", "pack"))
			if len(packs) != 1 {
				t.Fatalf("the packs are %v", packs)
			}
			if name != "control" {
				data, err := os.ReadFile(packs[0])
				c.Must(err)
				data[len(data)/2] ^= 1
				c.Must(os.WriteFile(packs[0], data, 0o600))
			}
			try := func(args ...string) {
				_, err := c.Try(args...)
				t.Logf("%s: %.300v", strings.Join(args[:min(2, len(args))], " "), err)
			}
			if name == "a backup finds it" {
				try("backup", s.Name, filepath.Join(t.TempDir(), "backup"))
				left, _ := filepath.Glob(filepath.Join(filepath.Dir(packs[0]), "*"))
				t.Log("of the running app's image, these are left:", left)
			}
			c.Must(c.Stop(t.Context(), "london"))
			c.Must(c.Start(t.Context(), "london"))
			serves := func() bool { return s.Send("london-1", "GET /healthz", "").Outcome() == "200" }
			time.Sleep(5 * time.Second)
			if serves() {
				return
			}
			try("deploy", c.WriteSpec(declared))
			if serves() {
				return
			}
			try("recover", s.Name, "--yes")
			out, _ := c.Try("status", s.Name)
			t.Errorf("the service stays down:\n%s", out)
			try("deploy", c.WriteSpec(declared.With(rig.Spec{"name": "other"})))
			t.Log("once another service has brought the image, it serves:", serves())
		})
	}
}

// badSector is a file with one sector that cannot be read until it is written again, as on a real disk.
type badSector struct {
	fs.Inode
	file   *os.File
	offset int64
	mended atomic.Bool
}

func (f *badSector) covers(offset int64, length int) bool {
	return offset <= f.offset && f.offset < offset+int64(length)
}

func (f *badSector) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (f *badSector) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	var stat syscall.Stat_t
	err := syscall.Fstat(int(f.file.Fd()), &stat)
	out.FromStat(&stat)
	return fs.ToErrno(err)
}

func (f *badSector) Read(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	if f.covers(offset, len(p)) && !f.mended.Load() {
		return nil, syscall.EIO
	}
	n, _ := f.file.ReadAt(p, offset)
	return fuse.ReadResultData(p[:n]), 0
}

func (f *badSector) Write(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (uint32, syscall.Errno) {
	if f.covers(offset, len(p)) {
		f.mended.Store(true)
	}
	n, err := f.file.WriteAt(p, offset)
	return uint32(n), fs.ToErrno(err)
}

func (f *badSector) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

// spoilSector gives a stopped node's block file such a sector, where it holds some bytes.
func spoilSector(t *testing.T, c *rig.Cluster, path string, holding []byte) {
	content, err := os.ReadFile(path)
	c.Must(err)
	at := bytes.Index(content, holding)
	if at < 0 {
		t.Fatalf("%s does not hold those bytes", path)
	}
	backing, mountPoint := filepath.Join(t.TempDir(), "blocks"), t.TempDir()
	c.Must(os.WriteFile(backing, content, 0o600))
	file, err := os.OpenFile(backing, os.O_RDWR, 0)
	c.Must(err)
	root := &fs.Inode{}
	server, err := fs.Mount(mountPoint, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("blocks", root.NewPersistentInode(ctx, &badSector{file: file, offset: int64(at)}, fs.StableAttr{}), false)
		},
	})
	c.Must(err)
	t.Cleanup(func() {
		_ = syscall.Unmount(mountPoint, syscall.MNT_FORCE|syscall.MNT_DETACH)
		server.Wait()
		_ = file.Close()
	})
	c.Must(os.Remove(path))
	c.Must(os.Symlink(filepath.Join(mountPoint, "blocks"), path))
}

// slowDisk lets a disk work for 50 ms in every 5 s, until the test ends.
func slowDisk(c *rig.Cluster, node string) {
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for notify.Sleep(ctx, 50*time.Millisecond) && c.HangDisk(context.Background(), node) == nil {
			notify.Sleep(ctx, 5*time.Second)
			_ = c.ThawDisk(context.Background(), node) // the cluster's end thaws it too
		}
	}()
	c.T.Cleanup(func() { stop(); <-ended })
}

// No node has a sound image, but the state is sound, and the owner still has the image.
func TestDeployingAnImageAgainMendsIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damaged []string
		at      string
	}{
		"its pack":              {[]string{"pack"}, "london-1"},
		"both halves":           {[]string{"pack", "config.json"}, "london-1"},
		"both, by a non-member": {[]string{"pack", "config.json"}, "paris-1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris"))
			declared := opsSpec(rig.Spec{"f": 0, "sites": []string{"london"}})
			s := c.Deploy(declared, "--primary", "london")
			opsNote(s, "london-1", "saved")
			c.Must(c.Stop(t.Context(), "london-1"))
			for _, node := range c.Nodes() {
				for _, file := range test.damaged {
					paths, _ := filepath.Glob(filepath.Join(node.Dir, "images", "*", file))
					for _, path := range paths {
						data, err := os.ReadFile(path)
						c.Must(err)
						data[len(data)/2] ^= 1
						c.Must(os.WriteFile(path, data, 0o600))
					}
				}
			}
			c.Must(c.Start(t.Context(), "london-1"))
			at := c.At(test.at)
			c.Eventually("an export", func() error {
				_, err := at.Try("export", s.Name, filepath.Join(t.TempDir(), "state"))
				return err
			})
			s.Await("a warning", func(reported status.Service) bool { return reported.ImageDamaged })
			at.Run("deploy", c.WriteSpec(declared))
			if notes := opsNotes(s, "london-1"); !slices.Contains(notes, "saved") {
				t.Errorf("the notes are %q", notes)
			}
			at.Run("backup", s.Name, filepath.Join(t.TempDir(), "backup"))
			s.Await("the warning's end", func(reported status.Service) bool { return !reported.ImageDamaged })
		})
	}
}
