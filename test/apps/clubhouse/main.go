// Command clubhouse is a made-up app that no reader could stand in for, since its reads change its memory.
package main

import (
	"io"
	"log"
	"net/http"
	"sync"
)

func main() {
	var mu sync.Mutex
	var message, news string
	loggedOut := map[string]bool{}
	handle := func(pattern, caching string, serve func(user, text string) string) {
		http.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			w.Header().Set("Cache-Control", caching)
			_, _ = io.WriteString(w, serve(r.Header.Get("Authorization"), r.PathValue("text"))) // The client may have left.
		})
	}
	handle("GET /me", "private", func(user, _ string) string {
		if loggedOut[user] {
			return "a guest"
		}
		return user
	})
	handle("GET /bye", "private", func(user, _ string) string { loggedOut[user] = true; return "" })
	handle("GET /send/{text}", "private", func(_, text string) string { message = text; return "" })
	handle("GET /inbox", "private", func(_, _ string) (taken string) { taken, message = message, ""; return taken })
	handle("POST /publish/{text}", "no-store", func(_, text string) string { news = text; return "" })
	handle("GET /news", "max-age=600", func(_, _ string) string { return news })
	log.Fatal(http.ListenAndServe(":8080", nil))
}
