package certs

// certmagic goes by this node's wall clock. If that is ahead, even a new certificate seems to have expired, and each handshake
// would wait for another. If it is behind, one that has expired seems sound. The latest that is stored is the best by any clock.

import (
	"bytes"
	"crypto/tls"
	"time"

	"github.com/caddyserver/certmagic"
)

// restsPerLife says how long a node orders nothing for a host once it has stored a certificate. That is two days of ninety.
const restsPerLife = 45

// unawaitedRest keeps a busy host at a node whose clock is behind from repeating an order that fails at once.
const unawaitedRest = time.Minute

// ordered returns the authority's certificate for a host, and has one ordered if that is due. It waits only if none that is current is stored.
// certmagic would also wait if an older one in its memory had expired.
func (s *Source) ordered(hello *tls.ClientHelloInfo, host string) (*tls.Certificate, error) {
	if stored := s.stored(host); isCurrent(stored) {
		s.orderUnawaited(hello, host, 0)
		return stored, nil
	}
	return s.awaitOrder(hello, host)
}

func (s *Source) awaitOrder(hello *tls.ClientHelloInfo, host string) (*tls.Certificate, error) {
	type result struct {
		cert *tls.Certificate
		err  error
	}
	var managed chan result
	for {
		wrote := s.storage.wrote.Wait()
		stored, at := s.stored(host), s.storage.writtenAt(certmagic.StorageKeys.SiteMeta(s.issuer.IssuerKey(), host))
		if stored != nil && time.Since(at) < stored.Leaf.NotAfter.Sub(stored.Leaf.NotBefore)/restsPerLife {
			return stored, nil
		}
		if managed == nil {
			managed = make(chan result, 1)
			go func(into chan<- result) {
				cert, err := s.managed(hello, host)
				into <- result{cert, err}
			}(managed)
		}
		select {
		case <-wrote:
		case r := <-managed:
			if stored := s.stored(host); stored != nil {
				return stored, nil
			}
			return r.cert, r.err
		}
	}
}

// orderUnawaited has a certificate ordered if that is due, and returns at once. It does nothing more for that host until a rest after the order.
func (s *Source) orderUnawaited(hello *tls.ClientHelloInfo, host string, rest time.Duration) {
	if _, begun := s.unawaited.LoadOrStore(host, true); begun {
		return
	}
	detached := &tls.ClientHelloInfo{ServerName: host, Conn: hello.Conn} // The context of hello ends with its handshake.
	go func() {
		_, _ = s.awaitOrder(detached, host) // certmagic logs a failure
		time.AfterFunc(rest, func() { s.unawaited.Delete(host) })
	}()
}

func (s *Source) managed(hello *tls.ClientHelloInfo, host string) (*tls.Certificate, error) {
	cert, err := s.magic.GetCertificate(hello)
	if err != nil && !s.config.ACME.Store.Connected() {
		// certmagic takes a lock before it looks whether another node has renewed the one in its memory.
		s.cache.RemoveManaged([]certmagic.SubjectIssuer{{Subject: host}})
		return s.magic.GetCertificate(hello)
	}
	return cert, err
}

// stored returns what this node's copy of the store has for a host, or nil.
func (s *Source) stored(host string) *tls.Certificate {
	store, issuer := s.config.ACME.Store, s.issuer.IssuerKey()
	certPEM, keyPEM := store.File(certmagic.StorageKeys.SiteCert(issuer, host)), store.File(certmagic.StorageKeys.SitePrivateKey(issuer, host))
	known, _ := s.parsed.Load(host)
	if p, ok := known.(pair); ok && bytes.Equal(p.certPEM, certPEM) && bytes.Equal(p.keyPEM, keyPEM) {
		return p.cert
	}
	cert, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil
	}
	s.parsed.Store(host, pair{certPEM, keyPEM, &cert})
	return &cert
}
