package peer

import (
	"testing"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/driftwell/driftwell/internal/testkit"
)

// endlessFrames has another byte to receive at any time.
type endlessFrames struct{ frames }

func (endlessFrames) RecvMsg(into any) error {
	*into.(*mem.BufferSlice) = mem.BufferSlice{mem.SliceBuffer{0}}
	return nil
}

func TestAStreamThatKeepsArrivingMakesUpForLostPongsForAWhile(t *testing.T) {
	for streaming, want := range map[bool]int{false: beatsUntilDown, true: beatsUntilDown + maxExcused} {
		p := &heartbeats{session: &session{remote: &remote{}}}
		p.beatsLeft.Store(beatsUntilDown)
		stream, beats := &pipe{frames: endlessFrames{}, from: p.session.remote}, 0
		for ; p.spendBeat(time.Hour) >= 0; beats++ {
			if streaming {
				testkit.Must(stream.Read(make([]byte, 1)))
			}
		}
		if beats != want {
			t.Errorf("streaming is %v, and the peer lasted %d beats without a pong, want %d", streaming, beats, want)
		}
	}
}
