package flusher

import (
	"errors"
	"os"
	"os/signal"
	"runtime"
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
		if fd, ok := descriptorIn(rights[:rightsLen]); ok {
			go serve(os.NewFile(uintptr(fd), "link"), string(dir[:n]), mounts)
		}
	}
}

// takeThread gives a goroutine that will wait for a mount a thread of its own, which blocks the death signal.
// The kernel gives a signal to one thread. If it chose one that waits for the dying node, nothing would abort the mount.
func takeThread() {
	runtime.LockOSThread()
	var blocked unix.Sigset_t
	blocked.Val[0] = 1 << (deathSignal - 1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, nil) // it fails only for a wrong argument
}

func serve(link *os.File, dir string, mounts *sync.Map) {
	takeThread() // the server also knows the flusher's requests by their thread
	defer func() { _ = link.Close() }()
	conn := newConn(link, link)
	root, err := unix.Open(dir, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		_ = conn.writeReply(reply{}, err) // closing the link says as much
		return
	}
	m := &mount{root: root, files: fileSet{}, pinned: fileSet{}}
	mounts.Store(m, nil)
	defer mounts.Delete(m)
	defer m.close()
	for answer := (reply{thread: uint32(unix.Gettid())}); conn.writeReply(answer, err) == nil; {
		r, readErr := conn.readRequest()
		for readErr == nil && m.doUnanswered(conn, r) {
			r, readErr = conn.readRequest()
		}
		if readErr != nil {
			return
		}
		answer, err = m.do(conn, r)
	}
}
