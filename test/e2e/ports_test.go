package e2e_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

// jotters add notes and count them, and reconnect as a pool would. Each reply
// is how many notes there are, so none may be below one that came before its line was sent.
type jotters struct {
	c             *rig.Cluster
	highest, sent atomic.Int64
}

func (j *jotters) run(ctx context.Context, address, line string) {
	for ctx.Err() == nil {
		conn, err := net.Dial("tcp", address)
		if errors.Is(err, syscall.ECONNRESET) {
			continue
		} else if err != nil {
			j.c.T.Errorf("the proxy has ended: %v", err)
			return
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		for client := newJotterClient(j.c, conn); j.turn(client, line); {
		}
		stop()
	}
}

func (j *jotters) turn(client jotterClient, line string) (answered bool) {
	least := j.highest.Load()
	if line == "add" {
		j.sent.Add(1)
		least++
	}
	reply, err := client.say(line)
	if err != nil {
		return false
	}
	count, _ := strconv.ParseInt(reply, 10, 64)
	if most := j.sent.Load(); count < least || count > most {
		j.c.T.Errorf("%s gave %q, though there must be from %d to %d notes", line, reply, least, most)
	}
	for seen := j.highest.Load(); count > seen && !j.highest.CompareAndSwap(seen, count); {
		seen = j.highest.Load()
	}
	return true
}

func (j *jotters) awaitMore() {
	goal := j.sent.Load() + 30
	j.c.Eventually("more notes", func() error {
		if count := j.highest.Load(); count < goal {
			return fmt.Errorf("there are %d of %d", count, goal)
		}
		return nil
	})
}

func TestAProxiedPortShowsNothingThatIsLaterLost(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "newyork", "tokyo"))
	owner, stranger := c.Tenant("owner"), c.Tenant("stranger")
	service := owner.Deploy(jotterSpec("notes"), "--primary", "london")
	if _, err := stranger.Try("proxy", "notes", "lines"); err == nil {
		t.Error("another tenant was given a proxy")
	}
	if _, err := owner.Try("proxy", "notes", "typo"); err == nil {
		t.Error("a port that does not exist was given a proxy")
	}
	address := owner.Proxy("notes", "lines")

	c.Eventually("an echo", func() error {
		client, sent := dialJotter(c, address), testkit.Noise(8<<20)
		go func() {
			_, _ = client.Write(append([]byte("echo\n"), sent...))
			_ = client.Conn.(*net.TCPConn).CloseWrite()
		}()
		got, err := io.ReadAll(client.replies)
		if err == nil && !bytes.Equal(got, append(sent[:len(sent):len(sent)], "bye"...)) {
			t.Fatalf("%d bytes were sent, and %d others came back with a clean end", len(sent), len(got))
		}
		return err
	})

	// This client never reads, and must hold up neither the others nor a move.
	testkit.Must(fmt.Fprintln(dialJotter(c, address), "dump", 1<<40))
	clients, running := &jotters{c: c}, new(sync.WaitGroup)
	ctx, stop := context.WithCancel(t.Context())
	defer func() { stop(); running.Wait() }()
	for _, line := range []string{"add", "add", "add", "count"} {
		running.Go(func() { clients.run(ctx, address, line) })
	}
	clients.awaitMore()
	owner.Run("move", "notes", "--primary", "newyork")
	clients.awaitMore()

	c.Must(c.Isolate(t.Context(), service.Primary(), false))
	clients.awaitMore()
	c.Must(c.Heal(t.Context()))
	service.AwaitRedundant()

	c.Must(c.PowerOff(t.Context(), c.Nodes()[0].Name)) // which the proxy prefers
	clients.awaitMore()
	service.Await("open connections", func(s status.Service) bool { return s.Connections > 0 })
}

func TestAProxyForHTTPLeavesANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(2*time.Millisecond, "london", "paris", "tokyo"))
	c.Deploy(jotterSpec("notes").With(rig.Spec{"port": 8080}), "--primary", "paris").AwaitRedundant()
	address := c.Proxy("notes", "http")
	c.Must(c.Isolate(t.Context(), c.Nodes()[0].Name, false)) // which the proxy prefers
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}
	c.Eventually("a write through another node", func() error {
		response, err := client.Post("http://"+address, "text/plain", nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("got %s", response.Status)
		}
		return nil
	})
}

func TestPublicPortsAreClaimedServedAndShut(t *testing.T) {
	t.Parallel()
	const host = "secure.notes.localhost"
	c := rig.Up(t, rig.Sites(2*time.Millisecond, "london", "paris", "tokyo"))
	https, rootsFile := c.ServeHTTPS("paris-1", host)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(testkit.Must(os.ReadFile(rootsFile)))
	owner, rival := c.Tenant("owner"), c.Tenant("rival")
	exposing := func(name string, number int) rig.Spec {
		return jotterSpec(name).With(rig.Spec{
			"port": 8080,
			"ports": []rig.Spec{
				{"name": "lines", "port": 7000, "expose": "tcp", "public": number},
				{"name": "secure", "port": 7001, "expose": "tls"},
			},
			"sidecars": map[string]rig.Spec{"other": {
				"image": jotterImage, "port": 7001, "state": "/data", "env": rig.Spec{"LINES_PORT": 7001, "HTTP_PORT": 8081},
			}},
		})
	}
	expectFailure(owner, deployArgs(c, exposing("notes", 7000)), "which tenants may have")
	service := owner.Deploy(exposing("notes", 27000), "--primary", "london")
	expectFailure(rival, deployArgs(c, exposing("rival", 27000)), "port 27000 belongs to another tenant")

	ports := service.AwaitRedundant().Ports
	addresses := ports[0].Addresses
	if _, number, _ := net.SplitHostPort(https); len(addresses) != 3 || ports[1].Addresses[0] != host+":"+number {
		t.Fatalf("the ports are %+v", ports)
	}
	for _, address := range addresses {
		awaitJot(c, address, "whence", "192.0.0.3") // which is in no private network
	}
	count := addNote(c, addresses[1], "add")
	overTLS := func() error {
		conn, err := tls.Dial("tcp", https, &tls.Config{RootCAs: roots, ServerName: host, NextProtos: []string{"lines"}})
		if err != nil {
			return err
		}
		if reply, err := newJotterClient(c, conn).say("count"); reply != "0" { // The sidecar has no notes.
			return fmt.Errorf("the reply is %q: %w", reply, err)
		}
		return nil
	}
	c.Eventually("a reply over TLS", overTLS)

	owner.Run("fork", "notes", "staging", "--public")
	awaitJot(c, owner.Proxy("staging", "lines"), "count", count)

	owner.Deploy(exposing("notes", 27000).With(rig.Spec{"private": true, "sleep": "1s"}))
	for _, address := range addresses {
		if reply, err := jot(c, address, "count"); err == nil {
			t.Errorf("a private service replied %q at %s", reply, address)
		}
	}
	if overTLS() == nil {
		t.Error("a private service replied over TLS")
	}
	c.Eventually("the port to pass on", func() error {
		_, err := rival.Try("deploy", c.WriteSpec(exposing("rival", 27000)))
		return err
	})
	awaitJot(c, addresses[2], "count", "0")

	proxy := owner.Proxy("notes", "lines")
	_, _ = io.ReadAll(dialJotter(c, proxy)) // A silent connection ends when the service falls asleep.
	service.Await("sleep", func(s status.Service) bool { return s.Asleep })
	awaitJot(c, proxy, "count", count)
}

// addNote sends a line until its reply is a number, and returns that.
func addNote(c *rig.Cluster, address, line string) (count string) {
	c.T.Helper()
	c.Eventually("a number in reply to "+line, func() (err error) {
		if count, err = jot(c, address, line); err == nil {
			_, err = strconv.Atoi(count)
		}
		return err
	})
	return count
}

func TestATenantsServicesCallEachOtherInPrivate(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(2*time.Millisecond, "london", "paris", "tokyo"))
	owner, stranger := c.Tenant("owner"), c.Tenant("stranger")
	const call = "call billing.internal:7000 "
	billingSpec := jotterSpec("billing").With(rig.Spec{"port": 8080, "private": true, "uses": []string{"shop.lines"}})
	shopSpec := jotterSpec("shop").With(rig.Spec{"uses": []string{"billing.lines", "billing"}, "stop_grace": "1m"})
	owner.Deploy(billingSpec, "--primary", "london").Expect("404 unknown-service", "london-1", "GET /", "")
	owner.Deploy(shopSpec.WithEnv("AT_STOP", call+"count; add"), "--primary", "tokyo")
	stranger.Deploy(shopSpec.With(rig.Spec{"name": "spy"}))
	shop, web := owner.Proxy("shop", "lines"), owner.Proxy("billing", "http")

	awaitJot(c, shop, call+"count", "0")
	awaitJot(c, stranger.Proxy("spy", "lines"), call+"count", "error:")
	awaitJot(c, shop, call+"call shop.internal:7000 count", "0")

	// The ledger runs a key once, whichever way it comes.
	awaitJot(c, shop, "post http://billing.internal/ first", "200 1")
	awaitJot(c, shop, "post http://billing.internal:8080/ first", "200 1")
	asGRPCDoes := &http.Transport{Protocols: new(http.Protocols)}
	asGRPCDoes.Protocols.SetUnencryptedHTTP2(true)
	c.Eventually("a private service's page through a proxy", func() error {
		response, err := (&http.Client{Transport: asGRPCDoes}).Get("http://" + web)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if page, _ := io.ReadAll(response.Body); string(page) != "1" {
			return fmt.Errorf("the page is %q", page)
		}
		return nil
	})

	// The old release needs a reply before it saves its note and exits, and the new one before it listens.
	calling := shopSpec.WithEnv("AT_START", call+"count")
	hasty := calling.With(rig.Spec{"limits": rig.Spec{"start_timeout": "10s"}})
	expectFailure(owner, deployArgs(owner, hasty), "in its rehearsal", "calls_at_start")
	expectFailure(owner, deployArgs(owner, hasty, "--force"), "in its rehearsal", "calls_at_start")
	owner.Deploy(calling.With(rig.Spec{"calls_at_start": true}))
	if count := addNote(c, shop, "count"); count == "0" {
		t.Error("an app that was stopping got no reply from another service")
	}

	// The empty file that the first attempt makes commits with its call, and the second must not pass by finding that.
	astray := calling.With(rig.Spec{"calls_at_start": true}).WithEnv("NOTES", "/data/other")
	for range 2 {
		expectFailure(owner, deployArgs(owner, astray), "without looking at the existing data")
	}
}

// The callee is on the same node, and so within reach of a primary that can commit nothing.
func TestAPrimaryThatIsCutOffOpensNoConnectionToAnotherService(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(2*time.Millisecond, "london", "paris", "tokyo"))
	c.Deploy(jotterSpec("billing").With(rig.Spec{"f": 0, "sites": []string{"tokyo"}}))
	shop := jotterSpec("shop").With(rig.Spec{"uses": []string{"billing.lines"}, "placement": "manual"})
	c.Deploy(shop, "--primary", "tokyo")
	address := c.At("tokyo-1").Proxy("shop", "lines")
	awaitJot(c, address, "call billing.internal:7000 count", "0")
	client := dialJotter(c, address)
	_, _ = client.say("count") // If the primary has left meanwhile, nothing below can fail.
	opened := func() float64 { return c.Metrics("tokyo-1").Sum("driftwell_port_connections_total") }
	before := opened()
	c.Must(c.Isolate(t.Context(), "tokyo-1", false))
	if reply, err := client.say("call billing.internal:7000 add"); err == nil {
		t.Fatalf("it has replied %q", reply)
	}
	if opened() != before {
		t.Error("the other service has had a connection, for a request that can run again elsewhere")
	}
}

func TestAnAppCanStillCallAsItsNodeStops(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(2*time.Millisecond, "london", "paris", "tokyo"))
	alone := rig.Spec{"f": 0, "placement": "manual"}
	c.Deploy(jotterSpec("billing").With(alone).With(rig.Spec{"port": 8080}), "--primary", "london")
	shop := jotterSpec("shop").With(alone).With(rig.Spec{"uses": []string{"billing"}, "stop_grace": "1m"})
	c.Deploy(shop.WithEnv("AT_STOP", "post http://billing.internal/ last"), "--primary", "tokyo")
	awaitJot(c, c.Proxy("shop", "lines"), "post http://billing.internal/ first", "200 1")
	billing := c.Proxy("billing", "lines")
	c.Must(c.Stop(t.Context(), "tokyo-1"))
	awaitJot(c, billing, "count", "2")
}
