package backuptest

import (
	"cmp"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
)

// Server is an S3 server that can differ from Amazon's usual buckets as other stores do. It keeps the objects of
// [Bucket] as files, so that a test can damage them or change their times.
type Server struct {
	Dir string
	// OrderSeed, unless it is zero, has listings come in the order of the keys' hashes, as in a store that encrypts
	// its keys. A listing then starts after a key's place in that order.
	OrderSeed atomic.Int64
	// PageKeys is the most that one response lists, unless it is zero.
	PageKeys int
	// MissingIs404 has the removal of a missing key fail.
	MissingIs404 bool
	// LosesRemoval, if it is set, may have the response to a removal lost.
	LosesRemoval func(key string) bool

	mu      sync.Mutex
	uploads map[string][]byte
}

// Start returns the server's URL.
func (s *Server) Start(t testing.TB) string {
	s.uploads = map[string][]byte{}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	return server.URL
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	content, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	key, query := strings.TrimPrefix(r.URL.Path, "/backups/"), r.URL.Query()
	upload := query.Get("uploadId")
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(content)))
	switch {
	case query.Has("versioning"):
		_, _ = io.WriteString(w, "<VersioningConfiguration/>")
	case query.Has("list-type"):
		s.list(w, query.Get("prefix"), cmp.Or(query.Get("continuation-token"), query.Get("start-after")))
	case query.Has("uploads"):
		_ = xml.NewEncoder(w).Encode(gofakes3.InitiateMultipartUploadResult{UploadID: gofakes3.UploadID(rand.Text())})
	case upload != "" && r.Method == http.MethodPut: // The parts come in turn.
		s.uploads[upload] = append(s.uploads[upload], content...)
	case upload != "" && r.Method == http.MethodPost:
		s.store(w, key, s.uploads[upload])
		_ = xml.NewEncoder(w).Encode(gofakes3.CompleteMultipartUploadResult{Bucket: "backups", Key: key})
		delete(s.uploads, upload)
	case upload != "":
		delete(s.uploads, upload)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut:
		s.store(w, key, content)
	case r.Method == http.MethodDelete:
		s.remove(w, key)
	default:
		s.read(w, key)
	}
}

func (s *Server) store(w http.ResponseWriter, key string, content []byte) {
	path := filepath.Join(s.Dir, key)
	if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

func denyKey(w http.ResponseWriter) {
	w.WriteHeader(http.StatusNotFound)
	_, _ = io.WriteString(w, "<Error><Code>NoSuchKey</Code><Message>No such key.</Message></Error>")
}

func (s *Server) read(w http.ResponseWriter, key string) {
	content, err := os.ReadFile(filepath.Join(s.Dir, key))
	if err != nil {
		denyKey(w)
		return
	}
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	w.Header().Set("Content-Length", strconv.Itoa(len(content)))
	_, _ = w.Write(content)
}

func (s *Server) remove(w http.ResponseWriter, key string) {
	if err := os.Remove(filepath.Join(s.Dir, key)); err != nil && s.MissingIs404 {
		denyKey(w)
		return
	}
	for dir := filepath.Dir(key); dir != "." && os.Remove(filepath.Join(s.Dir, dir)) == nil; {
		dir = filepath.Dir(dir)
	}
	if s.LosesRemoval != nil && s.LosesRemoval(key) {
		panic(http.ErrAbortHandler)
	}
	w.WriteHeader(http.StatusNoContent)
}

func (s *Server) rank(key string) string {
	if seed := s.OrderSeed.Load(); seed != 0 && key != "" {
		return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, seed, key)))
	}
	return key
}

func (s *Server) list(w io.Writer, prefix, after string) {
	type ranked struct {
		rank, key string
		info      os.FileInfo
	}
	var all []ranked
	entries, _ := os.ReadDir(filepath.Join(s.Dir, prefix)) // a bucket has no directories to miss
	for _, entry := range entries {
		key := prefix + entry.Name()
		if entry.IsDir() {
			key += "/"
		}
		if info, err := entry.Info(); err == nil && s.rank(key) > s.rank(after) {
			all = append(all, ranked{s.rank(key), key, info})
		}
	}
	slices.SortFunc(all, func(a, b ranked) int { return strings.Compare(a.rank, b.rank) })
	var page gofakes3.ListBucketResultV2
	if most := cmp.Or(s.PageKeys, 1000); len(all) > most {
		all, page.IsTruncated, page.NextContinuationToken = all[:most], true, all[most-1].key
	}
	for _, listed := range all {
		if listed.info.IsDir() {
			page.CommonPrefixes = append(page.CommonPrefixes, gofakes3.CommonPrefix{Prefix: listed.key})
		} else {
			modified := gofakes3.NewContentTime(listed.info.ModTime().UTC())
			page.Contents = append(page.Contents,
				&gofakes3.Content{Key: listed.key, Size: listed.info.Size(), LastModified: modified})
		}
	}
	_ = xml.NewEncoder(w).Encode(page)
}
