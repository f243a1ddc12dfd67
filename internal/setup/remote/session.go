// Package remote runs the agent of `driftwell cluster create` on another machine, through the user's own ssh.
//
// A [Session] is one connection, so ssh asks at most once for each machine's passphrase or host key. Its command line
// is the same for every cluster. The copy of the program that it runs has no name on the machine's disk, so nothing is
// left there however the session ends. A session's goroutines end with [Session.Close].
package remote

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/setup/agent"
)

const (
	// mark begins the scripts' lines, since a login shell may print others.
	mark = "driftwell-setup "
	// maxLineBytes bounds a reply, and maxStderrBytes what is kept of a session's complaints.
	maxLineBytes   = 4 << 20
	maxStderrBytes = 4 << 10
	// closeGrace is how long a session has to end by itself.
	closeGrace = 2 * time.Second
	// sshFailed is the status with which ssh reports its own failures.
	sshFailed = 255
)

// The scripts pass through the user's login shell in single quotes. So that any shell leaves them alone, they become
// one line, and have no single quote, backslash or exclamation mark.
const (
	// asUser describes the machine, and runs its argument as root.
	asUser = `echo;
		echo "` + mark + `$(uname -s) $(uname -m) $(cat /proc/sys/kernel/random/boot_id || echo none) $SSH_CONNECTION";
		if [ "$(id -u)" = 0 ]; then exec sh -c "$1"; fi;
		if sudo -n true 2>/dev/null; then exec sudo -n sh -c "$1"; fi;
		echo "` + mark + `unprivileged"`
	// asRoot waits to be told the program's hash, and runs that program. If it is not installed, it asks for it.
	asRoot = `PATH=$PATH:/usr/sbin:/sbin;
		[ -d /run/systemd/system ] || { echo "` + mark + `no-systemd"; exit; };
		echo "` + mark + `root"; read -r hash || exit;
		if p=$(command -v driftwell) && [ "$(sha256sum <"$p")" = "$hash  -" ]; then
			echo "` + mark + `installed"; exec "$p" cluster agent;
		fi;
		p=$(mktemp ` + agent.ProgramDir + `/.driftwell.XXXXXX) && chmod 700 "$p" && exec 3>"$p" 4<"$p" && rm "$p" || exit;
		echo "` + mark + `send"; read -r size && head -c "$size" | gzip -d >&3 && exec 3>&- || exit;
		echo "` + mark + `installed"; exec /proc/self/fd/4 cluster agent`
)

// options add nothing about whom to trust. They make a dead link an error, and undo what would get in a script's way.
var options = []string{
	"-T", "-a", "-x", "-o", "ConnectTimeout=20", "-o", "ServerAliveInterval=15", "-o", "ServerAliveCountMax=4",
	"-o", "ClearAllForwardings=yes", "-o", "RemoteCommand=none",
}

// Session is a connection to one machine, with root's rights. Only one goroutine may use it at a time.
type Session struct {
	Target Target
	// CPU is as `uname -m` has it.
	CPU string
	// Boot is the same for two sessions only if they lead to one machine.
	Boot string
	// Local is the machine's end of the connection, and zero if that is not known.
	Local netip.Addr

	input  io.WriteCloser
	output *bufio.Scanner
	stderr tail
	kill   context.CancelFunc
	wait   func() error
}

// Dial connects, and changes nothing. The session ends with ctx. Unless mayAsk is set, ssh fails where it would ask.
func Dial(ctx context.Context, target Target, mayAsk bool) (*Session, error) {
	args := slices.Clone(options)
	if !mayAsk {
		args = append(args, "-o", "BatchMode=yes")
	}
	oneLine := strings.NewReplacer("\n", " ", "\t", "").Replace
	args = append(append(args, target.args()...), fmt.Sprintf("sh -c '%s' sh '%s'", oneLine(asUser), oneLine(asRoot)))
	s := &Session{Target: target}
	ctx, s.kill = context.WithCancel(ctx)
	ssh := exec.CommandContext(ctx, "ssh", args...)
	ssh.Stderr, ssh.WaitDelay, s.wait = &s.stderr, closeGrace, sync.OnceValue(ssh.Wait)
	input, inputErr := ssh.StdinPipe()
	output, outputErr := ssh.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr, ssh.Start()); err != nil {
		s.kill()
		return nil, fmt.Errorf("run ssh: %w", err)
	}
	context.AfterFunc(ctx, func() { _ = output.Close() }) // A process that ssh has started may hold the other end.
	s.input, s.output = input, bufio.NewScanner(output)
	s.output.Buffer(nil, maxLineBytes)
	if err := s.greet(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Session) greet() error {
	const system, cpu, boot, local = 0, 1, 2, 5
	line, err := s.hear()
	if err != nil {
		return err
	}
	fields := append(strings.Fields(line), make([]string, local+1)...)
	s.CPU, s.Boot = fields[cpu], fields[boot]
	s.Local, _ = netip.ParseAddr(fields[local]) // zero if the server is not OpenSSH's
	s.Local = s.Local.Unmap()
	if fields[system] != "Linux" {
		return fmt.Errorf("it runs %s, and a node needs Linux", fields[system])
	}
	switch line, err = s.hear(); line {
	case "unprivileged":
		return errors.New("that user is not root, and cannot use sudo without a password: log in as one who can")
	case "no-systemd":
		return errors.New("it does not run systemd: set it up by hand, as docs/reference/nodes.md says")
	}
	return err
}

// hear returns the scripts' next line.
func (s *Session) hear() (string, error) {
	for s.output.Scan() {
		if line, ok := strings.CutPrefix(s.output.Text(), mark); ok {
			return line, nil
		}
	}
	return "", s.failure()
}

// failure ends a session that has broken, and says why it did.
func (s *Session) failure() error {
	s.Close()
	said := cmp.Or(strings.TrimSpace(strings.ReplaceAll(string(s.stderr), "\r", "")), fmt.Sprint(s.wait()))
	if exit, ok := errors.AsType[*exec.ExitError](s.wait()); ok && exit.ExitCode() == sshFailed {
		return fmt.Errorf("ssh cannot reach it: %s", said)
	}
	return fmt.Errorf("the session has ended: %s", said)
}

// Address returns the one at which the user's ssh finds the machine. It falls back on [Session.Local] if that is of no
// use to other machines, as with a tunnel, or a name that only a jump host knows.
func (s *Session) Address(ctx context.Context) netip.Addr {
	host := s.Target.Host
	// If either of these fails, no address is found.
	config, _ := exec.CommandContext(ctx, "ssh", append([]string{"-G"}, s.Target.args()...)...).Output()
	for line := range strings.Lines(string(config)) {
		if name, ok := strings.CutPrefix(line, "hostname "); ok {
			host = strings.TrimSpace(name)
		}
	}
	found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	return chooseAddress(found, s.Local)
}

// chooseAddress prefers IPv4, which more clients have. It returns zero if no address will do.
func chooseAddress(found []netip.Addr, local netip.Addr) netip.Addr {
	for i := range found {
		found[i] = found[i].Unmap()
	}
	slices.SortFunc(found, netip.Addr.Compare)
	for _, address := range append(found, local) {
		if address.IsGlobalUnicast() {
			return address
		}
	}
	return netip.Addr{}
}

// StartAgent runs the program there, and first sends it unless it is installed. sent is told how far that has come.
func (s *Session) StartAgent(program *Program, sent func(total int64) io.Writer) error {
	if _, err := fmt.Fprintln(s.input, program.SHA256); err != nil {
		return s.failure()
	}
	if line, err := s.hear(); err != nil || line != "send" {
		return err
	}
	packed, err := program.packed()
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(s.input, len(packed))
	if err == nil {
		_, err = io.Copy(s.input, io.TeeReader(bytes.NewReader(packed), sent(int64(len(packed)))))
	}
	if err != nil {
		return s.failure()
	}
	_, err = s.hear()
	return err
}

// Ask has the agent take a step.
func (s *Session) Ask(request agent.Request) (reply agent.Reply, err error) {
	if json.NewEncoder(s.input).Encode(request) != nil || !s.output.Scan() {
		return reply, s.failure()
	}
	if json.Unmarshal(s.output.Bytes(), &reply) != nil { // Its error could quote a secret.
		return reply, errors.New("the program's reply is malformed")
	}
	if reply.Error != "" {
		return reply, errors.New(reply.Error)
	}
	return reply, nil
}

// Close ends the session. It may be called again.
func (s *Session) Close() {
	_ = s.input.Close() // The scripts and the agent end with their input.
	defer time.AfterFunc(closeGrace, s.kill).Stop()
	_ = s.wait() // for failure to report
	s.kill()
}

// tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	*t = append(*t, p...)
	*t = (*t)[max(0, len(*t)-maxStderrBytes):]
	return len(p), nil
}
