package admin

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
)

var errNeedsImage = errorf(NeedsImage, "the deploy must come with its image; deploy again")

// mayReuse reports whether the caller may run an image without sending it. Knowing its digest is not
// enough, since it may be another tenant's. A tenant's record counts an image only once it has been sent whole.
func (s *Server) mayReuse(ctx context.Context, digest string) bool {
	caller := callerOf(ctx)
	record, _ := s.Catalog.Tenant(caller.Tenant)
	return caller.Operator || record.HasImage(digest)
}

// checkReuse gives the same error for an image that the node lacks as for another tenant's.
// The caller must hold the image.
func (s *Server) checkReuse(ctx context.Context, digest string) error {
	if !s.mayReuse(ctx, digest) || !s.Images.Has(digest) {
		return errNeedsImage
	}
	return nil
}

// reuseImage is [Server.receiveImage] for an image that has passed [Server.checkReuse].
func (s *Server) reuseImage(ctx context.Context, name id.Tenant, digest string) error {
	if name == "" {
		return nil
	}
	owner, ok := s.Catalog.Tenant(name)
	if !ok {
		return unknownTenant(name)
	}
	return s.Images.Reuse(digest, &image.Terms{MaxBytes: owner.ImageBytes, Charge: func(diskBytes int64) error {
		return s.chargeImage(ctx, name, tenant.Image{Digest: digest, Bytes: diskBytes, Sent: time.Now()})
	}})
}

// receiveImage stores the image that payload begins with, within its tenant's terms.
func (s *Server) receiveImage(ctx context.Context, service catalog.Service, request Deployment, payload io.Reader) error {
	var terms *image.Terms // an operator has no limit but the store's
	packed := io.LimitReader(payload, request.ImageBytes)
	finish := func() error { _, err := io.Copy(io.Discard, packed); return err }
	if service.Tenant != "" {
		owner, ok := s.Catalog.Tenant(service.Tenant)
		if !ok {
			return unknownTenant(service.Tenant)
		}
		unpacks := s.shares.of(owner.Name).unpacks
		if err := unpacks.Acquire(ctx, 1); err != nil {
			return context.Cause(ctx)
		}
		defer unpacks.Release(1)
		terms = &image.Terms{MaxBytes: owner.ImageBytes, Charge: func(diskBytes int64) error {
			// This comes first, or a slow sender could outlast the time for which an unused image counts.
			if err := finish(); err != nil {
				return err
			}
			return s.chargeImage(ctx, owner.Name, tenant.Image{Digest: request.ImageDigest, Bytes: diskBytes, Sent: time.Now()})
		}}
		if s.BeginImage != nil {
			headroomBytes, end := s.BeginImage(owner.Name)
			defer end()
			terms.HeadroomBytes = headroomBytes
		}
	}
	if err := s.Images.PutWithin(request.ImageDigest, packed, terms); err != nil {
		return fmt.Errorf("store the image: %w", err)
	}
	if err := finish(); err != nil {
		return fmt.Errorf("receive the image: %w", err)
	}
	return nil
}

// chargeImage counts an image in its tenant's record, so that deploys at different nodes cannot take the same room.
func (s *Server) chargeImage(ctx context.Context, owner id.Tenant, sent tenant.Image) error {
	named := s.namedImages(owner)
	record, _ := s.Catalog.Tenant(owner)
	if named[sent.Digest] && record.HasImage(sent.Digest) {
		return nil
	}
	if err := s.chargeCatalog(ctx, record); err != nil {
		return err
	}
	return s.Catalog.ChargeTenant(context.WithoutCancel(ctx), owner, func(t *tenant.Tenant) error {
		if err := t.AddImage(sent, named); err != nil {
			return errorf(Forbidden, "%v", err)
		}
		return nil
	})
}

// namedImages returns the digests that a tenant's services keep.
func (s *Server) namedImages(owner id.Tenant) map[string]bool {
	named := map[string]bool{}
	for service := range s.Catalog.All() {
		if service.Tenant == owner && service.State != catalog.Deleted {
			for _, digest := range service.Images {
				named[digest] = true
			}
		}
	}
	return named
}

// holdImage keeps an image that no record names yet from being pruned.
func (s *Server) holdImage(digest string) (letGo func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heldImages = append(s.heldImages, digest)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.heldImages, digest)
		s.heldImages = slices.Delete(s.heldImages, i, i+1)
	}
}
