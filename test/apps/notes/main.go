// Notes is a small app, with sidecars, for the tests of ordinary operation in test/e2e.
//
//	notes app   keeps notes in $NOTES, or /data. For $WARMUP after its start it answers 503, as many servers do.
//	notes db    opens :7001 at once. If it has run before, it turns its clients away for $RECOVERY.
//	notes pool  exits unless the db serves it, and then opens :7002.
//	notes worker  does the same after a second, and says so.
package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"
)

func main() {
	log.Fatal(map[string]func() error{"app": app, "db": db, "pool": pool, "worker": worker}[os.Args[1]]())
}

func serve(addr string, readyAfter time.Duration, h http.Handler) error {
	ready := time.Now().Add(readyAfter)
	server := &http.Server{Addr: addr, ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if time.Now().Before(ready) {
			w.Header().Set("Retry-After", "1")
			http.Error(w, "starting up", http.StatusServiceUnavailable)
			return
		}
		h.ServeHTTP(w, r)
	})}
	return server.ListenAndServe()
}

func duration(name string) time.Duration {
	d, _ := time.ParseDuration(os.Getenv(name)) // none, unless it is set
	return d
}

func app() error {
	dir := cmp.Or(os.Getenv("NOTES"), "/data")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var mu sync.Mutex
	mux := http.NewServeMux()
	handle := func(pattern string, f func(http.ResponseWriter, *http.Request) error) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			if err := f(w, r); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		})
	}
	store := func(name string, flag int, content io.Reader) error {
		f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|flag, 0o644)
		if err != nil {
			return err
		}
		_, err = io.Copy(f, content)
		return errors.Join(err, f.Close())
	}
	for _, path := range []string{"/notes", "/queued"} {
		handle("POST "+path, func(_ http.ResponseWriter, r *http.Request) error {
			text, err := io.ReadAll(r.Body)
			if err != nil {
				return err
			}
			if audit := os.Getenv("AUDIT"); audit != "" {
				if err := os.WriteFile(audit, []byte(rand.Text()), 0o644); err != nil {
					return err
				}
			}
			f, err := os.OpenFile(filepath.Join(dir, "notes"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(f, "%s\n", text)
			return errors.Join(err, f.Close())
		})
	}
	handle("GET /notes", func(w http.ResponseWriter, _ *http.Request) error {
		text, err := os.ReadFile(filepath.Join(dir, "notes"))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		_, _ = w.Write(text) // fails only if the client has left
		return err
	})
	handle("POST /files/{name}", func(_ http.ResponseWriter, r *http.Request) error {
		size, _ := strconv.ParseInt(r.FormValue("bytes"), 10, 64)
		return store(filepath.Join(dir, r.PathValue("name")), os.O_TRUNC, io.LimitReader(rand.Reader, size))
	})
	// This writes where its client says, as WebDAV does.
	handle("POST /patch", func(_ http.ResponseWriter, r *http.Request) error {
		f, err := os.OpenFile(filepath.Join(dir, "patched"), os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		at, _ := strconv.ParseInt(r.FormValue("at"), 10, 64)
		_, err = f.WriteAt([]byte("x"), at)
		return errors.Join(err, f.Close())
	})
	// This builds a file in memory, and saves it in one call.
	handle("POST /render", func(_ http.ResponseWriter, r *http.Request) error {
		size, _ := strconv.Atoi(r.FormValue("bytes"))
		f, err := os.Create(filepath.Join(dir, "rendering"))
		if err != nil {
			return err
		}
		defer f.Close()
		if _, err = f.WriteString("head"); err == nil { // Only a file's first write could be refused in time.
			_, err = f.Write(bytes.Repeat([]byte("x"), size))
		}
		return err
	})
	return serve(":8080", duration("WARMUP"), mux)
}

func db() error {
	recovery := duration("RECOVERY")
	if _, err := os.Stat("/data/dirty"); err != nil {
		recovery = 0
	}
	return serve(":7001", recovery, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if err := os.WriteFile("/data/dirty", nil, 0o644); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}))
}

func worker() error {
	time.Sleep(time.Second)
	return pool()
}

func pool() error {
	answer, err := http.Get("http://localhost:7001/")
	if err != nil {
		return err
	}
	if err := answer.Body.Close(); err != nil || answer.StatusCode != http.StatusOK {
		return fmt.Errorf("the db says %s", answer.Status)
	}
	log.Print("the db serves")
	return serve(":7002", 0, http.NotFoundHandler())
}
