package fair

import (
	"fmt"
	"testing"
	"time"
)

func TestNoNumberOfHogsShutsANewcomerOut(t *testing.T) {
	const limit = 1 << 20
	for _, hogs := range []int{1, 2, 50} {
		p := NewPool(limit)
		for growing := true; growing; {
			growing = false
			for hog := range hogs {
				growing = p.Take(Holder{Tenant: fmt.Sprint(hog)}, 64) || growing
			}
		}
		if p.Used() < limit*79/100 {
			t.Errorf("%d hogs got only %d", hogs, p.Used())
		}
		if !p.Take(Holder{Tenant: "newcomer"}, limit/int64(6*hogs+1)) {
			t.Errorf("%d hogs left a newcomer no room", hogs)
		}
	}
}

func TestATenantLeavesRoomHoweverManyServicesItHas(t *testing.T) {
	const limit = 1 << 20
	p := NewPool(limit)
	for i := range 100 {
		hog := Holder{"mallory", fmt.Sprint(i)}
		for n := int64(limit); n > 0; n /= 2 {
			p.Take(hog, n)
		}
		if i == 0 && !p.Take(Holder{"mallory", "sibling"}, limit/20) {
			t.Error("one service left no room for its sibling")
		}
	}
	if !p.Take(Holder{"alice", "shop"}, limit/12) {
		t.Errorf("one tenant holds %d of %d", p.Used(), limit)
	}
}

func TestAPoolForgetsWhoHoldsNothing(t *testing.T) {
	p, a := NewPool(100), Holder{"tenant", "a"}
	if !p.Take(a, 10) || p.TakeFrom(a, 10, 12) {
		t.Error("what is available was not heeded")
	}
	p.Give(a, 10)
	if len(p.tenants)+len(p.services) > 0 || p.Used() != 0 {
		t.Errorf("it holds %v and %v", p.tenants, p.services)
	}
}

func TestFlowsGetEqualBytesWhateverTheirItemsSize(t *testing.T) {
	type item struct{ size, number int }
	var q Queue[item]
	const total, large, small = 32 << 20, 1 << 20, 256
	for _, size := range []int{large, small} {
		for number := range total / size {
			q.Push(fmt.Sprint(size), item{size, number}, size)
		}
	}
	sent := map[int]int{}
	for it, ok := q.Pop(); ok; it, ok = q.Pop() {
		if it.number != sent[it.size]/it.size {
			t.Fatalf("%+v is out of order", it)
		}
		sent[it.size] += it.size
		if lead := sent[large] - sent[small]; max(lead, -lead) > large+quantumBytes {
			t.Fatalf("one flow is far ahead: %v", sent)
		}
	}
	if sent[large] != total || sent[small] != total || q.Bytes() != 0 || len(q.flows) > 0 {
		t.Errorf("%v were sent, and %d bytes are left", sent, q.Bytes())
	}
}

func BenchmarkTakeAndGive(b *testing.B) {
	p := NewPool(1 << 20)
	for b.Loop() {
		p.Take(Holder{"acme", "quaystall"}, 1)
		p.Give(Holder{"acme", "quaystall"}, 1)
	}
}

func TestOnlyAFloodBesideBusyNeighboursIsSlowed(t *testing.T) {
	const step, length = time.Millisecond, 100 * time.Second
	for _, c := range []struct {
		entryBytes, ownEvery, neighbourEvery int // in steps
		slowed                               bool
	}{
		{entryBytes: 1 << 20, ownEvery: 1, neighbourEvery: 1000},
		{entryBytes: 4 << 10, ownEvery: 1, neighbourEvery: 1},
		{entryBytes: 1 << 20, ownEvery: 1000, neighbourEvery: 10, slowed: true},
		{entryBytes: 32 << 10, ownEvery: 1, neighbourEvery: 10, slowed: true},
	} {
		var node Activity
		own, neighbour := FloodLimit{Node: &node}, FloodLimit{Node: &node}
		start := time.Now()
		next, lateBytes, waited := start, 0.0, time.Duration(0)
		for i := range int(length / step) {
			now := start.Add(time.Duration(i) * step)
			if i%c.ownEvery == 0 {
				own.Work()
			}
			if i%c.neighbourEvery == 0 {
				neighbour.Work()
			}
			if !now.Before(next) {
				delay := own.Delay(now, c.entryBytes)
				if next, waited = now.Add(delay), waited+delay; now.Sub(start) > length/2 {
					lateBytes += float64(c.entryBytes)
				}
			}
		}
		share := lateBytes / (length / 2).Seconds() / floodBytesPerSecond
		if (waited > 0) != c.slowed || c.slowed && (share < 0.95 || share > 1.05) {
			t.Errorf("%+v waited %v, and got %.2f of the pace", c, waited, share)
		}
	}
}
