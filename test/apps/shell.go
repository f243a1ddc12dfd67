package apps

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/term"
)

// Shell is not an app, but a command for tests of `driftwell exec`. See [RunShell].
const Shell = "shell"

// RunShell answers each line of stdin with one of its own, and returns an exit status.
// A script, in which variables are expanded, takes the place of stdin.
//
//	write PATH TEXT   writes a file, with no sync
//	append PATH TEXT  adds a line to a file
//	linger            waits to be killed
//	read PATH         prints a file
//	env NAME          prints a variable
//	warn TEXT         prints to stderr
//	size              prints the terminal's rows and columns
//	detach            leaves a process running in a session of its own
//	processes         prints how many the container has
//	exit STATUS
//	exit-after-writing PATH TEXT
func RunShell(script []string) int {
	input := io.Reader(os.Stdin)
	if len(script) > 0 {
		input = strings.NewReader(os.ExpandEnv(strings.Join(script, "\n")))
	}
	for lines := bufio.NewScanner(input); lines.Scan(); {
		verb, rest, _ := strings.Cut(lines.Text(), " ")
		switch verb {
		case "exit":
			status, _ := strconv.Atoi(rest)
			return status
		case "exit-after-writing":
			if _, err := obey("write", rest); err != nil {
				return 1
			}
			return 0
		case "warn":
			fmt.Fprintln(os.Stderr, rest)
		default:
			reply, err := obey(verb, rest)
			if err != nil {
				reply = err.Error()
			}
			fmt.Printf("> %s\n", reply)
		}
	}
	return 0
}

func obey(verb, rest string) (string, error) {
	switch verb {
	case "write":
		path, text, _ := strings.Cut(rest, " ")
		return "written", os.WriteFile(path, []byte(text), 0o644)
	case "append":
		path, text, _ := strings.Cut(rest, " ")
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return "", err
		}
		_, err = file.WriteString(text + "\n")
		return "appended", errors.Join(err, file.Close())
	case "linger":
		time.Sleep(time.Hour)
		return "lingered", nil
	case "read":
		text, err := os.ReadFile(rest)
		return string(text), err
	case "env":
		return os.Getenv(rest), nil
	case "size":
		columns, rows, err := term.GetSize(int(os.Stdout.Fd()))
		return fmt.Sprint(rows, "x", columns), err
	case "detach":
		child := exec.Command(os.Args[0], NeverListens)
		child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		return "detached", child.Start()
	case "processes":
		paths, err := filepath.Glob("/proc/[0-9]*/exe")
		// A zombie has no program.
		paths = slices.DeleteFunc(paths, func(path string) bool { _, err := os.Readlink(path); return err != nil })
		return strconv.Itoa(len(paths)), err
	}
	return "", fmt.Errorf("there is no verb %q", verb)
}
