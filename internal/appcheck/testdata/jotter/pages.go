package main

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const pagePath = "/data/page"

var views atomic.Int64

// noise never has "LP", since net/http takes a body with that at its 35th byte for a font.
func noise() string { return strings.ReplaceAll(rand.Text(), "LP", "LQ") }

// decorate adds the noise that a read's query asks for.
func decorate(w http.ResponseWriter, r *http.Request, text string) {
	tip := strings.Repeat("tip ", int(views.Add(1)))
	switch r.FormValue("noise") {
	case "beside":
		_, _ = fmt.Fprintf(w, "<p>%s</p><aside>%s</aside>", text, tip)
	case "within":
		_, _ = fmt.Fprintf(w, "<h1>Page</h1><p>%s %s</p>", text, tip)
	case "joined":
		_, _ = fmt.Fprintf(w, `{"page": "%x.%s"}`, text, noise())
	case "sum":
		page, _ := os.ReadFile(pagePath)
		_, _ = fmt.Fprintf(w, "%x", sha256.Sum256(append(page, text...)))
	case "id":
		_, _ = fmt.Fprintln(w, text, noise())
	default:
		_, _ = fmt.Fprint(w, text)
	}
}

// servePages adds a page that each process may remember, and that may be saved late or never.
func servePages() {
	var remembered, unsaved atomic.Value
	http.HandleFunc("PUT /page", func(_ http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(r.Body)
		remembered.Store(text)
		if r.FormValue("late") != "" {
			unsaved.Store(text)
		} else {
			replace(pagePath, text)
		}
	})
	http.HandleFunc("GET /page", func(w http.ResponseWriter, r *http.Request) {
		text, err := os.ReadFile(pagePath)
		if queued, _ := unsaved.Swap([]byte(nil)).([]byte); queued != nil { // as a background thread might, just now
			replace(pagePath, queued)
		}
		if err != nil {
			http.NotFound(w, r)
			return
		}
		if remembered.Load() == nil || r.FormValue("cached") == "" {
			remembered.Store(text)
		}
		decorate(w, r, string(remembered.Load().([]byte)))
	})
}

// serveFragileStore keeps all its data in a file that each write empties and fills again.
func serveFragileStore() {
	const path = "/data/store"
	var mu sync.Mutex
	data, _ := os.ReadFile(path)
	data, _, _ = bytes.Cut(data, []byte{0})
	http.HandleFunc("POST /store", func(_ http.ResponseWriter, r *http.Request) {
		item, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		if data = append(data, item...); r.FormValue("only") != "" {
			data = item
		}
		if r.FormValue("briefly") != "" {
			spoilBriefly(path)
		} else {
			must(os.WriteFile(path, nil, 0o644))
			time.Sleep(10 * time.Millisecond)
		}
		replace(path, data)
	})
	http.HandleFunc("GET /store", func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		switch text := string(data); {
		case !strings.Contains(text, r.Header.Get("X-User")):
			http.Error(w, "nobody of that name has signed up", http.StatusUnauthorized)
		case text == "":
			decorate(w, r, "nothing")
		default:
			decorate(w, r, text)
		}
	})
}

// spoilBriefly makes a store look empty from one write call to the next, with no pause, sync or close between them.
func spoilBriefly(path string) {
	old, _ := os.ReadFile(path)
	if len(old) == 0 {
		return
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(err)
	for _, first := range []byte{0, old[0]} {
		_, err = file.WriteAt([]byte{first}, 0)
		must(err)
	}
	must(file.Close())
}
