package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
)

// serveLinks adds a redirect that each process remembers, a voucher that a GET spends, a sign-up that is kept
// outside the state, and a second port whose server leaves bodies unread.
func serveLinks() {
	var remembered atomic.Value
	http.HandleFunc("PUT /link", func(_ http.ResponseWriter, r *http.Request) {
		target, _ := io.ReadAll(r.Body)
		replace("/data/link", target)
		remembered.Store(string(target))
	})
	http.HandleFunc("GET /link", func(w http.ResponseWriter, _ *http.Request) {
		if target, err := os.ReadFile("/data/link"); err == nil {
			remembered.CompareAndSwap(nil, string(target))
		}
		w.Header().Set("Location", fmt.Sprint(remembered.Load()))
		w.Header().Set("X-Request-Id", rand.Text())
		w.WriteHeader(http.StatusFound)
	})
	http.HandleFunc("POST /voucher", func(http.ResponseWriter, *http.Request) { replace("/data/voucher", []byte("new")) })
	openStore := sync.OnceFunc(func() { replace("/data/opened", []byte(rand.Text())) })
	http.HandleFunc("GET /redeem", func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("opens") != "" {
			openStore()
		}
		if text, _ := os.ReadFile("/data/voucher"); string(text) == "new" {
			replace("/data/voucher", []byte("spent"))
			_, _ = fmt.Fprint(w, r.FormValue("code"))
		}
	})
	http.HandleFunc("POST /signup", func(http.ResponseWriter, *http.Request) { replace("/accounts", []byte("ada")) })
	http.HandleFunc("GET /me", func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprint(w, r.Header.Get("X-User"))
	})
	http.HandleFunc("POST /order", func(w http.ResponseWriter, r *http.Request) {
		if _, err := r.Cookie("session"); err != nil || r.Header.Get("X-Csrf-Token") == "" {
			w.WriteHeader(http.StatusForbidden)
		}
	})
	second, err := net.Listen("tcp", ":9000")
	must(err)
	go func() { log.Fatal(http.Serve(second, http.HandlerFunc(answerEveryHead))) }()
}
