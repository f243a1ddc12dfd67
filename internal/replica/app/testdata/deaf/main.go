// Command deaf is an app that reads bodies only at /reads. It accepts WebSockets, lists its network's /sockets, and answers nothing else.
package main

import (
	"io"
	"log"
	"net/http"
	"os"
)

func main() {
	log.Fatal(http.ListenAndServe(":8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/reads" {
			_, _ = io.Copy(io.Discard, r.Body)
			return
		}
		if r.URL.Path == "/sockets" {
			for _, table := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
				sockets, _ := os.ReadFile(table)
				_, _ = w.Write(sockets)
			}
			return
		}
		if r.Header.Get("Upgrade") != "" {
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		}
		select {}
	})))
}
