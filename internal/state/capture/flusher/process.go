package flusher

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Init turns the process into the flusher, and never returns, if that is what
// it was started as. Otherwise it does nothing.
func Init() {
	if os.Args[0] != processName {
		return
	}
	// A service manager signals every process of the node, and the node needs
	// its flusher to stop cleanly.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	nodeGone := make(chan os.Signal, 1)
	signal.Notify(nodeGone, deathSignal)

	var mounts sync.Map // of *mount
	go func() {
		accept(&mounts)
		nodeGone <- deathSignal
	}()
	<-nodeGone
	for m := range mounts.Range {
		m.(*mount).abort()
	}
	os.Exit(0)
}

// accept serves each link that arrives, until the control socket ends.
func accept(mounts *sync.Map) {
	dir, rights := make([]byte, unix.PathMax), make([]byte, unix.CmsgSpace(4))
	for {
		n, rightsLen, _, _, err := unix.Recvmsg(controlFD, dir, rights, unix.MSG_CMSG_CLOEXEC)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil || n == 0 {
			return
		}
		// A descriptor that did not arrive was closed, which its sender notices.
		messages, err := unix.ParseSocketControlMessage(rights[:rightsLen])
		if err != nil || len(messages) != 1 {
			continue
		}
		if fds, err := unix.ParseUnixRights(&messages[0]); err == nil && len(fds) == 1 {
			go serve(os.NewFile(uintptr(fds[0]), "link"), string(dir[:n]), mounts)
		}
	}
}

func serve(link *os.File, dir string, mounts *sync.Map) {
	defer func() { _ = link.Close() }()
	root, err := unix.Open(dir, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		_ = writeResult(link, err) // closing the link says as much
		return
	}
	m := &mount{root: root}
	mounts.Store(m, nil)
	defer mounts.Delete(m)
	defer m.close()
	for writeResult(link, err) == nil {
		r, readErr := readRequest(link)
		if readErr != nil {
			return
		}
		err = m.do(r)
	}
}

const notOpen = -1

// mount is the flusher's side of a link.
type mount struct {
	files map[uint64]int // the tracked nodes' descriptors, or notOpen

	mu   sync.Mutex // keeps abort from using root's number after it is closed
	root int
}

func (m *mount) do(r request) error {
	switch r.op {
	case opStat:
		return m.stat(r.nodes)
	case opTrack:
		m.track(r.nodes)
	}
	return m.flush()
}

func (m *mount) track(nodes []uint64) {
	next := make(map[uint64]int, len(nodes))
	for _, node := range nodes {
		fd, tracked := m.files[node]
		if !tracked {
			fd = notOpen
		}
		next[node] = fd
		delete(m.files, node)
	}
	for _, fd := range m.files {
		if fd != notOpen {
			_ = unix.Close(fd) // the server knows of any write that it failed
		}
	}
	m.files = next
}

// flush uses fsync because nothing else does the whole job: syncfs does not wait
// on FUSE, nor does sync_file_range before Linux 6.16, and it leaves out times.
func (m *mount) flush() error {
	for node, fd := range m.files {
		if fd == notOpen {
			var err error
			if fd, err = m.open(node, unix.O_RDONLY); errors.Is(err, unix.ESTALE) {
				continue // not in the kernel yet, or no longer, so it has no pages
			} else if err != nil {
				return err
			}
			m.files[node] = fd
		}
		if err := unix.Fsync(fd); err != nil {
			return err
		}
	}
	return nil
}

func (m *mount) stat(nodes []uint64) error {
	for _, node := range nodes {
		fd, err := m.open(node, unix.O_PATH)
		if errors.Is(err, unix.ESTALE) {
			continue
		} else if err != nil {
			return err
		}
		var st unix.Stat_t
		if err := errors.Join(unix.Fstat(fd, &st), unix.Close(fd)); err != nil {
			return err
		}
	}
	return nil
}

// open finds a node in the kernel's inode cache, whatever it is called by now.
func (m *mount) open(node uint64, flags int) (int, error) {
	const fileIDIno64Gen = 0x81 // high word, low word, generation
	var handle [12]byte
	binary.NativeEndian.PutUint32(handle[0:], uint32(node>>32))
	binary.NativeEndian.PutUint32(handle[4:], uint32(node))
	return unix.OpenByHandleAt(m.root, unix.NewFileHandle(fileIDIno64Gen, handle[:]), flags|unix.O_CLOEXEC)
}

// abort fails all requests to the mount, present and future, and detaches it.
// Going by descriptor spares a newer mount at the same path.
func (m *mount) abort() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.root != notOpen {
		// This fails if the node has done it already.
		_ = unix.Unmount(fmt.Sprintf("/proc/self/fd/%d", m.root), unix.MNT_FORCE|unix.MNT_DETACH)
	}
}

func (m *mount) close() {
	m.abort()
	m.track(nil)
	m.mu.Lock()
	root := m.root
	m.root = notOpen
	m.mu.Unlock()
	_ = unix.Close(root) // may take a while: the last reference frees the page cache
}
