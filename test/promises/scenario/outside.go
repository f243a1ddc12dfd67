package scenario

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

func outsideScenarios() []Scenario {
	storm := func(name, about string, env ...string) Scenario {
		return Scenario{Name: name, About: about, Nodes: 4, CallsOut: true, Play: stormOfCallsOut, NodeEnv: env,
			Service: Service{F: 1, Level: record.Linearizable, More: map[string]any{"outbound": true},
				Env: map[string]string{"OUTSIDE": "1", "KEEP_OPEN": "1"}}}
	}
	return []Scenario{
		storm("storm-outside", "every fault, with writes that call the outside by new and open connections, and by DNS"),
		storm("storm-outside-log", "the same, with --write-log always", "DRIFTWELL_WRITE_LOG=always"),
	}
}

// stormOfCallsOut leaves its verdict to the rules on what another service hears.
func stormOfCallsOut(s *Stage) {
	s.Murmur()
	s.Play(12, 40*ms, load.Writer(record.Linearizable, chain.Order{Shape: chain.Telling}))
	s.Storm(func() {})

	s.outside.mu.Lock()
	defer s.outside.mu.Unlock()
	calls, queries := len(s.outside.heard), len(s.outside.names)
	s.Logf("%d calls were heard, %d of them by DNS", calls, queries)
	s.Meets(queries > 0 && calls > queries, "calls by both TCP and DNS")
}

// recordOutside is for the end of a run, when every write that could run again has done so.
func (s *Stage) recordOutside() {
	s.outside.mu.Lock()
	defer s.outside.mu.Unlock()
	s.recorder.With(func(r *record.Record) { r.Heard = slices.Clone(s.outside.heard) })
}

// outside keeps a log of the calls that it hears, as the [chain.Hearer] would.
type outside struct {
	mu    sync.Mutex
	heard []chain.Entry
	names map[string]bool
}

func apart() *syscall.SysProcAttr { return &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET} }

// ip runs commands in the calling thread's network.
func ip(commands ...string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n"))
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, said)
	}
	return nil
}

// serveOutside joins this process's empty network to a second one, since an app may not call its own machine.
// Both end with the process.
func serveOutside() (*outside, error) {
	o, made := &outside{names: map[string]bool{}}, make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that nothing else runs in that network
		made <- o.listen()
	}()
	if err := <-made; err != nil {
		return nil, err
	}
	return o, ip("link set lo up", "addr add 203.0.113.1/24 dev uplink", "link set uplink up")
}

func (o *outside) listen() error {
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		return err
	}
	linked := ip(fmt.Sprint("link add outside type veth peer name uplink netns ", os.Getpid()),
		"addr add "+chain.Outside+"/24 dev outside", "link set outside up")
	lines, noLines := net.Listen("tcp4", fmt.Sprint(chain.Outside, ":", chain.HearerPort))
	queries, noQueries := net.ListenPacket("udp4", chain.Outside+":53")
	if err := errors.Join(linked, noLines, noQueries); err != nil {
		return err
	}
	go o.serveQueries(queries)
	go func() {
		for conn, err := lines.Accept(); err == nil; conn, err = lines.Accept() {
			go o.serveLines(conn)
		}
	}()
	return nil
}

// hear needs the mutex.
func (o *outside) hear(write, attempt string) chain.View {
	previous := chain.Origin
	if len(o.heard) > 0 {
		previous = o.heard[len(o.heard)-1].Hash
	}
	entry := chain.Entry{Write: write, Attempt: attempt}.After(previous)
	o.heard = append(o.heard, entry)
	return chain.View{Length: len(o.heard), Hash: entry.Hash}
}

func (o *outside) serveLines(conn net.Conn) {
	defer conn.Close()
	for lines := bufio.NewReader(conn); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		attempt, write, _ := strings.Cut(strings.TrimSpace(line), " ")
		o.mu.Lock()
		view := o.hear(write, attempt)
		o.mu.Unlock()
		_ = json.NewEncoder(conn).Encode(view)
	}
}

// serveQueries says of each name that it does not exist.
func (o *outside) serveQueries(conn net.PacketConn) {
	const headerBytes, isResponse, mayRecurse, noSuchName = 12, 0x80, 0x80, 3
	for buffer := make([]byte, 4096); ; {
		n, asker, err := conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		var labels []string
		for at := headerBytes; at < n && buffer[at] > 0 && at+int(buffer[at]) < n; at += 1 + int(buffer[at]) {
			labels = append(labels, string(buffer[at+1:][:buffer[at]]))
		}
		o.mu.Lock()
		if name := strings.Join(labels, "."); len(labels) == 4 && !o.names[name] {
			o.names[name] = true
			o.hear(labels[1], strings.ReplaceAll(labels[0], "-", "/"))
		}
		o.mu.Unlock()
		buffer[2], buffer[3] = buffer[2]|isResponse, mayRecurse|noSuchName
		_, _ = conn.WriteTo(buffer[:n], asker)
	}
}
