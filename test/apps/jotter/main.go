// Command jotter keeps notes, and speaks a protocol of lines on port 7000 as well as HTTP on port 8080.
//
//	add              adds a note, and replies with how many there are
//	count            replies with how many there are
//	echo             sends back all that follows, and after the client's end, "bye"
//	whence           replies with the client's address
//	dump N           sends N bytes
//	call ADDRESS ... sends the rest of the line to another jotter, and passes its reply on
//	join ADDRESS     passes all that follows to that address, and its replies back
//	post URL KEY     makes that request, and replies with its status and body
//
// AT_START and AT_STOP in its environment are lines that must succeed before it listens and before it exits.
// SYNC is how it syncs each note, if at all: fsync, o-dsync or rwf-dsync. NOTES names another file for them.
package main

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

type jotter struct {
	mu    sync.Mutex
	notes *os.File
}

func main() {
	flags := os.O_CREATE | os.O_WRONLY | os.O_APPEND
	if os.Getenv("SYNC") == "o-dsync" {
		flags |= syscall.O_DSYNC
	}
	notes, err := os.OpenFile(cmp.Or(os.Getenv("NOTES"), "/data/notes"), flags, 0o644)
	must(err)
	j, stopping := &jotter{notes: notes}, make(chan os.Signal, 1)
	signal.Notify(stopping, syscall.SIGTERM)
	j.mustDo(os.Getenv("AT_START"))
	lines, err := net.Listen("tcp", ":"+cmp.Or(os.Getenv("LINES_PORT"), "7000"))
	must(err)
	go func() {
		for {
			conn, err := lines.Accept()
			must(err)
			go j.serve(conn)
		}
	}()
	go func() { must(http.ListenAndServe(":"+cmp.Or(os.Getenv("HTTP_PORT"), "8080"), j)) }()
	<-stopping
	j.mustDo(os.Getenv("AT_STOP"))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (j *jotter) mustDo(line string) {
	_, err := j.do(cmp.Or(line, "count"))
	must(err)
}

// ServeHTTP takes its line from the request's body.
func (j *jotter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	line, _ := io.ReadAll(r.Body)
	reply, err := j.do(cmp.Or(string(line), "count"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
	}
	_, _ = io.WriteString(w, reply)
}

func (j *jotter) serve(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	for from := bufio.NewReader(conn); ; {
		line, err := from.ReadString('\n')
		if err != nil {
			return
		}
		switch verb, rest, _ := strings.Cut(strings.TrimSpace(line), " "); verb {
		case "echo":
			_, _ = io.Copy(conn, from)
			_, _ = io.WriteString(conn, "bye")
		case "whence":
			_, _ = fmt.Fprintln(conn, conn.RemoteAddr().(*net.TCPAddr).IP)
		case "join":
			join(conn, from, rest)
			return
		case "dump":
			size, _ := strconv.ParseInt(rest, 10, 64)
			_, _ = io.CopyN(conn, rand.Reader, size)
		default:
			reply, err := j.do(strings.TrimSpace(line))
			if err != nil {
				reply = "error: " + err.Error()
			}
			_, _ = fmt.Fprintln(conn, reply)
		}
	}
}

// do takes several commands with semicolons between them, and returns the reply to the last.
func (j *jotter) do(line string) (reply string, err error) {
	for command := range strings.SplitSeq(line, "; ") {
		verb, rest, _ := strings.Cut(command, " ")
		where, what, _ := strings.Cut(rest, " ")
		switch verb {
		case "add":
			reply, err = j.add(".")
		case "count":
			reply, err = j.add("")
		case "call":
			reply, err = call(where, what)
		case "post":
			reply, err = post(where, what)
		default:
			err = fmt.Errorf("%q is no command", verb)
		}
		if err != nil {
			break
		}
	}
	return reply, err
}

func (j *jotter) add(note string) (string, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if err := j.write([]byte(note)); err != nil {
		return "", err
	}
	size, err := j.notes.Seek(0, io.SeekEnd)
	return strconv.FormatInt(size, 10), err
}

func (j *jotter) write(note []byte) (err error) {
	way := os.Getenv("SYNC")
	if way == "rwf-dsync" {
		_, err = unix.Pwritev2(int(j.notes.Fd()), [][]byte{note}, -1, unix.RWF_DSYNC)
	} else if _, err = j.notes.Write(note); err == nil && way == "fsync" {
		err = j.notes.Sync()
	}
	return err
}

func call(address, line string) (string, error) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return "", err
	}
	defer func() { _ = conn.Close() }()
	if _, err := fmt.Fprintln(conn, line); err != nil {
		return "", err
	}
	reply, err := bufio.NewReader(conn).ReadString('\n')
	return strings.TrimSpace(reply), err
}

func join(client io.Writer, from io.Reader, address string) {
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() { _, _ = io.Copy(far, from); _ = far.Close() }()
	_, _ = io.Copy(client, far)
}

func post(url, key string) (string, error) {
	request, err := http.NewRequest(http.MethodPost, url, strings.NewReader("add"))
	if err != nil {
		return "", err
	}
	request.Header.Set("Idempotency-Key", key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, strings.TrimSpace(string(body))), err
}
