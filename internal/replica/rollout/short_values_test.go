package rollout

import (
	"os"
	"testing"

	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/testkit"
)

func copyWith(t *testing.T, text string) layout.Copy {
	root := testkit.Must(os.OpenRoot(t.TempDir()))
	testkit.Check(t, root.WriteFile("conf", []byte(text), 0o644))
	content := testkit.Must(layers.ContentAt(root, "/conf"))
	testkit.Check(t, root.Close())
	return layout.Copy{Content: content, Bytes: []byte(text)}
}

func TestAShortValueIsNoticedInAFileThatEachStartChanges(t *testing.T) {
	if testkit.KnownBug(t, "a file that still has 1234 passes") {
		return
	}
	for _, change := range [][]string{{"123456", "654321"}, {"1234", "4321"}} {
		old, next := change[:1], change[1:]
		s := suspect{live: copyWith(t, "start 1, pin "+old[0]).Content, oldValues: valuesBeyond(old, next)}
		s.fresh = copyWith(t, "start 1, pin "+next[0])
		if s.isReachedIn(copyWith(t, "start 2, pin "+old[0]), valuesBeyond(next, old)) {
			t.Fatalf("a file that still has %s passes", old[0])
		}
	}
}
