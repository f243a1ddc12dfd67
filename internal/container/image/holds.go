package image

// A container's root is an overlay on an image's files, and shows at once that they are gone. So the store removes
// none while a container holds them. To repair such an image it moves the old files aside, and tells the holders.

import (
	"context"
	"os"
	"strings"
	"sync"
)

// unpacking is one set of an image's files, while any container holds it. Its slot's lock guards it.
type unpacking struct {
	holders int
	// current ends when other files have taken its place. From then on aside is the directory that has these.
	current context.Context
	replace context.CancelFunc
	aside   string
}

// Hold keeps the files of the image, and of those that were packed with it, until release is called.
// The context ends if they turn out damaged and others take their place, on which the holder should start again.
func (img *Image) Hold() (current context.Context, release func(), err error) {
	if img.hold == nil { // It is in no store.
		return context.Background(), func() {}, nil
	}
	return img.hold()
}

func (s *Store) hold(digest string) (context.Context, func(), error) {
	slot, err := s.slot(digest)
	if err != nil {
		return nil, nil, err
	}
	slot.Lock()
	defer slot.Unlock()
	if _, err := s.get(slot); err != nil && slot.packless == nil {
		s.release(slot)
		return nil, nil, err
	}
	if slot.held == nil {
		slot.held = new(unpacking)
		slot.held.current, slot.held.replace = context.WithCancel(context.Background())
	}
	files := slot.held
	files.holders++
	return files.current, sync.OnceFunc(func() {
		// A check of the image can have the slot for long, and a successor may be waiting for the caller.
		go s.letGo(slot, files)
	}), nil
}

func (s *Store) letGo(slot *slot, files *unpacking) {
	defer s.release(slot)
	slot.Lock()
	defer slot.Unlock()
	files.holders--
	if files.holders > 0 {
		return
	}
	if slot.held == files {
		slot.held = nil
	} else {
		_ = os.RemoveAll(files.aside) // The next start tries again.
	}
}

// retire disposes of the directory to which a slot's former files have been moved.
func (s *slot) retire(dir string) {
	if s.held == nil {
		_ = os.RemoveAll(dir) // The next start tries again.
		return
	}
	s.held.aside = dir
	s.held.replace()
	s.held = nil
}

// load describes the image in a slot, so that it can be held and checked.
func (s *Store) load(slot *slot, found *sums) (*Image, error) {
	img, err := load(slot.dir)
	if err != nil {
		return nil, err
	}
	img.hold = func() (context.Context, func(), error) { return s.hold(slot.digest) }
	img.sums, img.rootInSums = found, "/"+rootName
	for _, sidecar := range img.Sidecars {
		sidecar.hold, sidecar.sums, sidecar.rootInSums = img.hold, found, strings.TrimPrefix(sidecar.Root, slot.dir)
	}
	return img, nil
}
