// Package grpc has as much of gRPC as the app and its clients need beside HTTP/2.
package grpc

import (
	"encoding/binary"
	"io"
)

// The app's one method, whose messages are lines of text.
const (
	Path        = "/chain.log/exchange"
	ContentType = "application/grpc+lines"
)

// The field with which a call ends, and two of its values.
const (
	HeaderStatus = "Grpc-Status"
	OK           = "0"
	Unavailable  = "14"
)

// Write sends one message, uncompressed.
func Write(w io.Writer, message []byte) error {
	_, err := w.Write(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
	return err
}

// Read returns the next message.
func Read(r io.Reader) ([]byte, error) {
	var head [5]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	message := make([]byte, binary.BigEndian.Uint32(head[1:]))
	_, err := io.ReadFull(r, message)
	return message, err
}
