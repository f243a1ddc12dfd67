package sendfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/intercept"
	"github.com/driftwell/driftwell/internal/testkit"
)

// receive makes a call of sendfile from a thread of its own, which takes no signals. The call waits unanswered until the test ends.
func receive(t *testing.T, socket, file int) *call {
	self, err := unix.PidfdOpen(os.Getpid(), anyThread)
	if errors.Is(err, unix.EINVAL) {
		t.Skip("this needs Linux 6.9, and no node intercepts sendfile before 6.12")
	}
	testkit.Check(t, errors.Join(err, unix.Close(self)))
	listeners, ended := make(chan intercept.Listener), make(chan struct{})
	go func() {
		defer close(ended)
		runtime.LockOSThread() // for good, so that the filter ends with it
		var all unix.Sigset_t
		for i := range all.Val {
			all.Val[i]--
		}
		if err := errors.Join(unix.PthreadSigmask(unix.SIG_SETMASK, &all, nil), unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)); err != nil {
			panic(err)
		}
		listeners <- testkit.Must(intercept.Install([]intercept.Rule{Rule}))
		_, _ = unix.Sendfile(socket, file, nil, 100)
	}()
	c := &call{listener: <-listeners, free: make(chan []byte, 1)}
	c.free <- make([]byte, bufferBytes)
	t.Cleanup(func() { testkit.Check(t, unix.Close(int(c.listener))); <-ended })
	c.Call = testkit.Must(c.listener.Receive())
	return c
}

// The first thread does not end with its goroutine, so it must never get a filter.
func init() { runtime.LockOSThread() }

func socketAndFile(t *testing.T, content string) (socket int, file *os.File) {
	pair := testkit.Must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))
	file = testkit.Must(os.Create(filepath.Join(t.TempDir(), "file")))
	t.Cleanup(func() { _, _, _ = unix.Close(pair[0]), unix.Close(pair[1]), file.Close() })
	testkit.Must(file.WriteAt([]byte(content), 0))
	return pair[0], file
}

// Some kernels lose an answer that finds its caller in the wait that a signal ends, which is the state S.
func TestNoSignalCanWithdrawACallThatHasSentBytes(t *testing.T) {
	socket, file := socketAndFile(t, "once")
	c := receive(t, socket, int(file.Fd()))
	if sent, err := c.perform(); sent != 4 || err != nil {
		t.Fatalf("it sent %d bytes: %v", sent, err)
	}
	testkit.Polling{Every: time.Millisecond, For: 30 * time.Second}.Await(t, "the caller is in the state D", c.interrupted)
	if position := testkit.Must(file.Seek(0, io.SeekCurrent)); position != 4 || !c.waits() {
		t.Errorf("the position is %d, and that the caller waits is %t", position, c.waits())
	}
}

// Another thread or process may be writing through the same description, and would overwrite its own bytes.
func TestACallThatSendsNothingLeavesThePositionAlone(t *testing.T) {
	socket, file := socketAndFile(t, "text")
	c := receive(t, socket, int(file.Fd()))
	c.free = make(chan []byte)
	testkit.Must(file.Seek(100, io.SeekStart))
	performed := make(chan error)
	go func() { _, err := c.perform(); performed <- err }()
	c.free <- make([]byte, bufferBytes) // It has read the position. It finds nothing to send, and waits to give this buffer back.
	testkit.Must(file.Seek(104, io.SeekStart))
	<-c.free
	testkit.Check(t, <-performed)
	if position := testkit.Must(file.Seek(0, io.SeekCurrent)); position != 104 {
		t.Errorf("the position is %d", position)
	}
}
