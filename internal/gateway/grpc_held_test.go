package gateway

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// endlessUpload counts what has been taken of it.
type endlessUpload struct{ takenBytes *atomic.Int64 }

func (u endlessUpload) Read(p []byte) (int, error) {
	n := min(len(p), 4<<10)
	u.takenBytes.Add(int64(n))
	return n, nil
}

func TestUploadsThatAreHeldBackStopNoOtherCall(t *testing.T) {
	t.Parallel()
	const uploads = 8
	server, listener := newWorld(t).Server(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	server.Protocols = new(http.Protocols)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/held" {
			<-r.Context().Done()
		}
		_, _ = io.Copy(w, r.Body) // The client finds out.
	})
	go func() { _ = server.Serve(listener) }()
	defer func() { _ = server.Close() }()
	client := http.Client{Transport: &http.Transport{Protocols: server.Protocols}, Timeout: 2 * time.Minute}
	call := func(path string, body io.Reader) error {
		response, err := client.Post("http://"+listener.Addr().String()+path, grpcType, body)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	testkit.Check(t, call("/", strings.NewReader("which opens the connection")))
	var takenBytes atomic.Int64
	for range uploads {
		go func() { _ = call("/held", endlessUpload{&takenBytes}) }()
	}
	testkit.Await(t, "each upload fills its window", func() bool { return takenBytes.Load() >= uploads*512<<10 })
	testkit.Check(t, call("/", strings.NewReader("small")))
}

func TestAChannelThatIsFullIsToldToUseAnotherConnection(t *testing.T) {
	for calls, areHeld := range map[int]bool{maxCalls: false, heldStreams - 2: true} {
		testkit.Bubble(t, func(t *testing.T) {
			conn := new(connection)
			var uploads []*callUpload
			for i := range calls {
				if uploads = append(uploads, conn.calls.begin(io.NopCloser(strings.NewReader("ab")))); areHeld {
					testkit.Must(uploads[i].Read(make([]byte, 1)))
				}
			}
			<-time.After(2 * heldAfter)
			call := request("POST", "/go", "", "Content-Type", grpcType)
			call.ProtoMajor = 2
			got := newWorld(t).do(call.WithContext(context.WithValue(t.Context(), connectionKey{}, conn))).Header
			if got.Get("Connection") != "close" || got.Get(headerGRPCStatus) != "14" {
				t.Errorf("beside %d calls, another got %v", calls, got)
			}
			for _, upload := range uploads {
				upload.end()
			}
			if conn.calls.open.Load() != 0 || conn.calls.held.Load() != 0 {
				t.Error("calls that have ended still count")
			}
		})
	}
}
