package app

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strconv"

	"github.com/driftwell/driftwell/internal/exchange"
)

var errMalformedChunk = errors.New("the app's answer has a malformed chunk")

// chunkedReader decodes a chunked body, and drops its trailers. Unlike net/http's, it can go on after a
// read has timed out, which is how a stream is recognised, and it never waits for the rest of a chunk.
type chunkedReader struct {
	r *bufio.Reader
	// leftBytes of the present chunk come before the next line.
	leftBytes uint64
	next      chunkedLine
	trailers  int
}

// chunkedLine is a kind of line in a chunked body.
type chunkedLine int

const (
	chunkSize chunkedLine = iota
	chunkEnd
	trailer
	noMoreLines
)

func (c *chunkedReader) Read(p []byte) (n int, err error) {
	for c.leftBytes == 0 && err == nil {
		if c.next == noMoreLines {
			return 0, io.EOF
		}
		err = c.readLine()
	}
	if err == nil {
		n, err = c.r.Read(p[:min(uint64(len(p)), c.leftBytes)])
		c.leftBytes -= uint64(n)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// readLine consumes nothing until a whole line has come. The reader's buffer bounds its length.
func (c *chunkedReader) readLine() error {
	var line []byte
	for wanted, whole := 1, false; !whole; wanted = len(line) + 1 {
		buffered, err := c.r.Peek(max(wanted, c.r.Buffered()))
		if err != nil {
			return err
		}
		line, _, whole = bytes.Cut(buffered, []byte("\n"))
	}
	defer func() { _, _ = c.r.Discard(len(line) + 1) }() // which is buffered
	return c.parse(bytes.TrimSuffix(line, []byte("\r")))
}

func (c *chunkedReader) parse(line []byte) error {
	switch {
	case c.next == chunkSize:
		digits, _, _ := bytes.Cut(line, []byte(";"))
		size, err := strconv.ParseUint(string(bytes.TrimRight(digits, " \t")), 16, 63)
		if err != nil {
			return errMalformedChunk
		}
		c.leftBytes, c.next = size, chunkEnd
		if size == 0 {
			c.next = trailer
		}
	case c.next == chunkEnd && len(line) == 0:
		c.next = chunkSize
	case c.next == trailer && len(line) == 0:
		c.next = noMoreLines
	case c.next == trailer && c.trailers < exchange.MaxHeadFields:
		c.trailers++
	default:
		return errMalformedChunk
	}
	return nil
}
