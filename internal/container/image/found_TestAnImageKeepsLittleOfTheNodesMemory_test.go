package image

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

// The store keeps each image's list of groups in the node's heap for as long as it has the image, whether or not anything runs it.
func TestAnImageKeepsLittleOfTheNodesMemory(t *testing.T) {
	heapBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for name, member := range map[string]string{"control": "x", "in every group": "u"} {
		t.Run(name, func(t *testing.T) {
			line := ":::" + member + "\n"
			img := imageOf(t, v1.Config{User: "u"}, tarOf(t, file("etc/passwd", "u:x:1:1::/:\n"), file("etc/group", strings.Repeat(line, 8<<20/len(line)))))
			images := map[string]v1.Image{appName: img}
			for i := range 3 { // a pack may have sixteen
				images[fmt.Sprint("s", i)] = img
			}
			var pack bytes.Buffer
			digest, err := writePack(t.Context(), images, &pack)
			check(t, err)
			store, before := openStore(t, t.TempDir(), Limits{}), heapBytes()
			_ = store.PutWithin(digest, bytes.NewReader(pack.Bytes()), within(4<<30)) // it may be refused
			if kept := heapBytes() - before; kept > 8<<20 {
				t.Errorf("a pack of %d KiB keeps %d MiB of the node's heap", pack.Len()>>10, kept>>20)
			}
			runtime.KeepAlive([]any{store, images})
		})
	}
}
