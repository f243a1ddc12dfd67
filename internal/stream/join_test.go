package stream_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/testkit"
)

// program is an outer end of a joined connection.
type program struct {
	net.Conn
	tcp *socket.Conn
	// joined is the other end of tcp.
	joined *socket.Conn
}

var serverTLS = sync.OnceValue(func() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &tls.Config{Certificates: server.TLS.Certificates, SessionTicketsDisabled: true}
})

// newProgram returns both ends of a connection whose buffers are small.
func newProgram(t *testing.T, secure bool) (program, stream.Conn) {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = listener.Close() }()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			testkit.Check(t, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10))
		})
	}}
	outer := socket.New(testkit.Must(dialer.Dial("tcp", listener.Addr().String())).(*net.TCPConn))
	inner := socket.New(testkit.Must(listener.AcceptTCP()))
	t.Cleanup(func() { _, _ = outer.Close(), inner.Close() })
	outer.LimitUnsent(4 << 10)
	inner.LimitUnsent(64 << 10)
	testkit.Check(t, outer.SetDeadline(time.Now().Add(2*time.Minute))) // Only one that hangs meets it.
	if !secure {
		return program{outer, outer, inner}, stream.Socket(inner)
	}
	client, server := tls.Client(outer, &tls.Config{InsecureSkipVerify: true}), tls.Server(inner, serverTLS())
	shaken := make(chan error)
	go func() { shaken <- server.Handshake() }()
	testkit.Check(t, client.Handshake(), <-shaken)
	return program{client, outer, inner}, stream.Socket(server)
}

func (p program) closeWrite() error { return p.Conn.(stream.Conn).CloseWrite() }

// flood writes until that fails.
func (p program) flood() (err error) {
	for data := make([]byte, 64<<10); err == nil; {
		_, err = p.Write(data)
	}
	return err
}

// join connects two programs through so many links. The function that it returns waits for all the joins.
func join(t *testing.T, links int, secure bool) (client, server program, wait func()) {
	client, near := newProgram(t, secure)
	server, far := newProgram(t, false)
	ends := []stream.Conn{near}
	for range links {
		one, other := net.Pipe()
		ends = append(ends, stream.NewLink(one), stream.NewLink(other))
	}
	ends = append(ends, far)
	returned := make(chan bool, links+1)
	for i := range cap(returned) {
		go func() { _ = stream.Join(t.Context(), ends[2*i], ends[2*i+1]); returned <- true }()
	}
	return client, server, func() {
		for range cap(returned) {
			select {
			case <-returned:
			case <-time.After(2 * time.Minute):
				t.Error("a join has not returned")
			}
		}
	}
}

// conduct is what one program does with its connection.
type conduct struct {
	sendBytes int
	// readsLate reads nothing until it has sent all. abortAt is how much it sends before it aborts, or negative.
	readsLate bool
	abortAt   int
	// dies aborts with a FIN and no close_notify.
	dies bool
}

func drawConduct(r *rand.Rand, secure bool) conduct {
	c := conduct{sendBytes: r.IntN(1 << r.IntN(21)), abortAt: -1}
	if r.IntN(3) == 0 {
		c.abortAt, c.dies = r.IntN(c.sendBytes+1), secure && r.IntN(2) == 0
	}
	return c
}

// act returns what the program has read, and nil if that had a clean end.
func (c conduct) act(p program, data []byte) (got []byte, err error) {
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		if c.abortAt < 0 {
			if _, err := p.Write(data[:c.sendBytes]); err == nil {
				_ = p.closeWrite()
			}
			return
		}
		_, _ = p.Write(data[:c.abortAt])
		p.tcp.ResetAtClose(!c.dies)
		_ = p.tcp.Close()
	})
	if c.readsLate {
		sending.Wait()
	}
	return io.ReadAll(p)
}

func TestACleanEndMeansAllTheBytesAndADeliberateClose(t *testing.T) {
	t.Parallel()
	r, data := testkit.NewRand(t), testkit.Noise(1<<20)
	var all sync.WaitGroup
	defer all.Wait()
	for range 150 {
		links, secure := r.IntN(3), r.IntN(3) == 0
		conducts := [2]conduct{drawConduct(r, secure), drawConduct(r, false)}
		conducts[r.IntN(2)].readsLate = r.IntN(2) == 0
		client, server, wait := join(t, links, secure)
		all.Go(wait)
		for i, p := range []program{client, server} {
			own, other := conducts[i], conducts[1-i]
			name := fmt.Sprintf("end %d of %+v, with %d links and TLS %v,", i, conducts, links, secure)
			all.Go(func() {
				switch got, err := own.act(p, data); {
				case !bytes.HasPrefix(data, got):
					t.Errorf("%s read other bytes than were sent", name)
				case err == nil && (other.abortAt >= 0 || len(got) != other.sendBytes):
					t.Errorf("%s read a clean end after %d bytes", name, len(got))
				case errors.Is(err, os.ErrDeadlineExceeded), err != nil && max(own.abortAt, other.abortAt) < 0:
					t.Errorf("%s met %v", name, err)
				}
			})
		}
	}
}

func TestAResetThatAWriteHasMetIsNoCleanEnd(t *testing.T) {
	client, end := newProgram(t, false)
	client.tcp.Reset()
	testkit.Await(t, "a write fails", func() bool { _, err := end.Write([]byte{1}); return err != nil })
	if _, err := io.ReadAll(end); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the read ended with %v", err)
	}
}

func TestAnEndThatNeverReadsHearsOfTheOthersDeath(t *testing.T) {
	t.Parallel()
	var survivors []program
	for _, clientDies := range []bool{true, false} {
		for _, survivorSends := range []bool{true, false} {
			victim, survivor, _ := join(t, 0, false)
			if !clientDies {
				victim, survivor = survivor, victim
			}
			go func() { _ = victim.flood() }()
			if survivorSends {
				go func() { _ = survivor.flood() }()
			}
			testkit.Await(t, "the buffers are full", func() bool {
				return !survivor.joined.HasRoom() && survivorSends != victim.joined.HasRoom()
			})
			victim.tcp.Reset()
			survivors = append(survivors, survivor)
		}
	}
	for i, survivor := range survivors {
		testkit.Await(t, fmt.Sprint("survivor ", i, " is reset"), survivor.tcp.HasFailed)
	}
}

func TestLastWordsLeaveBeforeTheReset(t *testing.T) {
	client, near := newProgram(t, false)
	one, other := net.Pipe()
	server, reply := stream.NewLink(other), testkit.Noise(48<<10)
	go func() { _ = stream.Join(t.Context(), near, stream.NewLink(one)) }()
	testkit.Must(server.Write(reply))
	testkit.Check(t, server.Close())
	testkit.Await(t, "the kernel has the reply", func() bool {
		return client.joined.Undelivered() > 32<<10 || client.joined.HasFailed()
	})
	if got, err := io.ReadAll(client); !bytes.Equal(got, reply) || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the client read %d bytes of %d, and %v", len(got), len(reply), err)
	}
}

func TestATLSClientWithoutCloseNotifyIsHeardOutAndThenInterrupted(t *testing.T) {
	client, server, _ := join(t, 1, true)
	upload := testkit.Noise(100 << 10)
	go func() { _, _ = client.Write(upload); _ = client.tcp.Close() }()
	if got, err := io.ReadAll(server); !bytes.Equal(got, upload) || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the server read %d bytes of %d, and %v", len(got), len(upload), err)
	}
}

// crampedConn is a connection with no buffer, which has room only when a test says so.
type crampedConn struct {
	net.Conn
	room chan struct{}
}

func (c crampedConn) AwaitRoom()      { <-c.room }
func (crampedConn) CloseWrite() error { return nil }
func (crampedConn) ResetAtClose(bool) {}
func (crampedConn) HasReadEnd() bool  { return false }
func (crampedConn) HasFailed() bool   { return false }
func (crampedConn) Undelivered() int  { return 0 }

func TestATLSClientMayPauseJustBeforeTheEnd(t *testing.T) {
	config := serverTLS()
	testkit.Bubble(t, func(t *testing.T) {
		one, other := net.Pipe()
		cramped := crampedConn{other, make(chan struct{})}
		client, server := tls.Client(one, &tls.Config{InsecureSkipVerify: true}), tls.Server(cramped, config)
		ended := make(chan error, 1)
		go func() { ended <- errors.Join(server.Handshake(), stream.Socket(server).CloseWrite(), other.Close()) }()
		testkit.Check(t, client.Handshake())
		<-time.After(time.Hour)
		close(cramped.room)
		_, err := io.ReadAll(client)
		testkit.Check(t, err, <-ended)
	})
}

func TestAFinishedUploadWaitsForItsServerThoughItsClientHasGone(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		linked := func() (*stream.Link, *stream.Link) {
			one, other := net.Pipe()
			return stream.NewLink(one), stream.NewLink(other)
		}
		client, near := linked()
		far, server := linked()
		defer server.Close()
		go func() { _ = stream.Join(t.Context(), near, far) }()
		upload := testkit.Noise(stream.WindowBytes * 3 / 2)
		testkit.Must(client.Write(upload))
		testkit.Check(t, client.CloseWrite(), client.Close())
		<-time.After(time.Hour)
		if got, err := io.ReadAll(server); err != nil || !bytes.Equal(got, upload) {
			t.Errorf("the server got %d of %d bytes, and %v", len(got), len(upload), err)
		}
	})
}

func TestASocketKnowsWhetherItsResetFollowedACleanEnd(t *testing.T) {
	for _, finishes := range []bool{true, false} {
		client, _ := newProgram(t, false)
		if finishes {
			testkit.Check(t, client.closeWrite())
			testkit.Await(t, "the end", func() bool { return !client.joined.Silent() })
		}
		client.tcp.Reset()
		testkit.Await(t, "the reset", client.joined.HasFailed)
		isLate := client.joined.FailedAfterItsEnd()
		if _, err := io.ReadAll(client.joined); isLate != finishes || (err == nil) != finishes {
			t.Errorf("that the client had finished is %v, and taken to be %v: %v", finishes, isLate, err)
		}
	}
}
