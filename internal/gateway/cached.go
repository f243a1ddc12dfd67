package gateway

// Package cache says which responses HTTP lets the gateway keep. This file adds what a read's level demands.

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/gateway/cache"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/version"
)

const (
	// cacheBytes bounds the memory of all services' kept responses.
	cacheBytes = 256 << 20
	// A body over copiedAtOnceBytes is copied by a goroutine of its own, which ends when the body has come or failed.
	copiedAtOnceBytes = 256 << 10
)

func (v *clientRequest) cacheKey() cache.Key {
	return cache.Key{
		Service: v.svc.ID, Release: v.svc.Release, Routing: v.svc.Router.Digest(),
		Secure: v.session.secure, Host: v.r.Host, URI: v.r.RequestURI,
	}
}

// serveCached reports whether it has answered the request with a kept response.
func (v *clientRequest) serveCached(route spec.Route) bool {
	if !v.state.hasCached.Load() || route.Write || !cache.IsPlainGet(v.r) {
		return false
	}
	variants := v.state.cache.Variants(v.cacheKey())
	if len(variants) == 0 {
		return false
	}
	req, p := v.newRequest(route)
	if p != nil {
		return false
	}
	now := v.cfg.Clock()
	for _, e := range variants {
		if e.Suits(req.Header, now) && v.isNewEnough(e, req.Need) {
			v.respondFromCache(e.Answer(req.Header, now), e.Timeless)
			return true
		}
	}
	return false
}

func (v *clientRequest) isNewEnough(e *cache.Entry, need consistency.Need) bool {
	if e.Timeless {
		return v.session.token.Version <= e.Version || v.session.token.IsWithin(v.svc.Release)
	}
	return need.MetBy(e.MinVersion, consistency.Unconfirmed)
}

// respondFromCache counts no demand, since no copy would serve the client sooner.
func (v *clientRequest) respondFromCache(a *exchange.Answer, timeless bool) {
	if a.ServedBy = v.cfg.Site; a.PrimaryNode != v.svc.Primary {
		a.Primary = cmp.Or(v.cfg.Directory.Sites()[v.svc.Primary], a.Primary)
	}
	if v.session.setsNoCookie = timeless || a.Version <= v.session.token.Version; !v.session.setsNoCookie {
		v.cover(a.Version, v.svc.Release)
	}
	v.respond(a, 0)
}

// offerToCache takes note of the app's response, before it is relayed.
func (v *clientRequest) offerToCache(req *exchange.Request, a *exchange.Answer) {
	if isGone := a.Status == http.StatusNotFound || a.Status == http.StatusGone; req.Write || isGone {
		if v.state.hasCached.Load() {
			v.state.cache.Drop(v.cacheKey())
		}
		return
	}
	terms := cache.TermsOf(a.Header)
	// No gateway is told when an instance takes another release.
	if a.Stream != nil || v.svc.Spec.HasInstances() || !v.isStatic && !terms.IsFresh() {
		return
	}
	// Most caches keep no response that sets a cookie.
	v.session.setsNoCookie = v.isStatic || terms.Immutable || !v.svc.Spec.HasSessionReads()
	mayStayHere := v.isStatic || v.svc.Spec.AllowsSite(v.cfg.Site)
	if !mayStayHere || !cache.IsPlainGet(v.r) || !v.cfg.Gate.Allows(version.CachedResponses) {
		return
	}
	if v.svc.isLearned { // Until the catalog has a release, a group that is restored can use its number again.
		return
	}
	key, state, tenant, static, now := v.cacheKey(), v.state, v.svc.Tenant, v.isStatic, v.cfg.Clock()
	key.Host, key.URI = strings.Clone(key.Host), strings.Clone(key.URI) // or they might keep the whole head alive
	committed := req.Need.MinVersion
	keep := func(request http.Header, a *exchange.Answer) {
		if e := cache.NewEntry(request, committed, a, static, now); e != nil {
			state.cache.Put(tenant, key, e)
			state.hasCached.Store(true)
		}
	}
	switch size := a.Body.Len(); {
	case size <= copiedAtOnceBytes:
		keep(req.Header, a)
	case size <= cache.MaxBodyBytes: // It may still be arriving, and the client's first byte must not wait for the last.
		request, held := req.Header.Clone(), *a
		held.Header, held.Body = a.Header.Clone(), a.Body.Retain()
		go func() {
			defer held.Body.Close()
			keep(request, &held)
		}()
	}
}
