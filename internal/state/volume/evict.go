package volume

// A partial volume that serves as a cache gives up blocks of its base, since those can be fetched again. It must keep
// those that later versions have written.

// evictBatch bounds the slots that are looked at while reads wait.
const evictBatch = 4096

// PartialUsage is the disk that a partial volume takes.
type PartialUsage struct {
	// BaseBytes can be evicted, and WrittenBytes cannot.
	BaseBytes, WrittenBytes int64
}

// Usage counts the blocks that are only in memory too, since they may have to go to the disk.
func (p *Partial) Usage() PartialUsage {
	written := p.store.usage()
	p.absence.mu.Lock()
	defer p.absence.mu.Unlock()
	return PartialUsage{int64(p.absence.present.count) * BlockSize, (written.used + written.spare) * BlockSize}
}

// Evict gives up blocks of the base until at most keepBytes of them are left. It sweeps them in a circle, and spares
// once each that has arrived or been read since it last came by. It must not run beside itself or [Partial.ReadBase].
func (p *Partial) Evict(keepBytes int64) error {
	for {
		done, err := p.evictSome(int(max(0, keepBytes) / BlockSize))
		if done || err != nil {
			return err
		}
	}
}

func (p *Partial) evictSome(keep int) (done bool, _ error) {
	a := p.absence
	a.evicting.Lock()
	defer a.evicting.Unlock()
	victims, done := a.takeVictims(keep)
	for i, n := 0, 0; i < len(victims); i += n {
		n = runLength(victims[i:])
		if err := p.store.file.Punch(victims[i].offset(), int64(n)*BlockSize); err != nil {
			return false, err
		}
	}
	return done, nil
}

func (a *absence) takeVictims(keep int) (victims []slot, done bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for looked := 0; looked < evictBatch && a.present.count > keep; looked++ {
		a.hand = a.hand%a.lastSlot + 1
		switch {
		case !a.present.has(a.hand):
		case a.used.has(a.hand):
			a.used.remove(a.hand)
		default:
			a.present.remove(a.hand)
			victims = append(victims, a.hand)
		}
	}
	if len(victims) > 0 {
		a.evictions++
		a.arrived.Broadcast()
	}
	return victims, a.present.count <= keep
}
