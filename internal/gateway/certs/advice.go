package certs

// An authority says when it wants a certificate renewed, which is at once if it has revoked that (RFC 9773).
// certmagic asks only about the certificates that it shows itself, and the wildcard is not among them.

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/mholt/acmez/v3/acme"
)

// The authority says when to ask again. Unless it does, that is after longestAdvice.
const shortestAdvice, longestAdvice = reloadInterval, 6 * time.Hour

// advice is what the authority last said of one certificate.
type advice struct {
	config *ACME
	of     *tls.Certificate
	// renewAt is zero if it has named no time.
	renewAt, askAt time.Time
}

// isDue asks the authority if it is time to. One that does not answer leaves the certificate's age to decide.
func (a *advice) isDue(ctx context.Context, cert *tls.Certificate) bool {
	if a.of == nil || !a.of.Leaf.Equal(cert.Leaf) {
		*a = advice{config: a.config, of: cert}
	}
	if !time.Now().Before(a.askAt) {
		a.ask(ctx)
	}
	return !a.renewAt.IsZero() && !time.Now().Before(a.renewAt)
}

func (a *advice) ask(ctx context.Context) {
	const patience = 20 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	info, retryAfter, err := a.fetch(ctx)
	window := info.SuggestedWindow
	if err != nil || !window.End.After(window.Start) {
		a.askAt = time.Now().Add(failedOrderRest)
		return
	}
	// The time is drawn once for each window. The earliest of many draws would be its beginning.
	if a.renewAt.Before(window.Start) || a.renewAt.After(window.End) {
		a.renewAt = window.Start.Add(rand.N(window.End.Sub(window.Start)))
	}
	a.askAt = time.Now().Add(min(max(retryAfter, shortestAdvice), longestAdvice))
}

// fetch does not use certmagic's client, which rejects the window of one second that some authorities give to
// a revoked certificate.
func (a *advice) fetch(ctx context.Context) (info acme.RenewalInfo, retryAfter time.Duration, _ error) {
	certID, err := acme.ARIUniqueIdentifier(a.of.Leaf)
	if err != nil {
		return info, 0, err
	}
	var directory acme.Directory
	if _, err := a.get(ctx, a.config.Directory, &directory); err != nil || directory.RenewalInfo == "" {
		return info, 0, err
	}
	header, err := a.get(ctx, strings.TrimSuffix(directory.RenewalInfo, "/")+"/"+certID, &info)
	retryAfter = longestAdvice
	if seconds, err := strconv.ParseInt(header.Get("Retry-After"), 10, 32); err == nil {
		retryAfter = time.Duration(seconds) * time.Second
	} else if at, err := http.ParseTime(header.Get("Retry-After")); err == nil {
		retryAfter = time.Until(at)
	}
	return info, retryAfter, err
}

func (a *advice) get(ctx context.Context, url string, into any) (http.Header, error) {
	const maxBytes = 64 << 10
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	client := http.Client{Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: a.config.Roots},
	}}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }() // it was only read
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	return response.Header, json.NewDecoder(io.LimitReader(response.Body, maxBytes)).Decode(into)
}

// replaceWildcard renews a wildcard that is not yet old, unless another name server has just done so.
func (s *Source) replaceWildcard(ctx context.Context, magic *certmagic.Config, old *tls.Certificate) error {
	const lock = "replace_wildcard"
	if err := s.storage.Lock(ctx, lock); err != nil {
		return err
	}
	defer func() { _ = s.storage.Unlock(ctx, lock) }() // it cannot fail
	name := s.wildcardName()
	certificateKey := certmagic.StorageKeys.SiteCert(s.issuer.IssuerKey(), name)
	if err := s.config.ACME.Store.RefreshFile(ctx, certificateKey); err != nil {
		return err
	}
	if stored := s.stored(name); stored != nil && !stored.Leaf.Equal(old.Leaf) {
		return nil
	}
	return magic.RenewCertAsync(ctx, name, true)
}
