package peer

// A process that is restored with its memory has forgotten votes and acknowledgements, and nothing on its machine need show that.
// But its peers have heard its later self. So it numbers its pongs to each, and begins a session by asking for the highest number
// that the peer has had. If that is one that it has yet to give, it has been put back. It sends no message before the answer.

import (
	"errors"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// questionBit marks the question, whose rest is of the asker's boot number. The answer has answerBits, and the number.
	questionBit = 1 << 62
	answerBits  = hearingBit | questionBit
)

var errRewound = errors.New("it has heard what this process has yet to say, so this machine was restored with its memory")

func question(boot uint64) uint64 { return questionBit | boot>>2 }

func (m *Mesh) answerQuestion(from id.Node, asked uint64) uint64 {
	if r := m.remote(from); r != nil && question(r.boot.Load()) == asked {
		return answerBits | r.highestPong.Load()
	}
	return answerBits
}

// checkAnswer takes the reply to the question.
func (r *remote) checkAnswer(reply uint64) error {
	if reply&^answerBits <= r.mesh.server.sender(r.node).pongs.Load() {
		return nil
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
