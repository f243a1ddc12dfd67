package commit

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/primary/admit"
)

// pacedLink plays an app that adds to its state all that it may, and returns the longest commit and the bytes a second
// of the last seconds.
func pacedLink(bytesPerSecond float64, roundTrip time.Duration) (longest time.Duration, rate float64) {
	const from, until = 3 * time.Second, 10 * time.Second
	type flight struct {
		version             id.Version
		sealedAt, commitsAt time.Duration
		bytes               int64
	}
	p := New(Config{Admission: admit.New(time.Minute)})
	var flights []flight
	var version id.Version
	var sentAt time.Duration
	seal := func(now time.Duration, bytes int64) {
		version, sentAt = version+1, max(sentAt, now)+time.Duration(float64(bytes)/bytesPerSecond*1e9)
		flights = append(flights, flight{version, now, sentAt + roundTrip, bytes})
		p.Sealed(now, Sealing{Version: version, WrittenBytes: bytes, GrownBytes: bytes})
	}
	for now := time.Duration(0); now < until; now += time.Millisecond {
		for ; len(flights) > 0 && flights[0].commitsAt <= now; flights = flights[1:] {
			p.Committed(now, 0, flights[0].version)
			if now >= from {
				longest = max(longest, now-flights[0].sealedAt)
				rate += float64(flights[0].bytes) / (until - from).Seconds()
			}
		}
		p.WantCut(now)
		if p.TaskAt() > now || p.NextTask(now).Kind != Seal {
			continue
		}
		switch allowance := p.Allowance(now); {
		case version == 0:
			seal(now, 1)
		case allowance == 0:
			seal(now, 2*pacedBytes)
		default:
			seal(now, min(allowance, maxPendingWritten/4))
		}
	}
	return longest, rate
}

func TestAGrowingStateFillsItsLinkAndKeepsCommitsShort(t *testing.T) {
	for _, mbit := range []float64{100, 1000} {
		for _, roundTrip := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 150 * time.Millisecond} {
			longest, rate := pacedLink(mbit*1e6/8, roundTrip)
			if longest > 2*(paceTime+2*roundTrip) || rate < 0.8*mbit*1e6/8 {
				t.Errorf("at %v Mbit/s and %v: commits took up to %v, at %.0f Mbit/s", mbit, roundTrip, longest, rate*8/1e6)
			}
		}
	}
}

func TestAnAppThatStartsOrStopsIsNotPaced(t *testing.T) {
	for _, begin := range []func(*Pipeline){(*Pipeline).BeginStart, func(p *Pipeline) { p.Drain(0) }} {
		p := New(Config{Admission: admit.New(time.Minute)})
		p.NoteGrowth(0, pacedBytes)
		begin(p)
		p.NoteGrowth(0, pacedBytes)
		if allowance := p.Allowance(0); allowance != 0 {
			t.Errorf("the allowance is %d", allowance)
		}
	}
}

func TestPacingEndsOnceTheStateHasStoppedGrowing(t *testing.T) {
	p := New(Config{Admission: admit.New(time.Minute)})
	p.NoteGrowth(time.Second, pacedBytes-1)
	if p.Allowance(time.Second) != 0 || p.TaskAt() != Never {
		t.Fatal("a little growth is paced")
	}
	p.NoteGrowth(time.Second, pacedBytes)
	if p.Allowance(time.Second) == 0 || p.TaskAt() > time.Second {
		t.Fatal("much growth is not cut at once")
	}
	if left := p.Allowance(2*time.Second + paceMemory); left != 0 {
		t.Errorf("the allowance is still %d", left)
	}
}
