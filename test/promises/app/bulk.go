package main

import (
	"crypto/rand"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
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
