package capture

import (
	"sync"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// undoList lets Advance flush the pages that a reader stored to while it moves the view.
// Meanwhile they are only noted, not written, and are then given back to the kernel.
type undoList struct {
	mu    sync.Mutex
	open  bool
	pages []span
}

func (u *undoList) begin() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.open = true
}

// takes reports whether it has noted a writeback, which must then not reach the view.
func (u *undoList) takes(inode volume.Inode, offset int64, length int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.open {
		u.pages = append(u.pages, span{inode: inode, offset: offset, length: int64(length)})
	}
	return u.open
}

func (u *undoList) end() (pages []span) {
	u.mu.Lock()
	defer u.mu.Unlock()
	pages, u.pages, u.open = u.pages, nil, false
	return pages
}
