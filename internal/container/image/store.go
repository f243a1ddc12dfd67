package image

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/watchdog"
	"github.com/driftwell/driftwell/internal/portable"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"golang.org/x/sys/unix"
)

// Each image has a directory named by its digest's hex, with these in it.
const (
	packName     = "pack"
	configName   = "config.json"
	rootName     = "root"
	sidecarsName = "sidecars" // a directory for each, with a configuration and a root
	sumName      = "checksum" // of all of the above
	// unpackedSumName leaves out the pack too, since an app can run without that.
	unpackedSumName = "checksum-unpacked"

	stagingName = "staging" // beside the images: those being made or removed
)

// Method opens a stream from another node. Its subject is a digest, and its content that image's pack.
const Method = "replica.image"

// Store holds a node's images. It is safe for concurrent use, and work on one
// image never waits for another.
type Store struct {
	// Calls, if it is set before the store is used, times the reads that check an image. An app that fails to start leads to those.
	Calls *watchdog.Calls

	dir    string
	limits Limits

	mu    sync.Mutex
	slots map[string]*slot
}

// slot orders the changes to one image's directory.
type slot struct {
	sync.Mutex
	digest, dir string
	calls       *watchdog.Calls
	verified    *Image // nil until the files have been read back by this process
	// packless is set in its place if only the pack is damaged.
	packless *Image
	// belied is set from when a reader has met damage until the repair is tried.
	belied bool
	held   *unpacking // nil unless a container runs on the files in dir
	users  int        // guarded by the store's lock
}

// OpenStore opens or creates the store in dir and drops unfinished work.
func OpenStore(dir string, limits Limits) (*Store, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	staging := filepath.Join(dir, stagingName)
	// Images hold set-user-ID files, so nobody else may reach them.
	_ = os.RemoveAll(staging) // What a bad sector keeps there is in nobody's way.
	if err := errors.Join(os.MkdirAll(staging, 0o700), os.Chmod(dir, 0o700)); err != nil {
		return nil, fmt.Errorf("open image store: %w", err)
	}
	limits.MaxBytes, limits.MaxFiles = cmp.Or(limits.MaxBytes, defaultMaxBytes), cmp.Or(limits.MaxFiles, defaultMaxFiles)
	return &Store{dir: dir, limits: limits, slots: map[string]*slot{}}, nil
}

// slot returns an image's slot, which the caller must release.
func (s *Store) slot(digest string) (*slot, error) {
	hash, err := v1.NewHash(digest)
	if err != nil || hash.Algorithm != "sha256" {
		return nil, invalid("%.80q is not a SHA-256 digest", digest)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slots[digest] == nil {
		s.slots[digest] = &slot{digest: digest, dir: filepath.Join(s.dir, hash.Hex), calls: s.Calls}
	}
	s.slots[digest].users++
	return s.slots[digest], nil
}

// release forgets the slot of an image that is not there, since a tenant can name any number of those.
func (s *Store) release(slot *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slot.users--
	if slot.users == 0 && slot.verified == nil && slot.packless == nil && !slot.belied {
		delete(s.slots, slot.digest)
	}
}

// withSlot calls work with an image's slot locked.
func (s *Store) withSlot(digest string, work func(*slot) error) error {
	slot, err := s.slot(digest)
	if err != nil {
		return err
	}
	defer s.release(slot)
	slot.Lock()
	defer slot.Unlock()
	return work(slot)
}

// Put verifies and unpacks the pack in r. The image is durable when it returns.
func (s *Store) Put(digest string, r io.Reader) error { return s.PutWithin(digest, r, nil) }

// PutLeaving is [Store.Put] that leaves headroomBytes of the disk free, beyond the store's reserve.
func (s *Store) PutLeaving(digest string, r io.Reader, headroomBytes int64) error {
	limits := s.limits
	limits.ReserveBytes += headroomBytes
	return s.put(digest, r, limits, nil)
}

// PutWithin is [Store.Put] for a tenant, unless terms is nil. It also limits the time and memory that unpacking takes.
func (s *Store) PutWithin(digest string, r io.Reader, terms *Terms) error {
	limits := s.limits
	if terms != nil {
		limits.MaxBytes, limits.strict = min(limits.MaxBytes, terms.MaxBytes), true
		limits.ReserveBytes += terms.HeadroomBytes
	}
	return s.put(digest, r, limits, terms)
}

// Reuse is [Store.PutWithin] for a caller who has the right to run an image without sending it.
// It returns [ErrNotFound] unless the store has it whole.
func (s *Store) Reuse(digest string, terms *Terms) error {
	img, err := s.Get(digest)
	if err != nil || terms == nil {
		return err
	}
	dir := filepath.Dir(img.Root)
	pack, err := os.Stat(filepath.Join(dir, packName))
	if err != nil {
		return err
	} else if pack.Size() > terms.MaxBytes {
		return invalid("the image takes %d bytes, and its tenant's terms allow %d", pack.Size(), terms.MaxBytes)
	}
	return terms.charge(dir)
}

func (s *Store) put(digest string, r io.Reader, limits Limits, terms *Terms) error {
	slot, err := s.slot(digest)
	if err != nil {
		return err
	}
	defer s.release(slot)
	if s.Has(digest) {
		// Knowing an image's digest must not be enough to run it, for it may be another tenant's.
		if _, err := readPack(&budget{left: limits.MaxBytes, r: r}, digest, limits, checkLayer); err != nil {
			return fmt.Errorf("store image %s: %w", digest, err)
		}
		return terms.charge(slot.dir)
	}
	// The slot is not held while r is read, so a stalled sender blocks nobody.
	err = s.withStaging(func(staged string) error {
		found, err := build(staged, digest, r, limits)
		if err != nil {
			return err
		}
		if err := terms.charge(staged); err != nil {
			return err
		}
		slot.Lock()
		defer slot.Unlock()
		if slot.verified != nil {
			return nil
		}
		if slot.packless != nil { // Containers may be running on the rest.
			return slot.replacePack(staged)
		}
		return s.install(slot, staged, found)
	})
	if err != nil {
		return fmt.Errorf("store image %s: %w", digest, err)
	}
	return nil
}

// Get returns an image, or [ErrNotFound]. The first call for each reads all of
// its files. If they are damaged it unpacks them again, or failing that returns
// [ErrNotFound], so that the caller fetches it anew. See also [Store.Unpacked].
func (s *Store) Get(digest string) (img *Image, err error) {
	err = s.withSlot(digest, func(slot *slot) error {
		img, err = s.get(slot)
		return err
	})
	return img, err
}

func (s *Store) get(slot *slot) (_ *Image, err error) {
	digest := slot.digest
	if slot.isBelied() {
		slot.doubt()
	} else if slot.verified != nil {
		return slot.verified, nil
	}
	defer func() { slot.belied = false }()
	if _, err := os.Lstat(slot.dir); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s", ErrNotFound, digest)
	}
	if slot.packless != nil {
		return nil, fmt.Errorf("%w: the pack of %s is damaged; deploy it again", ErrNotFound, digest)
	}
	if found := slot.intact(); found != nil {
		if !disk.Exists(filepath.Join(slot.dir, unpackedSumName)) {
			// An earlier version made none, and the image is of use without.
			_ = os.WriteFile(filepath.Join(slot.dir, unpackedSumName), found.totals[unpackedSumName], 0o600)
		}
		slot.verified, err = s.load(slot, found)
	} else if err = s.repair(slot); err != nil {
		// No other node may have the image, so the half that may be sound stays until it is replaced or pruned.
		if found, unread := slot.matches(unpackedSumName); found != nil {
			slot.packless, _ = s.load(slot, found)
		} else if mayComeBack := unread != nil && !errors.Is(unread, fs.ErrNotExist); !mayComeBack && slot.held == nil {
			err = errors.Join(err, os.RemoveAll(filepath.Join(slot.dir, rootName)), os.RemoveAll(filepath.Join(slot.dir, sidecarsName)))
		}
		err = fmt.Errorf("%w: %s is damaged, and cannot be repaired: %w", ErrNotFound, digest, err)
	}
	return slot.verified, err
}

// Unpacked returns an image that [Store.Get] has not found because only its pack is damaged, or else nil. It can be run, but not sent.
func (s *Store) Unpacked(digest string) (img *Image) {
	_ = s.withSlot(digest, func(slot *slot) error { // a malformed digest names no files
		img = slot.packless
		return nil
	})
	return img
}

// Doubt reads an image's files again, and reports whether they are damaged. If
// so, the next [Store.Get] repairs or drops it.
func (s *Store) Doubt(digest string) (damaged bool) {
	_ = s.withSlot(digest, func(slot *slot) error { // a malformed digest names no files
		if damaged = slot.intact() == nil; damaged {
			slot.doubt()
		}
		return nil
	})
	return damaged
}

// Has reports whether [Store.Get] succeeds.
func (s *Store) Has(digest string) bool {
	_, err := s.Get(digest)
	return err == nil
}

// TakesSpace reports whether an image is on the disk, sound or not. It reads none of its files.
func (s *Store) TakesSpace(digest string) bool {
	hash, err := v1.NewHash(digest)
	return err == nil && disk.Exists(filepath.Join(s.dir, hash.Hex))
}

// Digests returns all for which [Store.TakesSpace] holds.
func (s *Store) Digests() map[string]bool {
	digests := map[string]bool{}
	entries, _ := os.ReadDir(s.dir) // What cannot be listed cannot be counted.
	for _, entry := range entries {
		if entry.Name() != stagingName {
			digests["sha256:"+entry.Name()] = true
		}
	}
	return digests
}

// Open returns the image's pack, for another store's [Store.Put].
func (s *Store) Open(digest string) (*os.File, error) {
	img, err := s.Get(digest)
	if err != nil {
		return nil, err
	}
	return os.Open(filepath.Join(filepath.Dir(img.Root), packName))
}

// Prune removes every image for which keep returns false, unless a container holds it.
// keep is asked again with the image locked, so it must not wait for the store.
func (s *Store) Prune(keep func(digest string) bool) error {
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		digest := "sha256:" + entry.Name()
		if entry.Name() == stagingName || keep(digest) {
			continue
		}
		err = errors.Join(err, s.withSlot(digest, func(slot *slot) error {
			if slot.held != nil || keep(digest) { // A deploy may have found the image before it was locked.
				return nil
			}
			return s.discard(slot)
		}))
	}
	return err
}

// withStaging gives work an unused path, and removes what it leaves there.
func (s *Store) withStaging(work func(path string) error) error {
	dir, err := os.MkdirTemp(filepath.Join(s.dir, stagingName), "")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }() // The next start tries again.
	return work(filepath.Join(dir, "image"))
}

// build makes a whole, durable image directory at dir.
func build(dir, digest string, r io.Reader, limits Limits) (*sums, error) {
	makeRoot := func(container string) (string, error) {
		root := filepath.Join(containerDir(dir, container), rootName)
		if disk.Exists(root) {
			return root, nil
		}
		return root, errors.Join(os.MkdirAll(root, 0o755), os.Chmod(root, 0o755))
	}
	if _, err := makeRoot(appName); err != nil {
		return nil, err
	}
	pack, err := os.Create(filepath.Join(dir, packName))
	if err != nil {
		return nil, err
	}
	defer func() { _ = pack.Close() }() // syncfs below reports write errors
	tree := &unpacker{left: limits}     // the limits are for all of the images together
	configs, err := readPack(io.TeeReader(sparing{&budget{left: limits.MaxBytes, r: r}, dir, limits}, pack), digest, limits,
		func(container string, layer io.Reader, want v1.Hash) (err error) {
			tree.root, err = makeRoot(container)
			if err != nil {
				return err
			}
			return tree.addLayer(layer, want)
		})
	if err != nil {
		return nil, err
	}
	for container, config := range configs {
		_, err := makeRoot(container) // an image may have no layers
		if err := errors.Join(err, os.WriteFile(filepath.Join(containerDir(dir, container), configName), config, 0o600)); err != nil {
			return nil, err
		}
	}
	if _, err := load(dir); err != nil {
		return nil, err
	}
	found, err := writeSums(dir)
	if err != nil {
		return nil, err
	}
	// One flush of the filesystem, where an fsync of each file would be thousands.
	return found, os.NewSyscallError("syncfs", portable.SyncFilesystem(int(pack.Fd())))
}

func (s *Store) install(slot *slot, staged string, found *sums) (err error) {
	// What is there may have the only pack, so it stays until the new one has its place.
	slot.verified, slot.packless, slot.belied = nil, nil, false
	aside := filepath.Dir(staged) + "-aside" // which outlasts the staging directory
	if err := os.Rename(staged, aside); err != nil {
		return err
	}
	if err := exchange(aside, slot.dir, staged); err != nil {
		return errors.Join(err, os.RemoveAll(aside))
	}
	defer slot.retire(aside)
	if err = (disk.OS{}).SyncDir(s.dir); err == nil {
		slot.verified, err = s.load(slot, found)
	}
	return err
}

// exchange swaps two directories, of which the second need not exist. It may use the path spare meanwhile.
func exchange(first, second, spare string) error {
	switch err := portable.Exchange(first, second); {
	case err != nil && !disk.Exists(second):
		return os.Rename(first, second)
	case !errors.Is(err, unix.EINVAL): // which says that the filesystem cannot exchange
		return err
	}
	if err := os.Rename(second, spare); err != nil {
		return err
	}
	if err := os.Rename(first, second); err != nil {
		return errors.Join(err, os.Rename(spare, second))
	}
	return os.Rename(spare, first)
}

func (s *Store) repair(slot *slot) error {
	pack, err := os.Open(filepath.Join(slot.dir, packName))
	if err != nil {
		return err
	}
	defer func() { _ = pack.Close() }()
	return s.withStaging(func(staged string) error {
		found, err := build(staged, slot.digest, pack, s.limits)
		if err != nil {
			return err
		}
		return s.install(slot, staged, found)
	})
}

// discard needs no free space. A crash may leave part of the image, which its
// checksum then gives away.
func (s *Store) discard(slot *slot) error {
	slot.verified, slot.packless, slot.belied = nil, nil, false
	return os.RemoveAll(slot.dir)
}

// replacePack takes the pack of the same image in another directory.
func (s *slot) replacePack(from string) error {
	if err := os.Rename(filepath.Join(from, packName), filepath.Join(s.dir, packName)); err != nil {
		return err
	}
	// Were the old checksum to come back in a crash, the image would be unpacked again.
	sum, err := os.ReadFile(filepath.Join(from, sumName)) // which damage to the rest cannot have got into
	if err != nil {
		return err
	}
	err = os.WriteFile(filepath.Join(s.dir, sumName), sum, 0o600)
	if err := errors.Join(err, disk.OS{}.SyncDir(s.dir)); err != nil {
		return err
	}
	s.verified, s.packless = s.packless, nil
	return nil
}

// writeSums makes the checksums from what the directory has now.
func writeSums(dir string) (*sums, error) {
	found, err := pass{withPack: true}.read(dir)
	for name, total := range found.totals {
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, name), total, 0o600)
		}
	}
	return found, err
}

// intact returns the sums of the slot's files, or nil if they are damaged.
func (s *slot) intact() *sums {
	if s.isBelied() {
		return nil // The page cache may hide what the disk has.
	}
	found, _ := s.matches(sumName)
	return found
}

func (s *slot) isBelied() bool { return s.belied || s.verified != nil && s.verified.sums.belied.Load() }

func (s *slot) matches(name string) (*sums, error) {
	reading := pass{calls: s.calls}
	if s.verified != nil { // a sidecar's image is uncached only after its app's
		var done func()
		reading.direct, done = s.verified.Reading()
		defer done()
	}
	return reading.matches(s.dir, name)
}

// doubt has the next [Store.get] look at the files again.
func (s *slot) doubt() { s.verified, s.packless, s.belied = nil, nil, s.isBelied() }
