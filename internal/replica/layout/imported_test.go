package layout

import (
	"bytes"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnImportShowsAllThatItsLayersHaveOrIsRefused(t *testing.T) {
	for _, tc := range []struct{ spec, digest, files, refusal string }{
		{"", "old", "srv/orders", ""},
		{"state: /db", "old", "srv/orders", ""},
		{"state: /srv", "old", "srv/orders", "mounted over"},
		{"state: /link", "old", "srv/orders", "mounted over"},
		{"state: /srv", "old", "srv/removed!", "mounted over"},
		{"state: [/db, /srv/a]", "old", "srv/a/b.lock", "mounted over"},
		{"", "new", "var/log/audit", "another image"},
		{"state: /var/log", "new", "var/log/audit", "another image"},
		{"scratch: [/var/log]", "new", "var/log/audit app/__pycache__/a.pyc", ""},
		{"state: /db", "new", "", ""},
	} {
		c, source := changeOn(t, "", tc.spec, tc.digest)
		_, _, err := tree{view: source}.makeAll(oldUpper+"tmp", image.User{}) // as the runtime does
		testkit.Check(t, err)
		for name := range strings.FieldsSeq(tc.files) {
			put(t, source, oldUpper+name)
		}
		testkit.Check(t, layers.Mark(source, testkit.Must(layers.Find(source, layers.Dir)).Inode, 0))
		var stream bytes.Buffer
		testkit.Check(t, tarball.Export(t.Context(), source, volume.RootInode, &stream))
		err = Populate(t.Context(), emptyView(), Contents{Spec: c.Next, Image: c.Image, Stream: &stream})
		if (err == nil) != (tc.refusal == "") || err != nil && !strings.Contains(err.Error(), tc.refusal) {
			t.Errorf("%+v gives %v", tc, err)
		}
	}
}
