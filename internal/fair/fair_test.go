package fair

import (
	"fmt"
	"testing"
)

func TestNoNumberOfHogsShutsANewcomerOut(t *testing.T) {
	const limit = 1 << 20
	for _, hogs := range []int{1, 2, 50} {
		p := NewPool(limit)
		for growing := true; growing; {
			growing = false
			for hog := range hogs {
				growing = p.Take(fmt.Sprint(hog), 64) || growing
			}
		}
		if p.Used() < limit*79/100 {
			t.Errorf("%d hogs got only %d", hogs, p.Used())
		}
		if !p.Take("newcomer", limit/int64(6*hogs+1)) {
			t.Errorf("%d hogs left a newcomer no room", hogs)
		}
	}
}

func TestAPoolForgetsWhoHoldsNothing(t *testing.T) {
	p := NewPool(100)
	if !p.Take("a", 10) || p.TakeFrom("a", 10, 12) {
		t.Error("what is available was not heeded")
	}
	if p.Give("a", 10); len(p.held) > 0 || p.Used() != 0 {
		t.Errorf("it holds %v", p.held)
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
		p.Take("quaystall", 1)
		p.Give("quaystall", 1)
	}
}
