package capture

import (
	"sync"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// When the kernel has changed a directory, it forgets the directory's times by itself. But it would still accept older
// ones that are on their way to another thread. A notification prevents that, at the price of all the attributes, and
// so of one more request for each change. So the mount notifies only if another thread may have such an answer unused.

// maxAnswers is how many threads are told apart.
const maxAnswers = 64

// answers has the directory whose attributes each thread was last sent. A thread has used them once it asks again.
type answers struct {
	mu       sync.Mutex
	byThread map[uint32]volume.Inode
}

// noteAnswer must come before the attributes of a file are read for a thread.
func (fs *fileSystem) noteAnswer(thread uint32, inode volume.Inode) {
	if n, _ := fs.nodes.get(inode); n.isFile {
		return
	}
	a := &fs.answers
	a.mu.Lock()
	defer a.mu.Unlock()
	doubt := func(n *node) { n.answerUnused = true }
	if thread == 0 { // All the threads of other PID namespaces have that number.
		fs.nodes.withNode(inode, doubt)
		return
	}
	if len(a.byThread) >= maxAnswers {
		for _, dir := range a.byThread {
			fs.nodes.withNode(dir, doubt)
		}
		clear(a.byThread)
	}
	a.byThread[thread] = inode
}

// askedAgain may be told of any request for which a thread waits.
func (a *answers) askedAgain(thread uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.byThread, thread)
}

// noteNewNames must come between a change to a directory and its answer.
func (fs *fileSystem) noteNewNames(thread uint32, dir volume.Inode) {
	fs.nodes.withNode(dir, func(n *node) { n.listings.mixed = n.listings.begun })
	if fs.takeUnusedAnswers(thread, dir) || fs.opts.Follow {
		fs.outdateAttrs(dir)
	}
}

// takeUnusedAnswers reports whether another thread may have one about a directory. If so, the caller must notify.
func (fs *fileSystem) takeUnusedAnswers(thread uint32, dir volume.Inode) (unused bool) {
	a := &fs.answers
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.byThread, thread)
	for other, about := range a.byThread {
		if about == dir {
			delete(a.byThread, other)
			unused = true
		}
	}
	fs.nodes.withNode(dir, func(n *node) { unused, n.answerUnused = unused || n.answerUnused, false })
	return unused
}

// outdateAttrs makes the kernel forget a file's attributes, and drop any that are on their way.
func (fs *fileSystem) outdateAttrs(inode volume.Inode) {
	fs.server.InodeNotify(uint64(inode), attributesOnly, 0) // it fails only if the kernel has forgotten the file
}
