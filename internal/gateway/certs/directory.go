package certs

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// directory is the operator's certificates. Only one goroutine at a time reloads it.
type directory struct {
	dir    string
	latest atomic.Pointer[certSet]
}

// certSet is never changed once it is in use.
type certSet struct {
	byFile map[string]pair
	// byHost has those for each name or wildcard, with the one that lasts longest first, and for ""
	// all: a load balancer's health check often names no host.
	byHost map[string][]*tls.Certificate
}

// pair is the last that was read from two files, and the last that was sound.
type pair struct {
	certPEM, keyPEM []byte
	cert            *tls.Certificate
}

// reload reports each broken pair once.
func (s *directory) reload() error {
	entries, err := os.ReadDir(s.dir)
	if err != nil {
		return err
	}
	next := &certSet{byFile: map[string]pair{}, byHost: map[string][]*tls.Certificate{}}
	var failures []error
	for _, entry := range entries {
		if name, ok := strings.CutSuffix(entry.Name(), ".crt"); ok {
			p := s.current().byFile[entry.Name()]
			if err := p.read(filepath.Join(s.dir, name)); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", entry.Name(), err))
			}
			next.add(entry.Name(), p)
		}
	}
	for _, rivals := range next.byHost {
		slices.SortStableFunc(rivals, func(a, b *tls.Certificate) int { return b.Leaf.NotAfter.Compare(a.Leaf.NotAfter) })
	}
	s.latest.Store(next)
	return errors.Join(failures...)
}

func (p *pair) read(base string) error {
	certPEM, certErr := os.ReadFile(base + ".crt")
	keyPEM, keyErr := os.ReadFile(base + ".key")
	if p.certPEM != nil && bytes.Equal(certPEM, p.certPEM) && bytes.Equal(keyPEM, p.keyPEM) {
		return nil
	}
	p.certPEM, p.keyPEM = certPEM, keyPEM
	if err := errors.Join(certErr, keyErr); err != nil {
		return err
	}
	cert, err := tls.X509KeyPair(certPEM, keyPEM)
	if err == nil {
		p.cert = &cert
	}
	return err
}

func (s *certSet) add(file string, p pair) {
	s.byFile[file] = p
	if p.cert == nil {
		return
	}
	for _, host := range append(slices.Clone(p.cert.Leaf.DNSNames), "") {
		host = strings.ToLower(host)
		s.byHost[host] = append(s.byHost[host], p.cert)
	}
}

func (s *directory) current() *certSet {
	if current := s.latest.Load(); current != nil {
		return current
	}
	return new(certSet)
}

// find returns nil if no certificate covers host. It prefers one that is current, and then an exact name.
// If none is current, the clock may be what is wrong, so it still returns one.
func (s *directory) find(host string) *tls.Certificate {
	byHost := s.current().byHost
	_, parent, _ := strings.Cut(host, ".")
	covering := slices.Concat(byHost[host], byHost["*."+parent])
	if len(covering) == 0 {
		return nil
	}
	return covering[max(slices.IndexFunc(covering, isCurrent), 0)]
}

func isCurrent(cert *tls.Certificate) bool {
	now := time.Now()
	return cert != nil && !now.Before(cert.Leaf.NotBefore) && now.Before(cert.Leaf.NotAfter)
}

func (s *directory) expiries() map[string]time.Time {
	expiries := map[string]time.Time{}
	for file, p := range s.current().byFile {
		if p.cert != nil {
			expiries[file] = p.cert.Leaf.NotAfter
		}
	}
	return expiries
}
