package main

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

// supervise outlives a child that does [end].
func supervise(steps string) {
	_ = exec.Command(os.Args[0], "end", steps).Run() // It may fail.
}

// end takes one connection through some steps.
func end(steps string) {
	conn := io.ReadWriteCloser(os.Stdout)
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM)
	for step := range strings.FieldsSeq(steps) {
		var err error
		switch step {
		case "accept":
			listener, err := net.Listen("tcp", ":8080")
			check(err)
			conn, err = listener.Accept()
			check(err)
			kept = append(kept, listener, conn)
		case "call":
			conn, err = net.Dial("tcp", "sink.internal:7000")
			kept = append(kept, conn)
		case "fork": // A child takes the other steps.
			_, rest, _ := strings.Cut(steps, step)
			file, err := conn.(*net.TCPConn).File()
			check(err)
			child := exec.Command(os.Args[0], "drain", "", "end", rest)
			child.Stdout = file
			proceed, err := child.StdinPipe()
			check(err)
			check(errors.Join(child.Start(), file.Close(), conn.Close(), proceed.Close()))
			time.Sleep(time.Hour)
		case "echo":
			_, err = io.CopyN(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}, 1)
		case "say":
			_, err = io.WriteString(conn, "farewell")
		case "drain":
			_, err = io.Copy(io.Discard, conn)
		case "await-stop":
			<-stop
		case "close":
			err = conn.Close()
		case "live":
			time.Sleep(time.Hour)
		case "exit":
			os.Exit(0)
		case "fail":
			os.Exit(1)
		case "die":
			die()
		}
		check(err)
	}
}
