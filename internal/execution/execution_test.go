package execution

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

// echo is a command that prints its input, and exits with 3 at the end of it.
type echo struct {
	io.Writer
	ended chan struct{}
}

func (e echo) CloseInput()           { notify.Wake(e.ended) }
func (e echo) Resize(uint16, uint16) {}

func (e echo) Wait(ctx context.Context) (int, error) {
	select {
	case <-e.ended:
		return 3, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func runEcho(t *testing.T, in io.Reader, gate func(io.ReadCloser) io.ReadCloser) (out string, status int, err error) {
	client, primary := net.Pipe()
	served := make(chan struct{})
	go func() {
		defer close(served)
		// It fails if the client goes first.
		_ = Serve(t.Context(), primary, Runner{Gate: gate, Start: func(_ Request, stdout, _ io.Writer) (Process, error) {
			return echo{stdout, make(chan struct{}, 1)}, nil
		}})
	}()
	var printed strings.Builder
	status, err = Run(t.Context(), client, Request{Command: []string{"cat"}}, Stdio{In: in, Out: &printed})
	<-served
	return printed.String(), status, err
}

func openGate(source io.ReadCloser) io.ReadCloser { return source }

func expectInterruption(t *testing.T, err error) {
	t.Helper()
	if failure, ok := errors.AsType[*Failure](err); !ok || !failure.MayHaveRun {
		t.Fatalf("got %v, want an interruption", err)
	}
}

func TestMoreThanAWindowPassesUnchanged(t *testing.T) {
	input := strings.Repeat("\x00\r\n\xff0123456", 300_000)
	if out, status, err := runEcho(t, strings.NewReader(input), openGate); out != input || status != 3 || err != nil {
		t.Fatalf("got %d of %d bytes, status %d and %v", len(out), len(input), status, err)
	}
}

func TestInputThatBreaksOffIsNotTakenForTheWhole(t *testing.T) {
	_, _, err := runEcho(t, io.MultiReader(strings.NewReader("DELETE FROM"), iotest.ErrReader(io.ErrNoProgress)), openGate)
	expectInterruption(t, err)
}

func TestAGateThatShutsWithinARecordIsReportedCleanly(t *testing.T) {
	out, _, err := runEcho(t, strings.NewReader("uncommitted"), func(source io.ReadCloser) io.ReadCloser {
		return struct {
			io.Reader
			io.Closer
		}{io.MultiReader(io.LimitReader(source, headBytes+2), iotest.ErrReader(errors.New("deposed"))), source}
	})
	expectInterruption(t, err)
	if out != "" || !strings.Contains(err.Error(), "deposed") {
		t.Fatalf("got %q and %v", out, err)
	}
}

func FuzzClientRecords(f *testing.F) {
	var seed bytes.Buffer
	for _, r := range []record{jsonRecord(kindRequest, Request{Command: []string{"sh"}}), {kindInput, []byte("ls")}, jsonRecord(kindResize, Size{1, 2}), {kind: kindInputEnd}} {
		_ = r.send(&seed)
	}
	f.Add(seed.Bytes())
	f.Add([]byte{byte(kindRequest), 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		testkit.Cost{CPU: time.Second, AllocatedBytes: 1<<20 + 100*len(data)}.Bound(t, func() {
			client := bytes.NewReader(data)
			if _, err := receiveRequest(client); err == nil {
				feed(echo{io.Discard, make(chan struct{}, 1)}, client)
			}
		})
	})
}

func TestAnArgumentThatWouldBeAlteredIsRefused(t *testing.T) {
	client, primary := net.Pipe()
	testkit.Check(t, primary.Close())
	_, err := Run(t.Context(), client, Request{Command: []string{"rm", "caf\xe9"}}, Stdio{In: strings.NewReader("")})
	if failure, ok := errors.AsType[*Failure](err); !ok || failure.MayHaveRun || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("got %v", err)
	}
}
