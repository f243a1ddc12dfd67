package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"strings"
)

const embeddedScript = `// This script is compiled into the program, and is long enough not to be found there by chance.
document.title = "Jotter"`

// serveSite adds a front page with a form and some files, and returns what checks that form's CSRF token.
func serveSite(flaw string) func(http.HandlerFunc) http.HandlerFunc {
	if flaw == "leaves-bodies" {
		http.HandleFunc("GET /raw", answerEveryHead)
	}
	if flaw != "site" {
		return func(next http.HandlerFunc) http.HandlerFunc { return next }
	}
	http.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		token := rand.Text() + "+&"
		http.SetCookie(w, &http.Cookie{Name: "csrf", Value: token})
		_, _ = fmt.Fprintf(w, `<!DOCTYPE html><meta name=csrf-token content="%[1]s">
			<link rel=stylesheet href="/static/css/a.css?v=1">
			<script src=/built/assets/a.js></script><img src=/mixed/a.png><img src=/members/a.png><img src=/data/a.png>
			<form><input type=hidden name=token value=wrong><input name=search></form>
			<form><input type=hidden name=token value="%[1]s"><textarea name=note></textarea></form>`, token)
	})
	serveSettings()
	files := http.FileServer(http.Dir("/"))
	for _, dir := range []string{"/static/", "/fonts/", "/mixed/", "/data/"} {
		http.Handle("GET "+dir, files)
	}
	http.HandleFunc("GET /built/assets/a.js", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(w, embeddedScript)
	})
	http.HandleFunc("GET /mixed/b.php", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, "ran") })
	http.HandleFunc("GET /members/", func(w http.ResponseWriter, r *http.Request) {
		if r.Header["Cookie"] == nil {
			http.NotFound(w, r)
			return
		}
		files.ServeHTTP(w, r)
	})
	return func(next http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			cookie, err := r.Cookie("csrf")
			if err != nil || cookie.Value != r.Header.Get("X-Csrf-Token")+r.PostFormValue("token") {
				http.Error(w, "wrong token", http.StatusForbidden)
				return
			}
			next(w, r)
		}
	}
}

// serveSettings gives each user the image's settings, until they save their own.
func serveSettings() {
	own := func(r *http.Request) string { return "/data/of-" + r.Header.Get("Authorization") }
	http.HandleFunc("POST /save", func(_ http.ResponseWriter, r *http.Request) { replace(own(r), []byte("mine")) })
	http.HandleFunc("POST /reset", func(_ http.ResponseWriter, r *http.Request) { must(os.RemoveAll(own(r))) })
	http.HandleFunc("GET /profile", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(w, "<!DOCTYPE html><script src=/settings.js></script>")
	})
	http.HandleFunc("GET /settings.js", func(w http.ResponseWriter, r *http.Request) {
		text, err := os.ReadFile(own(r))
		if err != nil {
			text, err = os.ReadFile("/settings.js")
		}
		must(err)
		_, _ = w.Write(text)
	})
}

// answerEveryHead takes a body for the next request, as a server does whose handlers must read it.
func answerEveryHead(w http.ResponseWriter, _ *http.Request) {
	const response = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"
	conn, buffered, err := http.NewResponseController(w).Hijack()
	must(err)
	_, _ = fmt.Fprint(conn, response)
	for lines := bufio.NewScanner(buffered); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "GET ") {
			_, _ = fmt.Fprint(conn, response)
		}
	}
	_ = conn.Close()
}
