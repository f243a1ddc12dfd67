package port

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

const excess = "GET /excess HTTP/1.1\r\nHost: a\r\n\r\n"

// pathScreen refuses the requests for one path, if it is on.
type pathScreen struct{ on bool }

func (s pathScreen) Refusing() bool { return s.on }

func (pathScreen) Refuse(text []byte, r *http.Request) []byte {
	if r.URL.Path != "/excess" {
		return nil
	}
	return append(text, "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 1\r\nContent-Length: 7\r\n\r\nrefused"...)
}

// screenedClient is one connection to a server that echoes each request's path and body.
type screenedClient struct {
	*testing.T
	conn    net.Conn
	answers *bufio.Reader
	entered chan struct{} // gets a value as the handler starts
}

func dialScreened(t *testing.T, screen Screen) *screenedClient {
	c := &screenedClient{T: t, entered: make(chan struct{}, 1000)}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.entered <- struct{}{}
		body, _ := io.ReadAll(r.Body)
		_, _ = fmt.Fprintf(w, "%s %s", r.URL.Path, body)
	}))
	usePlain(new(Servers), server, screen)
	server.Start()
	t.Cleanup(server.Close)
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	c.conn, c.answers = conn, bufio.NewReader(conn)
	return c
}

func (c *screenedClient) send(text string) *screenedClient {
	_, err := io.WriteString(c.conn, text)
	check(c.T, err)
	return c
}

func (c *screenedClient) expect(bodies ...string) {
	c.Helper()
	for _, want := range bodies {
		response, body := read(c.T, c.answers)
		if body != want || (want == "refused") != (response.StatusCode == http.StatusServiceUnavailable && response.Header.Get("Retry-After") == "1") {
			c.Fatalf("got %d %v %q, want %q", response.StatusCode, response.Header, body, want)
		}
	}
}

func TestAScreenRefusesWholeRequestsAndKeepsTheConnection(t *testing.T) {
	c := dialScreened(t, pathScreen{on: true})
	c.send(excess).expect("refused")
	c.send("POST /excess HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nhi").expect("refused")
	c.send("POST /other HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\nhi").expect("/other hi")
	// If the server is still watching for a hang-up, it takes the first byte, and then the whole request.
	for tries := 1; ; tries++ {
		if _, body := read(t, c.send(excess).answers); body == "refused" {
			break
		} else if tries == cap(c.entered)-1 {
			t.Fatal("the screen was not asked again after the server had answered")
		}
	}
}

func TestAScreenThatIsNotRefusingIsNotAsked(t *testing.T) {
	dialScreened(t, pathScreen{}).send(excess).expect("/excess ")
}

func TestAScreenLeavesUnusualRequestsToTheServer(t *testing.T) {
	for request, want := range map[string][]string{
		excess + excess:                {"/excess ", "/excess "},
		"GET /excess HTTP/1.0\r\n\r\n": {"/excess "},
		"GET /excess HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n":                               {"/excess "},
		"POST /excess HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n": {"/excess hi"},
	} {
		dialScreened(t, pathScreen{on: true}).send(request).expect(want...)
	}
	c := dialScreened(t, pathScreen{on: true}).send("POST /excess HTTP/1.1\r\nHost: a\r\nContent-Length : 2\r\n\r\n")
	if response, _ := read(t, c.answers); response.StatusCode != http.StatusBadRequest {
		t.Errorf("a malformed length got status %d", response.StatusCode)
	}
}

func TestAScreenDoesNotTakeABodyForARequest(t *testing.T) {
	head := fmt.Sprintf("POST /excess HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", len(excess))
	c := dialScreened(t, pathScreen{on: true}).send(head)
	<-c.entered
	c.send(excess).expect("/excess " + excess)

	c = dialScreened(t, pathScreen{on: true}).send(excess + head)
	c.expect("/excess ")
	<-c.entered
	<-c.entered
	c.send(excess).expect("/excess " + excess)
}

func TestAScreenDoesNotTakeTheEndOfAPipelinedRequestForAWholeOne(t *testing.T) {
	c := dialScreened(t, pathScreen{on: true}).send(excess + "FOR")
	c.expect("/excess ")
	c.send(excess).expect("/excess ")
}

// signallingScreen says when it has refused a request.
type signallingScreen struct {
	pathScreen
	refused chan struct{}
}

func (s signallingScreen) Refuse(text []byte, r *http.Request) []byte {
	if text = s.pathScreen.Refuse(text, r); text != nil {
		s.refused <- struct{}{}
	}
	return text
}

func TestARefusalThatWaitsForItsBatchIsNeitherOvertakenNorLost(t *testing.T) {
	screen := signallingScreen{pathScreen{on: true}, make(chan struct{})}
	c := dialScreened(t, screen).send(excess)
	<-screen.refused
	c.send("GET /other HTTP/1.1\r\nHost: a\r\n\r\n").expect("refused", "/other ")

	c = dialScreened(t, screen).send(excess)
	<-screen.refused
	check(t, c.conn.(*net.TCPConn).CloseWrite())
	c.expect("refused")
}

// fullConn has no room for another answer.
type fullConn struct{ closed bool }

func (*fullConn) WriteNow([]byte) bool { return false }

func (c *fullConn) Close() error {
	c.closed = true
	return nil
}

func TestAClientThatTakesNoRefusalsIsCutOff(t *testing.T) {
	var batch refusals
	var conn fullConn
	<-batch.add(&conn, []byte("refused"))
	if !conn.closed {
		t.Error("the connection is still open, and may have half an answer")
	}
}
