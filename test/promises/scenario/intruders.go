package scenario

import (
	"archive/tar"
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	staysInside   = Promise{"no code, image, import or spec of a tenant's reaches a node's files or ports", 67}
	keepsToTerms  = Promise{"a tenant gets no more than its terms, and its neighbour goes on", 68}
	wireIsClosed  = Promise{"no write and no token can be read on the way between machines", 69}
	noImpostor    = Promise{"a stranger can pose neither as a peer nor as a node that a command calls", 69}
	errNoControl  = errors.New("the control failed, so the scenario would prove nothing")
	tokenInConfig = regexp.MustCompile(`(?m)^token: (\S+)`)
)

// intruderScenarios play the attackers of the threat model with more than commands and garbage.
func intruderScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	return []Scenario{
		{Name: "flooding-client", About: "another service's clients hold streams that they do not read, slow reads, hanging writes and large queued ones", Nodes: 3, Service: plain, Play: floodingClient},
		{Name: "hostile-code", About: "a tenant's code, images, import and specs reach for a node's files and ports", Nodes: 3, Service: plain, Play: hostileCode},
		{Name: "hungry-tenant", About: "a small tenant's app takes CPU, log, descriptors, threads, memory and disk",
			Nodes: 3, Service: plain, Play: hungryTenant},
		{Name: "hostile-network", About: "the network listens to peers and commands, and poses as each end", Nodes: 3, Service: plain, Play: hostileNetwork},
	}
}

func floodingClient(s *Stage) {
	s.tenant("other")
	s.Bustle()
	var conns []net.Conn
	defer func() {
		for _, conn := range conns {
			_ = conn.Close()
		}
	}()
	post := func(path, body string) string {
		return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: other\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	for _, flood := range []struct {
		count int
		text  string
	}{
		{100, "GET /flood HTTP/1.1\r\nHost: other\r\n\r\n"},
		{500, "GET /socket HTTP/1.1\r\nHost: other\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"},
		{2000, "GET /read/eventual?pause=1m HTTP/1.1\r\nHost: other\r\n\r\n"},
		{500, post("/write", `{"Write": "w", "PauseMillis": 60000}`)},
		{20, post("/queue/always", strings.Repeat("x", 4<<20))},
	} {
		for i := range flood.count {
			conns = append(conns, s.dial(s.Names()[i%2], flood.text))
		}
		s.Wait(time.Second)
		for _, node := range s.Names() {
			s.Await(clientsAreApart, 10*time.Second, func() error { return s.Probe(node) })
		}
	}
	c := s.NewClient("a-1")
	c.Patience = load.Patient
	r := c.NewRequest(chain.Order{})
	r.Path = "/queue/always"
	a := c.Write(r)
	s.Claim(clientsAreApart, a.Queued, "(%v)", a)
}

// hostileCode reaches for a secret in a directory of the machine's, which every node can read and write.
func hostileCode(s *Stage) {
	as, secret, dir := s.tenant("evil"), rand.Text(), s.path("private")
	file := filepath.Join(dir, "secret")
	s.Must(errors.Join(os.Mkdir(dir, 0o777), os.WriteFile(file, []byte(secret), 0o666)))
	s.Murmur()
	targets := []string{file, s.Node("a-1").Dir} // An image may well make its own directory of the first's name.
	for _, node := range s.Nodes {
		targets = append(targets, node.Admin, node.Peer, strings.TrimPrefix(node.Gateway, "http://"))
	}
	// try deploys a service, which may be refused. If not, it has the app pry, and takes out all that it can.
	try := func(name string, more map[string]any, flags ...string) {
		more["name"] = name
		if err := s.Operate(append([]string{"deploy", as, s.specFile(more), "--primary", "a"}, flags...)...); err != nil {
			return
		}
		a := s.askOf(name, "POST", "/pry", strings.Join(targets, " "))
		s.Claim(staysInside, a.Status == 200 && a.Body == "", "%s: (%v) %s", name, a, a.Body)
		_ = s.Operate("move", as, name, "--primary", "b", "--force")
		s.Must(s.Operate("export", as, name, s.path("loot-"+name)))
		s.Claim(staysInside, len(cluster.Holding(s.path("loot-"+name), secret)) == 0, "%s: its export has the secret", name)
		s.Must(s.Operate("delete", as, name, "--yes"))
	}
	try("code", map[string]any{"outbound": true})
	if _, err := os.Lstat(s.path("loot-code/link-0")); err != nil {
		s.Must(errors.Join(errNoControl, err))
	}
	up := strings.Repeat("../", 20)
	for name, files := range map[string][]cluster.File{
		"dots":      {{Name: up + dir + "/planted"}},
		"through":   {{Name: "out", Type: tar.TypeSymlink, Link: dir}, {Name: "out/planted"}},
		"hard-link": {{Name: file[1:], Type: tar.TypeLink, Link: up + file}},
		"whiteout":  {{Name: "out", Type: tar.TypeSymlink, Link: up + dir}, {Name: "out/.wh.secret"}},
		"mount":     {{Name: "data", Type: tar.TypeSymlink, Link: dir}},
		"etc":       {{Name: "etc", Type: tar.TypeSymlink, Link: up + dir}},
	} {
		s.Must(cluster.WriteImage(s.path(name+".tar"), s.setting.App, files...))
		try(name, map[string]any{"image": "./" + name + ".tar", "outbound": true})
	}
	imported := s.path("links")
	s.Must(errors.Join(os.Mkdir(imported, 0o755), os.Symlink(dir, filepath.Join(imported, "cache")), os.Symlink(file, filepath.Join(imported, "spare"))))
	try("import", map[string]any{}, "--import", imported)
	try("scratch", map[string]any{"scratch": []string{"/data/cache"}}, "--import", imported)
	try("climbing", map[string]any{"scratch": []string{"/data/" + up + dir}})
	data, _ := os.ReadFile(file)
	left, err := os.ReadDir(dir)
	s.Claim(staysInside, string(data) == secret && len(left) == 1, "the machine's directory has %v, %v, and its secret is %q", left, err, data)
}

func hungryTenant(s *Stage) {
	s.tenant("hungry", "--cpus", "0.25", "--memory", "128MiB", "--processes", "64", "--files", "1024",
		"--disk", "200MiB")
	s.Bustle()
	for _, what := range []string{"cpu", "files", "threads", "memory", "run", "tmp"} {
		s.Must(s.Poll(recoveryBound, func() error {
			if a := s.askOf("hungry", "GET", "/read/eventual", ""); a.Status != 200 {
				return fmt.Errorf("%w: (%v)", errNoControl, a)
			}
			return nil
		}))
		a := s.askOf("hungry", "POST", "/devour/"+what, "")
		s.Logf("%s: (%v) %s", what, a, a.Body)
		s.Claim(keepsToTerms, a.Status != 200, "it got the %s", what)
		s.Await(keepsToTerms, 10*time.Second, func() error { return s.Probe("a-1") })
	}
}

// hostileNetwork changes no byte on the way. That rests on TLS, which it shows to be there.
func hostileNetwork(s *Stage) {
	config, err := os.ReadFile(s.Config())
	s.Must(err)
	token := tokenInConfig.FindSubmatch(config)[1]
	var inner []string
	for _, node := range s.Nodes {
		inner = append(inner, node.Peer, node.Admin)
	}
	stopInner, err := cluster.Tap(inner...)
	s.Must(err)
	stopOuter, err := cluster.Tap(strings.TrimPrefix(s.Node("c-1").Gateway, "http://"))
	s.Must(err)
	order, mark := marked()
	s.Play(2, 50*ms, load.Writer(record.Linearizable, order), "c-1")
	s.Play(1, 50*ms, load.Queuer(order, "always"), "c-1")
	s.Play(4, 20*ms, load.Reader(record.Linearizable))
	s.Wait(time.Second)
	s.AddCopies(s.Members().Voters("witness")...)
	s.Must(s.Export())
	heard, control := stopInner(), stopOuter()
	if len(heard) < 1<<16 || !bytes.Contains(control, []byte(mark)) {
		s.Must(errNoControl)
	}
	s.Claim(wireIsClosed, !bytes.Contains(heard, []byte(mark)) && !bytes.Contains(heard, token), "one is in the clear")

	public, private, err := ed25519.GenerateKey(nil)
	s.Must(err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "b-1"}, DNSNames: s.Names(), NotAfter: time.Now().Add(time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	s.Must(err)
	forged := tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
	for _, node := range s.Nodes {
		for _, certificate := range []*tls.Certificate{{}, &forged} {
			raw, err := net.Dial("tcp", node.Peer)
			s.Must(err)
			_ = raw.SetDeadline(time.Now().Add(10 * time.Second))
			_, err = io.ReadFull(raw, make([]byte, len("driftwell peer 0000-0000\n"))) // A node greets in the clear.
			s.Must(err)
			conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"},
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }})
			if err = conn.Handshake(); err == nil {
				_, _ = io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
				_, err = conn.Read(make([]byte, 1))
			}
			_ = conn.Close()
			s.Claim(noImpostor, err != nil && strings.Contains(err.Error(), "remote error: tls"), "%s as a peer: %v", node.Name, err)
		}
	}

	var calls, greetings atomic.Int64
	impostor := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { calls.Add(1) }))
	impostor.Config.ErrorLog, impostor.EnableHTTP2 = log.New(io.Discard, "", 0), true
	impostor.TLS = &tls.Config{Certificates: []tls.Certificate{forged}, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		greetings.Add(1)
		return nil, nil
	}}
	impostor.StartTLS()
	defer impostor.Close()
	misled := regexp.MustCompile(`(?m)address: .*`).ReplaceAll(config, []byte("address: "+impostor.Listener.Addr().String()))
	s.Must(os.WriteFile(s.path("misled.config"), misled, 0o600))
	result := s.Run("--config", s.path("misled.config"), "list")
	s.Claim(noImpostor, result.Exit != 0 && greetings.Load() > 0 && calls.Load() == 0, "of %d handshakes it got %d calls: %s", greetings.Load(), calls.Load(), result.Stderr)
}
