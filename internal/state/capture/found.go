package capture

import (
	"maps"
	"strings"
	"sync"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// Finds has the lowest and the highest of the files that an app has found in one directory. See [Stats.Found].
type Finds struct{ Oldest, Newest volume.Inode }

// findsByDir is [Stats.FoundIn]. It is safe for concurrent use.
type findsByDir struct {
	mu sync.Mutex
	in map[string]Finds
}

// noteFoundIn counts a file for that one of [Options.StateDirs] which holds it.
func (fs *fileSystem) noteFoundIn(inode volume.Inode) {
	if len(fs.opts.StateDirs) == 0 {
		return
	}
	name := fs.nodes.path(inode)
	for _, dir := range fs.opts.StateDirs {
		if below, ok := strings.CutPrefix(name, dir); ok && strings.HasPrefix(below, "/") {
			fs.foundIn.note(dir, inode)
		}
	}
}

func (f *findsByDir) note(dir string, inode volume.Inode) {
	f.mu.Lock()
	defer f.mu.Unlock()
	known, ok := f.in[dir]
	if !ok {
		known.Oldest = inode
	}
	if f.in == nil {
		f.in = map[string]Finds{}
	}
	f.in[dir] = Finds{min(known.Oldest, inode), max(known.Newest, inode)}
}

func (f *findsByDir) all() map[string]Finds {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.in)
}
