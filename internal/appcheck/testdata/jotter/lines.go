package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

const linesAddress = "127.0.0.1:7000"

// ask sends a line, or none in order to read them all, and prints the reply.
func ask(line string) {
	conn, err := net.Dial("tcp", linesAddress)
	must(err)
	_, err = fmt.Fprint(conn, line)
	must(err)
	must(conn.(*net.TCPConn).CloseWrite())
	_, err = io.Copy(os.Stdout, conn)
	must(err)
}

// serveLines keeps the list for clients that do not speak HTTP.
func serveLines(flaw string) {
	flags := os.O_CREATE | os.O_WRONLY | os.O_APPEND
	if flaw == "O_DSYNC" {
		flags |= syscall.O_DSYNC
	}
	file, err := os.OpenFile("/data/lines", flags, 0o644)
	must(err)
	listener, err := net.Listen("tcp", linesAddress)
	must(err)
	var mu sync.Mutex
	for {
		conn, err := listener.Accept()
		must(err)
		go func() {
			line, _ := io.ReadAll(conn)
			if flaw != "shows-others-early" {
				mu.Lock()
				defer mu.Unlock()
			}
			if len(line) > 0 {
				addLine(file, flaw, line)
			}
			all, _ := os.ReadFile(file.Name())
			_, _ = conn.Write(all)
			if _ = conn.Close(); flaw == "syncs-afterwards" {
				must(file.Sync())
			}
		}()
	}
}

func addLine(file *os.File, flaw string, line []byte) {
	if flaw == "syncs-beforehand" {
		must(file.Sync())
	}
	_, err := file.Write(append(line, '\n'))
	must(err)
	if flaw == "none" || flaw == "shows-others-early" {
		must(file.Sync())
	}
}
