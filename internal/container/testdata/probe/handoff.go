package main

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// handOff gives one connection to a child, as inetd does.
func handOff(manner string) {
	listener, err := net.Listen("tcp", ":8080")
	check(err)
	conn, err := listener.Accept()
	check(err)
	file, err := conn.(*net.TCPConn).File()
	check(err)
	child := exec.Command(os.Args[0], "answer", manner)
	child.Stdout = file
	proceed, err := child.StdinPipe()
	check(err)
	check(child.Start())
	check(errors.Join(file.Close(), conn.Close(), proceed.Close()))
}

// answer echoes a byte of the connection that is its output, once its input has ended.
func answer(manner string) {
	_, _ = io.Copy(io.Discard, os.Stdin)
	if inner, ok := strings.CutPrefix(manner, "wrapping "); ok {
		child := exec.Command(os.Args[0], "answer", inner)
		child.Stdout = os.Stdout
		_ = child.Run() // It may be killed.
		return
	}
	if inner, ok := strings.CutPrefix(manner, "serving "); ok {
		serveThrough(inner, os.Stdout)
	}
	if inner, ok := strings.CutPrefix(manner, "relaying "); ok {
		serveThrough(inner, struct{ io.Writer }{os.Stdout}) // That makes a pipe.
	}
	if inner, ok := strings.CutPrefix(manner, "scripting "); ok {
		_, err := os.Stdout.Read(make([]byte, 1))
		check(err)
		runProgram(inner, os.Stdout)
		return
	}
	if manner == "bereaved" {
		loseThread()
	}
	if manner == "tidy" { // Its helper is killed once it has exited.
		leaveHelper("die")
	}
	if manner == "through-a-child" || manner == "tidy" {
		child := exec.Command(os.Args[0], "answer", "")
		child.Stdout = os.Stdout
		check(child.Run())
		if manner == "tidy" {
			return
		}
		die()
	}
	_, err := io.CopyN(struct{ io.Writer }{os.Stdout}, struct{ io.Reader }{os.Stdout}, 1)
	check(err)
	runtime.LockOSThread()
	const block, unblock = 0, 1
	mask := func(how uintptr) {
		set := uint64(1) << (syscall.SIGTERM - 1)
		_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, how, uintptr(unsafe.Pointer(&set)), 0, 8, 0, 0)
	}
	raise := func(signal syscall.Signal) { check(syscall.Tgkill(os.Getpid(), syscall.Gettid(), signal)) }
	switch manner {
	case "outlived": // by a helper that exits
		leaveHelper("exit")
		die()
	case "leaving": // a helper behind
		leaveHelper("pause")
	case "lingering":
		time.Sleep(time.Hour)
	case "orphaned", "orphaned-and-closing": // and then exits
		parent := os.Getppid()
		check(syscall.Kill(parent, syscall.SIGKILL))
		for os.Getppid() == parent {
			time.Sleep(time.Millisecond)
		}
		if manner == "orphaned-and-closing" {
			hangUp()
		}
	case "dying":
		die()
	case "reborn":
		check(syscall.Exec(os.Args[0], []string{os.Args[0], "exit", "0"}, nil))
	case "heedless": // of a signal that is blocked, and exits
		mask(block)
		raise(syscall.SIGTERM)
	case "dying-late": // of a signal that was blocked while a handler took another
		var byDefault [4]uint64
		_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(syscall.SIGTERM), uintptr(unsafe.Pointer(&byDefault)), 0, 8, 0, 0)
		mask(block)
		raise(syscall.SIGTERM)
		raise(syscall.SIGUSR1)
		mask(unblock)
	}
}

// serveThrough reads the request, has a program answer, and ends the connection, as a CGI server does.
func serveThrough(manner string, output io.Writer) {
	_, err := os.Stdout.Read(make([]byte, 1))
	check(err)
	runProgram(manner, output)
	hangUp()
}

// hangUp ends the connection twice over, as Python's servers do, and lives on.
func hangUp() {
	check(syscall.Shutdown(syscall.Stdout, syscall.SHUT_WR))
	check(syscall.Close(syscall.Stdout))
	time.Sleep(time.Hour)
}

func runProgram(manner string, output io.Writer) {
	child := exec.Command(os.Args[0], "program", manner)
	child.Stdout = output
	_ = child.Run() // It may be killed.
}

// program writes a byte and reads none. Each word of its manner says how one generation ends, and the last does the writing.
func program(manner string) {
	end, inner, isScript := strings.Cut(manner, " ")
	if isScript {
		runProgram(inner, os.Stdout)
	} else {
		_, err := os.Stdout.Write([]byte{1})
		check(err)
	}
	if end == "dying" {
		die()
	}
}

// loseThread has a thread end without a call of exit, while its process lives on.
func loseThread() {
	thread := make(chan int)
	go endThread(thread)
	for id := <-thread; syscall.Tgkill(os.Getpid(), id, 0) == nil; {
		time.Sleep(time.Millisecond)
	}
}

// endThread sends the ID of the thread that it then ends.
func endThread(thread chan<- int) {
	runtime.LockOSThread()
	if syscall.Gettid() == os.Getpid() { // The first would stay, as a zombie.
		go endThread(thread)
		select {}
	}
	thread <- syscall.Gettid()
	const noNewPrivileges, filterMode, killThread, allow = 38, 2, 0, 0x7fff0000
	// Only getppid ends it. In one of the runtime's own calls it could take a lock or a processor with it.
	code := []syscall.SockFilter{
		{Code: syscall.BPF_LD | syscall.BPF_W | syscall.BPF_ABS}, {Code: syscall.BPF_JMP | syscall.BPF_JEQ, K: syscall.SYS_GETPPID, Jf: 1},
		{Code: syscall.BPF_RET, K: killThread}, {Code: syscall.BPF_RET, K: allow},
	}
	filter := syscall.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	_, _, _ = syscall.Syscall6(syscall.SYS_PRCTL, noNewPrivileges, 1, 0, 0, 0, 0)
	_, _, _ = syscall.Syscall(syscall.SYS_PRCTL, syscall.PR_SET_SECCOMP, filterMode, uintptr(unsafe.Pointer(&filter)))
	_, _, _ = syscall.Syscall(syscall.SYS_GETPPID, 0, 0, 0)
}

// converse echoes on every connection, by plain reads and writes, and closes it after its peer.
func converse(address string) {
	listener, err := net.Listen("tcp", address)
	check(err)
	for {
		conn, err := listener.Accept()
		check(err)
		go func() {
			_, _ = io.CopyBuffer(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}, make([]byte, 1))
			_ = conn.Close()
		}()
	}
}

// leaveHelper starts a child that inherits the connection, and does what a verb says once this process has ended.
func leaveHelper(verb string) {
	helper := exec.Command(os.Args[0], "drain", "", verb, "0")
	helper.Stdout = os.Stdout
	alive, err := helper.StdinPipe()
	check(err)
	kept = append(kept, alive)
	check(helper.Start())
}

func die() { check(syscall.Kill(os.Getpid(), syscall.SIGKILL)) }
