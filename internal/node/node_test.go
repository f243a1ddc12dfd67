package node

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
)

var check = controltest.Check

func TestOneNodeToADirectory(t *testing.T) {
	dir := t.TempDir()
	first, err := lockDir(dir)
	check(t, err)
	if _, err := lockDir(dir); err == nil || !strings.Contains(err.Error(), "another node") {
		t.Errorf("a second lock: %v", err)
	}
	check(t, first.Close())
	second, err := lockDir(dir)
	check(t, err)
	check(t, second.Close())
}

func TestOnlyANodeInTouchDeniesAService(t *testing.T) {
	cluster := controltest.NewCluster(t, 1)
	a := catalog.Open(cluster.Config(catalog.Node{Name: "a", Site: "london"}))
	inTouch := true
	d := directory{a.Mirror, "a", func(id.Node) bool { return inTouch }}
	denies := func() bool {
		_, err := d.Lookup("shop")
		return errors.Is(err, gateway.ErrUnknownService)
	}
	if denies() || d.Sites() != nil {
		t.Error("a node that has not read the catalog claims to know the cluster")
	}
	controltest.Run(t, a.Run)
	controltest.Run(t, catalog.Open(cluster.Config(catalog.Node{Name: "b", Site: "paris"})).Run)
	controltest.Await(t, "a knows b", func() bool { return len(d.Sites()) == 2 })
	if !denies() {
		t.Error("a node in touch does not deny an unknown service")
	}
	if inTouch = false; denies() {
		t.Error("a node that is cut off denies a service")
	}
}

func TestMalformedRequestsGetProblems(t *testing.T) {
	// An app may well answer with what looks like one of net/http's refusals.
	const lookalike = "HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n"
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(lookalike)))
		w.(http.Flusher).Flush()
		_, _ = io.WriteString(w, lookalike)
	}))
	server.Config.MaxHeaderBytes = 1 << 10
	server.Listener = explainRefusals(server.Config, server.Listener)
	server.Start()
	defer server.Close()

	for request, want := range map[string]int{
		"nonsense\r\n\r\n":                                                    400,
		"GET / HTTP/1.1\r\n\r\n":                                              400,
		"GET /%zz HTTP/1.1\r\nHost: a\r\n\r\n":                                400,
		"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: -1\r\n\r\n":            400,
		"GET / HTTP/1.1\r\nHost: " + strings.Repeat("a", 16<<10) + "\r\n\r\n": 431,
		"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: zip\r\n\r\n":        501,
		"GET / HTTP/3.0\r\nHost: a\r\n\r\n":                                   501,
	} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		check(t, err)
		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"+request)
		check(t, err)
		answers := bufio.NewReader(conn)
		if _, body := read(t, answers); body != lookalike {
			t.Errorf("the app's answer became %q", body)
		}
		response, body := read(t, answers)
		var problem struct {
			Status int
			Code   string
		}
		check(t, json.Unmarshal([]byte(body), &problem))
		if response.StatusCode != want || problem.Status != want || problem.Code == "" || response.Header.Get("Driftwell-Error") != problem.Code {
			t.Errorf("%.60q: got %d %v %s", request, response.StatusCode, response.Header, body)
		}
		check(t, conn.Close())
	}
}

func read(t *testing.T, answers *bufio.Reader) (*http.Response, string) {
	t.Helper()
	response, err := http.ReadResponse(answers, nil)
	check(t, err)
	body, err := io.ReadAll(response.Body)
	check(t, err)
	return response, string(body)
}
