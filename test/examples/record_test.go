//go:build examples

package examples_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A client's requests, and its connections, are at least this far apart.
const turnPause, redialPause = 2 * time.Millisecond, 20 * time.Millisecond

// record is all that a database's clients have sent and seen. It knows nothing of Driftwell.
type record struct {
	mu sync.Mutex
	// pushes counts the transactions that were begun, and each has its number for a value.
	pushes    int
	sightings []sighting
	// longest is the greatest length that any reply has shown, for each list.
	longest [listCount]int
	// commits has the values whose commits were acknowledged, by the address of the gateway.
	commits map[string][]int
}

// sighting is one reply: to a read, or to the commit of a push.
type sighting struct {
	tail
	list     int
	isCommit bool
	// least is the length that had been shown before the request was sent.
	least int
}

// run is one client. It connects again after each error, and never repeats a push.
func (r *record) run(ctx context.Context, dial func(string) (lists, error), address string, writes bool) {
	for tick := time.Tick(redialPause); ctx.Err() == nil; <-tick {
		db, err := dial(address)
		if err != nil {
			continue
		}
		for pace := time.Tick(turnPause); ctx.Err() == nil && r.turn(db, address, writes) == nil; {
			<-pace
		}
		_ = db.Close()
	}
}

func (r *record) turn(db lists, address string, writes bool) (err error) {
	s := sighting{list: rand.N(listCount), isCommit: writes}
	r.mu.Lock()
	s.least = r.longest[s.list]
	if writes {
		r.pushes++
		s.values = []int{r.pushes, r.pushes}
	}
	r.mu.Unlock()
	if writes {
		s.length, err = db.push(s.list, s.values[0])
	} else {
		s.tail, err = db.read(s.list, tailEntries)
	}
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sightings, r.longest[s.list] = append(r.sightings, s), max(r.longest[s.list], s.length)
	if writes {
		r.commits[address] = append(r.commits[address], s.values[0])
	}
	return nil
}

// progress returns a check that passes once each gateway has acknowledged count pushes that begin after this call.
func (r *record) progress(count int, addresses []string) func() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.pushes
	return func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, address := range addresses {
			later := slices.DeleteFunc(slices.Clone(r.commits[address]), func(value int) bool { return value <= before })
			if len(later) < count {
				return fmt.Errorf("%s has acknowledged %d of %d", address, len(later), count)
			}
		}
		return nil
	}
}

// verdict counts what a record shows.
type verdict struct {
	commits, reads int
	// unanswered pushes got no acknowledgement, and keptUnanswered of those took effect.
	unanswered, keptUnanswered int
	// stale reads showed less than another client had seen before they began.
	stale int
	wrongs
}

// wrongs is what no hold allows.
type wrongs struct {
	// lost commits and undone reads showed entries that are not at those places in the end.
	lost, undone int
	// Of the transactions in the end, torn ones lack a statement, and repeated ones took effect twice or were never sent.
	torn, repeated int
}

// judge compares every sighting with the lists as they are in the end. The clients must have stopped.
func (r *record) judge(final [listCount][]int) (v verdict) {
	kept := map[int]bool{}
	for _, list := range final {
		for pair := range slices.Chunk(list, 2) {
			if len(pair) < 2 || pair[0] != pair[1] {
				v.torn++
			} else if wasSent := 0 < pair[0] && pair[0] <= r.pushes; kept[pair[0]] || !wasSent {
				v.repeated++
			}
			kept[pair[0]] = true
		}
	}
	for _, s := range r.sightings {
		list := final[s.list]
		stands := s.length <= len(list) && slices.Equal(list[s.length-len(s.values):s.length], s.values)
		all, wrong := &v.reads, &v.undone
		if s.isCommit {
			all, wrong = &v.commits, &v.lost
			delete(kept, s.values[0])
		} else if s.length < s.least {
			v.stale++
		}
		*all++
		if !stands {
			*wrong++
		}
	}
	v.unanswered, v.keptUnanswered = r.pushes-v.commits, len(kept)
	return v
}
