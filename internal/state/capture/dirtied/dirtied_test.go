package dirtied

import (
	"errors"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestEveryChangedFileIsReportedOnceToEachOfItsWatches(t *testing.T) {
	const files = 300
	fds, inodes := make([]int, files), make([]uint64, files)
	var stat unix.Stat_t
	for i := range fds {
		out, in, err := os.Pipe()
		testkit.Check(t, errors.Join(err, in.Close()))
		defer func() { _ = out.Close() }()
		fds[i] = int(out.Fd())
		testkit.Check(t, unix.Fstat(fds[i], &stat))
		inodes[i] = stat.Ino
	}
	r := testkit.NewRand(t)
	// due has each watch's files, and whether they have changed.
	watches, due := make([]*Watch, 2), []map[uint64]bool{{}, {}}
	for i := range watches {
		watches[i] = testkit.Must(NewWatch(Written, unix.Major(stat.Dev), unix.Minor(stat.Dev)))
		defer watches[i].Close()
	}
	for range 5000 {
		file, which := r.IntN(files), r.IntN(len(watches))
		inode, w := inodes[file], watches[which]
		switch _, watched := due[which][inode]; r.IntN(4) {
		case 0:
			testkit.Check(t, unix.Futimes(fds[file], nil))
			for _, each := range due {
				if _, watched := each[inode]; watched {
					each[inode] = true
				}
			}
		case 1:
			taken := w.Take()
			for inode, changed := range due[which] {
				if changed && !slices.Contains(taken, inode) {
					t.Fatalf("inode %d has changed, and only %v are reported", inode, taken)
				}
			}
			for _, inode := range taken {
				if _, watched := due[which][inode]; !watched {
					t.Fatalf("inode %d is reported, and was not watched", inode)
				}
				delete(due[which], inode)
			}
		default:
			if !watched {
				w.Add(inode)
				due[which][inode] = false
			}
		}
	}
}

// Services that are mounted in turn get neighbouring devices, and all have low inodes.
func TestNeighbouringMountsShareFewFlags(t *testing.T) {
	const files, mounts, most = 256, 200, 2
	own := map[uint32]bool{}
	for inode := range uint64(files) {
		own[flagOf(mounts, inode)] = true
	}
	for device := range uint32(2 * mounts) {
		shared := 0
		for inode := range uint64(files) {
			if own[flagOf(device, inode)] {
				shared++
			}
		}
		if device != mounts && shared > most {
			t.Errorf("%d files of device %d share a flag with one of device %d", shared, device, mounts)
		}
	}
}
