package tenant

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnImageCountsWhileItIsNamedOrNew(t *testing.T) {
	record, start := Tenant{Terms: Terms{AllImagesBytes: 2 * minImageBytes}}, time.Unix(0, 0)
	named, later := map[string]bool{"kept": true}, start.Add(imageGrace)
	for _, digest := range []string{"kept", "unused", "unused"} {
		testkit.Check(t, record.AddImage(Image{digest, 1, start}, named))
	}
	if record.AddImage(Image{"third", 1, start}, named) == nil || !record.ShortOfImageRoom(named, start) {
		t.Error("an image that no release names did not count")
	}
	if record.ShortOfImageRoom(named, later) {
		t.Error("it counted for ever")
	}
	testkit.Check(t, record.AddImage(Image{"third", 1, later}, named))
	if record.AddImage(Image{"fourth", 1, later}, named) == nil {
		t.Error("an image that a release names did not count")
	}
}
