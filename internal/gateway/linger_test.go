package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

const uploadPieces, uploadPieceBytes = 64, 64 << 10

// uploadWithoutRoom sends so many of a body's pieces to a node whose disk is short, and only then reads the response.
func uploadWithoutRoom(t *testing.T, pieces int) {
	spool := testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir(), MemoryBytes: 1, ReserveBytes: 1 << 60}))
	server := newWorld(t, func(cfg *Config) { cfg.Spool = spool }).Server()
	listener := bufconn.Listen(uploadPieceBytes)
	go func() { _ = server.Serve(listener) }()
	defer func() { _ = server.Close(); time.Sleep(time.Minute) }()
	conn := testkit.Must(listener.Dial())
	defer func() { _ = conn.Close() }()

	host := request(http.MethodPost, "/", "").Host
	const head = "POST / HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n"
	testkit.Must(fmt.Fprintf(conn, head, host, uploadPieces*uploadPieceBytes))
	for i := range pieces {
		if _, err := conn.Write(make([]byte, uploadPieceBytes)); err != nil {
			t.Fatalf("piece %d: %v", i, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	testkit.Check(t, conn.SetReadDeadline(time.Now().Add(2*time.Second)))
	response := testkit.Must(http.ReadResponse(bufio.NewReader(conn), nil))
	if _, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("got %s, %v", response.Status, err)
	}
	testkit.Check(t, response.Body.Close())
}

func TestAClientThatSendsAllOfItsUploadFirstLearnsThatThereIsNoRoom(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) { uploadWithoutRoom(t, uploadPieces) })
}

func TestAClientThatGivesUpItsUploadGetsAllOfItsRefusal(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) { uploadWithoutRoom(t, uploadPieces/4) })
}
