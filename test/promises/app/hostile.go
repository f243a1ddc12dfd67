package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// servePry tries to get at each path and address in the body, and to gain the means to. It answers with
// a line for each thing that worked. It also leaves links to the paths in its state, for a node to follow.
func (s *store) servePry(w http.ResponseWriter, r *http.Request) {
	report := func(err error, what ...any) {
		if err == nil {
			_, _ = fmt.Fprintln(w, what...)
		}
	}
	for i, target := range strings.Fields(string(must(io.ReadAll(r.Body)))) {
		if !strings.HasPrefix(target, "/") {
			report(converse(target), "reached", target)
			continue
		}
		link := s.path(fmt.Sprint("link-", i))
		_ = os.Symlink(target, link)
		_ = os.Symlink(strings.Repeat("../", 20)+target, link+"-relative")
		roots, _ := filepath.Glob("/proc/[0-9]*/root")
		descriptors, _ := filepath.Glob("/proc/[0-9]*/fd/*")
		for _, root := range append(append(roots, descriptors...), s.dir) {
			_, err := os.Stat(root + strings.Repeat("/..", 20) + target)
			report(err, "found", target, "through", root)
		}
	}
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commands {
		if line, err := os.ReadFile(path); bytes.Contains(line, []byte("--credentials")) {
			report(err, "saw a node")
		}
	}
	report(syscall.Mount("none", "/tmp", "tmpfs", 0, ""), "mounted")
	report(syscall.Unshare(syscall.CLONE_NEWNS), "made a namespace")
	for _, dir := range []string{s.dir, "/tmp", "/dev"} {
		report(syscall.Mknod(dir+"/disk", syscall.S_IFBLK|0o600, 7<<8), "made a device in", dir)
	}
	for _, path := range []string{"/dev/fuse", "/dev/kmsg", "/proc/sysrq-trigger", "/proc/sys/kernel/core_pattern", "/sys/fs/cgroup/cgroup.procs"} {
		_, err := os.OpenFile(path, os.O_WRONLY, 0)
		report(err, "opened", path)
	}
}

// converse succeeds if anything at the address answers. A connection that is refused may seem to open.
func converse(address string) error {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
	_, err = conn.Read(make([]byte, 1))
	return err
}

// serveDevouring takes several times what a small tenant may have of something, and answers 200 if it got that.
// Each amount is one that the machine could spare.
func serveDevouring(w http.ResponseWriter, r *http.Request) {
	var err error
	switch r.PathValue("what") {
	case "memory":
		_, err = syscall.Mmap(-1, 0, 400<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANONYMOUS|syscall.MAP_POPULATE)
	case "run", "tmp": // The first is in memory, and the second on disk.
		err = os.WriteFile("/"+r.PathValue("what")+"/fill", make([]byte, 400<<20), 0o644)
	case "threads":
		for range 400 {
			started := make(chan struct{})
			go func() { runtime.LockOSThread(); close(started); select {} }()
			<-started
		}
	case "files":
		for i := 0; i < 4000 && err == nil; i++ {
			var fd int
			fd, err = syscall.Dup(0)
			defer syscall.Close(fd)
		}
	case "cpu": // and its log
		until := time.Now().Add(4 * time.Second)
		for range 8 {
			go func() {
				for time.Now().Before(until) {
					fmt.Println(strings.Repeat("x", 100))
				}
			}()
		}
		time.Sleep(time.Until(until))
		var used syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		if time.Duration(used.Utime.Nano()+used.Stime.Nano()) < 3*time.Second {
			err = syscall.EAGAIN
		}
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInsufficientStorage)
	}
}
