package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

const step = 64 << 10

// pin tries to keep all the cached pages of a file from being dropped. Where that is refused, it only reads them.
func pin(way, path string) {
	file, err := syscall.Open(path, 0, 0)
	check(err)
	size, err := syscall.Seek(file, 0, io.SeekEnd)
	check(err)
	mapped, err := syscall.Mmap(file, 0, int(size), syscall.PROT_READ, syscall.MAP_SHARED)
	check(err)
	for offset := int64(0); offset < size; offset += step {
		ends, at := make([]int, 2), offset
		if way == "pin-in-sockets" {
			pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0)
			check(err)
			ends = pair[:]
		} else {
			check(syscall.Pipe2(ends, syscall.O_NONBLOCK))
		}
		switch way {
		case "pin-by-splice":
			_, err = syscall.Splice(file, &at, ends[1], nil, step, 0)
		case "pin-by-vmsplice":
			part := syscall.Iovec{Base: &mapped[offset], Len: step}
			if _, _, errno := syscall.Syscall6(syscall.SYS_VMSPLICE, uintptr(ends[1]), uintptr(unsafe.Pointer(&part)), 1, 0, 0, 0); errno != 0 {
				err = errno
			}
		default:
			_, err = syscall.Sendfile(ends[1], file, &at, step)
		}
		if errors.Is(err, syscall.EINVAL) {
			_, err = syscall.Pread(file, make([]byte, step), offset)
		}
		check(errors.Join(err, syscall.Close(ends[1])))
	}
	check(syscall.Munmap(mapped))
}

// lock says how the other ways to hold on to a file's pages end.
func lock(path string) {
	file, err := syscall.Open(path, 0, 0)
	check(err)
	mapped, err := syscall.Mmap(file, 0, 4096, syscall.PROT_READ, syscall.MAP_SHARED)
	check(errors.Join(err, syscall.Mlock(mapped)))
	_, err = syscall.Mmap(file, 0, 4096, syscall.PROT_READ, syscall.MAP_SHARED|syscall.MAP_LOCKED)
	socket, _ := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	const zeroCopy = 60
	fmt.Println(err, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, zeroCopy, 1))
}

func socketPair(flags int) (from int, to *os.File) {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|flags, 0)
	check(err)
	return pair[0], os.NewFile(uintptr(pair[1]), "")
}

func randomFile(size int) (*os.File, []byte) {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	check(os.WriteFile("/tmp/random", content, 0o644))
	file, err := os.Open("/tmp/random")
	check(err)
	kept = append(kept, file)
	return file, content
}

// sendfileCases prints what sendfile does in each.
func sendfileCases() {
	opened, content := randomFile(4 << 20)
	file, size := int(opened.Fd()), int64(len(content))
	try := func(socket, file int, offset *int64, count int) {
		n, err := syscall.Sendfile(socket, file, offset, count)
		position, _ := opened.Seek(0, io.SeekCurrent)
		fmt.Println(n, err, position)
		if offset != nil {
			fmt.Println(*offset)
		}
	}
	socket, peer := socketPair(0)
	try(socket, file, nil, 10)
	try(socket, file, new(int64(100)), 10)
	try(socket, file, nil, 10)
	try(socket, file, new(size-5), 10)
	got := make([]byte, 35)
	_, err := io.ReadFull(peer, got)
	fmt.Println(err, bytes.Equal(got, bytes.Join([][]byte{content[:10], content[100:110], content[10:20], content[size-5:]}, nil)))
	try(socket, file, &size, 10)
	try(socket, file, nil, 0)
	try(socket, file, new(int64(-1)), 10)
	try(socket, 999, nil, 10)
	try(999, file, nil, 10)
	_, _, errno := syscall.Syscall6(syscall.SYS_SENDFILE, uintptr(socket), uintptr(file), 8, 10, 0, 0)
	fmt.Println(errno)

	go func() { _, _ = io.Copy(io.Discard, peer) }()
	try(socket, file, new(int64(0)), 1<<30) // all at once, since it blocks

	patient, idle := socketPair(0)
	check(syscall.SetsockoptTimeval(patient, syscall.SOL_SOCKET, syscall.SO_SNDTIMEO, &syscall.Timeval{Usec: 20_000}))
	hasty, closing := socketPair(syscall.SOCK_NONBLOCK)
	for _, socket := range []int{patient, hasty} {
		for err = nil; err == nil; {
			_, err = syscall.Sendfile(socket, file, new(int64(0)), len(content))
		}
		fmt.Println(err)
	}
	check(errors.Join(idle.Close(), closing.Close()))
	_, err = syscall.Sendfile(hasty, file, nil, 10)
	fmt.Println(errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET))
}

// sendfileUnderSignals sends a file so many times in small parts, and ends the probe if a byte is lost or repeated.
func sendfileUnderSignals(times int) {
	file, content := randomFile(1 << 20)
	socket, peer := socketPair(0)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGUSR1)
	go func() {
		runtime.LockOSThread()
		go func(thread int) {
			for syscall.Tgkill(os.Getpid(), thread, syscall.SIGUSR1) == nil {
				time.Sleep(50 * time.Microsecond)
			}
		}(syscall.Gettid())
		for range times {
			for offset := int64(0); offset < int64(len(content)); {
				_, err := syscall.Sendfile(socket, int(file.Fd()), &offset, 10_000)
				check(err)
			}
		}
		check(syscall.Close(socket))
	}()
	got, err := io.ReadAll(peer)
	if err != nil || !bytes.Equal(got, bytes.Repeat(content, times)) {
		log.Fatalf("%d other bytes arrived: %v", len(got), err)
	}
}

// sendfileForEver sends a file to a socket that nobody reads.
func sendfileForEver(path string) {
	file, err := syscall.Open(path, 0, 0)
	check(err)
	socket, peer := socketPair(0)
	kept = append(kept, peer)
	for err == nil {
		_, err = syscall.Sendfile(socket, file, new(int64(0)), 1<<20)
	}
	log.Fatal(err)
}

// copyAround passes a file through what Go does with sendfile, splice and copy_file_range, and says whether it is the same.
func copyAround() {
	file, content := randomFile(1 << 20)
	connect := func() (from, to net.Conn) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(err)
		from, err = net.Dial("tcp", listener.Addr().String())
		check(err)
		to, err = listener.Accept()
		check(err)
		return from, to
	}
	pass := func(to io.WriteCloser, from io.Reader) {
		_, err := io.Copy(to, from)
		check(errors.Join(err, to.Close()))
	}
	a, b := connect()
	c, d := connect()
	go pass(a, file)
	go pass(c, b)
	last, err := os.Create("/tmp/last")
	check(err)
	pass(last, d)
	got, err := os.ReadFile("/tmp/last")
	fmt.Println(err, bytes.Equal(got, content))
}
