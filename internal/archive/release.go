package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

// Terms say whose a timeline is, and how long it outlasts its service.
type Terms struct {
	Tenant id.Tenant `json:"tenant,omitempty"`
	// Account tells the tenant from any other that has had its name. An older account has none.
	Account string        `json:"account,omitempty"`
	Keep    time.Duration `json:"keep_ns"`
}

// Release is all that a restore needs besides the volume and the image.
type Release struct {
	Number id.Release `json:"number"`
	Terms
	// Spec is the YAML that the tenant wrote.
	Spec        string `json:"spec"`
	ImageDigest string `json:"image_digest"`
	// Secrets has their values, since the volume has them only as one cluster can read them.
	Secrets map[string]string `json:"secrets,omitempty"`
	// Withheld names those that no container gets.
	Withheld []string `json:"withheld,omitempty"`
	// Sources lets a restored service recognise the session tokens and keys that this one has given out.
	Sources catalog.Sources `json:"sources"`
	// Recorded says that the timeline had its [Beginning] by then, so that the loss of that shows.
	Recorded bool `json:"recorded,omitempty"`
}

func (t Timeline) releaseObject(number id.Release) string {
	return t.object("releases", strconv.FormatUint(uint64(number), 10))
}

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
