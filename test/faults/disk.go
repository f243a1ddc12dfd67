package faults

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	signCopyDamaged = `node=NODE event=copy-damaged`
	signLogDamaged  = `node=NODE event=log-damaged`

	blocksFiles = "services/*/volume/blocks"
	indexFiles  = "services/*/volume/index"
	logFiles    = "log/*.wal"
)

// Faults of disks. Those at rest strike a node that has been stopped or killed.
var (
	// FullDisk leaves a node no space at all.
	FullDisk = Fault{Name: "full-disk", harm: disables, occupies: true, sign: `(disk is full|no space left).* node=NODE |node=NODE .*no space left`,
		strike: fillDisk}
	// FullDiskAtRest makes it start without any.
	FullDiskAtRest = Fault{Name: "full-disk-at-rest", harm: disables, occupies: true, sign: FullDisk.sign,
		strike: func(b *Blow) func() { b.halt(); defer b.start(); return fillDisk(b) }}
	// FailingDisk makes a node's syncs fail. It is mended by a reboot, which loses what they did not save.
	FailingDisk = Fault{Name: "failing-disk", harm: disables, occupies: true, sign: `node=NODE event=member-failed`,
		strike: func(b *Blow) func() { b.do(b.cluster.FailDisk); return b.reboot }}
	// EmptyDisk kills a node, which comes back with nothing.
	EmptyDisk = Fault{Name: "empty-disk", harm: destroys, occupies: true, sign: signRejoined, bitesOnReturn: true,
		strike: func(b *Blow) func() { b.do(b.cluster.Wipe); return b.start }}
	// OldDisk kills a node, which comes back with an earlier copy of its disk.
	OldDisk = Fault{Name: "old-disk", harm: destroys, occupies: true, sign: signRejoined, bitesOnReturn: true, strike: oldDisk}

	// RottenState flips a bit in every block of a running node's copy.
	RottenState = Fault{Name: "rotten-state", harm: destroys, occupies: true, sign: signCopyDamaged,
		strike: func(b *Blow) func() { b.rot(blocksFiles, volume.BlockSize); return nil }}
	// RottenStateAtRest does that, or flips bits in the copy's index.
	RottenStateAtRest = Fault{Name: "rotten-state-at-rest", harm: destroys, occupies: true, sign: signCopyDamaged, bitesOnReturn: true,
		strike: func(b *Blow) func() {
			b.halt()
			if b.heads() {
				b.rot(blocksFiles, volume.BlockSize)
			} else {
				b.rot(indexFiles, 64)
			}
			return b.start
		}}
	// RottenLog flips bits all over a running node's log. The reboot that mends it makes the node read them, if its scrub has not.
	RottenLog = Fault{Name: "rotten-log", harm: destroys, occupies: true, sign: signLogDamaged,
		strike: func(b *Blow) func() { b.rot(logFiles, 2048); return b.reboot }}
	// RottenLogAtRest does the same.
	RottenLogAtRest = Fault{Name: "rotten-log-at-rest", harm: destroys, occupies: true, sign: signLogDamaged, bitesOnReturn: true,
		strike: func(b *Blow) func() { b.halt(); b.rot(logFiles, 2048); return b.start }}
	// RottenImage makes the app's program on a node unfit to run, and crashes the app.
	RottenImage = Fault{Name: "rotten-image", harm: disables, occupies: true, sign: `node=NODE event=image-damaged`, strike: rotImage}
	// Vandalism flips bits in, truncates or deletes any of a stopped node's files.
	Vandalism = Fault{Name: "vandalism", harm: destroys, occupies: true, bitesOnReturn: true, strike: vandalise,
		sign: signContinued + "|" + signRejoined + `|msg="NODE has proved|damaged.* node=NODE |node=NODE .*damaged`}
)

// ColdState returns a directory to import, with a file that no app touches. A young
// service has nothing else on disk that is sure to stay there, for rot to strike.
func ColdState(t testing.TB, sizeBytes int) (dir string) {
	dir, content := t.TempDir(), make([]byte, sizeBytes)
	_, _ = rand.Read(content) // never fails
	if err := os.WriteFile(filepath.Join(dir, "cold"), content, 0o644); err != nil {
		t.Fatal(err)
	}
	return dir
}

func fillDisk(b *Blow) (mend func()) {
	b.cluster.Must(b.cluster.FillDisk(b.context(), b.node, 0))
	return func() { b.do(b.cluster.FreeDisk) }
}

func (b *Blow) reboot() {
	b.do(b.cluster.Kill)
	b.start()
}

// halt ends a node, cleanly or not. After a clean stop it has proof that its disk can be trusted.
func (b *Blow) halt() {
	if b.heads() {
		b.do(b.cluster.Stop)
	} else {
		b.do(b.cluster.Kill)
	}
}

// oldDisk uses the copy from an earlier blow, however old, or makes one. A copy
// made after a clean stop holds a proof that has since been used.
func oldDisk(b *Blow) (mend func()) {
	if !b.saved[b.node] || b.heads() {
		if b.heads() {
			b.do(b.cluster.Stop)
		}
		b.do(b.cluster.SaveDisk)
		b.saved[b.node] = true
		b.start()
		b.upTo(2 * time.Second)
		if b.survivable() {
			b.awaitWrites()
		}
	}
	b.halt()
	b.do(b.cluster.RestoreDisk)
	return b.start
}

// rotImage replaces the program, since Linux lets nobody write to one that is running.
func rotImage(b *Blow) (mend func()) {
	paths, err := filepath.Glob(filepath.Join(b.machine(b.node).Dir, "images/*/root/*"))
	b.cluster.Must(err)
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
			// Both fail if the node is restoring the image just now, which leaves it as it should be.
			_ = os.Remove(path)
			_ = os.WriteFile(path, []byte("not a program"), info.Mode())
		}
	}
	b.signalApps(syscall.SIGKILL)
	// Only a primary finds out at once. The damage must not outlast the storm.
	return b.reboot
}

func vandalise(b *Blow) (mend func()) {
	b.halt()
	b.cluster.Must(filepath.WalkDir(b.machine(b.node).Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		switch b.flips.IntN(6) {
		case 0:
			return os.Remove(path)
		case 1:
			return os.Truncate(path, b.flips.Int64N(min(info.Size(), 1<<20)+1))
		case 2, 3:
			return b.rotFile(path, 1<<b.flips.IntN(14)*256)
		}
		return nil
	}))
	return b.start
}

// rot flips one bit in each stretch of that many bytes, in the node's files that match.
func (b *Blow) rot(pattern string, stretchBytes int) {
	paths, err := filepath.Glob(filepath.Join(b.machine(b.node).Dir, pattern))
	b.cluster.Must(err)
	for _, path := range paths {
		// A running node may delete or replace a file at any time.
		if err := b.rotFile(path, stretchBytes); !errors.Is(err, fs.ErrNotExist) {
			b.cluster.Must(err)
		}
	}
}

func (b *Blow) rotFile(path string, stretchBytes int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var bits []int64
	unwritten := make([]byte, stretchBytes)
	for start := 0; start < len(content); start += stretchBytes {
		if stretch := content[start:min(start+stretchBytes, len(content))]; !bytes.HasPrefix(unwritten, stretch) {
			bits = append(bits, int64(start)*8+b.flips.Int64N(int64(len(stretch))*8))
		}
	}
	return FlipBits(path, bits...)
}

// FlipBits inverts the bits at those offsets, durably. It skips any beyond the file's end.
func FlipBits(path string, bits ...int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	for _, bit := range bits {
		var one [1]byte
		if n, _ := file.ReadAt(one[:], bit/8); n == 1 {
			one[0] ^= 1 << (bit % 8)
			if _, err := file.WriteAt(one[:], bit/8); err != nil {
				return errors.Join(err, file.Close())
			}
		}
	}
	return errors.Join(file.Sync(), file.Close())
}
