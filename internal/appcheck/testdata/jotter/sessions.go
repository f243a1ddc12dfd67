package main

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// serveLogins returns what guards the notes. With a flaw such as "sessions-in-tmp", they need
// the cookie or the token that POST /login gives.
func serveLogins(flaw string) func(http.HandlerFunc) http.HandlerFunc {
	place, wanted := strings.CutPrefix(flaw, "sessions-in-")
	if !wanted {
		return func(next http.HandlerFunc) http.HandlerFunc { return next }
	}
	var memory sync.Map
	http.HandleFunc("POST /login", func(w http.ResponseWriter, r *http.Request) {
		token := rand.Text()
		memory.Store(token, nil)
		if place != "memory" {
			must(os.WriteFile(filepath.Join("/", place, token), []byte("user"), 0o644))
		}
		if r.FormValue("by") == "cookie" {
			http.SetCookie(w, &http.Cookie{Name: "session", Value: token})
		}
		_, _ = fmt.Fprintf(w, `{"user": {"token": %q}}`, token)
	})
	return func(next http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			token := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
			if cookie, err := r.Cookie("session"); err == nil {
				token = cookie.Value
			}
			_, known := memory.Load(token)
			if info, err := os.Stat(filepath.Join("/", place, token)); known || err == nil && !info.IsDir() {
				next(w, r)
			} else {
				http.Error(w, "log in first", http.StatusUnauthorized)
			}
		}
	}
}
