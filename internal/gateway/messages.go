package gateway

import (
	"encoding/binary"
	"io"

	"github.com/driftwell/driftwell/internal/stream"
)

const (
	// A gRPC message begins with a flag and its length.
	messagePrefixBytes = 5
	// maxHeldMessageBytes is four times what gRPC's clients take by default. A longer message passes as it comes.
	maxHeldMessageBytes = 16 << 20
)

// copyMessages gives a call's client only whole messages. Go's client takes a status that comes inside
// one for INTERNAL, whatever it says, and callers do not retry that.
func copyMessages(client *streamClient, body io.Reader) error {
	w := &wholeMessages{client: client}
	err := stream.Copy(w, body)
	if err == nil { // If the app itself has ended inside a message, its client must see that.
		_, err = client.Write(w.held)
	}
	return err
}

type wholeMessages struct {
	client *streamClient
	// held is the beginning of a message, and passingBytes is what is left of one that is too long to hold.
	held         []byte
	passingBytes int
}

func (w *wholeMessages) Write(p []byte) (int, error) {
	w.held = append(w.held, p...)
	ready := w.passingBytes
	for ready+messagePrefixBytes <= len(w.held) {
		length := int(binary.BigEndian.Uint32(w.held[ready+1:]))
		end := ready + messagePrefixBytes + length
		if end > len(w.held) && length <= maxHeldMessageBytes {
			break
		}
		ready = end
	}
	var err error
	if ready > 0 {
		w.passingBytes = max(ready-len(w.held), 0)
		ready -= w.passingBytes
		_, err = w.client.Write(w.held[:ready])
		w.held = append([]byte(nil), w.held[ready:]...)
	}
	w.client.setPending(int64(len(w.held)))
	return len(p), err
}
