package capture

import (
	"testing"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// The copiers do as an overlay does, since only a race decides whether the kernel withdraws its removal of the name.
func TestACutRemovesTheHalfCopyOfAThreadThatWasKilled(t *testing.T) {
	const size, layer = 4 << 20, layers.Dir + "/app/1"
	const killed, living, whole = layer + "/work/work/#1", layer + "/work/work/#2", layer + "/work/work/#3"
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{LayersDir: layers.Dir})
	for _, dir := range []string{"", "/app", "/app/1", "/app/1/upper", "/app/1/work", "/app/1/work/work"} {
		p.must(call{Op: "mkdir", Path: layers.Dir + dir, Mode: 0o755})
	}
	victim, copier := startApp(t, "puppet", p.Dir()), p.app
	victim.must(create(0, killed), call{Op: "write", Len: size, Seed: 1})
	victim.must(create(1, whole), call{Op: "write", Slot: 1, Text: "kept"})
	copier.must(create(0, living), call{Op: "write", Text: "kept"}, call{Op: "close"})
	p.commit()
	before, _, _ := p.head.Usage()
	victim.must(call{Op: "rename", Path: whole, To: layer + "/upper/f"})
	victim.kill()
	eventually(t, "its room is free", func() bool {
		p.commit()
		used, _, _ := p.head.Usage()
		return used <= before-size
	})
	files := filesIn(p.head, volume.RootInode, "")
	if _, stays := files[killed]; stays || files[living].Size != 4 || files[layer+"/upper/f"].Size != 4 {
		t.Errorf("the files are %v", files)
	}
}
