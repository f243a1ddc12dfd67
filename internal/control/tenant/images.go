package tenant

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// imagesPerTerm is how many times the limit on one image all may take, if the terms do not say.
	imagesPerTerm = 8
	// minImageBytes is the least that an image counts for, which keeps the tenant's record small.
	minImageBytes = 64 << 20
	// imageGrace is how long an image counts although no release names it. By then its
	// deploy has recorded a release, or has failed and the node has removed the image.
	imageGrace = 5 * time.Minute
)

// Image is one that a tenant has sent.
type Image struct {
	Digest string `json:"digest"`
	// Bytes is what it takes on a node's disk, packed and unpacked together.
	Bytes int64     `json:"bytes"`
	Sent  time.Time `json:"sent"`
}

// ImageRoom returns the most that all of the tenant's images may take on a node's disk.
func (t Terms) ImageRoom() int64 { return cmp.Or(t.AllImagesBytes, imagesPerTerm*t.ImageBytes) }

// HasImage reports whether the record lists an image, which the tenant or an operator on its behalf has deployed.
func (t Tenant) HasImage(digest string) bool {
	return slices.ContainsFunc(t.Images, func(image Image) bool { return image.Digest == digest })
}

// countedImages returns the images that still count, and their size. named has the digests that the tenant's services keep.
func (t Tenant) countedImages(named map[string]bool, now time.Time) (images []Image, bytes int64) {
	for _, image := range t.Images {
		if named[image.Digest] || now.Sub(image.Sent).Abs() < imageGrace { // the clock that dated it may have been far ahead
			images, bytes = append(images, image), bytes+max(image.Bytes, minImageBytes)
		}
	}
	return images, bytes
}

// ShortOfImageRoom reports whether over half of the room is taken. A new release then lets earlier
// ones' images go, or a tenant that only ever deploys would in the end be refused.
func (t Tenant) ShortOfImageRoom(named map[string]bool, now time.Time) bool {
	_, bytes := t.countedImages(named, now)
	return bytes > t.ImageRoom()/2
}

// AddImage counts an image that has just been sent, or returns an error if there is no room for it.
func (t *Tenant) AddImage(image Image, named map[string]bool) error {
	others := Tenant{Images: slices.DeleteFunc(slices.Clone(t.Images), func(old Image) bool { return old.Digest == image.Digest })}
	images, bytes := others.countedImages(named, image.Sent)
	if needed := max(image.Bytes, minImageBytes); bytes+needed > t.ImageRoom() {
		return fmt.Errorf("the images of %s may take %s together; they take %d MiB, and this one needs %d MiB more. Delete a service, or ask the operator for more. "+
			"An image that no release uses counts until %v after it was sent", t.Name, spec.FormatSize(t.ImageRoom()), bytes>>20, needed>>20, imageGrace)
	}
	t.Images = append(images, image)
	return nil
}
