package peer

// A process that is restored with its memory has forgotten votes and acknowledgements, and nothing on its machine need show that.
// But its peers have heard its later self. So it numbers its pongs to each, and begins a session by asking for the highest number
// that the peer has had. If that is one that it has yet to give, it has been put back. It sends no message before the answer.

import (
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// questionBit marks the question, whose rest is of the asker's boot number. The answer has answerBits, and the number.
	questionBit = 1 << 62
	answerBits  = hearingBit | questionBit
)

var errRewound = errors.New("it shows that this machine was restored with its memory, or its clock has stood still")

func question(boot uint64) uint64 { return questionBit | boot>>2 }

func (m *Mesh) answerQuestion(from id.Node, asked uint64) uint64 {
	if r := m.remote(from); r != nil && question(r.boot.Load()) == asked {
		return answerBits | r.highestPong.Load()
	}
	return answerBits
}

// checkAnswer takes the two halves of the reply to a question, which was asked at a time on the boot clock.
func (r *remote) checkAnswer(highestPong uint64, clock reading, askedAt time.Duration) error {
	m, peer := r.mesh, r.mesh.server.sender(r.node)
	v := sound
	if highestPong&^answerBits > peer.pongs.Load() {
		v = slipped
	} else if m.distrustsMemory {
		v = peer.clock.judge(m, clock, askedAt)
	}
	switch v {
	case sound:
		return nil
	case undecided:
		return errors.New("its boot clock has gained on this machine's, and other peers have yet to show which is wrong")
	}
	if r.mesh.rewound != nil {
		r.mesh.rewound()
	}
	return errRewound
}

// notePong takes the second half of a pong that is not its session's first.
func (r *remote) notePong(number uint64) {
	if number > r.highestPong.Load() {
		r.highestPong.Store(number)
	}
}
