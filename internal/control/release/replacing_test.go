package release

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARestoredHistoryRemembersTheLaxerSpecsThatItReplaces(t *testing.T) {
	at := func(level string) *Code {
		text := "{name: shop, image: shop.tar, port: 80, state: /data, readers: snapshot, reads: [GET /], consistency: "
		return &Code{Spec: testkit.Must(spec.Parse("", []byte(text+level+"}")))}
	}
	then := func(h History, request, level string) History {
		h, next, err := h.Begin(Request{ID: request, Code: at(level), Power: Restart}, time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		return h.Promote(next.Number)
	}
	strict, lax := at("linearizable").Spec, at("eventual").Spec
	restored := Found(Request{ID: "1", Code: at("linearizable")}, time.Time{}).Hear(1)
	lowered := then(restored, "2", "eventual")
	raised := then(lowered, "3", "linearizable")
	for name, c := range map[string]struct {
		History
		want bool
	}{
		"a laxer release":                    {restored.Replacing(lowered, strict), true},
		"a silent group's laxer record":      {restored.Replacing(nil, lax), true},
		"one that a site may still go by":    {restored.Replacing(raised, strict), true},
		"one whose successor all have heard": {restored.Replacing(raised.Hear(3), strict), false},
		"its own past, which all have left":  {raised.Replacing(raised.Hear(3), strict), false},
	} {
		for _, h := range []History{c.History, then(c.History, "next", "linearizable")} {
			if got := h.MayBeUndercut(h.Current().Number); got != c.want {
				t.Errorf("after %s, MayBeUndercut(%d) is %t", name, h.Current().Number, got)
			}
		}
	}
}
