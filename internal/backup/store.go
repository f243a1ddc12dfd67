package backup

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/driftwell/driftwell/internal/disk"
)

// Store keeps many objects, in a directory or under a path in a bucket. Their names are paths with slashes.
// Each appears whole or not at all. A Store is safe for concurrent use.
type Store interface {
	// Put keeps a small object, with one request.
	Put(ctx context.Context, name string, content []byte) error
	// Save keeps what write writes, if that returns nil.
	Save(ctx context.Context, name string, write func(io.Writer) error) error
	// Open returns an object and its size. It fails with [fs.ErrNotExist] if there is none of that name.
	Open(ctx context.Context, name string) (content io.ReadCloser, bytes int64, err error)
	// List yields what lies directly in a directory, in any order. A store that lists by name leaves out the names up
	// to after. Any other may leave out any, unless after is empty.
	List(ctx context.Context, dir, after string) iter.Seq2[Listed, error]
	// Remove removes an object, if it is there.
	Remove(ctx context.Context, name string) error
	// EraseRemoved erases the old versions that a bucket keeps of removed or replaced objects, whose names have the
	// prefix. It asks chosen about each, with the rest of its name. It may fail with [ErrRetained].
	EraseRemoved(ctx context.Context, prefix string, chosen func(rest string, stored time.Time) bool) error
	String() string
}

// Listed is an object or a directory in a [Store].
type Listed struct {
	// Name has no slash.
	Name  string
	IsDir bool
	Bytes int64
	// Modified is by the store's own clock.
	Modified time.Time
}

// Directory is a [Store] at an absolute path.
type Directory string

func (d Directory) String() string { return string(d) }

func (d Directory) path(name string) string { return filepath.Join(string(d), name) }

func (d Directory) Put(ctx context.Context, name string, content []byte) error {
	return d.Save(ctx, name, func(w io.Writer) error { _, err := w.Write(content); return err })
}

func (d Directory) Save(_ context.Context, name string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(d.path(name)), 0o700); err != nil {
		return err
	}
	return disk.Replace(d.path(name), func(out *os.File) error { return write(disk.Paced(out)) })
}

func (d Directory) Open(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	return file(d.path(name)).Open(ctx)
}

// abandonedAfter is how long a temporary file goes unwritten before it counts as a killed node's.
const abandonedAfter = time.Hour

// List also removes the temporary files that it finds abandoned.
func (d Directory) List(_ context.Context, dir, after string) iter.Seq2[Listed, error] {
	return func(yield func(Listed, error) bool) {
		entries, err := os.ReadDir(d.path(dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield(Listed{}, err)
			return
		}
		for _, entry := range entries {
			if entry.Name() <= after {
				continue
			}
			switch info, err := entry.Info(); {
			case errors.Is(err, fs.ErrNotExist): // It has just been removed.
			case err != nil:
				yield(Listed{}, err)
				return
			case strings.HasPrefix(entry.Name(), "."):
				if time.Since(info.ModTime()) > abandonedAfter {
					_ = os.Remove(filepath.Join(d.path(dir), entry.Name())) // it only takes room
				}
			case !yield(Listed{entry.Name(), entry.IsDir(), info.Size(), info.ModTime()}, nil):
				return
			}
		}
	}
}

// Remove also removes the directories that it leaves empty, as a bucket has none.
func (d Directory) Remove(_ context.Context, name string) error {
	if err := os.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for dir := path.Dir(name); dir != "." && os.Remove(d.path(dir)) == nil; {
		dir = path.Dir(dir)
	}
	return nil
}

// bucket is a [Store] whose objects' keys begin with that of root.
type bucket struct {
	root object
	// givesVersions is set once the store has given an object a version's ID.
	givesVersions *atomic.Bool
}

// Bucket returns the store at s3://BUCKET or s3://BUCKET/PATH.
func Bucket(location string, server Server) (Store, error) {
	rest, ok := strings.CutPrefix(location, "s3://")
	name, prefix, _ := strings.Cut(rest, "/")
	if !ok || name == "" {
		return nil, errors.New("a bucket is named by s3://BUCKET or s3://BUCKET/PATH")
	}
	client, err := server.client()
	return bucket{object{client, name, strings.Trim(prefix, "/")}, new(atomic.Bool)}, err
}

func (b bucket) String() string { return "s3://" + path.Join(b.root.bucket, b.root.key) }

func (b bucket) at(name string) object {
	return object{b.root.client, b.root.bucket, path.Join(b.root.key, name)}
}

func (b bucket) Put(ctx context.Context, name string, content []byte) error {
	o, sum := b.at(name), md5.Sum(content)
	stored, err := minio.Core{Client: o.client}.PutObject(ctx, o.bucket, o.key, bytes.NewReader(content),
		int64(len(content)), base64.StdEncoding.EncodeToString(sum[:]), "",
		minio.PutObjectOptions{DisableContentSha256: true})
	if stored.VersionID != "" && stored.VersionID != "null" {
		b.givesVersions.Store(true)
	}
	return o.failed(err)
}

func (b bucket) Save(ctx context.Context, name string, write func(io.Writer) error) error {
	return b.at(name).Save(ctx, write)
}

func (b bucket) Open(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	content, size, err := b.at(name).Open(ctx)
	if isMissing(err) {
		err = b.at(name).failed(fs.ErrNotExist)
	}
	return content, size, err
}

func (b bucket) List(ctx context.Context, dir, after string) iter.Seq2[Listed, error] {
	return func(yield func(Listed, error) bool) {
		o := b.at(dir)
		options := minio.ListObjectsOptions{Prefix: o.key + "/", MaxKeys: keysPerPage}
		if after != "" {
			options.StartAfter = options.Prefix + after
		}
		for info := range o.client.ListObjectsIter(ctx, o.bucket, options) {
			name, isDir := strings.CutSuffix(strings.TrimPrefix(info.Key, options.Prefix), "/")
			if name == "" && info.Err == nil { // Some stores list the directory itself.
				continue
			}
			if !yield(Listed{name, isDir, info.Size, info.LastModified}, o.failed(info.Err)) || info.Err != nil {
				return
			}
		}
		if ctx.Err() != nil { // The client ends a listing early without saying so.
			yield(Listed{}, o.failed(context.Cause(ctx)))
		}
	}
}

func (b bucket) Remove(ctx context.Context, name string) error {
	o := b.at(name)
	err := o.client.RemoveObject(ctx, o.bucket, o.key, minio.RemoveObjectOptions{})
	if isMissing(err) { // Amazon's store answers 204 then, and Google's 404.
		return nil
	}
	return o.failed(err)
}

func isMissing(err error) bool {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.Code == minio.NoSuchKey || refusal.Code == minio.NoSuchVersion
}
