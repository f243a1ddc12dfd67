package primary

import "testing"

// Another write's cut is taken while the first waits for a place in the app's listen queue.
func TestAWriteThatWaitsAtAFullListenQueueIsNeverInDoubt(t *testing.T) {
	for name, end := range map[string]func(r *rig, waiting *call){
		"it gets no place":  func(r *rig, waiting *call) { r.expect(waiting, "refused overloaded") },
		"the primary fails": func(r *rig, _ *call) { r.failOver() },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				waiting := r.post("a", "/crowded")
				r.expect(r.post("b", "/call-out"), "1")
				end(r, waiting)
				close(r.finishSlow)
				r.expect(r.post("a", "/crowded"), "2")
			})
		})
	}
}
