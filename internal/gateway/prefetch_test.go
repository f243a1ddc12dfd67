package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// farWorld has a far primary and no readers. Each of its app's files says when it was made, and for whom.
type farWorld struct {
	*world
	t *testing.T
	// These are guarded by the world's lock. header has what the app adds, by path.
	version id.Version
	header  map[string][]string
	reads   map[string]int
}

func inFarWorld(t *testing.T, test func(*farWorld)) {
	testkit.Bubble(t, func(t *testing.T) {
		atLocalhost := func(cfg *Config) { cfg.Domain = "localhost" }
		w := &farWorld{world: newWorld(t, atLocalhost), t: t, version: 1, reads: map[string]int{}}
		text := "name: shop\nimage: shop.tar\nport: 80\nconsistency: session\n" +
			"reads: [GET /, {match: GET /exact, consistency: linearizable}]\nwrites: [GET /buy]\n"
		shop := testkit.Must(spec.Parse("shop.yaml", []byte(text)))
		w.svc.Spec, w.svc.Router, w.svc.Release, w.rtt["a"] = &shop, testkit.Must(shop.Router()), 1, ocean
		w.set("a", w.answer)
		test(w)
		w.rest()
	})
}

func (w *farWorld) answer(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reads[req.URI]++
	if req.Write {
		w.version++
	}
	a, err := primaryAt("a", w.version)(ctx, req)
	fields := []string{"Content-Type", "text/css", "Last-Modified", "Mon, 01 Jan 2001 00:00:00 GMT"}
	if own := w.header[req.URI]; own != nil {
		fields = own
	}
	flags := a.Header
	a.Header = request("GET", "/", "", fields...).Header
	if exchange.NoStreams.In(flags) {
		exchange.NoStreams.Set(a.Header)
	}
	a.Body = exchange.NewBody(fmt.Append(nil, w.version, " ", req.URI, " ", req.Header.Get("Cookie")))
	return a, err
}

// rest lets all visits and prefetches end.
func (w *farWorld) rest() {
	time.Sleep(prefetchLife + time.Second)
	synctest.Wait()
}

func (w *farWorld) readsOf(path string) (count int) {
	w.locked(func() { count = w.reads[path] })
	return count
}

// A surfer is a browser with a login. It checks each response against what it had seen when it sent the request.
type surfer struct {
	*farWorld
	lock    sync.Mutex
	cookies map[string]string
	seen    id.Version
}

func (w *farWorld) newSurfer(user string) *surfer {
	s := &surfer{farWorld: w, cookies: map[string]string{"user": user}}
	s.send("GET", "/", "document")
	s.send("GET", "/", "document")
	return s
}

func (s *surfer) send(method, path, dest string) {
	s.lock.Lock()
	var pairs []string
	for name, value := range s.cookies {
		pairs = append(pairs, name+"="+value)
	}
	user, seen := s.cookies["user"], s.seen
	s.lock.Unlock()
	r := request(method, path, "",
		"Cookie", strings.Join(pairs, "; "), "Sec-Fetch-Site", "same-origin", "Sec-Fetch-Dest", dest)
	r.Host = "shop.localhost"
	response := s.do(r)

	var version id.Version
	var gotPath, gotUser string
	body := bodyOf(response)
	if _, err := fmt.Sscan(body, &version, &gotPath, &gotUser); err != nil || version < seen {
		s.t.Errorf("%s is %q after version %d", path, body, seen)
	} else if gotPath != path || gotUser != "user="+user {
		s.t.Errorf("%s's %s is %q", user, path, body)
	}
	s.lock.Lock()
	defer s.lock.Unlock()
	s.seen = max(s.seen, version)
	for _, c := range response.Cookies() {
		s.cookies[c.Name] = c.Value
		if c.MaxAge < 0 {
			delete(s.cookies, c.Name)
		}
	}
}

// load asks for files one after another, and returns how many round trips that took.
func (s *surfer) load(paths ...string) int {
	began := time.Now()
	for _, path := range paths {
		s.send("GET", path, "style")
	}
	return int(time.Since(began) / ocean)
}

// teach has two browsers load the files.
func (w *farWorld) teach(paths ...string) {
	for _, user := range []string{"ada", "eve"} {
		w.newSurfer(user).load(paths...)
		w.rest()
	}
}

var sheets = []string{"/a.css", "/b.css", "/c.css", "/d.css"}

func TestAPagesFilesTakeOneTripAndRunOnceEach(t *testing.T) {
	inFarWorld(t, func(w *farWorld) {
		w.teach(sheets...)
		bob := w.newSurfer("bob")
		bob.send("POST", "/note", "document")
		if trips := bob.load(sheets...); trips != 1 {
			t.Errorf("they took %d trips", trips)
		}
		w.rest()
		for _, path := range sheets {
			if w.readsOf(path) != 3 {
				t.Errorf("the app got %s %d times", path, w.readsOf(path))
			}
		}
	})
}

func TestOnlyWhatTheAppCallsAFileIsFetchedUnasked(t *testing.T) {
	const date = "Mon, 01 Jan 2001 00:00:00 GMT"
	for path, header := range map[string][]string{
		"/captcha":  {"Content-Type", "image/png", "Etag", `"1"`},
		"/pixel":    {"Content-Type", "image/gif", "Last-Modified", date, "Cache-Control", "no-store"},
		"/greeting": {"Content-Type", "image/gif", "Last-Modified", date, "Set-Cookie", "met=; Max-Age=0"},
		"/logout":   {"Content-Type", "text/html", "Last-Modified", date},
		"/avatar":   {"Content-Type", "image/png", "Cache-Control", "private, max-age=60"},
		"/buy":      nil,
		"/exact":    nil,
	} {
		inFarWorld(t, func(w *farWorld) {
			w.header = map[string][]string{path: header}
			w.teach("/a.css", path)
			w.newSurfer("bob").load("/a.css")
			w.rest()
			if w.readsOf(path) != 2 {
				t.Errorf("the app got %s from a browser that never asked for it", path)
			}
		})
	}
}

func TestOneBrowsersFileIsFetchedForNoOther(t *testing.T) {
	inFarWorld(t, func(w *farWorld) {
		ada := w.newSurfer("ada")
		ada.load("/a.css", "/ada.png")
		w.rest()
		if trips := ada.load("/a.css", "/ada.png"); trips != 1 {
			t.Errorf("her own took %d trips", trips)
		}
		w.newSurfer("bob").load("/a.css")
		w.rest()
		if w.readsOf("/ada.png") != 2 {
			t.Error("it was asked for with another's cookies")
		}
	})
}

func TestWrongGuessesCostTheAppLittle(t *testing.T) {
	inFarWorld(t, func(w *farWorld) {
		var many []string
		for i := range maxVisitFiles {
			many = append(many, fmt.Sprint("/", i, ".css"))
		}
		var surfers []*surfer
		for i := range 20 {
			surfers = append(surfers, w.newSurfer(fmt.Sprint("user", i)))
		}
		w.teach(many...)
		w.path()
		for _, s := range surfers {
			s.load(many[0])
		}
		w.rest()
		if reads := len(strings.Fields(w.path())); reads < maxCredit || reads > maxCredit+50 {
			t.Errorf("%d requests led to %d reads", len(surfers), reads)
		}
		surfers[0].load(many[0])
		if w.path() != "a" || len(w.prefetcher.held) > 0 {
			t.Error("files that nobody wanted are still fetched")
		}
	})
}

// Browsers write, and change their logins without a write, while their pages load.
func TestNoPrefetchedFileIsAnothersOrTooOld(t *testing.T) {
	saved := 0
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inFarWorld(t, func(w *farWorld) {
				var all sync.WaitGroup
				for i := range uint64(3) {
					s, random := w.newSurfer(fmt.Sprint("user", i)), rand.New(rand.NewPCG(seed, i))
					all.Go(func() {
						for step := range 100 {
							switch n := random.IntN(20); {
							case n == 0:
								s.send("POST", "/note", "document")
							case n == 1:
								s.cookies["user"] = fmt.Sprint("user", random.IntN(3))
							case n < 5:
								time.Sleep(time.Duration(random.Int64N(int64(2 * prefetchLife))))
							case s.load(sheets[step%len(sheets)]) == 0:
								w.locked(func() { saved++ })
							}
						}
					})
				}
				all.Wait()
			})
		})
	}
	if saved < 1000 {
		t.Errorf("only %d files took no trip", saved)
	}
}
