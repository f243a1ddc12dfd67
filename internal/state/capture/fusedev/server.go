package fusedev

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/reuse"
)

// FileSystem answers requests.
type FileSystem interface {
	fuse.RawFileSystem
	// MayWait reports whether such a request, if it began now, could hold up others.
	// Reads are not asked about: they are judged by how long they have been taking.
	MayWait(Op) bool
	// AwaitTurn is called before a request that may wait, and after one that was answered [Again].
	AwaitTurn(Op)
}

// Again is the status of a request that finds that it has to wait. It is made again, on a goroutine of its own.
const Again = fuse.Status(unix.ERESTART)

const (
	// A burst of more than longBurst requests is shared with up to maxHelpers more
	// goroutines. A write holds the view's lock for about a third of its time, so
	// more than that would only queue for it.
	longBurst, maxHelpers = 24, 2

	// A read of up to maxQuickReadBytes gets no goroutine if the last quickReadsTrusted
	// of them each took under quickRead, and so found their blocks in memory.
	maxQuickReadBytes = 32 << 10
	quickRead         = 200 * time.Microsecond
	quickReadsTrusted = 8
)

// Each of the buffers holds any request or answer, with its headers.
var buffers = reuse.Stack[[]byte]{New: func() []byte { return make([]byte, MaxDataBytes+4<<10) }, Max: 128}

type server struct {
	*Device
	fs         FileSystem
	protocol   *fuse.ProtocolServer
	goroutines sync.WaitGroup
	busyPoll   busyPoll
	streak     streak

	helpers    atomic.Int32
	quickReads atomic.Int64 // in a row
}

// Serve answers requests until the mount is aborted or the Device closed. It then
// calls fs.OnUnmount, which must end all waits for locks, and returns when every request has.
func (d *Device) Serve(fs FileSystem, options fuse.MountOptions) {
	options.MaxWrite = MaxDataBytes
	s := &server{Device: d, fs: fs, protocol: fuse.NewProtocolServer(fs, &options)}
	defer s.goroutines.Wait()
	defer fs.OnUnmount()
	d.poller.run(s.serveReady)
}

// serveReady is takeRequests, repeated without returning to the runtime's poller for as long as a short slice is needed.
func (s *server) serveReady() (connected bool) {
	if connected = s.takeRequests(); !connected || !s.needsShortSlice() {
		return connected
	}
	defer shortenSlice()()
	for connected && s.needsShortSlice() {
		s.poll(unix.POLLIN, maxStreakGap)
		connected = s.takeRequests()
	}
	return connected
}

// needsShortSlice leaves out a streak that busy polls are serving. With processors to spare the short
// slice gains nothing, and a server that keeps to its thread makes each answer slower.
func (s *server) needsShortSlice() bool {
	return s.streak.running() && !s.busyPoll.hadProcessor(maxStreakGap)
}

// takeRequests takes requests while there are or may soon be any. It returns false once there never will be.
func (s *server) takeRequests() (connected bool) {
	connected = s.drain()
	if connected && s.busyPoll.begin() {
		defer s.busyPoll.end()
		for connected && s.busyPoll.pause() {
			connected = s.drain()
		}
	}
	return connected
}

// drain takes requests until there is none.
func (s *server) drain() (connected bool) {
	in := buffers.Take()
	defer buffers.Put(in)
	for taken := 0; ; {
		s.begun.Add(1) // before the request leaves the kernel's queue, so that Idle cannot miss it
		unanswered := s.taken.begin()
		n, err := s.read(in)
		if err != nil {
			s.begun.Add(-1)
			unanswered.Add(-1)
		}
		switch {
		case errors.Is(err, unix.EINTR), errors.Is(err, unix.ENOENT): // the request was withdrawn
			continue
		case err != nil:
			return errors.Is(err, unix.EAGAIN)
		}
		taken++
		if taken%longBurst == 0 {
			s.addHelper()
		}
		s.dispatch(in[:n], unanswered)
		s.ended.Add(1)
		unanswered.Add(-1)
	}
}

func (s *server) addHelper() {
	if n := s.helpers.Load(); n < maxHelpers && s.helpers.CompareAndSwap(n, n+1) {
		s.goroutines.Go(func() {
			defer s.helpers.Add(-1)
			s.drain()
		})
	}
}

// AwaitQuickOpens returns when every open that [FileSystem.MayWait] has called quick is answered.
func (d *Device) AwaitQuickOpens() {
	d.opening.Lock()
	defer d.opening.Unlock()
}

// dispatch is given the count of [taken] that has the request until it returns.
func (s *server) dispatch(request []byte, unanswered *atomic.Int64) {
	op := Op(headerOf(request).Opcode)
	s.requests.add(op)
	allRequests.add(op)
	s.tally.add(op, headerOf(request).Unique)
	if op == OpOpen {
		s.streak.noteOpen()
		s.opening.RLock()
		defer s.opening.RUnlock()
	}
	switch {
	case op == OpLookup && isReserved(request):
		s.send(-int32(unix.EINVAL), headerOf(request).Unique)
	case op == opInterrupt && s.isWaiting(request):
		// go-fuse does not know of that one, and would ask for the interruption again. The kernel sends
		// those at once and before all else, so whatever the request waits for would never be taken.
	case op == opNotifyReply:
		s.passRetrieved(request)
	case op == opRead:
		s.dispatchRead(request)
	case !s.fs.MayWait(op) && s.answer(request):
		s.busyPoll.answered(request)
	default:
		request := bytes.Clone(request)
		unique := headerOf(request).Unique
		if op != OpSetLkw {
			s.waiting.Store(unique, nil)
		}
		if op == OpWrite {
			unanswered.Add(1)
		}
		s.handOff(op, func() {
			defer s.waiting.Delete(unique)
			if op == OpWrite {
				defer unanswered.Add(-1)
			}
			for answered := false; !answered; answered = s.answer(request) {
				s.fs.AwaitTurn(op)
			}
		})
	}
}

func (s *server) isWaiting(interrupt []byte) bool {
	return s.IsApart((*fuse.InterruptIn)(unsafe.Pointer(&interrupt[0])).Unique)
}

// IsApart reports whether a request has a goroutine of its own, as it does once it has been answered [Again].
func (d *Device) IsApart(unique uint64) bool {
	_, apart := d.waiting.Load(unique)
	return apart
}

// isReserved reports whether a lookup is of the name for which go-fuse makes up a file of its own, which loses what is written to it.
func isReserved(lookup []byte) bool {
	return headerOf(lookup).NodeId == fuse.FUSE_ROOT_ID && string(lookup[unsafe.Sizeof(fuse.InHeader{}):]) == ".go-fuse-epoll-hack\x00"
}

func (s *server) dispatchRead(request []byte) {
	small := (*fuse.ReadIn)(unsafe.Pointer(&request[0])).Size <= maxQuickReadBytes
	answer := func(request []byte) {
		began := time.Now()
		s.answer(request)
		if small && time.Since(began) < quickRead {
			s.quickReads.Add(1)
		} else if small {
			s.quickReads.Store(0)
		}
	}
	if small && s.quickReads.Load() >= quickReadsTrusted {
		answer(request)
		s.busyPoll.answered(request)
		return
	}
	own := bytes.Clone(request)
	s.handOff(opRead, func() { answer(own) })
}

// handOff ends any busy poll, because a new goroutine is queued on this processor, which a busy poll would keep from it.
func (s *server) handOff(op Op, answer func()) {
	s.busyPoll.cancel()
	if op != opRead && op != OpWrite {
		s.goroutines.Go(answer)
		return
	}
	s.begun.Add(1)
	s.goroutines.Go(func() {
		defer s.ended.Add(1)
		answer()
	})
}

func headerOf(request []byte) *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(&request[0])) }

func (s *server) answer(request []byte) (answered bool) {
	out := buffers.Take()
	defer buffers.Put(out)
	n, status := s.protocol.HandleRequest([][]byte{request}, [][]byte{out})
	// The kernel refuses an answer only if it no longer waits for one.
	if !status.Ok() {
		s.send(int32(-status), headerOf(request).Unique)
	} else if n > 0 {
		if (*fuse.OutHeader)(unsafe.Pointer(&out[0])).Status == -int32(Again) {
			return false
		}
		s.write(out[:n])
	}
	return true
}
