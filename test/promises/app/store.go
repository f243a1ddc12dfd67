package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/driftwell/driftwell/test/promises/chain"
)

// store changes three files in each write, one by each means, and syncs only if it is told to:
//
//	log     gets the entry, by write
//	count   gets the new length, through mmap
//	head    gets the length and the hash, by rename. That completes the write.
//
// Its next start undoes a write that had not got so far.
type store struct {
	dir     string
	release int
	locks   bool
	split   bool
	means   []func(log string, end int64, entry []byte)

	syncs             []string
	countsInAttribute bool // in place of mmap

	mu    sync.RWMutex
	count *atomic.Uint64 // mapped by the first write, so never in a reader

	visits *atomic.Uint64             // if set, each read counts itself in this file, which no answer shows
	cache  atomic.Pointer[chain.View] // if set, reads answer from it, and only writes refresh it
}

const countSize = 4096

// check ends the server at any error of its files, which is always safe.
func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func (s *store) path(name string) string {
	if s.split && name == "log" {
		return "/journal/log"
	}
	return filepath.Join(s.dir, name)
}

// flock locks the files, if the store is one that does, and returns what unlocks them.
func (s *store) flock(how int) (unlock func()) {
	if !s.locks {
		return func() {}
	}
	f := must(os.Open(s.path("log")))
	err := error(syscall.EINTR)
	for errors.Is(err, syscall.EINTR) {
		err = syscall.Flock(int(f.Fd()), how)
	}
	check(err)
	return func() { _ = f.Close() }
}

func (s *store) head() (length int, hash string) {
	must(fmt.Sscan(string(must(os.ReadFile(s.path("head")))), &length, &hash))
	return length, hash
}

func (s *store) setHead(length int, hash string) {
	check(os.WriteFile(s.path("head.new"), fmt.Appendln(nil, length, hash), 0o644))
	check(os.Rename(s.path("head.new"), s.path("head")))
}

func (s *store) setCount(length int) {
	if s.countsInAttribute {
		check(chain.SetCountAttribute(s.path("count"), length))
		return
	}
	if s.count == nil {
		s.count = s.mapCounter("count")
	}
	s.count.Store(uint64(length))
}

func (s *store) mapCounter(name string) *atomic.Uint64 {
	f := must(os.OpenFile(s.path(name), os.O_RDWR, 0))
	defer f.Close()
	page := must(syscall.Mmap(int(f.Fd()), 0, countSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	return (*atomic.Uint64)(unsafe.Pointer(&page[0]))
}

func (s *store) readCount() int {
	if s.countsInAttribute {
		return must(chain.CountAttribute(s.path("count")))
	}
	return int(binary.NativeEndian.Uint64(must(os.ReadFile(s.path("count")))))
}

func (s *store) logLength() int { return int(must(os.Stat(s.path("log"))).Size() / chain.EntrySize) }

// hashAt returns the hash of the log's first entries, or why it has none.
func (s *store) hashAt(length int) string {
	if length == 0 {
		return chain.Origin
	}
	f := must(os.Open(s.path("log")))
	defer f.Close()
	data := make([]byte, chain.EntrySize)
	if _, err := f.ReadAt(data, int64(length-1)*chain.EntrySize); err != nil {
		return "missing"
	}
	entries, err := chain.Decode(data)
	if err != nil {
		return "garbled"
	}
	return entries[0].Hash
}

// recover changes nothing unless the files are new or hold half of a write.
func (s *store) recover() error {
	check(errors.Join(os.MkdirAll(s.dir, 0o755), os.MkdirAll(filepath.Dir(s.path("log")), 0o755)))
	if _, err := os.Stat(s.path("head")); errors.Is(err, fs.ErrNotExist) {
		check(os.WriteFile(s.path("log"), nil, 0o644))
		check(os.WriteFile(s.path("count"), make([]byte, countSize), 0o644))
		check(os.WriteFile(s.path("damage"), nil, 0o644))
		check(os.WriteFile(s.path("visits"), make([]byte, countSize), 0o644))
		s.setHead(0, chain.Origin)
	} else if err != nil {
		return err
	}
	if s.view().Torn == "" {
		return nil
	}
	defer s.flock(syscall.LOCK_EX)()
	length, hash := s.head()
	logged, counted := s.logLength(), s.readCount()
	if logged != length+1 || counted < length || counted > logged || s.hashAt(length) != hash {
		check(os.WriteFile(s.path("damage"), []byte(s.look().Torn), 0o644))
	}
	s.setCount(length)
	return os.Truncate(s.path("log"), int64(length)*chain.EntrySize)
}

// add makes a write, and calls halfway when it is half done.
func (s *store) add(write, attempt string, halfway func()) chain.View {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.flock(syscall.LOCK_EX)()
	length, hash := s.head()
	entry := chain.Entry{Write: write, Attempt: attempt, Release: s.release}.After(hash)
	s.means[length%len(s.means)](s.path("log"), int64(length)*chain.EntrySize, entry.Encode())
	halfway()
	s.setCount(length + 1)
	s.setHead(length+1, entry.Hash)
	s.sync(length)
	view := s.look()
	if s.cache.Load() != nil {
		s.cache.Store(&view)
	}
	return view
}

// read calls f while no write is running.
func (s *store) read(f func()) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	defer s.flock(syscall.LOCK_SH)()
	f()
}

func (s *store) view() (view chain.View) {
	s.read(func() { view = s.look() })
	return view
}

func (s *store) look() chain.View {
	view := chain.View{Length: s.logLength(), Damage: string(must(os.ReadFile(s.path("damage"))))}
	view.Hash = s.hashAt(view.Length)
	length, hash := s.head()
	if counted := s.readCount(); length != view.Length || counted != view.Length || hash != view.Hash {
		view.Torn = fmt.Sprintf("log %d/%s, count %d, head %d/%s", view.Length, view.Hash, counted, length, hash)
	}
	return view
}
