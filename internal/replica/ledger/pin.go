package ledger

import "fmt"

// A Pin is a record that leads to another, as a redirect's leads to that of the request which follows it. If it were
// forgotten first, a retry of the other would seem new. So it stays in memory while the other's write is under way,
// and is written anew with each of that write's records. See [Key.Follows].
type Pin struct {
	key     string
	slot    slot
	follows *Pin
}

type pinned struct {
	slot slot
	pins int
}

// Pin keeps a finished write's record until [Ledger.Unpin]. follows is the one that leads to it, if any.
// It returns nil if the key is not known.
func (l *Ledger) Pin(key string, follows *Pin) (*Pin, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, tables := range []series{l.header.keys, l.header.ownKeys} {
		if s, found, err := l.find(tables, key); err != nil {
			return nil, err
		} else if found {
			l.pinned[key] = pinned{s, l.pinned[key].pins + 1}
			return &Pin{key, s, follows}, nil
		}
	}
	return nil, nil
}

// Unpin lets a record expire. A [Key] may still follow it.
func (l *Ledger) Unpin(p *Pin) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if left := l.pinned[p.key].pins - 1; left > 0 {
		l.pinned[p.key] = pinned{p.slot, left}
	} else {
		delete(l.pinned, p.key)
	}
}

// renew writes a chain of records again. The first goes last, so that it is in no older a table than any other.
func (l *Ledger) renew(last *Pin, from account) error {
	for p := last; p != nil; p = p.follows {
		s := p.slot
		s.hash = hashKey(l.header.salt, p.key)
		if err := l.insert(&l.header.keys, from, s); err != nil {
			return fmt.Errorf("renew key: %w", err)
		}
	}
	return nil
}
