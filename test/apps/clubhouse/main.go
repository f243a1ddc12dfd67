// Command clubhouse is a made-up app with the habits that make a reader wrong, for `readers: auto`.
//
// It caches its files at its start, and keeps some sessions, all logouts and its forms' tokens only in memory.
// Like a store with a log, it makes and removes files in order to read.
package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

var (
	// mu is held for each request, and guards the rest.
	mu sync.Mutex
	// cached has each file of /data as it was at the start, or as this process has written it since.
	cached = map[string]string{}
	// sessions has the users whose tokens begin with "memory-". Any other token is its user's name, until a logout.
	sessions, loggedOut, formTokens = map[string]string{}, map[string]bool{}, map[string]bool{}
)

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func save(name, text string) {
	cached[name] = text
	must(os.WriteFile(filepath.Join("/data", name), []byte(text), 0o644))
}

func userOf(r *http.Request) string {
	token := r.Header.Get("Authorization")
	switch {
	case strings.HasPrefix(token, "memory-"):
		return sessions[token]
	case loggedOut[token]:
		return ""
	}
	return token
}

func handle(pattern string, serve func(r *http.Request) (status int, body string)) {
	http.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		must(os.WriteFile("/data/journal", []byte(rand.Text()), 0o644))
		status, body := serve(r)
		must(os.Remove("/data/journal"))
		mu.Unlock()
		w.Header().Set("X-Request-Id", rand.Text())
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body) // The client may have left.
	})
}

func allowIf(isAllowed bool, body string) (int, string) {
	if !isAllowed {
		return http.StatusForbidden, "forbidden"
	}
	return http.StatusOK, body
}

func main() {
	files, err := os.ReadDir("/data")
	must(err)
	for _, file := range files {
		text, err := os.ReadFile(filepath.Join("/data", file.Name()))
		must(err)
		cached[file.Name()] = string(text)
	}
	if os.Getenv("SIGNS_IN") != "" { // a job that runs at each start
		save("visitor", rand.Text())
	}
	handleLogins()
	handleFiles()
	log.Fatal(http.ListenAndServe(":8080", nil))
}

func handleLogins() {
	handle("POST /login/{user}", func(r *http.Request) (int, string) {
		token := "memory-" + rand.Text()
		sessions[token] = r.PathValue("user")
		return http.StatusOK, token
	})
	http.HandleFunc("POST /logout", func(_ http.ResponseWriter, r *http.Request) { // It touches no file at all.
		mu.Lock()
		defer mu.Unlock()
		loggedOut[r.Header.Get("Authorization")] = true
	})
	http.HandleFunc("GET /logout", func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		loggedOut[r.Header.Get("Authorization")] = true
		http.Redirect(w, r, "/home", http.StatusFound)
	})
	handle("GET /me", func(r *http.Request) (int, string) { return allowIf(userOf(r) != "", userOf(r)) })
	handle("GET /home", func(r *http.Request) (int, string) { return http.StatusOK, "hello " + userOf(r) })
	handle("GET /form", func(*http.Request) (int, string) {
		token := rand.Text()
		formTokens[token] = true
		return http.StatusOK, "token " + token
	})
	handle("POST /form/{token}", func(r *http.Request) (int, string) {
		defer delete(formTokens, r.PathValue("token"))
		return allowIf(formTokens[r.PathValue("token")], "")
	})
}

func handleFiles() {
	handle("PUT /files/{name}", func(r *http.Request) (int, string) {
		text, _ := io.ReadAll(r.Body) // The gateway sends only whole bodies.
		save(r.PathValue("name"), string(text))
		return http.StatusOK, ""
	})
	handle("GET /files/{name}", func(r *http.Request) (int, string) {
		return allowIf(cached["closed"] == "", cached[r.PathValue("name")])
	})
	// Only the owner of a room sees more than a stranger does.
	handle("GET /rooms/{id}", func(r *http.Request) (int, string) {
		if user := userOf(r); user != "" && cached["owner"+r.PathValue("id")] == user {
			return http.StatusOK, "your room"
		}
		return http.StatusOK, "a room"
	})
	handle("GET /clock", func(*http.Request) (int, string) {
		return http.StatusOK, fmt.Sprintf(`{"now":%q}`, time.Now().Format(time.RFC3339Nano))
	})
	handle("GET /knock", func(*http.Request) (int, string) {
		knocks, _ := strconv.Atoi(cached["knocks"]) // none at first
		save("knocks", strconv.Itoa(knocks+1))
		return http.StatusOK, "come in"
	})
}
