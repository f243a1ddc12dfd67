package main

import (
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// serveFill adds up to ?mib=N of noise to a file, and answers 507 if the disk takes no more.
func (s *store) serveFill(w http.ResponseWriter, r *http.Request) {
	mib, _ := strconv.ParseInt(r.FormValue("mib"), 10, 64)
	f, err := os.OpenFile(s.path("fill"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err == nil {
		defer f.Close()
		_, err = io.CopyN(f, rand.Reader, mib<<20)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInsufficientStorage)
	}
}

// serveEmpty removes that file. Like a database, it must first write a note of what it is about to do.
func (s *store) serveEmpty(w http.ResponseWriter, _ *http.Request) {
	err := os.WriteFile(s.path("journal"), []byte(rand.Text()), 0o644)
	if err == nil {
		err = os.RemoveAll(s.path("fill"))
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInsufficientStorage)
	}
}

// serveNest makes folders within folders, to a path of over 4,096 bytes.
func (s *store) serveNest(w http.ResponseWriter, _ *http.Request) {
	root := must(os.OpenRoot(s.dir))
	defer root.Close()
	if err := root.MkdirAll(strings.Repeat(strings.Repeat("d", 200)+"/", 25), 0o755); err != nil {
		http.Error(w, err.Error(), http.StatusInsufficientStorage)
	}
}

// serveAppend adds a byte to each of the files that the body names, and syncs it.
func (s *store) serveAppend(w http.ResponseWriter, r *http.Request) {
	names, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	for name := range strings.FieldsSeq(string(names)) {
		f := must(os.OpenFile(s.path(name), os.O_WRONLY|os.O_APPEND, 0))
		must(f.WriteString("x"))
		check(errors.Join(f.Sync(), f.Close()))
	}
}

// serveHog takes ?kib=N of memory for good.
func serveHog(_ http.ResponseWriter, r *http.Request) {
	kib, _ := strconv.Atoi(r.FormValue("kib"))
	must(syscall.Mmap(-1, 0, kib<<10, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANONYMOUS|syscall.MAP_POPULATE))
}

// hub is held while a client of the flood is written to, so one that is stuck holds up all.
var hub sync.Mutex

// serveFlood sends some megabytes a second, for ever.
func serveFlood(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	event := []byte("data: " + strings.Repeat("x", 32<<10) + "\n\n")
	for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
		hub.Lock()
		if _, err = w.Write(event); err == nil {
			err = http.NewResponseController(w).Flush()
		}
		hub.Unlock()
	}
}
