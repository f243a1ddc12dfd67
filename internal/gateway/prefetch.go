package gateway

// When a browser asks a far primary for one of a page's files, the gateway asks at once for those that will follow.
// Nothing is shared and nothing is inferred. A response goes to one request, which is the same in every field as the
// one that the app answered, and whose token covers no more than had committed before that one was sent.
// See journal/pages-from-afar.md.

import (
	"context"
	"crypto/sha256"
	"hash/maphash"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway/cache"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// prefetchLife is how long a response waits for its request.
	prefetchLife = 5 * time.Second
	// maxFileRequestBytes bounds what is remembered of a request, as [exchange.HeadMemoryBytes] counts it.
	maxFileRequestBytes = 6 << 10
)

// fileFields are those of a browser's request that depend on the file. The rest depend on the browser and its page.
var fileFields = []string{
	"Accept", "If-Modified-Since", "If-None-Match", "Origin", "Priority",
	"Sec-Fetch-Dest", "Sec-Fetch-Mode", "Sec-Purpose",
}

type requestDigest [sha256.Size]byte

// prefetcher is that of all services. The zero value is ready, and safe for concurrent use.
type prefetcher struct {
	mu      sync.Mutex
	sequels sequels
	held    map[requestDigest]*prefetch
}

// A prefetch is a read that no client has made yet. Whoever removes it from the prefetcher must close its answer.
type prefetch struct {
	filling
	cost   float64
	expiry *time.Timer
	cancel context.CancelFunc
	// answer may be used once done is closed. It is nil after a problem.
	done   chan struct{}
	answer *exchange.Answer
}

func (p *prefetch) discard() {
	p.cancel()
	<-p.done
	p.answer.Close()
}

// A fileRequest is a browser's, for a part of a page of the service's own.
type fileRequest struct {
	*clientRequest
	req          *exchange.Request
	browser, key uint64
}

// asFileRequest returns false unless the request is of a kind that browsers themselves make before they are sure to
// need it, and the service has only a far primary to answer it.
func (v *clientRequest) asFileRequest(req *exchange.Request) (f fileRequest, ok bool) {
	jar := &v.session.jar
	if !jar.fromHome || jar.name == "" || req.Write || v.isStatic || !cache.IsPlainGet(v.r) {
		return f, false
	}
	// A page's hints of what it will need have an empty destination, as its scripts' own calls do.
	dest := req.Header.Get("Sec-Fetch-Dest")
	isHint := dest == "empty" && req.Header.Get("Sec-Purpose") == "prefetch"
	isPart := isHint || slices.Contains([]string{"script", "style", "image", "font"}, dest)
	if !isPart || v.svc.Spec.ReaderKind() != spec.ReadersNone || cache.MaySteer(req.Header) {
		return f, false
	}
	if need := v.svc.need(v.svc.Router.Route(v.r), 0); need.Linearizable || need.MaxStaleness > 0 {
		return f, false
	}
	type file struct {
		id.Service
		cache.Scope
		uri, dest, validators string
	}
	type browser struct {
		id.Service
		jar string
	}
	validators := req.Header.Get("If-None-Match") + "\n" + req.Header.Get("If-Modified-Since")
	key := file{v.svc.ID, v.cacheScope(), req.URI, dest, validators}
	f = fileRequest{v, req, maphash.Comparable(burstSeed, browser{v.svc.ID, jar.name}), maphash.Comparable(burstSeed, key)}
	return f, v.cfg.Peers.RTT(v.state.route.primaryNode()) >= farPrimary
}

// digestOf stands for all that the app is told, but for a hint of urgency that browsers change as a page loads.
func (v *clientRequest) digestOf(req *exchange.Request) requestDigest {
	var w wire.Writer
	for _, text := range []string{v.svc.ID.String(), v.svc.Router.Digest(), req.Host, req.URI} {
		w.Text(text)
	}
	for _, name := range slices.Sorted(maps.Keys(req.Header)) {
		if name != "Priority" && !strings.HasPrefix(name, "Driftwell-") {
			w.Text(name)
			w.Text(strings.Join(req.Header[name], "\n"))
		}
	}
	return sha256.Sum256(w)
}

// runOrCollect runs a delivery, unless its response has been fetched already. It then changes f to that one's.
func (v *clientRequest) runOrCollect(d *delivery, f *filling, mayKeep bool) (a *exchange.Answer, p *problem) {
	if !mayKeep {
		return d.run(v.r.Context())
	}
	file, ok := v.asFileRequest(d.req)
	if !ok {
		return d.run(v.r.Context())
	}
	ready := file.claim()
	file.prefetchSequels()
	if ready != nil {
		stop := context.AfterFunc(v.r.Context(), ready.cancel)
		<-ready.done
		stop()
		a = ready.answer
	}
	if a != nil {
		*f, d.shown = ready.filling, a.Version
	} else {
		a, p = d.run(v.r.Context())
	}
	if a != nil {
		file.learn(a)
	}
	return a, p
}

// claim returns the prefetch that may answer the request, or nil.
func (f fileRequest) claim() *prefetch {
	all, digest := f.state.prefetcher, f.digestOf(f.req)
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.held[digest]
	if p == nil {
		return nil
	}
	delete(all.held, digest)
	p.expiry.Stop()
	isNewEnough := f.req.Need.MetBy(p.Committed, consistency.Unconfirmed) && f.session.token.IsWithin(f.svc.Release)
	if !isNewEnough || p.Scope != f.cacheScope() {
		go p.discard()
		return nil
	}
	f.state.credit.refund(p.cost)
	return p
}

// prefetchSequels begins the reads that are likely to follow this one.
func (f fileRequest) prefetchSequels() {
	// The response to a browser's second request proves its cookies, so its next ones need not be linearizable.
	mayUseThem := !f.req.Need.Linearizable || !f.session.jar.isProven && f.session.streamMark == 0
	if !mayUseThem || !f.state.route.hasWorkingPrimary() || f.state.primaryReads.hasRefusedWithin(reportedFor) {
		return
	}
	all, now, seen := f.state.prefetcher, f.cfg.Clock(), f.session.token.Version
	all.mu.Lock()
	guesses := all.sequels.guess(now, f.browser, f.key, seen)
	all.mu.Unlock()
	for _, g := range guesses {
		req := *f.req
		req.URI, req.Header, req.Need = g.uri, f.req.Header.Clone(), consistency.Need{MinVersion: seen}
		for _, name := range append(fileFields, string(exchange.AsksForStreams), string(exchange.SkipsReader)) {
			delete(req.Header, name)
		}
		maps.Copy(req.Header, g.header.Clone())
		if f.findCached(f.svc.cacheKey(req.Host, req.URI), &req, now) == nil && !f.begin(g, &req) {
			return
		}
	}
}

// begin returns false if the service has no credit left. The read's goroutine ends within prefetchLife, or with the
// client that claims it.
func (f fileRequest) begin(g guess, req *exchange.Request) bool {
	all, digest := f.state.prefetcher, f.digestOf(req)
	p := &prefetch{filling: f.fillingAt(f.svc.cacheKey(req.Host, req.URI), req), cost: g.cost(), done: make(chan struct{})}
	d := newDelivery(f.cfg, f.isolation, f.svc, f.state, req)

	all.mu.Lock()
	defer all.mu.Unlock()
	if !f.state.credit.take(f.cfg.Clock(), p.cost) {
		return false
	}
	if old := all.held[digest]; old != nil {
		old.expiry.Stop()
		go old.discard()
	} else if all.held == nil {
		all.held = map[requestDigest]*prefetch{}
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.cancel, p.expiry = cancel, time.AfterFunc(prefetchLife, func() { all.expire(digest, p, g.key) })
	all.held[digest] = p
	go func() {
		defer close(p.done)
		defer cancel()
		a, _ := d.run(ctx) // After a problem, the client's own request is sent.
		if a != nil && a.Stream == nil && a.Version >= p.Committed {
			p.answer = a
		} else {
			a.Close()
		}
	}()
	return true
}

func (all *prefetcher) expire(digest requestDigest, p *prefetch, file uint64) {
	all.mu.Lock()
	isUnclaimed := all.held[digest] == p
	if isUnclaimed {
		delete(all.held, digest)
		all.sequels.withdraw(file)
	}
	all.mu.Unlock()
	if isUnclaimed {
		p.discard()
	}
}

// learn notes the response that the browser gets.
func (f fileRequest) learn(a *exchange.Answer) {
	file := pageFile{uri: strings.Clone(f.req.URI), header: http.Header{}, bytes: a.Body.Len()}
	file.isPrivate = cache.TermsOf(a.Header).Private
	keep := func(name string) {
		if value := f.req.Header.Get(name); value != "" {
			file.header.Set(name, strings.Clone(value))
		}
	}
	for _, name := range fileFields {
		keep(name)
	}
	// A page's address is its visitor's own affair. That of a style sheet or a script is the same for all.
	if referrer, _, _ := strings.Cut(f.req.Header.Get("Referer"), "?"); isScriptOrStyle(referrer) {
		keep("Referer")
	}
	all, isShort := f.state.prefetcher, exchange.HeadMemoryBytes(file.header, len(file.uri)) <= maxFileRequestBytes
	all.mu.Lock()
	defer all.mu.Unlock()
	if isShort && isPagesFile(a) {
		all.sequels.learn(f.cfg.Clock(), f.browser, f.key, file)
	} else {
		all.sequels.withdraw(f.key)
	}
}

func isScriptOrStyle(url string) bool {
	return strings.HasSuffix(url, ".css") || strings.HasSuffix(url, ".js") || strings.HasSuffix(url, ".mjs")
}

// isPagesFile reports whether the app itself says that a response may be kept, so that it cannot count on being asked.
// Any client can claim to want an image, so the app must also say that it is one, or a script, style sheet or font.
func isPagesFile(a *exchange.Answer) bool {
	control := strings.ToLower(strings.Join(a.Header["Cache-Control"], ","))
	isDated := a.Header["Last-Modified"] != nil || cache.TermsOf(a.Header).Lifetime > 0
	isBuffered := a.Stream == nil && !a.Body.IsPassing() && a.Body.Len() <= cache.MaxBodyBytes
	if !isBuffered || a.Header["Set-Cookie"] != nil || strings.Contains(control, "no-store") {
		return false
	}
	kind := strings.ToLower(a.Header.Get("Content-Type"))
	hasWord := func(word string) bool { return strings.Contains(kind, word) }
	isPart := slices.ContainsFunc([]string{"javascript", "text/css", "image/", "font"}, hasWord)
	return isDated && (a.Status == http.StatusOK && isPart || a.Status == http.StatusNotModified)
}
