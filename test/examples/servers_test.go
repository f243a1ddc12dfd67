//go:build examples

package examples_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// servers has the command of each in test/apps/servers.
var servers = map[string]string{
	"python":   "exec python3 /srv/app.py",
	"gunicorn": "exec gunicorn --chdir /srv --bind :8080 --workers 2 --threads 32 app:wsgi",
	"node":     "exec node /srv/app.js",
	"php":      "exec php -q -S 0.0.0.0:8080 /srv/app.php",
	"nginx":    "gunicorn --chdir /srv --bind 127.0.0.1:8000 --threads 64 app:wsgi & exec nginx -c /srv/nginx.conf",
}

// visitKinds are what clients ask of those servers, by [visitors.visit].
var visitKinds = []string{"get", "head", "204", "unread body", "unread form", "large unread body", "events", "head of events", "hang-up", "order", "streamed order"}

// With the default spec, each client gets its own answer or an error that says so, whatever the others do.
func TestOrdinaryServersGiveEachClientItsOwnAnswer(t *testing.T) {
	for name, command := range servers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			image := testkit.Must(images.Servers(t.Context()))
			c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
			s := c.Deploy(rig.Spec{
				"name": "servers", "image": image, "command": []string{"sh", "-c", command}, "port": 8080, "state": "/data", "health": "/orders",
				"reads": []any{"GET /"}, "placement": "manual", "limits": rig.Spec{"request_timeout": "6s"},
			}, "--primary", "london")
			v := &visitors{t: t, gateways: []string{c.Gateway("paris-1"), c.Gateway("rome-1"), c.Gateway("london-1")}, whole: map[string]int{}}
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer func() { stop(); running.Wait() }()
			seed := rand.Uint64()
			t.Log("seed", seed)
			for number := range uint64(12) {
				running.Go(func() { v.run(ctx, fmt.Sprint("user-", number), rand.New(rand.NewPCG(seed, number))) })
			}

			restart := func() { faults.SignalApps(c, s.Primary(), syscall.SIGKILL) }
			failOver := func() {
				primary := s.Primary()
				c.Must(c.Kill(t.Context(), primary))
				c.Must(c.Start(t.Context(), primary))
				s.AwaitRedundant()
			}
			moveTo := func(site string) func() { return func() { c.Run("move", s.Name, "--primary", site) } }
			for _, upset := range []func(){restart, moveTo("paris"), restart, moveTo("london"), failOver} {
				v.awaitEveryKind(c)
				upset()
			}
			v.awaitEveryKind(c)
			stop()
			running.Wait()
			v.checkOrders(s.Expect("200", "rome-1", "GET /orders", "").Body)
		})
	}
}

// visitors are the clients of one server.
type visitors struct {
	t        *testing.T
	gateways []string

	mu sync.Mutex
	// whole counts the answers of each kind since the last upset.
	whole         map[string]int
	answers, lost int
	// saved has the orders that were answered, and refused those that got 503.
	saved, refused []string
}

func (v *visitors) run(ctx context.Context, user string, random *rand.Rand) {
	for i := 0; notify.Sleep(ctx, time.Duration(random.IntN(10))*time.Millisecond); i++ {
		kind, name := visitKinds[random.IntN(len(visitKinds))], fmt.Sprint(user, "-", i)
		if random.IntN(4) > 0 { // Only on a connection that has been in use for a while would the kernel delay a stray body.
			kind = "get"
		}
		whole := v.visit(ctx, v.gateways[random.IntN(len(v.gateways))], kind, user, name)
		v.mu.Lock()
		if !whole {
			v.lost++
		} else {
			v.whole[kind], v.answers = v.whole[kind]+1, v.answers+1
			if strings.HasSuffix(kind, "order") {
				v.saved = append(v.saved, name)
			}
		}
		v.mu.Unlock()
	}
}

// visitors' connections are not used again, since net/http may resend a request on one that is.
var visitorClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: rig.Patience}

// visit makes one request, checks whatever comes back against it, and reports whether that was all of the app's answer.
func (v *visitors) visit(ctx context.Context, gateway, kind, user, name string) (whole bool) {
	// A server that takes this for the next request makes an order that nobody has sent.
	hidden := "POST /order?name=hidden HTTP/1.1\r\nHost: servers\r\nContent-Length: 0\r\n\r\npassword=" + name
	events := func(count int) (text string) {
		for i := range count {
			text += fmt.Sprintln(name, i)
		}
		return text + "end\n"
	}
	method, target, body, status, want := http.MethodGet, "/who?", "", http.StatusOK, name+" of "+user
	switch kind {
	case "head":
		method, want = http.MethodHead, ""
	case "204":
		method, target, status, want = http.MethodDelete, "/item?", http.StatusNoContent, ""
	case "unread body":
		method, body = http.MethodPost, hidden
	case "unread form":
		method, body = http.MethodPost, "password="+name
	case "large unread body":
		method, body = http.MethodPost, strings.Repeat("password="+name+"&", 5000)
	case "events":
		target, want = "/events?count=6&", events(6)
	case "head of events":
		method, target, want = http.MethodHead, "/events?count=6&", ""
	case "hang-up":
		target, want = "/events?count=20&", events(20)
	case "order":
		method, target, body, want = http.MethodPost, "/order?wait=50&", name, "working\nsaved "+name
	case "streamed order":
		method, target, body, want = http.MethodPost, "/order?wait=1500&", name, "working\nsaved "+name
	}
	req := testkit.Must(http.NewRequestWithContext(ctx, method, gateway+target+"name="+name, strings.NewReader(body)))
	req.Host = "servers"
	req.Header.Set("Authorization", user)
	answer, err := visitorClient.Do(req)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	if code := answer.Header.Get("Driftwell-Error"); code != "" {
		v.t.Logf("%s, %s: %s", name, kind, code)
		v.mu.Lock()
		if answer.StatusCode == http.StatusServiceUnavailable {
			v.refused = append(v.refused, name)
		}
		v.mu.Unlock()
		return false
	}
	source := io.Reader(answer.Body)
	if kind == "hang-up" {
		source, want = io.LimitReader(source, int64(len(name))), name
	}
	got, err := io.ReadAll(source)
	if answer.StatusCode != status || !strings.HasPrefix(want, string(got)) || err == nil && string(got) != want {
		v.t.Errorf("%s, %s: got %d %.200q and the error %v, want %d %q", name, kind, answer.StatusCode, got, err, status, want)
	}
	return err == nil
}

// awaitEveryKind returns once several more requests of each kind have been answered.
func (v *visitors) awaitEveryKind(c *rig.Cluster) {
	v.mu.Lock()
	clear(v.whole)
	v.mu.Unlock()
	c.Eventually("every kind of request is answered", func() error {
		v.mu.Lock()
		defer v.mu.Unlock()
		for _, kind := range visitKinds {
			if v.whole[kind] < 10 {
				return fmt.Errorf("the counts are %v", v.whole)
			}
		}
		return nil
	})
}

func (v *visitors) checkOrders(state string) {
	v.t.Logf("%d requests were answered, and %d were not", v.answers, v.lost)
	counts := map[string]int{}
	for name := range strings.FieldsSeq(state) {
		counts[name]++
		if counts[name] > 1 || name == "hidden" {
			v.t.Errorf("the order %q is in the state %d times", name, counts[name])
		}
	}
	for _, name := range v.saved {
		if counts[name] == 0 {
			v.t.Errorf("the order %s was answered, and is lost", name)
		}
	}
	for _, name := range v.refused {
		if counts[name] > 0 {
			v.t.Errorf("the order %s was refused, and ran", name)
		}
	}
}
