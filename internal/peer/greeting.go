package peer

import (
	"errors"
	"fmt"
	"io"
)

// versions is a range of versions of all that nodes say to each other: this
// package's protocols, and the messages and calls that others send through it.
type versions struct{ oldest, newest int }

// spoken is this program's range. A change that an older node would misread
// raises newest, and oldest follows only in a later release, so that a cluster
// can always be upgraded one node at a time.
var spoken = versions{oldest: 1, newest: 1}

// A greeting is the line that a server sends, in the clear, before TLS. It shows
// that a process is there, at no cost in cryptography, and lets nodes that cannot
// understand each other say why. A forged one can only make a connection fail.
const (
	greetingFormat = "driftwell peer %04d-%04d\n"
	greetingBytes  = len("driftwell peer 0000-0000\n")
)

func (v versions) greet(w io.Writer) error {
	_, err := fmt.Fprintf(w, greetingFormat, v.oldest, v.newest)
	return err
}

// hear reads a greeting, and fails unless it has a version in common with v.
func (v versions) hear(r io.Reader) error {
	line := make([]byte, greetingBytes)
	if _, err := io.ReadFull(r, line); err != nil {
		return err
	}
	var theirs versions
	if _, err := fmt.Sscanf(string(line), greetingFormat, &theirs.oldest, &theirs.newest); err != nil {
		return errors.New("that is not the peer port of a Driftwell node")
	}
	if theirs.oldest <= v.newest && v.oldest <= theirs.newest {
		return nil
	}
	older := "that one"
	if v.newest < theirs.oldest {
		older = "this one"
	}
	return fmt.Errorf("that node speaks versions %d to %d of the peer protocol, and this one %d to %d: upgrade %s",
		theirs.oldest, theirs.newest, v.oldest, v.newest, older)
}

// greetedConn runs first before anything is read.
type greetedConn struct {
	countedConn
	first func() error
}

func (c *greetedConn) await() error {
	first := c.first
	if first == nil {
		return nil
	}
	c.first = nil
	return first()
}

func (c *greetedConn) Read(p []byte) (int, error) {
	if err := c.await(); err != nil {
		return 0, err
	}
	return c.countedConn.Read(p)
}
