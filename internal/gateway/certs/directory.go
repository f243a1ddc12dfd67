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
	// byHost has the one that lasts longest for each name or wildcard, and for ""
	// any one: a load balancer's health check often names no host.
	byHost map[string]*tls.Certificate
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
	next := &certSet{byFile: map[string]pair{}, byHost: map[string]*tls.Certificate{}}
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
	if s.byFile[file] = p; p.cert == nil {
		return
	}
	for _, host := range append(slices.Clone(p.cert.Leaf.DNSNames), "") {
		host = strings.ToLower(host)
		if rival := s.byHost[host]; rival == nil || rival.Leaf.NotAfter.Before(p.cert.Leaf.NotAfter) {
			s.byHost[host] = p.cert
		}
	}
}

func (s *directory) current() *certSet {
	if current := s.latest.Load(); current != nil {
		return current
	}
	return new(certSet)
}

// find returns nil if no certificate covers host.
func (s *directory) find(host string) *tls.Certificate {
	byHost := s.current().byHost
	if exact := byHost[host]; exact != nil {
		return exact
	}
	_, parent, _ := strings.Cut(host, ".")
	return byHost["*."+parent]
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
