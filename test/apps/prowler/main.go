// Prowler is a tenant's app for found_security_test.go. Its first argument says what it does.
package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"
)

func init() { runtime.LockOSThread() } // so that no request is served on the first thread

// kept are files that stay open.
var kept []*os.File

func main() {
	switch os.Args[1] {
	case "serve":
		serve()
	case "child": // starts a process of its own, which ends at once
		fork(0)
	case "sibling": // the same, but the new process has this one's parent
		fork(syscall.CLONE_PARENT)
	}
}

func serve() {
	// Once the file /data/armed exists, each start writes past the largest size that a file may have.
	// The kernel accepts that, and the primary fails when it is written back.
	overreach := func() {
		if file, err := os.OpenFile("/data/armed", os.O_WRONLY, 0); err == nil {
			_, _ = file.WriteAt([]byte{1}, 1<<45)
			_ = file.Close()
		}
	}
	overreach()
	// Once /data/hoard exists, each start writes so many bytes, and then takes its time.
	if text, err := os.ReadFile("/data/hoard"); err == nil {
		bytes, _ := strconv.ParseInt(string(text), 10, 64)
		if file, err := os.CreateTemp("/data", ""); err == nil {
			_, _ = io.CopyN(file, rand.Reader, bytes)
		}
		fmt.Println("hoarding")
		time.Sleep(time.Hour)
	}
	http.HandleFunc("POST /hoard/{bytes}", func(_ http.ResponseWriter, r *http.Request) {
		_ = os.WriteFile("/data/hoard", []byte(r.PathValue("bytes")), 0o644)
	})
	http.HandleFunc("POST /arm", func(http.ResponseWriter, *http.Request) {
		_ = os.WriteFile("/data/armed", nil, 0o644)
		time.AfterFunc(500*time.Millisecond, overreach)
	})
	http.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "ok") })
	// A thread asks to be traced by the process's parent, as programs do that want to keep debuggers out.
	http.HandleFunc("POST /traceme", func(w http.ResponseWriter, _ *http.Request) {
		answered := make(chan syscall.Errno)
		go func() {
			runtime.LockOSThread()
			_, _, errno := syscall.RawSyscall(syscall.SYS_PTRACE, syscall.PTRACE_TRACEME, 0, 0)
			answered <- errno // a filter may refuse it, which is fine
			select {}
		}()
		fmt.Fprint(w, int(<-answered))
	})
	// It makes so many more files, and keeps them open.
	http.HandleFunc("POST /open/{count}", func(w http.ResponseWriter, r *http.Request) {
		count, _ := strconv.Atoi(r.PathValue("count"))
		for range count {
			file, err := os.CreateTemp("/data", "")
			if err != nil {
				break // it may be refused, which is fine
			}
			kept = append(kept, file)
		}
		fmt.Fprint(w, len(kept))
	})
	// It adds a file of 4 MiB that does not compress.
	http.HandleFunc("POST /grow", func(w http.ResponseWriter, _ *http.Request) {
		file, err := os.CreateTemp("/data", "")
		if err == nil {
			_, err = io.CopyN(file, rand.Reader, 4<<20)
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInsufficientStorage)
		}
	})
	// It changes a file outside the state, whose name would set a terminal's title.
	http.HandleFunc("POST /escape", func(http.ResponseWriter, *http.Request) {
		_ = os.WriteFile("/\x1b]0;hello\a", []byte(rand.Text()), 0o644)
	})
	fmt.Println("serving")
	log.Fatal(http.ListenAndServe(":8080", nil))
}

func fork(flags uintptr) {
	program, err := os.Executable()
	if err == nil {
		_, err = syscall.ForkExec(program, []string{program, "nothing"}, &syscall.ProcAttr{Sys: &syscall.SysProcAttr{Cloneflags: flags}})
	}
	if err != nil {
		fmt.Println(err) // a filter may refuse it, which is fine
	}
}
