package apps

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"
)

// Split is an ordered store in three places: the last ticket in the state directory, the
// stalls' heads in [SplitHeads], and the records in the sidecar [SplitRecords]. A copy
// that takes those at different moments tears it. It exits unless its sidecar is ready first.
//
// After SIGTERM, each of the two dawdles and then adds a line to its [Farewells]. The app
// does so only if its sidecar still answers.
const (
	Split        = "split"
	SplitHeads   = "/heads"
	SplitRecords = "records" // also the name by which the app reaches it
	RecordsPort  = 7000
	Farewells    = "farewells"
)

const dawdle = 200 * time.Millisecond

func startSplit(dir string) (http.Handler, error) {
	last, errLast := openOrCreate(dir, "last")
	heads, errHeads := openOrCreate(SplitHeads, "heads")
	records := remoteFile(fmt.Sprintf("http://%s:%d", SplitRecords, RecordsPort))
	reach := func() error { _, err := records.ReadAt(nil, 0); return err }
	if err := errors.Join(errLast, errHeads, reach()); err != nil {
		return nil, err
	}
	go takeLeave(dir, reach)
	m := &market{store: orderedStore{plainFiles{last, heads, records}}}
	return newHandler(m, nil, dir), m.audit(auditedAtStart)
}

func startRecords(dir string) (http.Handler, error) {
	time.Sleep(dawdle)
	file, err := openOrCreate(dir, "records")
	go takeLeave(dir, func() error { return nil })
	mux := http.NewServeMux()
	mux.HandleFunc("POST /crash", func(http.ResponseWriter, *http.Request) { os.Exit(1) })
	mux.HandleFunc("/{offset}/{size}", func(w http.ResponseWriter, r *http.Request) {
		offset, errOffset := number(r.PathValue("offset"))
		size, errSize := number(r.PathValue("size"))
		data, err := io.ReadAll(r.Body)
		if err = errors.Join(err, errOffset, errSize); err == nil && r.Method == http.MethodPut {
			_, err = file.WriteAt(data, offset)
		} else if err == nil {
			data, err = readPadded(file, offset, int(size))
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_, _ = w.Write(data) // the app notices a short answer
	})
	return mux, err
}

// takeLeave waits for SIGTERM, and exits.
func takeLeave(dir string, precondition func() error) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	<-signals
	time.Sleep(dawdle)
	file, err := os.OpenFile(filepath.Join(dir, Farewells), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err = errors.Join(err, precondition()); err == nil {
		_, err = file.WriteString("bye\n")
	}
	slog.Info("stopping", "err", err)
	os.Exit(0)
}

// crashSidecar has the sidecar of [Split] exit.
func crashSidecar() {
	if answer, err := http.Post(fmt.Sprintf("http://localhost:%d/crash", RecordsPort), "", nil); err == nil {
		_ = answer.Body.Close() // a sidecar that answers has not crashed, as the test will find
	}
}

// remoteFile is the URL of a sidecar's file.
type remoteFile string

func (f remoteFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.call(http.MethodGet, nil, p, offset)
}

func (f remoteFile) WriteAt(p []byte, offset int64) (int, error) {
	return f.call(http.MethodPut, p, make([]byte, len(p)), offset)
}

func (f remoteFile) call(method string, body, into []byte, offset int64) (int, error) {
	request, err := http.NewRequest(method, fmt.Sprintf("%s/%d/%d", f, offset, len(into)), bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer func() { _ = answer.Body.Close() }() // it has been read
	if answer.StatusCode != http.StatusOK {
		return 0, errors.New("the sidecar says " + answer.Status)
	}
	return io.ReadFull(answer.Body, into)
}
