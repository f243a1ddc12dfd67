package volume

// NewestCut returns the newest version as a cut, although a builder made it. Its parent must still be pinned.
func (v *Volume) NewestCut() *Cut {
	return &Cut{parent: frozen{v, v.pin(v.newest.older)}, own: frozen{v, v.pin(v.newest)}}
}
