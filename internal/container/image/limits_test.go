package image

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/driftwell/driftwell/internal/testkit"
)

func numbered(count int, pattern string) (entries []entry) {
	for i := range count {
		entries = append(entries, file(fmt.Sprintf(pattern, i), ""))
	}
	return entries
}

func TestATenantsCostlyImageIsRefusedAndAStoredOneIsNot(t *testing.T) {
	long := strings.Repeat(strings.Repeat("d", 250)+"/", 14)
	for kind, img := range map[string]v1.Image{
		"a long link":   imageOf(t, v1.Config{}, tarOf(t, append([]entry{symlink("l", long)}, numbered(10, "l/%d")...)...)),
		"a deep path":   imageOf(t, v1.Config{}, tarOf(t, file(strings.Repeat("d/", 200)+"f", ""))),
		"empty files":   imageOf(t, v1.Config{}, tarOf(t, numbered(1100, "%d")...)),
		"a long config": imageOf(t, v1.Config{Env: []string{strings.Repeat("x", strictConfigBytes)}}),
	} {
		store := openStore(t, t.TempDir(), Limits{})
		digest, pack := packOf(t, img)
		if err := store.PutWithin(digest, bytes.NewReader(pack), within(4<<20)); !errors.Is(err, ErrInvalid) || len(store.slots) > 0 {
			t.Errorf("%s gave %v, and left %d slots", kind, err, len(store.slots))
		}
		check(t, store.Put(digest, bytes.NewReader(pack)))
	}
}

func TestHardLinksCannotMultiplyTheReadingOfATenantsImage(t *testing.T) {
	const fileBytes = 8 << 20
	for names, want := range map[int]error{10: nil, strictLinkedBytes/fileBytes + 2: ErrInvalid} {
		entries := []entry{file("0", strings.Repeat("x", fileBytes))}
		for i := 1; i < names; i++ {
			entries = append(entries, hardlink(fmt.Sprint(i), "0"))
		}
		digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, entries...)))
		err := openStore(t, t.TempDir(), Limits{}).PutWithin(digest, bytes.NewReader(pack), within(1<<30))
		if !errors.Is(err, want) {
			t.Errorf("a file with %d names gave %v", names, err)
		}
	}
}

func TestRepeatedWhiteoutsCostNoMoreThanOne(t *testing.T) {
	layer := tarOf(t, append(numbered(1000, "d/%d"), slices.Repeat([]entry{file("d/"+opaqueWhiteout, ""), file(".wh.d", "")}, 500)...)...)
	digest, pack := packOf(t, imageOf(t, v1.Config{}, layer))
	store := openStore(t, t.TempDir(), Limits{})
	testkit.Cost{CPU: 10 * time.Second, AllocatedBytes: 128 << 20}.Bound(t, func() {
		check(t, store.PutWithin(digest, bytes.NewReader(pack), within(1<<30)))
	})
}

func TestAnImageIsChargedWhetherOrNotItIsStoredAlready(t *testing.T) {
	const fileBytes = 1 << 20
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("a", strings.Repeat("x", fileBytes)), hardlink("b", "a"))))
	store, errNoRoom := openStore(t, t.TempDir(), Limits{}), errors.New("no room")
	terms := &Terms{MaxBytes: 1 << 30, Charge: func(diskBytes int64) error {
		if diskBytes >= 2*fileBytes || diskBytes < fileBytes {
			t.Errorf("it was charged as %d bytes", diskBytes)
		}
		return errNoRoom
	}}
	for _, stored := range []bool{false, true} {
		if err := store.PutWithin(digest, bytes.NewReader(pack), terms); !errors.Is(err, errNoRoom) || store.Has(digest) != stored {
			t.Errorf("got %v, and the store has it: %v", err, store.Has(digest))
		}
		check(t, store.Put(digest, bytes.NewReader(pack)))
	}
}

func within(maxBytes int64) *Terms {
	return &Terms{MaxBytes: maxBytes, Charge: func(int64) error { return nil }}
}
