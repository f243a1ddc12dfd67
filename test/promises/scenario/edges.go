package scenario

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	keysLast       = Promise{"a retry gets its answer until the end of the key's life", 27}
	answerLooksCut = Promise{"an answer that the app gives up does not look whole, nor does its replay", 75}
	newerCookie    = Promise{"a slow answer's cookie does not set a session back", 21}
	hostMoves      = Promise{"once both deploys have succeeded, a host reaches its new service or none", 22}
	exportIsWhole  = Promise{"an export holds no part of a write", 62}
	queueRefuses   = Promise{"a full queue refuses", 86}
	queueLeaves    = Promise{"a node that holds queued writes can be drained", 85}
)

// edgeScenarios each take one promise to its stated end.
func edgeScenarios() []Scenario {
	plain := Service{F: 1, Level: record.Linearizable}
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	brief := Service{F: 1, Level: record.Linearizable, KeyLife: 40 * time.Second}
	small := Service{F: 1, Level: record.Linearizable, More: map[string]any{"resources": map[string]string{"disk": "64MiB"}}}
	meddled, unrouted := live, live
	meddled.EmptyFiles, meddled.MayLoseReaders = []string{"spare"}, true
	unrouted.More = map[string]any{"writes": []string{"GET /socket"}}
	hosted := live
	hosted.More = map[string]any{"hosts": []string{"shop.example"}}
	return []Scenario{
		{Name: "key-life", About: "writes are sent again until their keys are about to lapse, through failovers, moves and a blackout", Nodes: 3, Service: brief, Play: keyLife},
		{Name: "broken-answers", About: "the app gives up answers of each framing, to reads, to writes and over HTTP/1.0", Nodes: 3, Service: plain, Play: brokenAnswers},
		{Name: "slow-cookie", About: "a browser's slow read ends after its write, and it then reads at a copy that is cut off", Nodes: 3, Service: live, Play: slowCookie},
		{Name: "meddling-means", About: "reads change a file in each way but by writing, at each kind of reader", Nodes: 3, Service: meddled, Play: meddlingMeans},
		{Name: "new-route", About: "a read becomes a write, while gateways cannot reach the catalog", Nodes: 4, Service: unrouted, Play: newRoute},
		{Name: "host-moved", About: "a host goes to another service, while a gateway cannot reach the catalog and a copy is cut off", Nodes: 5, Service: hosted, Play: hostMoved},
		{Name: "busy-export", About: "exports and backups while slow writes overlap, so that one is always running", Nodes: 3, Service: plain, Play: busyExport},
		{Name: "queue-full", About: "the queue fills while the service is down, and then a holder is lost", Nodes: 5, Service: small, Play: queueFull},
		{Name: "queue-drain", About: "a holder is drained while the service is down, and is then lost together with the other", Nodes: 6, Service: plain, Play: queueDrain},
	}
}

// keyLife leaves its retries out of the record. One that ran would still be in the log.
func keyLife(s *Stage) {
	s.Murmur()
	s.Play(12, 500*ms, func(ctx context.Context, c *load.Client) {
		r, end := c.NewRequest(chain.Order{}), time.Now().Add(s.Service.KeyLife-2*time.Second)
		if !c.Write(r).Saved() {
			return
		}
		for ; ctx.Err() == nil && time.Until(end) > load.Impatient; time.Sleep(500 * ms) {
			a := c.Resend(r)
			s.Claim(keysLast, a.Replayed || a.Status == 0 || a.Status > 500, "(%v), %v before its end", a, time.Until(end))
		}
	})
	s.Wait(4 * time.Second)
	for _, strike := range []func(){
		func() { s.Strike("power-off", s.Primary()) },
		func() { s.MoveCalmly(s.Members().Voters("backup")[0]) },
		func() { s.Strike("power-off", s.Names()...) },
		func() { s.Must(s.Deploy()) },
	} {
		strike()
		s.Recover()
		s.Wait(7 * time.Second)
	}
}

func brokenAnswers(s *Stage) {
	s.Murmur()
	s.begin("the app fails", nil, func() {})
	var wg sync.WaitGroup
	try := func(node, method, path, version string) {
		key := method + path + node + version
		for range 2 {
			conn := s.dial(node, fmt.Sprintf("%s %s HTTP/%s\r\nHost: %s\r\nIdempotency-Key: %s\r\nContent-Length: 0\r\n\r\n", method, path, version, serviceName, key))
			_ = conn.SetDeadline(time.Now().Add(load.Patient))
			var body strings.Builder
			err := <-drain(conn, &body)
			s.Claim(answerLooksCut, err != nil || !strings.HasPrefix(body.String(), "x"), "%s %s over HTTP/%s at %s", method, path, version, node)
			_ = conn.Close()
		}
	}
	for _, node := range []string{"a-1", "b-1"} {
		for _, method := range []string{"GET", "POST"} {
			for _, path := range []string{"/broken/length", "/broken/chunks", "/broken/length?pause=1500ms", "/broken/chunks?pause=1500ms"} {
				wg.Go(func() { try(node, method, path, "1.1") })
				wg.Go(func() { try(node, method, path, "1.0") })
			}
		}
	}
	wg.Wait()
	for _, path := range []string{"/broken/death", "/broken/death?pause=1500ms"} {
		for _, version := range []string{"1.1", "1.0"} {
			try("b-1", "POST", path, version)
			s.Recover()
		}
	}
}

func slowCookie(s *Stage) {
	s.Murmur()
	status := s.Members()
	primary, backup := status.Primary.Node, status.Voters("backup")[0]
	jar, _ := cookiejar.New(nil)
	site := &url.URL{Scheme: "http", Host: serviceName, Path: "/"}
	// browse makes a read that is not recorded, and returns the length of the log that it shows, or -1.
	browse := func(node, path string) int {
		req, _ := http.NewRequest("GET", s.Node(node).Gateway+path, nil)
		req.Host = serviceName
		for _, cookie := range jar.Cookies(site) {
			req.AddCookie(cookie)
		}
		resp, err := (&http.Client{Timeout: 3 * time.Second}).Do(req)
		if err != nil {
			return -1
		}
		defer resp.Body.Close()
		jar.SetCookies(site, resp.Cookies())
		body, _ := io.ReadAll(resp.Body)
		length := -1
		_, _ = fmt.Sscanf(string(body), `{"Length":%d`, &length)
		return length
	}
	browse(backup, "/read/session")
	s.Isolate([]string{backup})
	slow := make(chan int)
	go func() { slow <- browse(backup, "/read/session?pause=800ms") }()
	s.Wait(100 * ms)
	s.GoesOn(backup)
	newer, older := browse(primary, "/read/linearizable"), <-slow
	if older < 0 || newer <= older {
		s.Must(fmt.Errorf("the slow read showed %d, and the quick one %d", older, newer))
	}
	last := browse(backup, "/read/session")
	s.Claim(newerCookie, last < 0 || last >= newer, "it was shown %d after %d", last, newer)
}

func meddlingMeans(s *Stage) {
	s.Murmur()
	means := []string{"chmod", "times", "xattr", "truncate", "allocate", "copy", "empty", "link", "symlink", "mkdir", "fifo", "remove"}
	for i, how := range means {
		s.Service.Readers = []string{"live", "snapshot"}[(i+int(s.setting.Seed))%2]
		s.Must(s.Deploy())
		s.ReadersAnswer()
		backup := s.Members().Voters("backup")
		a := s.askOf(serviceName, "GET", "/meddle/"+how, "", backup...)
		s.Logf("%s: (%v) %s", how, a, a.Body)
		s.Claim(ownChange, a.Status != 200 || a.ServedBy == a.Primary, "%s, at a %s reader: (%v)", how, s.Service.Readers, a)
	}
}

func newRoute(s *Stage) {
	s.Murmur()
	s.Wait(2 * time.Second)
	deaf := s.Others(s.Primary())
	s.Cut(deaf, []string{cluster.Catalog})
	s.Service.More = nil
	_ = s.deploy(false, "--trust", s.Others(deaf...)[0]) // It may say that some have not heard.
	if status := s.Members(); status.Release != 2 {
		s.Must(fmt.Errorf("status: %+v", status))
	}
	for _, node := range deaf {
		s.Play(2, 100*ms, func(_ context.Context, c *load.Client) {
			r := c.NewRequest(chain.Order{})
			r.Method, r.Path = "GET", "/order"
			c.Write(r)
			c.Write(r)
		}, node)
	}
	s.Wait(3 * time.Second)
	s.Strike("power-off", s.Primary())
	s.Wait(3 * time.Second)
}

func hostMoved(s *Stage) {
	const host = "shop.example"
	s.rest()
	backup := s.Members().Voters("backup")[:1]
	s.Service.More = map[string]any{"hosts": []string{"old.example"}}
	s.bind(func() {
		s.Cut([]string{"d-1"}, []string{cluster.Catalog})
		s.cutOff(backup...)
	}, backup, func() error {
		if err := s.Deploy(); err != nil {
			return err
		}
		return s.Operate("deploy", s.specFile(map[string]any{"name": "heir", "hosts": []string{host}}), "--primary", "a")
	}, func() {
		for _, node := range append(backup, "d-1") {
			a := s.askOf(host, "GET", "/read/eventual", "", node)
			s.Claim(hostMoves, !a.FromApp() || strings.Contains(a.Body, chain.Origin), "(%v) is from the service that gave the host up", a)
		}
	})
	s.Heal()
	s.resume()
}

func busyExport(s *Stage) {
	s.Play(4, ms, load.Patiently(load.Writer(record.Linearizable, chain.Order{PauseMillis: 150})))
	s.Wait(time.Second)
	for i := range 2 {
		dir := s.path(fmt.Sprint("busy-", i))
		s.Must(s.Operate("export", serviceName, dir))
		head, _ := os.ReadFile(filepath.Join(dir, "head"))
		log, _ := os.ReadFile(filepath.Join(dir, "log"))
		length := len(log) / chain.EntrySize
		s.Claim(exportIsWhole, strings.HasPrefix(string(head), fmt.Sprint(length, " ")), "its log has %d entries, and its head is %q", length, head)
		s.Must(os.RemoveAll(dir))
	}
	err := s.Backup()
	s.Claim(restores, err == nil, "%v", err)
	s.Play(4, 10*ms, load.Reader(record.Linearizable))
	s.Wait(2 * time.Second)
}

// queueWhileDown stops the service, and has a client of the holders make queued writes for as long as next gives one.
func (s *Stage) queueWhileDown(next func(last *record.Attempt) (chain.Order, bool)) {
	s.rest()
	s.Strike("power-off", s.Members().Voters()...)
	s.Wait(2 * time.Second)
	c := s.NewClient(holders[0])
	c.Patience = load.Patient
	for last := new(record.Attempt); ; {
		order, more := next(last)
		if !more {
			return
		}
		r := c.NewRequest(order)
		r.Path = "/queue/always"
		last = c.Write(r)
	}
}

func queueFull(s *Stage) {
	order, sent := chain.Order{Padding: strings.Repeat("x", 2<<20)}, 0
	s.queueWhileDown(func(last *record.Attempt) (chain.Order, bool) {
		sent++
		if sent > 100 || last.Code == "full" {
			s.Claim(queueRefuses, last.Code == "full" && sent > 10, "write %d got (%v)", sent, last)
			return order, false
		}
		return order, true
	})
	s.Strike("wipe", holders[0])
	s.Recover()
	s.resume()
	s.Await(everythingEnds, recoveryBound, s.readQueue)
	s.claimDelivered(0)
}

func queueDrain(s *Stage) {
	sent := 0
	s.queueWhileDown(func(last *record.Attempt) (chain.Order, bool) {
		s.Claim(holdersAccept, sent == 0 || last.Queued, "(%v)", last)
		sent++
		return chain.Order{}, sent <= 50
	})
	if s.Await(queueLeaves, recoveryBound, func() error { return s.Operate("node", "drain", holders[0]) }) {
		s.Strike("wipe", holders...)
	}
	s.Heal()
	s.Must(s.Poll(recoveryBound, func() error { return s.Operate("node", "drain", "--undo", holders[0]) }))
	s.Recover()
	s.resume()
	s.Await(everythingEnds, recoveryBound, s.readQueue)
	s.claimDelivered(0)
}
