package archiver

// Releases and their images.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
)

// maxImageFailures is how often the cluster may fail to give an earlier release's image, which it may have dropped.
const maxImageFailures = 3

var errImageInDoubt = fmt.Errorf("%w: another service's pruning may be removing the image", ErrPending)

type wantedImage struct {
	digest string
	// anew has it stored even if the archive has an object of its name.
	anew bool
	// isFirstUse says that no release of this timeline may have protected it from pruning until now.
	isFirstUse bool
	failures   int
}

// reviewReleases looks at those that have served since the last base. It stores them, since the last leader may have
// stored none of them, or not their images. But if one of them kept its data out of this store, the log of its time
// must stay out too, and the timeline goes on with a gap.
func (s *shipment) reviewReleases(t task) error {
	served, err := s.servedSinceBase(t.current.Number)
	if err != nil {
		return err
	}
	hasLeft, err := s.hasLeftDuring(served)
	if err != nil {
		return err
	} else if !hasLeft {
		return s.storeReleases(served)
	}
	err = s.begin(t)
	s.resumes = err == nil
	return err
}

// hasLeftDuring reports whether one of the releases kept its data out of the store, and none has been stored since.
func (s *shipment) hasLeftDuring(served []release.Release) (bool, error) {
	for _, r := range slices.Backward(served) {
		if !s.sharesStore(s.declared, r) {
			hasResumed, err := s.timeline.HasReleaseAfter(s.ctx, r.Number)
			return !hasResumed, err
		}
	}
	return false, nil
}

// storeReleases stores those that belong in the store.
func (s *shipment) storeReleases(oldestFirst []release.Release) error {
	for _, r := range oldestFirst {
		if !s.sharesStore(s.declared, r) {
			continue
		}
		if err := s.storeRelease(r); err != nil {
			return err
		}
	}
	return nil
}

func (s *shipment) servedSinceBase(current id.Release) ([]release.Release, error) {
	if s.BaseRelease == 0 || s.BaseRelease >= current {
		return nil, nil
	}
	v, letGo := s.cfg.Hold(true)
	defer letGo()
	if v == nil {
		return nil, errNoCopy
	}
	view := v.View()
	defer view.Close()
	history, err := release.Load(view)
	return slices.DeleteFunc(history, func(r release.Release) bool {
		return r.State != release.Superseded || r.Number < s.BaseRelease || r.Number >= current
	}), err
}

func (s *shipment) storeRelease(r release.Release) error {
	if r.Number <= s.stored {
		return nil
	}
	secrets, err := s.cfg.Vault.Open(s.cfg.Service.Name, r.Secrets)
	if err != nil {
		return err
	}
	if err := s.timeline.PutRelease(s.ctx, archive.Release{
		Number: r.Number, Terms: s.terms(), Spec: r.Source, ImageDigest: r.ImageDigest, Secrets: secrets,
		Sources: s.cfg.Record().AsSource(), Recorded: s.beginning.First != 0, Withheld: r.Withheld,
	}); err != nil {
		return err
	}
	s.stored = r.Number
	s.wantImage(wantedImage{digest: r.ImageDigest, isFirstUse: r.Number > s.inherited})
	return nil
}

// storeReleaseAgain follows a base, after which no restore may need an earlier object.
func (s *shipment) storeReleaseAgain(withImage bool) {
	s.knowsBeginning, s.mendsBeginning = false, true
	s.stored = min(s.stored, s.declared.Number-1)
	if withImage {
		s.wantImage(wantedImage{digest: s.declared.ImageDigest, anew: true})
	}
}

func (s *shipment) wantImage(image wantedImage) {
	if !slices.Contains(s.images, image) {
		s.images = append(s.images, image)
	}
}

// recheckImage looks again for an image that was found in the store, in case a pruner has not announced its removal.
func (s *shipment) recheckImage(hurried bool) {
	if isDue := s.cfg.Clock() >= s.recheckAt; s.recheckAt != 0 && (isDue || hurried) {
		s.wantImage(wantedImage{digest: s.declared.ImageDigest})
		if isDue {
			s.recheckAt = 0
		}
	}
}

// shipImage begins with the newest, so that one which the cluster has lost holds up no later one.
func (s *shipment) shipImage() {
	if len(s.images) == 0 || !s.imageUploads.free(s.cfg.Clock()) {
		return
	}
	image, in, slot := s.images[len(s.images)-1], s.timeline.Archive, s.slot(false)
	isCurrent := image.digest == s.declared.ImageDigest
	forget := func() { s.images = slices.DeleteFunc(s.images, func(w wantedImage) bool { return w == image }) }
	s.imageUploads.run(s.imageUploads.open(s), s, func(ctx context.Context) (func(), error) {
		if err := slot.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer slot.Release(1)
		if mayLose, err := in.MayLoseImage(ctx, image.digest); err != nil || mayLose {
			return nil, cmp.Or(err, errImageInDoubt)
		}
		if has, err := in.HasImage(ctx, image.digest); err != nil || has && !image.anew {
			return func() {
				forget()
				if image.isFirstUse {
					s.recheckAt = s.cfg.Clock() + archive.RemovalTime
				}
			}, err
		}
		bytes, err := in.SaveImage(ctx, image.digest, func(w io.Writer) error {
			return s.cfg.WriteImage(ctx, image.digest, w)
		})
		s.uploadedBytes.Add(bytes)
		if errors.Is(err, ErrNoImage) && !isCurrent {
			return func() { forget(); s.noteLostImage(image, err) }, nil
		}
		return forget, err
	})
}

func (s *shipment) noteLostImage(image wantedImage, why error) {
	image.failures++
	if image.failures < maxImageFailures {
		s.images = slices.Insert(s.images, 0, image)
		return
	}
	s.cfg.Event("archive-gap", fmt.Sprintf("the moments that ran the image %s cannot be restored: %v", image.digest, why))
}
