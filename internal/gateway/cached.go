package gateway

// Package cache says which responses HTTP lets the gateway keep. This file adds what a read's level demands.

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway/cache"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// cacheBytes bounds the memory of all services' kept responses.
	cacheBytes = 256 << 20
	// A body over copiedAtOnceBytes is copied by a goroutine of its own, which ends when the body has come or failed.
	copiedAtOnceBytes = 256 << 10
)

func (s Service) cacheKey(host, uri string) cache.Key {
	return cache.Key{Service: s.ID, Host: spec.OneSpelling(host, s.ID.Name, s.Spec.Hosts), URI: uri}
}

func (v *clientRequest) cacheKey() cache.Key { return v.svc.cacheKey(v.r.Host, pathAndQuery(v.r)) }

func (v *clientRequest) cacheScope() cache.Scope {
	return cache.Scope{
		Release: v.svc.Release, Routing: v.svc.Router.Digest(),
		Host: v.r.Host, Secure: v.session.secure, FromPublic: v.svc.forPublic,
	}
}

// cachedFor returns the kept responses that might suit a request.
func (s *serviceState) cachedFor(svc Service, route spec.Route, r *http.Request) []*cache.Entry {
	if !s.hasCached.Load() || route.Write || svc.mayBePrivate() || !cache.IsPlainGet(r) {
		return nil
	}
	return s.cache.Variants(svc.cacheKey(r.Host, pathAndQuery(r)))
}

// serveCached reports whether it has answered the request with a kept response.
func (v *clientRequest) serveCached(route spec.Route) bool {
	variants := v.state.cachedFor(v.svc, route, v.r)
	if len(variants) == 0 {
		return false
	}
	req, p := v.newRequest(route)
	if p != nil {
		return false
	}
	now := v.cfg.Clock()
	for _, e := range variants {
		if e.Suits(v.cacheScope(), req.Header, now) && v.isNewEnough(e, req.Need) {
			v.respondFromCache(e.Answer(req.Header, now), e.Static)
			return true
		}
	}
	return false
}

func (v *clientRequest) isNewEnough(e *cache.Entry, need consistency.Need) bool {
	token := v.session.token
	// A token that names no release is of none later than the entry's, if its version is no later.
	hasSeenNoLaterRelease := token.IsWithin(v.svc.Release) || token.Release == 0 && token.Version <= e.Version
	return hasSeenNoLaterRelease && (e.Static || need.MetBy(e.MinVersion, consistency.Unconfirmed))
}

// respondFromCache counts no demand, since no copy would serve the client sooner.
func (v *clientRequest) respondFromCache(a *exchange.Answer, static bool) {
	a.ServedBy = v.cfg.Site
	if a.PrimaryNode != v.svc.Primary {
		a.Primary = cmp.Or(v.cfg.Directory.Sites()[v.svc.Primary], a.Primary)
	}
	v.session.setsNoCookie = static || a.Version <= v.session.token.Version
	v.cover(a.Version, v.svc.Release)
	v.respond(a, 0)
}

// A filling is a read whose response the cache may keep. It shares nothing that changes, so it can outlive its client.
type filling struct {
	cache.Fetch
	state      *serviceState
	tenant     id.Tenant
	key        cache.Key
	generation cache.Generation
}

// newFilling is called before a request is sent. It returns false if no response to that may be kept.
func (v *clientRequest) newFilling(req *exchange.Request) (filling, bool) {
	switch {
	case req.Write, !cache.IsPlainGet(v.r):
	case !v.isStatic && !v.svc.Spec.AllowsSite(v.cfg.Site):
	case v.svc.Spec.HasInstances(): // No gateway is told when an instance takes another release.
	case v.svc.isLearned: // Until the catalog has a release, a group that is restored can use its number again.
	default:
		key := v.cacheKey()
		fetch := cache.Fetch{
			Scope: v.cacheScope(), Header: req.Header, Static: v.isStatic,
			Committed: req.Need.MinVersion, SentAt: v.cfg.Clock(),
		}
		return filling{fetch, v.state, v.svc.Tenant, key, v.state.cache.Generation(key)}, true
	}
	return filling{}, false
}

// keep waits for the whole body, and reports whether the response was fit for the cache.
func (f filling) keep(a *exchange.Answer) bool {
	e := cache.NewEntry(f.Fetch, a)
	if e != nil {
		f.state.cache.Put(f.tenant, f.key, f.generation, e)
		f.state.hasCached.Store(true)
	}
	return e != nil
}

// runThroughCache runs a delivery, and takes note of the app's response.
func (v *clientRequest) runThroughCache(d *delivery) (*exchange.Answer, *problem) {
	f, mayKeep := v.newFilling(d.req)
	a, p := d.run(v.r.Context())
	switch {
	case a == nil, d.req.Write:
	case a.Status == http.StatusNotFound, a.Status == http.StatusGone:
		v.state.cache.Drop(v.cacheKey())
	case a.Stream == nil && (v.isStatic || cache.TermsOf(a.Header).IsFresh()):
		// Most caches keep no response that sets a cookie.
		v.session.setsNoCookie = v.session.setsNoCookie || v.isStatic || !v.svc.Spec.HasSessionReads()
		if mayKeep {
			v.fill(f, d.req, a)
		}
	}
	return a, p
}

func (v *clientRequest) fill(f filling, req *exchange.Request, a *exchange.Answer) {
	if !cache.IsKeepable(a, f.Static) {
		return
	}
	isAnothers := func(e *cache.Entry) bool { return e.OnlyFor != "" && e.OnlyFor != f.Header.Get("X-Real-Ip") }
	isUsers := f.Static && cache.MayHaveCredentials(f.Header)
	if isUsers || f.Static && slices.ContainsFunc(v.state.cache.Variants(f.key), isAnothers) {
		v.fillAnonymously(f, *req, a)
	}
	switch {
	case isUsers:
	case a.Body.Len() <= copiedAtOnceBytes:
		f.keep(a)
	default: // It may still be arriving, and the client's first byte must not wait for the last.
		held := *a
		f.Header, held.Header, held.Body = f.Header.Clone(), a.Header.Clone(), a.Body.Retain()
		go func() {
			defer held.Body.Close()
			f.keep(&held)
		}()
	}
}

// coverTokenless gives a client that keeps no token every write that has passed this gateway, under `readers: auto`.
// That setting is for apps whose scripts know nothing of Driftwell, and expect to read what they have just written.
func (v *clientRequest) coverTokenless(req *exchange.Request, route spec.Route) {
	if v.svc.Spec.Readers == spec.ReadersAuto && route.Level.HasSession() && v.session.token.Version == 0 {
		req.Need.MinVersion = max(req.Need.MinVersion, id.Version(v.state.route.lastWrite.Load()))
	}
}
