package ledger

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAPinnedRecordLastsAsLongAsTheOneThatFollowsIt(t *testing.T) {
	r, first := newRig(t, 1<<20), Key{Text: "first"}
	r.options.KeepKeys = time.Hour
	r.failOver()
	r.must(r.Put(first, answered("redirect")))
	pin := testkit.Must(r.Pin(first.Text, nil))
	r.wait(2 * time.Hour)
	r.expect(first, AnswerGone)

	r.must(r.Put(Key{Text: "second", Follows: pin}, answered("paid")))
	r.Unpin(pin)
	r.wait(time.Hour)
	r.expect(first, AnswerGone)
	r.wait(time.Hour)
	r.expect(first, Absent)
	if testkit.Must(r.Pin(first.Text, nil)) != nil {
		t.Error("a key that is forgotten was pinned")
	}
}
