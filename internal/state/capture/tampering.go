package capture

import (
	"fmt"
	"sync"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// tampering watches a reader's app for changes to the files that it was given.
// Files that it made itself do not count, nor do stores through mmap or changes
// of owner, mode and times: stores that share files make those in order to read.
type tampering struct {
	mu    sync.Mutex
	owned map[volume.Inode]bool
	first string
}

func (t *tampering) own(inode volume.Inode) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.owned == nil {
		t.owned = make(map[volume.Inode]bool)
	}
	t.owned[inode] = true
}

func (t *tampering) disown(inode volume.Inode) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.owned, inode)
}

func (fs *fileSystem) noteTampering(verb string, inode volume.Inode) {
	if !fs.opts.Follow {
		return
	}
	t := &fs.tampering
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.first == "" && !t.owned[inode] {
		t.first = fmt.Sprintf("%s %s", verb, fs.describe(inode))
	}
}

func (fs *fileSystem) describe(inode volume.Inode) string {
	if n, known := fs.nodes.get(inode); known {
		return fmt.Sprintf("%q", n.name)
	}
	return fmt.Sprintf("inode %d", inode)
}

// Tampering describes the first time that the app on a following mount wrote to,
// resized, renamed or removed a file that it did not make, as in `wrote to
// "app.db"`. It is empty if there was none. The change is noted before the app's
// call returns.
func (m *Mount) Tampering() string {
	t := &m.fs.tampering
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.first
}

// Settle accepts the files as the app has left them, say after it has recovered
// at start-up: [Mount.Tampering] starts afresh, and covers those that it made too.
func (m *Mount) Settle() {
	t := &m.fs.tampering
	t.mu.Lock()
	defer t.mu.Unlock()
	t.first, t.owned = "", nil
}
