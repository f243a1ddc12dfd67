package volume

import "slices"

// Describe emits a manifest of the version under the private layer, with the checksums of its blocks and not their
// bytes. A frame is valid only during the call to emit.
func (w *View) Describe(emit func(frame []byte) error) error { return w.describeSince(&state{}, emit) }

func (w *View) describeSince(from *state, emit func(frame []byte) error) error {
	if w.IsPartial() {
		return ErrPartial
	}
	base, err := w.pinBase()
	if err != nil {
		return err
	}
	w.volume.unpin(base.snapshot)
	return encodeState(from, base.state, base.version, base.mark, withChecksums, emit)
}

// Describer makes a series of manifests for a [Restorer]. Each lists every block that has been written since the
// last, even one that has its old checksum. So a block that is not listed had the same bytes in all versions between.
// It pins no blocks, and is not safe for concurrent use.
type Describer struct {
	volume *Volume
	last   *track // nil before the first manifest
}

// NewDescriber returns a describer, which must be closed.
func (v *Volume) NewDescriber() *Describer { return &Describer{volume: v} }

// Next emits the manifest of the committed version, as [View.Describe] does, and returns a view of that version.
func (d *Describer) Next(emit func(frame []byte) error) (*View, error) {
	v := d.volume
	v.mu.Lock()
	view, durable, next := v.newView(v.committed, v.mark), v.durable, v.newTrack()
	v.described = append(v.described, next)
	v.mu.Unlock()

	from := &state{}
	if d.last != nil {
		d.last.note(durable.state, next.state)
		from = d.last.unlike(next.state)
	}
	d.Close()
	d.last = next
	if err := view.describeSince(from, emit); err != nil {
		view.Close()
		return nil, err
	}
	return view, nil
}

// Close forgets the last manifest.
func (d *Describer) Close() {
	v := d.volume
	v.mu.Lock()
	defer v.mu.Unlock()
	v.described = slices.DeleteFunc(v.described, func(t *track) bool { return t == d.last })
	d.last = nil
}

// unlike returns the tracked state, changed so that each rewritten block differs from that of a later state.
func (t *track) unlike(later *state) *state {
	t.mu.Lock()
	defer t.mu.Unlock()
	d := newDraft(t.state, nil)
	for p := range t.rewritten {
		if r := d.block(p.ino, p.n); r == later.block(p.ino, p.n) {
			d.setBlock(p.ino, p.n, ref{checksum: r.checksum})
		}
	}
	return d.freeze()
}
