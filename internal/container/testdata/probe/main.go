// Probe is the app in the tests' containers. It does what its arguments say.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// memory is what the probe holds on to.
var memory []byte

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// kept are sockets that must not be collected.
var kept []io.Closer

// strand fills connections to a listener of its own. Those that are not accepted are then reset,
// after which no table of the kernel's lists them, and no control group is charged for them.
func strand(connections int, accept bool) (total int) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { // the kernel ignores the upper half of an argument, and a filter must too
			size, junk := int32(4<<20), uintptr(1<<32)
			_, _, _ = syscall.Syscall6(syscall.SYS_SETSOCKOPT, fd, junk|syscall.SOL_SOCKET, junk|syscall.SO_RCVBUF, uintptr(unsafe.Pointer(&size)), 4, 0)
		})
	}}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", ":0")
	check(err)
	kept = append(kept, listener)
	for data := make([]byte, 4<<20); connections > 0; connections-- {
		conn, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: listener.Addr().(*net.TCPAddr).Port})
		check(err)
		if accept {
			accepted, err := listener.Accept()
			check(err)
			kept = append(kept, conn, accepted)
		} else {
			check(errors.Join(conn.SetLinger(0), conn.SetWriteBuffer(64<<10)))
		}
		check(conn.SetWriteDeadline(time.Now().Add(10 * time.Millisecond)))
		n, _ := conn.Write(data)
		if total += n; !accept {
			check(conn.Close())
		}
	}
	return total
}

// clogNetlink asks the kernel about the loopback on so many sockets, and never reads the answers.
func clogNetlink(sockets int) {
	request := make([]byte, 32)
	*(*syscall.NlMsghdr)(unsafe.Pointer(&request[0])) = syscall.NlMsghdr{Len: 32, Type: syscall.RTM_GETLINK, Flags: syscall.NLM_F_REQUEST}
	request[20] = 1
	for range sockets {
		fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_RAW|syscall.SOCK_NONBLOCK, syscall.NETLINK_ROUTE)
		check(err)
		for range 120 {
			_ = syscall.Sendto(fd, request, 0, &syscall.SockaddrNetlink{Family: syscall.AF_NETLINK})
		}
	}
}

func main() {
	for args := os.Args[1:]; len(args) > 0; args = args[2:] {
		run(args[0], args[1])
	}
}

func run(verb, arg string) {
	number, _ := strconv.Atoi(arg)
	switch verb {
	case "say":
		fmt.Println(arg)
	case "prompt": // on the terminal, after a while without any descriptor of it
		check(errors.Join(os.Stdin.Close(), os.Stdout.Close(), os.Stderr.Close()))
		time.Sleep(300 * time.Millisecond)
		check(os.WriteFile("/dev/tty", []byte(arg), 0))
	case "exit":
		os.Exit(number)
	case "env":
		fmt.Println(os.Getenv(arg))
	case "self":
		dir, _ := os.Getwd()
		host, _ := os.Hostname()
		devices, _ := net.Interfaces()
		fmt.Println(os.Getpid(), os.Getuid(), os.Getgid(), dir, host, len(devices))
	case "sync-by":
		syncBy(arg)
	case "sync-amid-signals":
		syncAmidSignals(arg)
	case "take-signal":
		takeSignal(arg)
	case "parent": // is sent some signals, and those of its entries in /proc that open are listed
		for _, sig := range []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM} {
			check(syscall.Kill(os.Getppid(), sig))
		}
		var open []string
		for _, name := range []string{"exe", "mem", "environ", "fd/3", "root"} {
			if _, err := os.Open(fmt.Sprintf("/proc/%d/%s", os.Getppid(), name)); err == nil {
				open = append(open, name)
			}
		}
		fmt.Println(open)
	case "cpus":
		printCPUs()
	case "become":
		check(syscall.Setuid(number))
	case "read":
		content, err := os.ReadFile(arg)
		fmt.Printf("%s%v\n", content, err == nil)
	case "write":
		check(os.WriteFile(arg, []byte("written "), 0o644))
	case "link": // in place of whatever has the first of two paths
		name, to, _ := strings.Cut(arg, " ")
		check(errors.Join(os.Remove(name), os.Symlink(to, name)))
		fmt.Println("linked")
	case "call": // with arguments that no real call would accept
		bad := ^uintptr(0)
		_, _, errno := syscall.Syscall(uintptr(number), bad, bad, bad)
		fmt.Println(int(errno))
	case "defer-accept":
		fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
		check(err)
		check(syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, 30))
		fmt.Println(syscall.GetsockoptInt(fd, syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT))
	case "lease":
		f, err := os.Create(arg)
		check(err)
		_, _, errno := syscall.Syscall(syscall.SYS_FCNTL, f.Fd(), syscall.F_SETLEASE, syscall.F_WRLCK)
		fmt.Println(int(errno))
	case "dial":
		_, err := net.Dial("tcp", arg)
		check(err)
	case "source": // the address from which a call comes, as "tell-source" sees it
		conn, err := net.Dial("tcp", arg)
		check(err)
		_, err = io.Copy(os.Stdout, struct{ io.Reader }{conn})
		check(err)
	case "tell-source":
		listener, err := net.Listen("tcp", arg)
		check(err)
		for {
			conn, err := listener.Accept()
			check(err)
			_, _ = fmt.Fprintln(conn, conn.RemoteAddr())
			_ = conn.Close()
		}
	case "await": // a file
		for _, err := os.Stat(arg); err != nil; _, err = os.Stat(arg) {
			time.Sleep(time.Millisecond)
		}
	case "brood": // so many children that only wait
		for range number {
			_, err := syscall.ForkExec(os.Args[0], []string{os.Args[0], "pause", ""}, nil)
			check(err)
		}
	case "worker": // a child that echoes
		_, err := syscall.ForkExec(os.Args[0], []string{os.Args[0], "echo", arg}, nil)
		check(err)
	case "fork": // a child that runs no other program, and only waits
		if pid, _, _ := syscall.RawSyscall(syscall.SYS_CLONE, uintptr(syscall.SIGCHLD), 0, 0); pid == 0 {
			for {
				_, _, _ = syscall.RawSyscall6(syscall.SYS_PPOLL, 0, 0, 0, 0, 0, 0)
			}
		}
	case "bequeath": // a listener that is never used, to later children, as PHP and uWSGI do theirs
		listener, err := net.Listen("tcp", arg)
		check(err)
		file, err := listener.(*net.TCPListener).File()
		check(err)
		kept = append(kept, listener, file)
		_, err = syscall.Dup(int(file.Fd()))
		check(err)
	case "pause":
		time.Sleep(time.Hour)
	case "child": // which does what one verb says, and is waited for at once
		_ = exec.Command(os.Args[0], arg, "1").Run()
	case "orphan": // a grandchild, which outlives its parent
		check(exec.Command(os.Args[0], "abandon", "").Run())
	case "abandon":
		check(exec.Command(os.Args[0], "burn", "20").Start())
	case "traceless": // such a child, which the kernel reaps by itself
		signal.Ignore(syscall.SIGCHLD)
		pid, err := syscall.ForkExec(os.Args[0], []string{os.Args[0], arg, "1"}, nil)
		check(err)
		for syscall.Kill(pid, 0) == nil {
			time.Sleep(time.Millisecond)
		}
	case "crash":
		debug.SetTraceback("crash") // which ends in SIGABRT
		panic("a bug")
	case "recover": // from a SIGSEGV
		defer func() { _ = recover() }()
		memory = *(*[]byte)(nil)
	case "terminals":
		for range number {
			terminal, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
			check(err)
			kept = append(kept, terminal)
		}
	case "deaf":
		signal.Ignore(syscall.SIGTERM)
	case "stubborn":
		signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM)
	case "farewell": // after SIGTERM, and after the others' if they were all told at once
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, syscall.SIGTERM)
		go func() {
			<-signals
			time.Sleep(time.Duration(len(arg)) * 20 * time.Millisecond)
			file, err := os.OpenFile("/data/farewells", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
			check(err)
			_, err = file.WriteString(arg + " ")
			check(err)
			os.Exit(0)
		}()
	case "hog":
		memory = make([]byte, number)
		for i := range memory {
			memory[i] = 1
		}
	case "clog": // so many connections that nobody reads, and say after each how many bytes all have taken
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(err)
		total, data := 0, make([]byte, 4<<20)
		for range number {
			conn, err := net.Dial("tcp", listener.Addr().String())
			check(err)
			defer func() { _ = conn.Close() }()
			check(conn.SetWriteDeadline(time.Now().Add(10 * time.Millisecond)))
			n, _ := conn.Write(data)
			total += n
			fmt.Println(total)
		}
		check(listener.Close())
	case "unread", "unaccepted": // so many connections, each with all that it will take, and say how many bytes that is
		fmt.Println(strand(number, verb == "unread"))
	case "netlink":
		clogNetlink(number)
	case "socket":
		var family, kind, protocol uintptr
		_, err := fmt.Sscan(arg, &family, &kind, &protocol)
		check(err)
		_, _, errno := syscall.Syscall(syscall.SYS_SOCKET, family, kind, protocol)
		fmt.Println(int(errno))
	case "listen": // and accept nothing
		listener, err := net.Listen("tcp", arg)
		check(err)
		kept = append(kept, listener)
	case "ignore": // all connections, with so small a window that their bytes stay with the sender
		config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(fd uintptr) {
				check(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_WINDOW_CLAMP, 4096))
			})
		}}
		listener, err := config.Listen(context.Background(), "tcp", arg)
		check(err)
		go func() {
			for {
				conn, err := listener.Accept()
				check(err)
				kept = append(kept, conn)
			}
		}()
	case "pin", "pin-in-sockets", "pin-by-splice", "pin-by-vmsplice":
		pin(verb, arg)
	case "hoard": // all that it can of what the kernel counts by user, and say whether that is any
		var inotify, queues int
		for ; ; inotify++ {
			if _, err := syscall.InotifyInit(); err != nil {
				break
			}
		}
		for ; ; queues++ {
			if _, err := syscall.Creat("/dev/mqueue/"+strconv.Itoa(queues), 0o600); err != nil {
				break
			}
		}
		if inotify == 0 || queues == 0 {
			log.Fatalf("it has %d inotify instances and %d message queues", inotify, queues)
		}
	case "trace": // a process that does not exist
		var request, options uintptr
		_, err := fmt.Sscan(arg, &request, &options)
		check(err)
		_, _, errno := syscall.Syscall6(syscall.SYS_PTRACE, request, 99999, 0, options, 0, 0)
		fmt.Println(int(errno))
	case "list":
		entries, err := os.ReadDir(arg)
		check(err)
		for _, entry := range entries {
			target, _ := os.Readlink(arg + "/" + entry.Name())
			fmt.Println(target)
		}
	case "lock":
		lock(arg)
	case "sendfile-cases":
		sendfileCases()
	case "sendfile-under-signals":
		sendfileUnderSignals(number)
	case "sendfile-for-ever":
		sendfileForEver(arg)
	case "copy-around":
		copyAround()
	case "reread": // a file, for ever
		file, err := os.Open(arg)
		check(err)
		for buffer := make([]byte, 64<<10); ; {
			if _, err := file.Read(buffer); err != nil {
				_, _ = file.Seek(0, io.SeekStart)
			}
		}
	case "spawn":
		for range number {
			check(exec.Command("/probe", "wait", "").Start())
		}
	case "exec": // for ever, like a start-up script that never gets to its server
		check(syscall.Exec("/probe", []string{"/probe", "exec", ""}, nil))
	case "count": // by the size of a file
		file, err := os.Create(arg)
		for ; err == nil; _, err = file.Write([]byte{0}) {
			time.Sleep(time.Microsecond)
		}
		check(err)
	case "echo":
		listener, err := net.Listen("tcp", arg)
		check(err)
		for {
			conn, err := listener.Accept()
			check(err)
			go func() { _, _ = io.Copy(conn, conn) }()
		}
	case "disown": // a connection, after echoing a byte, to a helper that it then kills
		listener, err := net.Listen("tcp", arg)
		check(err)
		conn, err := listener.Accept()
		check(err)
		_, err = io.CopyN(struct{ io.Writer }{conn}, conn, 1)
		check(err)
		file, err := conn.(*net.TCPConn).File()
		check(err)
		helper := exec.Command(os.Args[0], "pause", "")
		helper.Stdin = file
		check(helper.Start())
		check(file.Close())
		check(conn.Close())
		check(helper.Process.Kill())
	case "heedless": // a connection is echoed a byte and closed, while a signal that is blocked waits for ever
		runtime.LockOSThread()
		blocked := uint64(1) << (syscall.SIGTERM - 1)
		_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, 0, uintptr(unsafe.Pointer(&blocked)), 0, 8, 0, 0)
		check(syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGTERM))
		listener, err := net.Listen("tcp", arg)
		check(err)
		conn, err := listener.Accept()
		check(err)
		_, err = io.CopyN(struct{ io.Writer }{conn}, conn, 1)
		check(errors.Join(err, conn.Close()))
	case "delegate": // a connection, after reading a byte, to a child that begins the answer and is killed
		listener, err := net.Listen("tcp", arg)
		check(err)
		conn, err := listener.Accept()
		check(err)
		asked := make([]byte, 1)
		_, err = conn.Read(asked)
		check(err)
		file, err := conn.(*net.TCPConn).File()
		check(err)
		child := exec.Command(os.Args[0], "begin", string(asked))
		child.Stdout = file
		proceed, err := child.StdinPipe()
		check(err)
		check(child.Start())
		check(file.Close())
		check(conn.Close())
		check(proceed.Close())
	case "hand-off":
		handOff(arg)
	case "end":
		end(arg)
	case "supervise":
		supervise(arg)
	case "answer":
		answer(arg)
	case "program":
		program(arg)
	case "converse":
		converse(arg)
	case "drain":
		_, _ = io.Copy(io.Discard, os.Stdin)
	case "die":
		die()
	case "begin":
		_, _ = io.Copy(io.Discard, os.Stdin)
		fmt.Print(arg)
		check(syscall.Kill(os.Getpid(), syscall.SIGKILL))
	case "owner":
		var stat syscall.Stat_t
		check(syscall.Stat(arg, &stat))
		fmt.Printf("%d:%d\n", stat.Uid, stat.Gid)
	case "fill":
		file, err := os.Create(arg)
		for chunk := make([]byte, 1<<20); err == nil; {
			_, err = file.Write(chunk)
		}
		fmt.Println(errors.Unwrap(err))
	case "burn": // for so many milliseconds
		for start := time.Now(); time.Since(start) < time.Duration(number)*time.Millisecond; {
			continue
		}
	case "wait":
		time.Sleep(time.Hour)
	}
}
