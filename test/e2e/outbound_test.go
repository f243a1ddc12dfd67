package e2e_test

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

// The machine and the outside are two network namespaces of the test's own.
const (
	apartVariable = "DRIFTWELL_TEST_APART"

	machineIP, publicIP, privateIP, metadataIP = "203.0.113.1", "203.0.113.2", "10.9.9.9", "169.254.169.254"
)

// runApart runs the calling test again in new network and mount namespaces, and
// reports true only there.
func runApart(t *testing.T) bool {
	if os.Getenv(apartVariable) != "" {
		return true
	}
	t.Parallel()
	binary, err := rig.Binary()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), apartVariable+"=1", "DRIFTWELL_BINARY="+binary)
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNET | unix.CLONE_NEWNS}
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return false
}

// ip runs commands in the calling thread's network.
func ip(commands ...string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n"))
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, output)
	}
	return nil
}

// serveOutside answers HTTP, HTTPS and DNS at a public, a private and a cloud's
// metadata address. It returns the certificate that it has for example.com.
func serveOutside(t *testing.T) (certificatePEM []byte) {
	var (
		plain, secure net.Listener
		queries       net.PacketConn
		made          = make(chan error)
	)
	go func() {
		runtime.LockOSThread() // and never unlocked, so that the thread ends
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			made <- err
			return
		}
		errs := [4]error{ip(fmt.Sprintf("link add outside type veth peer name uplink netns %d", os.Getpid()), "link set outside up",
			"addr add "+publicIP+"/24 dev outside", "addr add "+privateIP+"/32 dev outside", "addr add "+metadataIP+"/32 dev outside")}
		plain, errs[1] = net.Listen("tcp4", ":80")
		secure, errs[2] = net.Listen("tcp4", ":443")
		queries, errs[3] = net.ListenPacket("udp4", publicIP+":53")
		made <- errors.Join(errs[:]...)
	}()
	resolvConf := filepath.Join(t.TempDir(), "resolv.conf")
	err := errors.Join(<-made, ip("link set lo up", "addr add "+machineIP+"/24 dev uplink", "link set uplink up", "route add default via "+publicIP),
		os.WriteFile(resolvConf, []byte("nameserver "+publicIP+"\n"), 0o644), unix.Mount(resolvConf, "/etc/resolv.conf", "", unix.MS_BIND, ""))
	if err != nil {
		t.Fatal(err)
	}
	go answerQueries(queries, map[string]string{"example.com.": publicIP, "rebound.example.": metadataIP})
	go func() { _ = http.Serve(plain, greeter) }()
	server := &httptest.Server{Listener: secure, Config: &http.Server{Handler: greeter}}
	server.StartTLS()
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
}

// heard has the path of each request to the outside, and each name that was looked up there.
var heard hearings

// failsSecond is a path whose second request gets no response.
const failsSecond = "/flaky"

var greeter = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
	heard.add(r.URL.Path)
	if r.URL.Path == failsSecond && heard.of(failsSecond) == 2 {
		panic(http.ErrAbortHandler)
	}
	fmt.Fprint(w, "welcome")
})

func answerQueries(conn net.PacketConn, addresses map[string]string) {
	for buffer := make([]byte, 4096); ; {
		n, asker, err := conn.ReadFrom(buffer)
		var m dnsmessage.Message
		if err != nil || m.Unpack(buffer[:n]) != nil {
			return
		}
		heard.add(m.Questions[0].Name.String())
		m.Response, m.RecursionAvailable = true, true
		if q := m.Questions[0]; q.Type == dnsmessage.TypeA && addresses[q.Name.String()] != "" {
			m.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class},
				Body:   &dnsmessage.AResource{A: [4]byte(net.ParseIP(addresses[q.Name.String()]).To4())},
			}}
		}
		if answer, err := m.Pack(); err == nil {
			_, _ = conn.WriteTo(answer, asker)
		}
	}
}

func TestOnlyAPrimaryThatAsksReachesTheOutsideAndNothingElse(t *testing.T) {
	if !runApart(t) {
		return
	}
	bundle := serveOutside(t)
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	onMachine, err := net.Listen("tcp4", machineIP+":80")
	c.Must(err)
	go func() { _ = http.Serve(onMachine, greeter) }()
	forbidden := []string{machineIP, privateIP, metadataIP}
	for _, host := range forbidden { // or their refusal would show nothing
		response, err := http.Get("http://" + host)
		c.Must(err)
		c.Must(response.Body.Close())
	}

	spec := rig.Hostile(apps.Neighbour).With(rig.Spec{
		"image":       imageWith(c, bundle, tar.Header{Name: "etc/ssl/certs/ca-certificates.crt", Mode: 0o644, Size: int64(len(bundle))}),
		"consistency": "eventual",
	})
	silent := c.Deploy(spec.With(rig.Spec{"name": "silent"}), "--primary", "london")
	says(t, silent.Expect("200", "london-1", "POST /reach?url=http://"+publicIP, ""), "network is unreachable")

	s := c.Deploy(spec.With(rig.Spec{"outbound": true}), "--primary", "london")
	reach := func(url string) rig.Answer { return s.Expect("200", "london-1", "POST /reach?url="+url, "") }
	says(t, reach("https://example.com"), "welcome")
	for _, host := range append(forbidden, "rebound.example", "0.0.0.0", "[::ffff:"+metadataIP+"]", strings.TrimPrefix(c.Gateway("paris-1"), "http://")) {
		says(t, reach("http://"+host), "failed: ")
	}
	for _, reason := range []string{"belongs to the cluster", "is a private address", "is not an address of the outside network"} {
		if logs := c.Run("logs", s.Name); !bytes.Contains(logs, []byte(reason)) {
			t.Errorf("%q is not in the log:\n%s", reason, logs)
		}
	}

	var backup status.MemberStatus
	for _, m := range s.AwaitRedundant().Members {
		if m.Role == status.RoleBackup {
			backup = m
		}
	}
	readOutside := func() { // No second container may reach the outside, or answer without it.
		answer := s.Expect("200", string(backup.Node), "GET /reach?url=http://"+publicIP, "")
		says(t, answer, "welcome")
		if !servedAt(answer, "london-1") {
			t.Fatalf("%s answered", answer.Header.Get("Driftwell-Served-By"))
		}
	}
	c.Eventually("a reader to be stopped for calling out", func() error {
		readOutside()
		if !bytes.Contains(c.Run("events", s.Name), []byte("tried to reach the outside")) {
			return fmt.Errorf("%d were started", readerCount(s, string(backup.Node), "starts"))
		}
		return nil
	})
	for range 20 {
		readOutside()
	}
	c.Must(c.Kill(t.Context(), "london-1"))
	says(t, s.Expect("200", string(backup.Node), "POST /reach?url=https://example.com", ""), "welcome")
}

// A read that asks an outside service cannot be answered at a reader, and must then go to the primary.
func TestAReadThatNeedsTheOutsideIsNotAnsweredWithoutIt(t *testing.T) {
	if !runApart(t) {
		return
	}
	serveOutside(t)
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	s := deployEverywhere(c, purseSpec().With(rig.Spec{"outbound": true, "readers": "snapshot"}))
	const read = "GET /rate?url=http://" + publicIP
	says(t, s.Expect("200", "london-1", read, ""), "welcome") // the control
	readerAnswers := func() error {
		if answer := s.Send(purseFar, "GET /coins", ""); !servedAt(answer, purseFar) {
			return fmt.Errorf("got %+v", answer)
		}
		return nil
	}
	c.Eventually("a reader to answer a read that needs no outside", readerAnswers)
	defer c.Eventually("a reader to answer that read again", readerAnswers)
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(50 * time.Millisecond) {
		if answer := s.Send(purseFar, read, ""); answer.Body != "welcome" {
			t.Fatalf("%s answered %s %q", answer.Header.Get("Driftwell-Served-By"), answer.Outcome(), answer.Body)
		}
	}
}
