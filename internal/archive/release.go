package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

// Release is all that a restore needs besides the volume and the image.
type Release struct {
	Number id.Release `json:"number"`
	Tenant id.Tenant  `json:"tenant,omitempty"`
	// Spec is the YAML that the tenant wrote.
	Spec        string `json:"spec"`
	ImageDigest string `json:"image_digest"`
	// Secrets has their values, since the volume has them only as one cluster can read them.
	Secrets map[string]string `json:"secrets,omitempty"`
	// Sources lets a restored service recognise the session tokens and keys that this one has given out.
	Sources catalog.Sources `json:"sources"`
	// Keep is how long the archive outlasts the service.
	Keep time.Duration `json:"keep_ns"`
}

func (t Timeline) releaseObject(number id.Release) string {
	return t.object("releases", strconv.FormatUint(uint64(number), 10))
}

func imageObject(digest string) string {
	return path.Join("images", strings.TrimPrefix(digest, "sha256:"))
}

func usesDir(digest string) string { return path.Join("uses", strings.TrimPrefix(digest, "sha256:")) }

func (t Timeline) useObject(r Release) string {
	return path.Join(usesDir(r.ImageDigest), fmt.Sprintf("%s_%s_%d", id.FileName(t.Service.Name), t.Name, r.Number))
}

// PutRelease stores a release, and keeps its image from being pruned. The caller then calls [Archive.SaveImage].
func (t Timeline) PutRelease(ctx context.Context, r Release) error {
	encoded, _ := json.Marshal(r) // plain data
	_, err := t.put(ctx, t.releaseObject(r.Number), encoded)
	if err == nil {
		_, err = t.put(ctx, t.useObject(r), nil)
	}
	return err
}

// Release reads the one of that number.
func (t Timeline) Release(ctx context.Context, number id.Release) (r Release, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 4*stallTimeout)
	defer cancel()
	err := t.read(ctx, t.releaseObject(number), nil, func(in io.Reader) error { return json.NewDecoder(in).Decode(&r) })
	return r, err
}

// LastRelease returns the zero Release if the timeline has none.
func (t Timeline) LastRelease(ctx context.Context) (Release, error) {
	numbers, err := t.releases(ctx)
	if err != nil || len(numbers) == 0 {
		return Release{}, err
	}
	return t.Release(ctx, numbers[len(numbers)-1])
}

// HasReleaseAfter reports whether any later release is stored.
func (t Timeline) HasReleaseAfter(ctx context.Context, number id.Release) (bool, error) {
	numbers, err := t.releases(ctx)
	return len(numbers) > 0 && numbers[len(numbers)-1] > number, err
}

// releases returns their numbers, in order.
func (t Timeline) releases(ctx context.Context) ([]id.Release, error) {
	numbers, err := list(ctx, t.Archive, t.object("releases"), func(l backup.Listed) (id.Release, bool) {
		number, err := strconv.ParseUint(l.Name, 10, 64)
		return id.Release(number), err == nil
	})
	slices.Sort(numbers)
	return numbers, err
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
