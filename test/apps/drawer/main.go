// Drawer is an app that keeps files anywhere in its root, for tests of containers' layers.
//
//	PUT    /file/PATH    saves the body
//	GET    /file/PATH    returns it, or the names in a directory
//	DELETE /file/PATH    removes it
//	GET    /mark/PATH    adds a byte to the file, though it is a read
//	GET    /touch/PATH   opens the file for writing, and adds nothing
//	GET    /spool/PATH   writes the file and removes it
//	GET    /store/PATH   changes the file's first byte through mmap
//	GET    /pid          returns what tells this process from others
//	POST   /crash        exits soon after its answer
//
// It listens at ADDRESS, or else on port 8080. Each of these variables names a file:
//
//	SETTINGS    is written at each start, with the same bytes
//	STAMP       is written at each start, with new bytes
//	TEMPLATE    has the variable TOKEN filled in for @TOKEN@ at each start, as by sed -i
//	HASH        is made if it is missing, with bytes that are new each time
//	SEEDED      is made if it is missing, with the variable TOKEN
//	PID_FILE    is made at each start, which fails if it exists
//	NAMELESS    is made and removed at each start, and has its mode changed by each request
//	ACCESS_LOG  gets a line for each request
//	TIMER_LOG   gets a line ten times a second
package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

var nameless *os.File

func main() {
	if len(os.Args) == 3 && os.Args[1] == "remove" {
		err := os.Remove(os.Args[2])
		if err != nil {
			log.Fatal(err)
		}
		return
	}
	self := rand.Text()
	err := errors.Join(save(os.Getenv("SETTINGS"), "settings", os.O_TRUNC), save(os.Getenv("STAMP"), self, os.O_TRUNC),
		save(os.Getenv("PID_FILE"), "1", os.O_EXCL), fillIn(os.Getenv("TEMPLATE")))
	_ = save(os.Getenv("HASH"), self, os.O_EXCL) // An earlier start may have made it.
	_ = save(os.Getenv("SEEDED"), os.Getenv("TOKEN"), os.O_EXCL)
	if name := os.Getenv("NAMELESS"); name != "" && err == nil {
		nameless, err = os.Create(name)
		err = errors.Join(err, os.Remove(name))
	}
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			_ = save(os.Getenv("TIMER_LOG"), "tick\n", os.O_APPEND) // as loggers do
		}
	}()
	handle("PUT /file/{path...}", func(_ io.Writer, body io.Reader, name string) error {
		text, err := io.ReadAll(body)
		return errors.Join(err, save(name, string(text), os.O_TRUNC))
	})
	handle("GET /file/{path...}", show)
	handle("DELETE /file/{path...}", func(_ io.Writer, _ io.Reader, name string) error { return os.RemoveAll(name) })
	handle("GET /mark/{path...}", func(_ io.Writer, _ io.Reader, name string) error {
		return save(name, "x", os.O_APPEND)
	})
	handle("GET /touch/{path...}", func(_ io.Writer, _ io.Reader, name string) error { return save(name, "", 0) })
	handle("GET /spool/{path...}", func(_ io.Writer, _ io.Reader, name string) error {
		return errors.Join(save(name, "x", 0), os.Remove(name))
	})
	handle("GET /store/{path...}", store)
	handle("GET /pid", func(w io.Writer, _ io.Reader, _ string) error { _, err := fmt.Fprint(w, self); return err })
	handle("POST /crash", func(io.Writer, io.Reader, string) error {
		time.AfterFunc(200*time.Millisecond, func() { os.Exit(1) })
		return nil
	})
	log.Fatal(http.ListenAndServe(cmp.Or(os.Getenv("ADDRESS"), ":8080"), nil))
}

func handle(pattern string, serve func(w io.Writer, body io.Reader, name string) error) {
	http.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		_ = save(os.Getenv("ACCESS_LOG"), r.URL.Path+"\n", os.O_APPEND) // as loggers do
		_ = errors.Join(nameless.Chmod(0o600), nameless.Chmod(0o644))   // There may be none.
		if err := serve(w, r.Body, "/"+r.PathValue("path")); errors.Is(err, fs.ErrNotExist) {
			http.Error(w, "none", http.StatusNotFound)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
}

// fillIn does nothing for an empty name.
func fillIn(name string) error {
	if name == "" {
		return nil
	}
	text, err := os.ReadFile(name)
	return errors.Join(err, save(name, strings.ReplaceAll(string(text), "@TOKEN@", os.Getenv("TOKEN")), os.O_TRUNC))
}

// save does nothing for an empty name.
func save(name, text string, flag int) error {
	if name == "" {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(name), 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|flag, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}

// store reads the page first. A tmpfs then maps it writable, and sees no fault at which to change the file's times.
func store(w io.Writer, _ io.Reader, name string) error {
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	page, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err == nil {
		_, err = w.Write(page)
		page[0]++
	}
	return errors.Join(err, syscall.Munmap(page), file.Close())
}

func show(w io.Writer, _ io.Reader, name string) error {
	if entries, err := os.ReadDir(name); err == nil {
		for _, entry := range entries {
			_, _ = fmt.Fprint(w, entry.Name(), " ") // The client may have gone.
		}
		return nil
	}
	text, err := os.ReadFile(name)
	if err == nil {
		_, err = w.Write(text)
	}
	return err
}
