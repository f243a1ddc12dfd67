package image

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

// An image's digest does not cover its pack's compression, and the store keeps the first pack that it is sent.
// That is what every later tenant is charged for, what other nodes fetch, and what goes into backups.
func TestOneTenantsPackIsNotAnothersImage(t *testing.T) {
	const alicesLimit = 8 << 20
	for name, paddingBytes := range map[string]int{"control": 0, "padded": 2 * alicesLimit} {
		t.Run(name, func(t *testing.T) {
			digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "a public image"))))
			const skippableFrame = 0x184d2a50 // zstd's
			head := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, skippableFrame), uint32(paddingBytes))
			store := openStore(t, t.TempDir(), Limits{})
			_ = store.PutWithin(digest, bytes.NewReader(slices.Concat(pack, head, make([]byte, paddingBytes))), within(1<<30)) // it may be refused

			check(t, store.PutWithin(digest, bytes.NewReader(pack), &Terms{MaxBytes: alicesLimit, Charge: func(diskBytes int64) error {
				if diskBytes > 1<<20 {
					t.Errorf("alice sent %d bytes, and is charged for %d", len(pack), diskBytes)
				}
				return nil
			}}))
			backedUp, err := store.Open(digest)
			check(t, err)
			defer func() { _ = backedUp.Close() }()
			if err := openStore(t, t.TempDir(), Limits{}).PutWithin(digest, backedUp, within(alicesLimit)); err != nil {
				t.Errorf("alice's backup cannot be restored: %v", err)
			}
		})
	}
}
