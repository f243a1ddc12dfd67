package primary

import "testing"

func TestACutIsEncodedBesideAnEarlierOneAndProposedAfterIt(t *testing.T) {
	withRig(t, func(r *rig) {
		slow := make(chan struct{})
		r.expect(r.post("a", "/"), "1")
		before := r.encoded.Load()
		r.slowEncoding.Store(&slow)
		first := r.post("b", "/")
		r.expect(first, "held")
		second := r.post("c", "/")
		r.expect(second, "held")
		if r.encoded.Load() != before+1 {
			t.Error("the second cut has waited to be encoded")
		}
		r.expect(first, "held")
		close(slow)
		r.expect(first, "2")
		r.expect(second, "3")
	})
}
