// Command till is a small app for the tests of a request's path. Its state is a list of orders, a line each.
//
//	till          serves with net/http
//	till prefork  serves from several processes, and ends each answer by closing its connection, as `php -S` does
package main

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path"
	"runtime/debug"
	"strings"
	"time"
)

const ordersPath = "/data/orders"

func main() {
	switch strings.Join(os.Args[1:], " ") {
	case "prefork":
		prefork()
	case "worker":
		work()
	default:
		log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(serve)))
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func order(name string) {
	file := must(os.OpenFile(ordersPath, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644))
	defer func() { _ = file.Close() }()
	must(file.WriteString(name + "\n"))
}

func orders() []byte {
	text, _ := os.ReadFile(ordersPath) // there may be none yet
	return text
}

func pause(r *http.Request) {
	if wait, err := time.ParseDuration(r.FormValue("wait")); err == nil {
		time.Sleep(wait)
	}
}

// serve takes paths as Express and Django take them between them: cleaned, in any case, and with a final slash or without.
func serve(w http.ResponseWriter, r *http.Request) {
	say := func(text string) {
		_, _ = io.WriteString(w, text)
		_ = http.NewResponseController(w).Flush()
	}
	name := r.FormValue("name")
	switch strings.ToLower(path.Clean(r.URL.Path)) {
	case "/orders", "/balance":
		_, _ = w.Write(orders())
	case "/halves":
		order(name)
		fallthrough
	case "/order":
		pause(r)
		order(name)
		_, _ = io.WriteString(w, "saved\n")
	case "/progress":
		if kind := r.FormValue("type"); kind != "" {
			w.Header().Set("Content-Type", kind)
		}
		say("working\n")
		pause(r)
		order(name)
		say("saved\n")
	case "/export":
		for row := range 300 {
			say(fmt.Sprintln("row", row))
			time.Sleep(100 * time.Millisecond)
		}
		say("end\n")
	case "/drop":
		conn, _, _ := http.NewResponseController(w).Hijack()
		_ = conn.Close()
		pause(r)
		order(name)
	case "/unframed": // neither a length nor chunks
		w.Header().Set("Transfer-Encoding", "identity")
		say("half")
		if r.Method == http.MethodPost {
			order(name)
		}
	case "/picture":
		w.Header().Set("Content-Length", "1000000")
		_, _ = io.CopyN(w, rand.Reader, 1_000_000)
	case "/report": // more than the ledger saves
		if !r.Form.Has("chunked") {
			w.Header().Set("Content-Length", "3000000")
		} else {
			say("")
			pause(r)
		}
		order(name)
		_, _ = io.CopyN(w, rand.Reader, 3_000_000)
	case "/login":
		http.SetCookie(w, &http.Cookie{Name: "login", Value: name, Path: "/", HttpOnly: true})
		_, _ = io.WriteString(w, "<!DOCTYPE html><p>Welcome")
	case "/whoami":
		pause(r)
		if login, err := r.Cookie("login"); err == nil {
			_, _ = io.WriteString(w, login.Value)
		}
	case "/churn":
		go churn()
	}
}

// churn keeps a file dirty, as a busy database does.
func churn() {
	file := must(os.Create("/data/pages"))
	for round := 0; ; round++ {
		must(file.WriteAt(bytes.Repeat([]byte{byte(round)}, 2<<20), 0))
		time.Sleep(time.Millisecond)
	}
}

func prefork() {
	listener := must(must(net.Listen("tcp", ":8080")).(*net.TCPListener).File())
	for range 6 {
		worker := exec.Command("/till", "worker")
		worker.ExtraFiles = []*os.File{listener}
		must(0, worker.Start())
		go func() { _ = worker.Wait() }()
	}
	cache := bytes.Repeat([]byte{1}, 128<<20)
	time.Sleep(time.Hour)
	log.Print(len(cache))
}

func work() {
	for listener := must(net.FileListener(os.NewFile(3, "listener"))); ; {
		conn := must(listener.Accept())
		if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
			if r.URL.Path == "/hang" {
				time.Sleep(time.Hour)
			}
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nworking\n")
			for hoard := [][]byte(nil); r.URL.Path == "/hoard"; { // until the kernel kills it
				hoard = append(hoard, bytes.Repeat([]byte{1}, 1<<20+len(hoard)))
			}
			pause(r)
			if r.URL.Path == "/crash" {
				debug.SetTraceback("crash") // which ends in SIGABRT
				panic("a bug")
			} else if r.URL.Path == "/killed" {
				must(0, must(os.FindProcess(os.Getpid())).Kill())
				time.Sleep(time.Hour)
			} else if r.Method == http.MethodPost {
				order(r.FormValue("name"))
				_, _ = io.WriteString(conn, "saved\n")
			} else {
				_, _ = conn.Write(orders())
			}
		}
		_ = conn.Close()
	}
}
