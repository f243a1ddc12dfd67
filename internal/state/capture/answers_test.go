package capture

import (
	"maps"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// With few threads the mount knows just which answers may be unused. With many, it may only err by notifying.
func TestAChangeIsNotifiedIfAnotherThreadMayHaveAnUnusedAnswer(t *testing.T) {
	for _, threads := range []int{1, 5, 4 * maxAnswers} {
		r, fs := newRand(t), newFileSystem(nil, Options{})
		const firstDir, dirs = 10, 200
		for dir := range volume.Inode(dirs) {
			fs.nodes.remember(volume.Attr{Inode: firstDir + dir, Mode: syscall.S_IFDIR}, volume.RootInode, "d")
		}
		unused := map[uint32]volume.Inode{}
		for range 20_000 {
			thread, dir := uint32(1+r.IntN(threads)), volume.Inode(firstDir+r.IntN(min(dirs, 2*threads)))
			delete(unused, thread)
			switch r.IntN(4) {
			case 0:
				fs.answers.askedAgain(thread)
			case 1:
				before := len(unused)
				maps.DeleteFunc(unused, func(_ uint32, about volume.Inode) bool { return about == dir })
				got, want := fs.takeUnusedAnswers(thread, dir), len(unused) < before
				if got != want && (want || threads < maxAnswers) {
					t.Fatalf("among %d threads, a notification is due: %v, and is sent: %v", threads, want, got)
				}
			default:
				fs.noteAnswer(thread, dir)
				unused[thread] = dir
			}
		}
	}
}
