package admin_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/node/port"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestATenantCannotClaimTheClustersHostsOrAnothersNames(t *testing.T) {
	f, terms := start(t), tenant.DefaultTerms()
	terms.Domains = []string{"mallory.localhost"}
	mallory, _ := f.asTenant("mallory", terms)
	for host, words := range map[string]string{
		"login.shop.localhost": "cluster's domain", "a.ns.localhost": "cluster's domain", "x.notstall.localhost": "cluster's domain",
		"192.0.2.1": "IP address", "0x7f.0x1": "IP address",
	} {
		wantError(t, mallory.deployNamed("stall", "hosts: ["+host+"]"), admin.Forbidden, words)
	}
	wantError(t, mallory.deployNamed("ns", "hosts: [a.ns.localhost]"), admin.Forbidden, "cluster's domain")
	check(t, mallory.deployNamed("stall", "hosts: [api.stall.localhost, www.mallory.localhost, 1.example]"))
}

func TestATenantCannotFillTheCatalog(t *testing.T) {
	f := start(t)
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	mallory, _ := f.asTenant("mallory", tenant.DefaultTerms())
	request := admin.Deployment{Spec: shop, ImageDigest: digest + strings.Repeat("1", 1<<20)}
	_, err := mallory.client.Deploy(t.Context(), "shop", request, io.NewSectionReader(nil, 0, 0), nil, nil)
	wantError(t, err, admin.Invalid, "64 hexadecimal digits")
	wantError(t, mallory.deployNamed("stall", "env: {A: "+strings.Repeat("<", 20<<10)+"}"), admin.Forbidden, "at most 64KiB")

	large := admin.Deployment{Spec: shop + "env: {A: " + strings.Repeat("x", 60<<10) + "}", ImageDigest: digest, Primary: "a"}
	large.Spec = strings.Replace(large.Spec, "shop", "stall", 1)
	// The allowance grows back meanwhile, so a slow machine needs more deploys to use it up.
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute) // A very slow one never would.
	defer cancel()
	for began, takenKiB := time.Now(), 60.0; ; takenKiB += 60 {
		_, err := mallory.client.Deploy(ctx, "stall", large, io.NewSectionReader(nil, 0, 0), nil, func(operator.Progress) {})
		if strings.Contains(fmt.Sprint(err), "too often") {
			break
		} else if took := time.Since(began); ctx.Err() != nil || takenKiB > 2*(1024+16*took.Seconds()) { // twice the allowance
			t.Fatalf("failed deploys of %v KiB were taken in %v, the last with %v", takenKiB, took, err)
		}
	}
	alice.mustDeploy("a")
}

func TestPinsCountAgainstTheCatalogsAllowance(t *testing.T) {
	mallory, _ := start(t).asTenant("mallory", tenant.DefaultTerms())
	check(t, mallory.deployNamed("stall", "env: {A: "+strings.Repeat("x", 60<<10)+"}"))
	await(t, "pins are refused", func() bool {
		_, err := mallory.client.OrderPlacement(t.Context(), "stall", placement.Order{Verb: placement.Pin, Site: "a"})
		return strings.Contains(fmt.Sprint(err), "too often")
	})
}

// stall starts a call at the first node whose body never ends, and sends its answer to answers.
func (f fixture) stall(overHTTP2 bool, token, path string, answers chan<- string) {
	body := io.MultiReader(strings.NewReader("{"), readerFunc(func([]byte) (int, error) {
		<-f.t.Context().Done()
		return 0, io.EOF
	}))
	request := testkit.Must(http.NewRequestWithContext(context.Background(), "POST", "https://"+f.Config.Endpoints[0].Address+path, body))
	request.Header.Set("Authorization", "Bearer "+token)
	transport := &http.Transport{TLSClientConfig: f.Config.TLS(), ForceAttemptHTTP2: overHTTP2}
	f.t.Cleanup(transport.CloseIdleConnections)
	go func() {
		response, err := transport.RoundTrip(request)
		if err != nil {
			answers <- err.Error()
			return
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		answers <- string(text)
	}()
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func wantAnswers(t *testing.T, answers <-chan string, count int, words string) {
	t.Helper()
	await(t, "the calls have ended", func() bool { return len(answers) >= count })
	for range count {
		if answer := <-answers; !strings.Contains(answer, words) {
			t.Errorf("want %q, got %q", words, answer)
		}
	}
}

func TestAStrangersStalledCallsAreEnded(t *testing.T) {
	f, enrolments, others := start(t), make(chan string, 20), make(chan string, 20)
	for i := range cap(enrolments) {
		f.stall(i%2 == 0, "", enrol.Path, enrolments)
		f.stall(i%2 == 0, "", []string{"/v1/plans", "/nowhere"}[i/2%2], others)
	}
	f.mustDeploy("a")
	wantAnswers(t, enrolments, cap(enrolments), "too slowly")
	wantAnswers(t, others, cap(others), "")
}

func TestStrangersWhoStallInEveryConnectionKeepNoCallerOut(t *testing.T) {
	const slots = 16
	f := start(t)
	server, listener := f.Nodes["a"].Server.HTTPServer(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	callers := port.LimitClients(server, listener, port.Limits{Connections: slots, MemoryBytes: 1 << 30})
	go func() { _ = server.ServeTLS(callers, "", "") }()
	defer server.Close()
	f.Config.Endpoints = []credentials.Endpoint{{Node: "a", Address: listener.Addr().String()}}
	f.client = admin.NewClient(f.Config)
	defer f.client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	running := f.stallDeploy(ctx)

	stranger := tls.Dialer{NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}, Config: f.Config.TLS()}
	for i := range 3 * slots {
		conn := testkit.Must(stranger.DialContext(ctx, "tcp", listener.Addr().String()))
		defer conn.Close()
		head := []string{"OPTIONS * HTTP/1.1", "POST / HTTP/1.1\r\nExpect: x"}[i%2]
		testkit.Must(io.WriteString(conn, head+"\r\nHost: a\r\nContent-Length: 9\r\n\r\n"))
	}
	newcomer := admin.NewClient(f.Config)
	defer newcomer.Close()
	_, err := newcomer.List(t.Context())
	check(t, err)
	cancel()
	if err := <-running; !errors.Is(err, context.Canceled) {
		t.Errorf("a deploy that was running got %v", err)
	}
}

// strangerAt returns a client at one of the loopback's addresses, which takes one byte of each answer.
func (f fixture) strangerAt(last byte) *http.Transport {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, last)}}
	transport := &http.Transport{
		DialContext: dialer.DialContext, TLSClientConfig: f.Config.TLS(), ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1},
	}
	f.t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// Every command begins with a call that has no token, to learn of revocations.
func TestStrangersCannotKeepACommandFromStarting(t *testing.T) {
	f := start(t)
	f.Config.Endpoints = f.Config.Endpoints[:1]
	var strangers sync.WaitGroup
	for i, calls := range []int{850, 200, 50, 20, 10, 10, 10} { // each a little more than its share
		stranger := f.strangerAt(byte(100 + i))
		for range 5 {
			strangers.Go(func() {
				for range calls / 5 {
					request := testkit.Must(http.NewRequestWithContext(t.Context(), "GET", "https://"+f.Config.Endpoints[0].Address+"/nowhere", nil))
					if response, err := stranger.RoundTrip(request); err == nil {
						t.Cleanup(func() { _ = response.Body.Close() })
					}
				}
			})
		}
		strangers.Wait()
	}
	client := admin.NewClient(f.Config)
	defer client.Close()
	_, err := client.List(t.Context())
	check(t, err)
}

// Go's own client would stop sending at the refusal's head, so this one writes frames.
func TestAStrangerWhoTakesNoAnswerGetsNoBodyBuffered(t *testing.T) {
	f := start(t)
	config := f.Config.TLS()
	config.NextProtos = []string{http2.NextProtoTLS}
	conn := testkit.Must(tls.Dial("tcp", f.Config.Endpoints[0].Address, config))
	defer conn.Close()
	testkit.Must(io.WriteString(conn, http2.ClientPreface))
	frames := http2.NewFramer(conn, conn)
	var head bytes.Buffer
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "a"}, {":path", "/v1/deploys"}} {
		check(t, hpack.NewEncoder(&head).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	check(t, frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	check(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: head.Bytes(), EndHeaders: true}))
	for refused := false; !refused; {
		_, refused = testkit.Must(frames.ReadFrame()).(*http2.HeadersFrame)
	}
	for range 64 {
		check(t, frames.WriteData(1, false, make([]byte, 16<<10)))
	}
	// A server gives back the connection's window for the bytes that it no longer holds.
	for freedBytes := uint32(0); freedBytes < 512<<10; {
		switch frame := testkit.Must(frames.ReadFrame()).(type) {
		case *http2.WindowUpdateFrame:
			freedBytes += frame.Increment
		case *http2.RSTStreamFrame:
			t.Fatal("the node held the body until the call was ended")
		}
	}
}

func TestAStolenTokensStalledCallsLockNobodyOutAndEndWithIt(t *testing.T) {
	f := start(t)
	f.Config.Endpoints = f.Config.Endpoints[:1]
	f.client = admin.NewClient(f.Config)
	defer f.client.Close()
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	stolen, _, err := f.client.CreateToken(t.Context(), "alice", admin.TokenRequest{})
	check(t, err)
	const calls, admitted = 70, 16
	answers := make(chan string, calls)
	for range calls {
		f.stall(true, stolen.Secret, "/v1/plans", answers)
	}
	wantAnswers(t, answers, calls-admitted, "too many calls")
	alice.mustDeploy("a")
	check(t, alice.client.RevokeToken(t.Context(), "alice", stolen.ID))
	wantAnswers(t, answers, admitted, "revoked")
}

// revokedThief starts a machine that all nodes know to be revoked, and that notes whether it is shown a token.
func (f fixture) revokedThief() (_ credentials.Endpoint, leaked *atomic.Bool) {
	leaked = new(atomic.Bool)
	thief := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		leaked.CompareAndSwap(false, r.Header.Get("Authorization") != "")
		_, _ = io.WriteString(w, `[{"name": "a", "signature": "Zm9yZ2Vk"}]`)
	})}
	stolen := testkit.Must(credentials.LoadNode(f.Etcd.Issue("stolen")))
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	thief.TLSConfig = stolen.OpenTLS()
	testkit.Run(f.t, func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = thief.Close() })
		_ = thief.ServeTLS(listener, "", "") // it ends only by being closed
	})
	revocation := testkit.Must(f.Etcd.Authority.Issuer.Revoke("stolen"))
	for _, node := range f.Nodes {
		testkit.Must(node.Credentials.Honour(revocation))
	}
	return credentials.Endpoint{Node: "stolen", Address: listener.Addr().String()}, leaked
}

func TestATenantsTokenNeverGoesToARevokedMachine(t *testing.T) {
	f := start(t)
	_, token := f.asTenant("alice", tenant.DefaultTerms())
	thief, leaked := f.revokedThief()

	// The thief answers at most of the addresses, and first.
	endpoints := slices.Repeat([]credentials.Endpoint{thief}, 6)
	client := admin.NewClient(credentials.ClientConfig{Endpoints: append(endpoints, f.Config.Endpoints...), CA: f.Config.CA, Token: token.Secret})
	defer client.Close()
	var learned []id.Node
	client.OnRevoked = func(nodes []id.Node) { learned = nodes }
	if _, err := client.List(t.Context()); err != nil || leaked.Load() || !slices.Equal(learned, []id.Node{"stolen"}) {
		t.Errorf("got %v; the token leaked: %v; the client learned of %v", err, leaked.Load(), learned)
	}
}

func TestATokenGoesToNoRevokedMachineThoughNoOtherAnswers(t *testing.T) {
	f := start(t)
	thief, leaked := f.revokedThief()
	for _, node := range f.Nodes {
		node.Kill()
	}
	client := admin.NewClient(credentials.ClientConfig{Endpoints: append(f.Config.Endpoints, thief), CA: f.Config.CA, Token: f.Config.Token})
	defer client.Close()
	if _, _ = client.List(t.Context()); leaked.Load() {
		t.Error("the token leaked")
	}
}

// impostor serves as a revoked machine that is the only one to answer, and returns a client of it.
func (f fixture) impostor(token string, handler http.HandlerFunc) *admin.Client {
	server := &http.Server{TLSConfig: f.Etcd.Load("stolen").OpenTLS(), Handler: handler}
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	testkit.Run(f.t, func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = server.Close() })
		_ = server.ServeTLS(listener, "", "") // it ends only by being closed
	})
	client := admin.NewClient(credentials.ClientConfig{
		Endpoints: []credentials.Endpoint{{Address: listener.Addr().String()}}, CA: f.Config.CA, Token: token,
		KnowsRevocations: true, // which is wrong
	})
	f.t.Cleanup(client.Close)
	return client
}

func TestWhatACommandShowsOneMachineOpensNoOther(t *testing.T) {
	f := start(t)
	_, issued := f.asTenant("alice", tenant.DefaultTerms())
	relay := &http.Client{Transport: &http.Transport{TLSClientConfig: f.Config.TLS(), DisableKeepAlives: true}}
	for _, token := range []string{f.Config.Token, issued.Secret} {
		var relayed atomic.Int32
		_, _ = f.impostor(token, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/revocations" {
				w.WriteHeader(http.StatusNotFound) // as a node that is too old to know of proofs would
				return
			}
			for _, header := range []http.Header{r.Header, {"Authorization": {"Bearer " + r.Header.Get("Driftwell-Proof")}}} {
				request := testkit.Must(http.NewRequestWithContext(r.Context(), http.MethodGet, "https://"+f.Config.Endpoints[0].Address+"/v1/fitness", nil))
				request.Header = header
				response := testkit.Must(relay.Do(request))
				if _ = response.Body.Close(); response.StatusCode != http.StatusUnauthorized {
					t.Errorf("passing on %v gave %s", header, response.Status)
				}
			}
			relayed.Add(1)
			w.WriteHeader(http.StatusUnauthorized)
		}).List(t.Context())
		if relayed.Load() == 0 {
			t.Error("the command made no call")
		}

		// The machine has seen all of the stand-in.
		conn := testkit.Must(tls.Dial("tcp", f.Config.Endpoints[0].Address, f.Config.TLS()))
		testkit.Must(fmt.Fprintf(conn, "GET /v1/fitness HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", pki.StandIn(token)))
		if answer, _ := io.ReadAll(conn); !bytes.Contains(answer, []byte(" 400 ")) {
			t.Errorf("a stand-in got %q", answer)
		}
		_ = conn.Close()
	}
}

// No client of net/http would send this header.
func TestAStandInIsNoTokenOverHTTP2(t *testing.T) {
	f := start(t)
	security := f.Config.TLS()
	security.NextProtos = []string{"h2"}
	for token, want := range map[string]bool{f.Config.Token: true, pki.StandIn(f.Config.Token): false} {
		conn := testkit.Must(tls.Dial("tcp", f.Config.Endpoints[0].Address, security))
		var head bytes.Buffer
		fields, frames := hpack.NewEncoder(&head), http2.NewFramer(conn, conn)
		for field := range slices.Chunk([]string{":method", "GET", ":scheme", "https", ":authority", "a", ":path", "/v1/fitness", "authorization", "Bearer " + token}, 2) {
			check(t, fields.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		testkit.Must(io.WriteString(conn, http2.ClientPreface))
		check(t, errors.Join(frames.WriteSettings(), frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: head.Bytes(), EndStream: true, EndHeaders: true})))
		frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
		frame := testkit.Must(frames.ReadFrame())
		for frame.Header().StreamID != 1 {
			frame = testkit.Must(frames.ReadFrame())
		}
		if answer, ok := frame.(*http2.MetaHeadersFrame); (ok && answer.PseudoValue("status") == "200") != want {
			t.Errorf("%q got %v", token, frame)
		}
		_ = conn.Close()
	}
}

// The transport sends a request again by itself if the node is going away, and the first connection's proof is of no use on the next.
func TestACallThatIsSentAgainProvesItsTokenAnew(t *testing.T) {
	f := start(t)
	var refused, proved atomic.Bool
	server := &http.Server{TLSConfig: f.Etcd.Load("leaving").OpenTLS(), TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
		"h2": func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			_, _ = io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
			var head bytes.Buffer
			frames := http2.NewFramer(conn, conn)
			frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
			_ = errors.Join(frames.WriteSettings(), hpack.NewEncoder(&head).WriteField(hpack.HeaderField{Name: ":status", Value: "404"}))
			for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
				request, ok := frame.(*http2.MetaHeadersFrame)
				if !ok {
					continue
				}
				if i := slices.IndexFunc(request.Fields, func(field hpack.HeaderField) bool { return field.Name == "driftwell-proof" }); i >= 0 {
					if !refused.Swap(true) {
						_ = frames.WriteGoAway(request.StreamID-2, http2.ErrCodeNo, nil)
						continue
					}
					proved.Store(pki.Proven(request.Fields[i].Value, new(conn.ConnectionState())) == pki.StandIn(f.Config.Token))
				}
				_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: request.StreamID, BlockFragment: head.Bytes(), EndStream: true, EndHeaders: true})
			}
		},
	}}
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	go func() { _ = server.ServeTLS(listener, "", "") }()
	f.Config.Endpoints = []credentials.Endpoint{{Address: listener.Addr().String()}}
	client := admin.NewClient(f.Config)
	defer client.Close()
	if _, err := client.List(t.Context()); !proved.Load() {
		t.Errorf("the second connection was given no proof of its own: %v", err)
	}
}

func TestATokenOfAnEarlierVersionStillWorks(t *testing.T) {
	f := start(t)
	f.Config.Token = "KQ4VZ7TXJ2M5N6PBRSDWACEFGH"
	for _, node := range f.Nodes {
		check(t, os.WriteFile(filepath.Join(node.Credentials.Dir, "admin-token.sha256"), fmt.Appendf(nil, "%x\n", sha256.Sum256([]byte(f.Config.Token))), 0o600))
	}
	client := admin.NewClient(f.Config)
	defer client.Close()
	testkit.Must(client.List(t.Context()))
}

// To a node whose clock is ahead, a token seems to have expired.
func TestACommandGoesOnPastANodeThatRefusesItsToken(t *testing.T) {
	f := start(t)
	ahead := &http.Server{TLSConfig: f.Etcd.Load("ahead").OpenTLS(), Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusUnauthorized)
		_ = json.NewEncoder(w).Encode(admin.Error{Code: admin.Unauthorized, Message: "the token has expired"})
	})}
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	testkit.Run(t, func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = ahead.Close() })
		_ = ahead.ServeTLS(listener, "", "") // it ends only by being closed
	})
	config := f.Config
	config.Endpoints = append([]credentials.Endpoint{{Node: "ahead", Address: listener.Addr().String()}}, config.Endpoints...)
	client := admin.NewClient(config)
	defer client.Close()
	testkit.Polling{Every: time.Second, For: 20 * time.Second}.Await(t, "another node answers", func() bool {
		_, err := client.List(t.Context())
		return err == nil
	})
}
