package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// serveBroken gives up in the middle of an answer that has a length, has chunks, or ends with its connection.
// In the last case only its death can tell that, so it dies.
func serveBroken(w http.ResponseWriter, r *http.Request) {
	conn, _, err := http.NewResponseController(w).Hijack()
	check(err)
	defer conn.Close()
	half := strings.Repeat("x", 5000)
	switch r.PathValue("how") {
	case "length":
		_, _ = fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", 2*len(half), half)
	case "chunks":
		_, _ = fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(half), half)
	case "death":
		_, _ = fmt.Fprintf(conn, "HTTP/1.0 200 OK\r\n\r\n%s", half)
		defer os.Exit(1)
	}
	pause, _ := time.ParseDuration(r.FormValue("pause"))
	time.Sleep(pause)
}

// serveMeddling changes the file "spare", or its directory, by one of many means. It answers 200 if that worked.
func (s *store) serveMeddling(w http.ResponseWriter, r *http.Request) {
	name := s.path("spare")
	opened := func(flag int, change func(*os.File) error) func() error {
		return func() error {
			f, err := os.OpenFile(name, flag, 0)
			if err != nil {
				return err
			}
			return errors.Join(change(f), f.Close())
		}
	}
	err := map[string]func() error{
		"chmod":    func() error { return os.Chmod(name, 0o600) },
		"times":    func() error { return os.Chtimes(name, time.Now(), time.Now()) },
		"xattr":    func() error { return syscall.Setxattr(name, "user.seen", []byte("yes"), 0) },
		"truncate": func() error { return os.Truncate(name, 8192) },
		"allocate": opened(os.O_WRONLY, func(f *os.File) error { return syscall.Fallocate(int(f.Fd()), 0, 0, 16384) }),
		"copy": opened(os.O_WRONLY, func(f *os.File) error { // by copy_file_range
			from := must(os.Open(s.path("head")))
			defer from.Close()
			_, err := io.Copy(f, from)
			return err
		}),
		"empty":   opened(os.O_WRONLY|os.O_TRUNC, func(*os.File) error { return nil }),
		"link":    func() error { return os.Link(name, name+".link") },
		"symlink": func() error { return os.Symlink(name, name+".symlink") },
		"mkdir":   func() error { return os.Mkdir(name+".dir", 0o755) },
		"fifo":    func() error { return syscall.Mkfifo(name+".fifo", 0o644) },
		"remove":  func() error { return os.Remove(name) },
	}[r.PathValue("how")]()
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

const strayFile = "/uploads/picture"

// serveStray keeps an upload outside the store's directory, and a note of it inside.
func (s *store) serveStray(http.ResponseWriter, *http.Request) {
	now := []byte(time.Now().String())
	check(errors.Join(os.MkdirAll(filepath.Dir(strayFile), 0o755), os.WriteFile(strayFile, now, 0o644), os.WriteFile(s.path("uploaded"), now, 0o644)))
}
