package archive

// Services share images without a lock. A pruner announces a removal, and then looks for uses. An archiver stores its
// use, and then looks for announcements. So at least one of them sees the other.

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
)

// RemovalTime is how long after its announcement the removal of an image may yet take effect.
const RemovalTime = 3 * stallTimeout

func imageObject(digest string) string {
	return path.Join("images", strings.TrimPrefix(digest, "sha256:"))
}

func usesDir(digest string) string { return path.Join("uses", strings.TrimPrefix(digest, "sha256:")) }

func removalsDir(digest string) string {
	return path.Join("removals", strings.TrimPrefix(digest, "sha256:"))
}

// HasImage does not read the image.
func (a Archive) HasImage(ctx context.Context, digest string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	stored, _, err := a.Store.Open(ctx, a.path(imageObject(digest)))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, stored.Close()
}

// SaveImage stores the packed image that write writes. It returns the bytes that it stored.
func (a Archive) SaveImage(ctx context.Context, digest string, write func(io.Writer) error) (int64, error) {
	return a.save(ctx, imageObject(digest), func(_ context.Context, w io.Writer) error { return write(w) })
}

// ReadImage gives a packed image to use.
func (a Archive) ReadImage(ctx context.Context, digest string, use func(io.Reader) error) error {
	return a.read(ctx, imageObject(digest), nil, use)
}

// lastStored returns when the latest of a directory's first objects was stored, or zero if it has none.
func (a Archive) lastStored(ctx context.Context, dir string) (last time.Time, found bool, _ error) {
	left := 100
	err := a.visit(ctx, dir, func(l backup.Listed) bool {
		if found, left = true, left-1; l.Modified.After(last) {
			last = l.Modified
		}
		return left > 0
	})
	return last, found, err
}

// MayLoseImage is for one who has just stored a release. It reports whether a pruner may have missed that.
func (a Archive) MayLoseImage(ctx context.Context, digest string) (bool, error) {
	announced, found, err := a.lastStored(ctx, removalsDir(digest))
	if err != nil || !found {
		return false, err
	}
	used, _, err := a.lastStored(ctx, usesDir(digest))
	return used.Sub(announced) < RemovalTime, err // An older one is that of a pruner which has died.
}

func (a Archive) removeUnusedImage(ctx context.Context, digest string) error {
	if _, used, err := a.lastStored(ctx, usesDir(digest)); err != nil || used {
		return err
	}
	announced, cancel := context.WithTimeout(ctx, RemovalTime-stallTimeout)
	defer cancel()
	announcement := path.Join(removalsDir(digest), rand.Text())
	_, _ = a.put(announced, announcement, nil) // A store that is too full for this takes no new use either.
	_, used, err := a.lastStored(announced, usesDir(digest))
	if err == nil && !used {
		if err := a.remove(announced, imageObject(digest)); err != nil {
			return err // It may yet take effect, so its announcement stays.
		}
	}
	if err = errors.Join(err, a.remove(ctx, announcement)); err != nil || used {
		return err
	}
	for _, prefix := range []string{imageObject(digest), usesDir(digest) + "/", removalsDir(digest) + "/"} {
		err = errors.Join(err, unlessRetained(a.eraseRemoved(ctx, prefix, func(string, time.Time) bool { return true })))
	}
	return err
}
