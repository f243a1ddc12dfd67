package certs

// An authority issues a wildcard only against a record in DNS. So the nodes that are the domain's name servers
// order one, and answer that challenge themselves. Every node then shows it, for every service.

import (
	"context"
	"crypto/tls"
	"strings"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/mholt/acmez/v3/acme"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// dnsChallengeKey holds the record's text. Its directory makes [storage.mustBeFresh] true.
	dnsChallengeKey = "acme/challenge_tokens/dns"
	// certmagic tries an order again until orderPatience is over. A failure is followed by failedOrderRest,
	// which keeps a domain that has not been delegated within an authority's limit on failures.
	orderPatience, failedOrderRest = 2 * time.Minute, time.Hour
)

// dnsSolver publishes a challenge to all name servers.
type dnsSolver struct{ store Store }

func (d dnsSolver) Present(ctx context.Context, c acme.Challenge) error {
	return d.store.WriteFile(ctx, dnsChallengeKey, []byte(c.DNS01KeyAuthorization()))
}

func (d dnsSolver) CleanUp(ctx context.Context, _ acme.Challenge) error {
	return d.store.WriteFile(ctx, dnsChallengeKey, nil)
}

// DNSChallenge returns the text for the record _acme-challenge.DOMAIN. It is empty unless a wildcard is being ordered.
func (s *Source) DNSChallenge() string {
	text, _ := s.storage.load(context.Background(), dnsChallengeKey) // It fails only if there is none.
	return string(text)
}

func (s *Source) wildcardName() string { return "*." + s.config.ACME.Domain }

// wildcardFor returns the domain's wildcard if that is current and covers the host, or else nil.
func (s *Source) wildcardFor(host string) *tls.Certificate {
	if _, parent, _ := strings.Cut(host, "."); parent == s.config.ACME.Domain {
		if stored := s.stored(s.wildcardName()); isCurrent(stored) {
			return stored
		}
	}
	return nil
}

// keepWildcard orders the wildcard, and renews it in the last third of its life or when the authority advises
// that, until ctx ends.
func (s *Source) keepWildcard(ctx context.Context) {
	template := *s.magic
	template.OnDemand = nil
	magic, config := certmagic.New(s.cache, template), s.config.ACME
	magic.Issuers = []certmagic.Issuer{certmagic.NewACMEIssuer(magic, certmagic.ACMEIssuer{
		CA: config.Directory, Email: config.Email, Agreed: true, TrustedRoots: config.Roots, Logger: magic.Logger,
		DNS01Solver: dnsSolver{config.Store},
	})}
	advised := &advice{config: config}
	for rest := reloadInterval; notify.Sleep(ctx, rest); {
		rest = s.orderWildcardIfDue(ctx, magic, advised)
	}
}

// orderWildcardIfDue returns how long to wait before the next call.
func (s *Source) orderWildcardIfDue(ctx context.Context, magic *certmagic.Config, advised *advice) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, orderPatience)
	defer cancel()
	name := s.wildcardName()
	lifeOf := func(c *tls.Certificate) time.Duration { return c.Leaf.NotAfter.Sub(c.Leaf.NotBefore) }
	isOld := func(c *tls.Certificate) bool { return time.Until(c.Leaf.NotAfter) <= lifeOf(c)/3 }
	var err error
	wasAdvised := false
	switch stored := s.stored(name); {
	case !s.config.ACME.Store.Connected():
		return reloadInterval
	case stored == nil:
		err = magic.ObtainCertAsync(ctx, name) // Despite their names, both return only when the order has ended.
	case isOld(stored):
		err = magic.RenewCertAsync(ctx, name, false)
	case advised.isDue(ctx, stored):
		err, wasAdvised = s.replaceWildcard(ctx, magic, stored), true
	default:
		return reloadInterval
	}
	if stored := s.stored(name); err == nil && stored != nil {
		if isOld(stored) || wasAdvised && advised.isDue(ctx, stored) {
			return lifeOf(stored) / restsPerLife // By a clock that is far ahead, the new one is due too.
		}
		return reloadInterval
	}
	s.config.Logger.Warn("no wildcard certificate was issued; is the domain delegated to the nodes?", "error", err)
	return failedOrderRest
}
