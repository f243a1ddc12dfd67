package apps

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
)

// A blobStore keeps bookings in SQLite, and adds requests that move many bytes:
//
//	PUT    /blobs/NAME          saves the body
//	POST   /blobs/NAME?bytes=N  saves N random bytes
//	GET    /blobs/NAME          the content, once it has been verified
//	GET    /blobs/NAME/sum      only its size and SHA-256, as the two writes also answer
//	DELETE /blobs/NAME
//	POST   /vacuum              rewrites every blob into a new file, and runs VACUUM
//	POST   /flood?bytes=N       answers, and then writes N random bytes round and round one file
//	GET    /flood               how many of those are still to be written
//	GET    /noise?bytes=N       that much [Noise], with its length unless &chunked follows; POST does the same
//	POST   /sink                saves nothing, and answers with the body's [Checksum]
//
// A blob's file is its content followed by its SHA-256.
type blobStore struct {
	sqliteStore
	dir   string
	draft string

	writing sync.Mutex // there is one draft

	floodBytes atomic.Int64
}

type blobSum struct {
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

func openBlobs(dir string) (store, error) {
	db, err := openSQLite(dir, "_journal_mode=WAL&_synchronous=NORMAL")
	if err != nil {
		return nil, err
	}
	s := &blobStore{sqliteStore: db, dir: filepath.Join(dir, "blobs"), draft: filepath.Join(dir, "draft")}
	return s, os.MkdirAll(s.dir, 0o755)
}

func (s *blobStore) route(mux *http.ServeMux, m *market) {
	named := func(pattern string, serve func(http.ResponseWriter, *http.Request, string) (any, error)) {
		mux.Handle(pattern, endpoint(func(w http.ResponseWriter, r *http.Request) (any, error) {
			answer, err := serve(w, r, filepath.Join(s.dir, hex.EncodeToString([]byte(r.PathValue("name")))))
			if errors.Is(err, fs.ErrNotExist) {
				err = errNotFound
			}
			return answer, err
		}))
	}
	named("PUT /blobs/{name}", s.put)
	named("POST /blobs/{name}", s.generate)
	named("GET /blobs/{name}", s.get)
	named("GET /blobs/{name}/sum", s.sum)
	named("DELETE /blobs/{name}", s.remove)
	mux.Handle("POST /vacuum", endpoint(func(http.ResponseWriter, *http.Request) (any, error) {
		return "ok", errors.Join(s.rewriteBlobs(), s.vacuum(m))
	}))
	mux.HandleFunc("/noise", sendNoise)
	mux.Handle("POST /sink", endpoint(swallow))
	mux.Handle("POST /flood", endpoint(s.startFlood))
	mux.Handle("GET /flood", endpoint(func(http.ResponseWriter, *http.Request) (any, error) { return s.floodBytes.Load(), nil }))
}

func (s *blobStore) startFlood(_ http.ResponseWriter, r *http.Request) (any, error) {
	size, err := number(r.URL.Query().Get("bytes"))
	if err != nil {
		return nil, err
	}
	if !s.floodBytes.CompareAndSwap(0, size) {
		return nil, badRequest("there is a flood already")
	}
	go func() {
		if err := s.flood(); err != nil {
			slog.Error("flood cut short", "err", err)
		}
	}()
	return "ok", nil
}

func (s *blobStore) flood() (err error) {
	const pieceBytes, fileBytes = 64 << 10, 256 << 20
	f, err := os.OpenFile(filepath.Join(filepath.Dir(s.draft), "flood"), os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	for piece, at := make([]byte, pieceBytes), int64(0); s.floodBytes.Load() > 0; at += pieceBytes {
		piece = piece[:min(pieceBytes, s.floodBytes.Load())]
		_, _ = rand.Read(piece) // never fails
		if _, err := f.WriteAt(piece, at%fileBytes); err != nil {
			return err
		}
		s.floodBytes.Add(-int64(len(piece)))
	}
	return nil
}

func (s *blobStore) put(_ http.ResponseWriter, r *http.Request, path string) (any, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.save(path, r.Body)
}

func (s *blobStore) generate(_ http.ResponseWriter, r *http.Request, path string) (any, error) {
	size, err := number(r.URL.Query().Get("bytes"))
	if err != nil {
		return nil, err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.save(path, io.LimitReader(rand.Reader, size))
}

func (s *blobStore) get(w http.ResponseWriter, _ *http.Request, path string) (any, error) {
	return nil, withBlob(path, func(content io.Reader, sum blobSum) error {
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.FormatInt(sum.Bytes, 10))
		if _, err := io.Copy(w, content); err != nil {
			slog.Warn("download cut short", "err", err)
		}
		return nil
	})
}

func (s *blobStore) sum(_ http.ResponseWriter, _ *http.Request, path string) (answer any, err error) {
	err = withBlob(path, func(_ io.Reader, sum blobSum) error {
		answer = sum
		return nil
	})
	return answer, err
}

func (s *blobStore) remove(_ http.ResponseWriter, _ *http.Request, path string) (any, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	return "ok", os.Remove(path)
}

func (s *blobStore) rewriteBlobs() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		path := filepath.Join(s.dir, entry.Name())
		err = errors.Join(err, withBlob(path, func(content io.Reader, _ blobSum) error {
			_, err := s.save(path, content)
			return err
		}))
	}
	return err
}

func (s *blobStore) vacuum(m *market) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, err := s.db.Exec(`VACUUM`)
	return tornIfCorrupt(err)
}

// save needs s.writing.
func (s *blobStore) save(path string, content io.Reader) (blobSum, error) {
	f, err := os.Create(s.draft)
	if err != nil {
		return blobSum{}, err
	}
	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(f, hash), content)
	if err == nil {
		_, err = f.Write(hash.Sum(nil))
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return blobSum{}, err
	}
	return blobSum{size, hex.EncodeToString(hash.Sum(nil))}, os.Rename(s.draft, path)
}

// withBlob verifies a blob before it lets use see it.
func withBlob(path string, use func(content io.Reader, sum blobSum) error) (err error) {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	size, hash := max(0, info.Size()-sha256.Size), sha256.New()
	if _, err := io.CopyN(hash, f, size); err != nil {
		return err
	}
	saved, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	if !bytes.Equal(saved, hash.Sum(nil)) {
		return torn("%s does not match its checksum", path)
	}
	return use(io.NewSectionReader(f, 0, size), blobSum{size, hex.EncodeToString(saved)})
}
