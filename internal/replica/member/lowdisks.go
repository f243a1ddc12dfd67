package member

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

const (
	// methodLowDisk tells a node the sender's [diskspace.Notice]. One of a release that lacks it does without.
	methodLowDisk = "replica.low-disk"
	// A node looks at its disk every noticeEvery, and after noticeStepBytes of entries, but leaves leastNoticeGap.
	noticeEvery, leastNoticeGap = time.Second, 20 * time.Millisecond
	noticeStepBytes             = 1 << 20
	// noticeLife is how long a notice is believed.
	noticeLife = 10 * noticeEvery
	// mostUnsavedBytes is more than a node's copies hold in memory, so a disk with that much to spare is not low.
	mostUnsavedBytes = 16 << 30
)

// lowDisks has the notices of all nodes whose disks are low, this one included. It is safe for concurrent use.
type lowDisks struct {
	enteredBytes atomic.Int64
	hasGrown     chan struct{}
	// notices is replaced under mu, and never changed.
	notices atomic.Pointer[map[id.Node]diskspace.Notice]

	mu      sync.Mutex
	heardAt map[id.Node]time.Time
}

func newLowDisks(peers *peer.Mesh) *lowDisks {
	l := &lowDisks{hasGrown: make(chan struct{}, 1), heardAt: map[id.Node]time.Time{}}
	l.notices.Store(&map[id.Node]diskspace.Notice{})
	peer.HandleJSON(peers, methodLowDisk, func(_ context.Context, from id.Node, n diskspace.Notice) (struct{}, error) {
		l.hear(from, n)
		return struct{}{}, nil
	})
	return l
}

func (l *lowDisks) all() map[id.Node]diskspace.Notice { return *l.notices.Load() }

// hear takes a node's notice, and forgets those that have run out.
func (l *lowDisks) hear(from id.Node, n diskspace.Notice) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next, now := maps.Clone(l.all()), time.Now()
	n.Since = cmp.Or(next[from].Since, now)
	next[from], l.heardAt[from] = n, now
	for node, notice := range next {
		if notice.FreeBytes >= diskspace.LowBytes || now.Sub(l.heardAt[node]) >= noticeLife {
			delete(next, node)
			delete(l.heardAt, node)
		}
	}
	l.notices.Store(&next)
}

// noteEntry is told of each entry that the node stores or applies.
func (l *lowDisks) noteEntry(bytes int) {
	if l.enteredBytes.Add(int64(bytes)) >= noticeStepBytes {
		l.enteredBytes.Store(0)
		notify.Wake(l.hasGrown)
	}
}

// KeepTellingOfLowDisk tells all primaries while this node's disk is low, and once when it no longer is. It returns
// when ctx ends.
func (n *Node) KeepTellingOfLowDisk(ctx context.Context, members func() []*Member) {
	var latest atomic.Pointer[diskspace.Notice]
	tellers := map[id.Node]*notify.Worker{} // One for each node, so that a distant one delays no other.
	defer func() {
		for _, teller := range tellers {
			teller.Stop()
		}
	}()
	for ticker := time.Tick(noticeEvery); notify.Sleep(ctx, leastNoticeGap); {
		_, wasLow := n.lowDisks.all()[n.Self]
		notice := n.measureNotice(members)
		n.lowDisks.hear(n.Self, notice)
		latest.Store(&notice)
		if wasLow || notice.FreeBytes < diskspace.LowBytes {
			for _, other := range n.Catalog.Nodes() {
				if tellers[other.Name] == nil {
					tellers[other.Name] = notify.NewWorker(func() { n.tellOfDisk(ctx, other.Name, *latest.Load()) })
				}
				tellers[other.Name].Raise()
			}
		}
		select {
		case <-ticker:
		case <-n.lowDisks.hasGrown:
		case <-ctx.Done():
		}
	}
}

func (n *Node) tellOfDisk(ctx context.Context, node id.Node, notice diskspace.Notice) {
	if node != n.Self && n.Peers.Alive(node) {
		ctx, cancel := context.WithTimeout(ctx, noticeLife)
		defer cancel()
		_, _ = peer.CallJSON[struct{}](ctx, n.Peers, node, methodLowDisk, notice) // The next one follows in a second.
	}
}

func (n *Node) measureNotice(members func() []*Member) diskspace.Notice {
	notice := diskspace.Notice{FreeBytes: n.freeBytesWithoutCaches()}
	if notice.FreeBytes >= mostUnsavedBytes {
		return notice
	}
	for _, m := range members() {
		notice.Members++
		if s := m.view.Load().store; s != nil {
			notice.FreeBytes -= s.Stats().MemoryBytes
		}
	}
	return notice
}
