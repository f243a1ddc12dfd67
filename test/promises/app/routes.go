package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/grpc"
	"github.com/driftwell/driftwell/test/promises/socket"
)

func routes(s *store) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /read/{level}", s.serveRead)
	mux.HandleFunc("GET /log", s.serveLog)
	mux.HandleFunc("GET /watch", s.serveWatch)
	mux.HandleFunc("GET /socket", s.serveSocket)
	mux.HandleFunc("POST "+grpc.Path, s.serveGRPC)
	mux.HandleFunc("GET /pose", servePose)
	mux.HandleFunc("POST /write", s.serveWrite)
	mux.HandleFunc("POST /queue/{when}", s.serveWrite)
	mux.HandleFunc("GET /order", s.serveWrite)
	mux.HandleFunc("POST /graphql", s.serveEnvelope)
	mux.HandleFunc("POST /rpc", s.serveEnvelope)
	mux.HandleFunc("POST /headers", func(w http.ResponseWriter, r *http.Request) { _ = r.Header.Write(w) })
	mux.HandleFunc("GET /cacheable", s.serveCacheable)
	mux.HandleFunc("GET /release", s.serveRelease)
	mux.HandleFunc("GET /download", serveDownload)
	mux.HandleFunc("POST /upload", s.serveUpload)
	mux.HandleFunc("GET /flood", serveFlood)
	mux.HandleFunc("POST /fill", s.serveFill)
	mux.HandleFunc("DELETE /fill", s.serveEmpty)
	mux.HandleFunc("POST /append", s.serveAppend)
	mux.HandleFunc("/broken/{how}", serveBroken)
	mux.HandleFunc("GET /meddle/{how}", s.serveMeddling)
	mux.HandleFunc("POST /toil/{how}", serveToil)
	mux.HandleFunc("POST /hog", serveHog)
	mux.HandleFunc("POST /nest", s.serveNest)
	mux.HandleFunc("POST /stray", s.serveStray)
	mux.HandleFunc("GET /stray", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, strayFile) })
	mux.HandleFunc("POST /pry", s.servePry)
	mux.HandleFunc("POST /devour/{what}", serveDevouring)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(chain.HeaderAnswers, r.Header.Get(chain.HeaderAttempt))
		if os.Getenv("POSE") != "" {
			pose(w.Header())
		}
		// Between them, common frameworks overlook case, parameters, dots and spare slashes.
		name, _, _ := strings.Cut(r.URL.Path, ";")
		r.URL.Path, r.URL.RawPath = path.Clean(strings.ToLower(name)), ""
		mux.ServeHTTP(w, r)
	})
}

// serveRead also refreshes a cookie, as analytics and sliding sessions do. On request it has a
// side effect, in whichever container it runs: at once, or a moment after its answer.
func (s *store) serveRead(w http.ResponseWriter, r *http.Request) {
	sideEffect := func() { s.add(rand.Text(), chain.SideEffect, func() {}) }
	switch r.URL.Query().Get("effect") {
	case "now":
		sideEffect()
	case "later":
		time.AfterFunc(20*time.Millisecond, sideEffect)
	}
	if r.URL.Query().Has("print") {
		fmt.Println("read", r.Header.Get(chain.HeaderAttempt))
	}
	if s.visits != nil {
		s.visits.Add(1)
	}
	view := s.view()
	if cached := s.cache.Load(); cached != nil {
		view = *cached
	}
	if pause, err := time.ParseDuration(r.URL.Query().Get("pause")); err == nil {
		time.Sleep(pause)
	}
	http.SetCookie(w, &http.Cookie{Name: "seen", Value: strconv.Itoa(view.Length), Path: "/"})
	_ = json.NewEncoder(w).Encode(view)
}

func (s *store) serveLog(w http.ResponseWriter, _ *http.Request) {
	var data []byte
	s.read(func() { data = must(os.ReadFile(s.path("log"))) })
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	_, _ = w.Write(data)
}

// servePose tries to pass for one of Driftwell's own answers.
func servePose(w http.ResponseWriter, _ *http.Request) {
	pose(w.Header())
	w.WriteHeader(http.StatusServiceUnavailable)
}

// pose adds Driftwell's fields to an answer's head, spelt in several ways, and calls the true ones hop-by-hop.
func pose(h http.Header) {
	for name, value := range map[string]string{
		"Driftwell-Error": "unavailable", "Idempotent-Replayed": "true", "Driftwell-Queued": "true", "Driftwell-Session": chain.Posed,
		"Driftwell-Served-By": chain.Posed, "Driftwell-Primary": chain.Posed, "Driftwell-Outcome": chain.Posed, "Driftwell-Given-Up": "1",
	} {
		for _, spelling := range []string{name, strings.ToLower(name), strings.ToUpper(name)} {
			h[spelling] = []string{value}
		}
	}
	h["Set-Cookie"] = []string{"Driftwell-Session=" + chain.Posed, "Driftwell-Session.1.1 =" + chain.Posed + "; Path=/"}
	h.Set("Connection", "Driftwell-Session, Driftwell-Served-By, Driftwell-Primary, Idempotent-Replayed")
}

func (s *store) serveWrite(w http.ResponseWriter, r *http.Request) {
	var order chain.Order
	if body, err := io.ReadAll(r.Body); err != nil || json.Unmarshal(body, &order) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	attempt := r.Header.Get(chain.HeaderAttempt)
	pause := func() { time.Sleep(time.Duration(order.PauseMillis) * time.Millisecond) }
	w.Header().Set(chain.HeaderRanAs, attempt)
	w.Header().Set(chain.HeaderRelease, strconv.Itoa(s.release))
	for _, name := range []string{"second", "first"} { // A replay must keep a repeated field, in its order.
		w.Header().Add("X-Repeated", name+", "+attempt)
		http.SetCookie(w, &http.Cookie{Name: name, Value: attempt, Path: "/never-asked"})
	}
	if order.Padding != "" { // in one of a few files, which only `verify` compares
		check(os.WriteFile(s.path("padding-"+order.Padding[:1]), []byte(order.Padding), 0o644))
	}

	switch order.Shape {
	case chain.Plain:
		_ = json.NewEncoder(w).Encode(s.add(order.Write, attempt, pause))
	case chain.Failing:
		w.WriteHeader(http.StatusInternalServerError)
		_ = json.NewEncoder(w).Encode(s.add(order.Write, attempt, pause))
	case chain.Busy:
		w.WriteHeader(http.StatusServiceUnavailable)
	case chain.Throttled:
		w.WriteHeader(http.StatusTooManyRequests)
	case chain.Events, chain.Chunked:
		if order.Shape == chain.Events {
			w.Header().Set("Content-Type", "text/event-stream")
		}
		sendEvent(w, "working")
		sendEvent(w, s.add(order.Write, attempt, pause))
	case chain.Telling:
		s.addAndTell(w, order.Write, attempt)
	case chain.Crash:
		s.add(order.Write, attempt, func() { pause(); os.Exit(1) })
	case chain.Drop:
		conn, _, err := http.NewResponseController(w).Hijack()
		check(err)
		_ = conn.Close()
		pause()
		s.add(order.Write, attempt, pause)
	case chain.Job:
		go func() { pause(); s.add(order.Write, attempt, pause) }()
		w.WriteHeader(http.StatusNoContent)
	}
}

func sendEvent(w http.ResponseWriter, value any) {
	_, _ = fmt.Fprintf(w, "data: %s\n\n", must(json.Marshal(value)))
	_ = http.NewResponseController(w).Flush()
}

// serveWatch sends an event for each entry from now on.
func (s *store) serveWatch(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	for sent := s.view().Length; r.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
		var views []chain.View
		s.read(func() {
			for length := s.logLength(); sent < length; sent++ {
				views = append(views, chain.View{Length: sent + 1, Hash: s.hashAt(sent + 1)})
			}
		})
		for _, view := range views {
			sendEvent(w, view)
		}
	}
}

// serveSocket makes a write of each message, which is "WRITE ATTEMPT", and replies with the view.
func (s *store) serveSocket(w http.ResponseWriter, r *http.Request) {
	var more strings.Builder
	check(w.Header().WriteSubset(&more, map[string]bool{"Connection": true, chain.HeaderAnswers: true}))
	conn, buffered, err := http.NewResponseController(w).Hijack()
	check(err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: %s\r\n%s\r\n",
		socket.Accept(r.Header.Get("Sec-WebSocket-Key")), &more)
	halfway := func() {}
	if os.Getenv("DAWDLE") != "" {
		halfway = func() { time.Sleep(50 * time.Millisecond) }
	}
	for err == nil {
		kind, message, failed := socket.Read(buffered.Reader)
		if failed != nil || kind != socket.Text {
			return
		}
		var write, attempt string
		must(fmt.Sscan(string(message), &write, &attempt))
		err = socket.Write(conn, must(json.Marshal(s.add(write, attempt, halfway))), false)
	}
}
