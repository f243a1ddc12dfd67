package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
)

// The kinds of container, as a service's log names them.
const (
	sourcePrimary   = "primary"
	sourceReader    = "reader"
	sourceRehearsal = "rehearsal"
)

// bareLauncher is a launcher that still lacks the release's image and secrets.
func (m *member) bareLauncher(r release.Release, source string) app.Launcher {
	return app.Launcher{
		Runtime: m.host.Runtime, Release: r.Number, Spec: r.Spec, Spool: m.host.Spool,
		Output: m.output.From(source), Primary: source == sourcePrimary,
	}
}

// launcher returns the means to start a release, and fetches its image if need be.
func (m *member) launcher(ctx context.Context, r release.Release, source string) (l app.Launcher, err error) {
	l = m.bareLauncher(r, source)
	record, _ := m.host.Catalog.Service(m.id.Name)
	l.Untried = source != sourceReader && (r.State == release.Pending || record.State == catalog.Creating)
	if l.Secrets, err = m.host.Vault.Open(m.id.Name, r.Secrets); err == nil {
		l.Image, err = m.image(ctx, r.ImageDigest)
	}
	return l, err
}

// image returns an image, and first fetches it if need be: from one of the
// likely nodes, from another member, or failing that from any node.
func (m *member) image(ctx context.Context, digest string, likely ...id.Node) (*image.Image, error) {
	h := m.host
	img, err := h.Images.Get(digest)
	if !errors.Is(err, image.ErrNotFound) {
		return img, err
	}
	sources := append(likely, m.contacts()...)
	if s := m.stay.Load(); s != nil {
		sources = append(sources, s.driver.Status().Nodes()...)
	}
	for _, node := range h.Catalog.Nodes() {
		sources = append(sources, node.Name)
	}
	for i, source := range sources {
		if source == h.Self || slices.Index(sources, source) < i || ctx.Err() != nil {
			continue
		}
		if err = h.fetchImage(ctx, source, digest); err == nil {
			return h.Images.Get(digest)
		}
	}
	return nil, fmt.Errorf("fetch the image from another node: %w", err)
}

func (h *Host) fetchImage(ctx context.Context, source id.Node, digest string) error {
	stream, err := h.Peers.StreamAbout(ctx, source, methodImage, digest)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }() // Put has checked all that was read
	return h.Images.Put(digest, stream)
}

func (h *Host) sendImage(_ context.Context, digest string, stream io.ReadWriteCloser) error {
	pack, err := h.Images.Open(digest)
	if err != nil {
		return err
	}
	_, err = io.Copy(stream, pack)
	return errors.Join(err, pack.Close())
}

// stageRequest asks a member to fetch the image of a release that is about to be deployed.
type stageRequest struct {
	Service id.Service
	Digest  string
	From    id.Node
}

func (h *Host) stageImage(ctx context.Context, r stageRequest) (struct{}, error) {
	m := h.member(r.Service)
	if m == nil {
		return struct{}{}, errNotMember
	}
	m.staged.Store(&r.Digest)
	_, err := m.image(ctx, r.Digest, r.From)
	return struct{}{}, err
}

// ImagesInUse returns the digests of the images that this node's members need,
// which its mirror of the catalog may not know of yet.
func (h *Host) ImagesInUse() (digests []string) {
	for _, m := range h.allMembers() {
		if staged := m.staged.Load(); staged != nil {
			digests = append(digests, *staged)
		}
		if e := m.edition.Load(); e != nil {
			digests = append(digests, e.book.Images()...)
		}
	}
	return digests
}
