// Jotter keeps a list of lines, with the flaw that its argument names, if any.
package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

type notes struct {
	flaw, path string

	mu       sync.Mutex
	memory   []byte
	requests int
	starts   int
	started  time.Time
}

func main() {
	n := &notes{flaw: os.Args[1], path: "/data/notes", started: time.Now()}
	switch n.flaw {
	case "ask":
		ask(os.Args[2])
		return
	case "lines":
		serveLines(os.Getenv("FLAW"))
	case "links":
		serveLinks()
	case "pages":
		servePages()
		serveFragileStore()
	case "outside":
		n.path = "/notes"
	case "wrong-directory":
		must(os.WriteFile("/notes.db", []byte("empty"), 0o644))
	case "logs-reads":
		must(os.MkdirAll("/data/logs", 0o755))
	case "logs-reads-outside":
		must(os.MkdirAll("/var/log", 0o755))
	case "writes-settings":
		must(os.WriteFile("/settings", []byte("the same at each start"), 0o644))
	case "lock-file":
		_, err := os.OpenFile("/data/lock", os.O_CREATE|os.O_EXCL, 0o644)
		must(err)
	case "rewrites-and-dies":
		if text, err := os.ReadFile(n.path); err == nil && len(text) == 0 {
			log.Fatal("the notes are corrupt")
		}
	case "counts-starts":
		text, _ := os.ReadFile("/data/starts")
		n.starts = len(text) + 1
		replace("/data/starts", make([]byte, n.starts))
	case "fails-jobs", "resumes-jobs":
		if text, _ := os.ReadFile(jobPath); string(text) == "running" && n.flaw == "fails-jobs" {
			replace(jobPath, []byte("failed"))
		}
		http.HandleFunc("POST /job", startJob)
		http.HandleFunc("GET /job", showJob)
	case "impatient":
		n.memory = loadImpatiently(n.path)
	case "late", "loads-at-start":
		n.memory, _ = os.ReadFile(n.path)
	case "ticks-from-the-start":
		replace("/data/tick", []byte(rand.Text()))
		fallthrough
	case "ticks-by-renaming":
		go func() {
			for range time.Tick(10 * time.Millisecond) {
				replace("/data/tick", []byte(rand.Text()))
			}
		}()
	case "ticks", "ticks-and-counts":
		file, err := os.OpenFile("/data/tick", os.O_CREATE|os.O_WRONLY, 0o644)
		must(err)
		go func() {
			for range time.Tick(10 * time.Millisecond) {
				_, err := file.WriteAt([]byte(rand.Text()), 0)
				must(err)
			}
		}()
	}
	guard := serveLogins(n.flaw)
	http.HandleFunc("GET /notes", guard(n.list))
	http.HandleFunc("POST /notes", guard(serveSite(n.flaw)(n.add)))
	log.Fatal(http.ListenAndServe(":8080", nil))
}

func (n *notes) load() []byte {
	if slices.Contains([]string{"memory", "late", "impatient", "loads-at-start"}, n.flaw) {
		return n.memory
	}
	text, _ := os.ReadFile(n.path)
	return text
}

func (n *notes) list(w http.ResponseWriter, _ *http.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch n.requests++; n.flaw {
	case "noisy":
		_, _ = fmt.Fprintf(w, "request %d, %s, at %s\n", n.requests, noise(), time.Now().Format(time.RFC3339))
	case "counts-starts":
		defer func() { _, _ = fmt.Fprintf(w, "start %d\n", n.starts) }()
	case "shows-uptime":
		_, _ = fmt.Fprintf(w, "up %v since %d\n", time.Since(n.started).Truncate(time.Second), n.started.Unix())
	case "late-until-read":
		if n.memory != nil {
			replace(n.path, n.memory)
			n.memory = nil
		}
	case "half-in-memory":
		_, _ = w.Write(n.memory)
	case "logs-reads":
		must(os.WriteFile("/data/logs/access", fmt.Append(nil, n.requests), 0o644))
	case "logs-reads-outside":
		must(os.WriteFile("/var/log/access", fmt.Append(nil, n.requests), 0o644))
	case "counts-reads", "ticks-and-counts":
		must(os.WriteFile("/data/hits", fmt.Append(nil, n.requests), 0o644))
	case "makes-sessions":
		must(os.WriteFile("/data/session-"+rand.Text(), []byte("guest"), 0o644))
	}
	_, _ = w.Write(n.load())
}

func (n *notes) add(w http.ResponseWriter, r *http.Request) {
	line, _ := io.ReadAll(r.Body)
	n.mu.Lock()
	defer n.mu.Unlock()
	text := fmt.Appendf(nil, "%s%s\n", n.load(), line)
	switch n.memory = text; n.flaw {
	case "memory":
	case "late-until-read":
		replace("/data/count", fmt.Append(nil, len(text)))
	case "late":
		time.AfterFunc(2*time.Second, func() { replace(n.path, text) })
	case "rewrites-and-dies", "rewrites-and-forgets":
		file, err := os.Create(n.path)
		must(err)
		time.Sleep(2 * time.Millisecond)
		_, err = file.Write(text)
		must(err)
		must(file.Close())
		time.Sleep(time.Millisecond)
	case "side-file":
		must(os.WriteFile("/uploads", line, 0o644))
		fallthrough
	default:
		replace(n.path, text)
	}
	w.WriteHeader(http.StatusCreated)
}

func replace(path string, text []byte) {
	must(os.WriteFile(path+".new", text, 0o644))
	must(os.Rename(path+".new", path))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
