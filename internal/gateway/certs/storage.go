package certs

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/caddyserver/certmagic"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// maxFetches bounds the reads that anyone who knows a host can make the catalog do.
	maxFetches   = 8
	fetchTimeout = 2 * time.Second
)

var errStoreDown = errors.New("the catalog is unreachable, so no certificate can be ordered")

// Store is files that all nodes share. It is the catalog.
type Store interface {
	// File and Files read this node's own copy, and never wait. A file that does
	// not exist is empty.
	File(path string) []byte
	Files(prefix string) []string
	// RefreshFile brings this node's copy of a file up to date.
	RefreshFile(ctx context.Context, path string) error
	WriteFile(ctx context.Context, path string, data []byte) error
	// Lock waits until no other holder in the cluster has the name.
	Lock(ctx context.Context, name string) (unlock func(), err error)
	Connected() bool
}

// storage is a [Store] as a [certmagic.Storage].
type storage struct {
	store   Store
	fetches chan struct{}

	mu   sync.Mutex
	held map[string]func() // what unlocks each
	// written has when this process last stored each certificate, by the key of its description, and wrote tells of that.
	written map[string]time.Time
	wrote   notify.Signal
}

func newStorage(store Store) *storage {
	return &storage{store: store, fetches: make(chan struct{}, maxFetches), held: map[string]func(){}, written: map[string]time.Time{}}
}

func (s *storage) Lock(ctx context.Context, name string) error {
	if !s.store.Connected() {
		return errStoreDown
	}
	unlock, err := s.store.Lock(ctx, name)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if lapsed := s.held[name]; lapsed != nil {
		go lapsed()
	}
	s.held[name] = unlock
	return nil
}

func (s *storage) Unlock(_ context.Context, name string) error {
	s.mu.Lock()
	unlock := s.held[name]
	delete(s.held, name)
	s.mu.Unlock()
	if unlock != nil {
		unlock()
	}
	return nil
}

// mustBeFresh picks out the reads that race with another node's write: that of a
// challenge, and those that check, under a lock, whether the work is still needed.
func (s *storage) mustBeFresh(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.held) > 0 || strings.Contains(key, "/challenge_tokens/")
}

// Load takes a certificate for missing if it is not for the stored key, as can happen while a rebuilt catalog is refilled.
// certmagic would neither use such a pair nor ever replace it.
func (s *storage) Load(ctx context.Context, key string) ([]byte, error) {
	data, err := s.load(ctx, key)
	if name, isCertificate := strings.CutSuffix(key, ".crt"); isCertificate && err == nil {
		keyPEM, _ := s.load(ctx, name+".key") // without one there is no pair either
		if _, err := tls.X509KeyPair(data, keyPEM); err != nil {
			return nil, fs.ErrNotExist
		}
	}
	return data, err
}

func (s *storage) load(ctx context.Context, key string) ([]byte, error) {
	key = pathOf(ctx, key)
	if s.mustBeFresh(key) && s.store.Connected() {
		select {
		case s.fetches <- struct{}{}:
			ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
			_ = s.store.RefreshFile(ctx, key) // the copy here is then the best there is
			cancel()
			<-s.fetches
		default:
		}
	}
	if data := s.store.File(key); len(data) > 0 {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (s *storage) Store(ctx context.Context, key string, value []byte) error {
	if err := s.store.WriteFile(ctx, pathOf(ctx, key), value); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// A certificate is whole once its description has followed it. That is also written alone, with advice on when to renew.
	if name, ok := strings.CutSuffix(key, ".crt"); ok {
		s.written[name+".json"] = time.Time{}
	} else if at, awaited := s.written[key]; awaited && at.IsZero() {
		s.written[key] = time.Now()
		s.wrote.Broadcast()
	}
	return nil
}

func (s *storage) writtenAt(key string) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.written[key]
}

func (s *storage) Delete(ctx context.Context, key string) error {
	var err error
	key = pathOf(ctx, key)
	for _, file := range append(s.store.Files(key+"/"), key) {
		err = errors.Join(err, s.store.WriteFile(ctx, file, nil))
	}
	return err
}

func (s *storage) Exists(ctx context.Context, key string) bool {
	_, err := s.Stat(ctx, key)
	return err == nil
}

func (s *storage) Stat(ctx context.Context, key string) (certmagic.KeyInfo, error) {
	data, err := s.Load(ctx, key)
	if err != nil && len(s.store.Files(key+"/")) > 0 {
		return certmagic.KeyInfo{Key: key}, nil
	}
	return certmagic.KeyInfo{Key: key, Size: int64(len(data)), IsTerminal: true}, err
}

func (s *storage) List(_ context.Context, dir string, recursive bool) ([]string, error) {
	keys := s.store.Files(dir + "/")
	if len(keys) == 0 {
		return nil, fs.ErrNotExist
	}
	if !recursive {
		for i, key := range keys {
			child, _, _ := strings.Cut(key[len(dir)+1:], "/")
			keys[i] = path.Join(dir, child)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}
