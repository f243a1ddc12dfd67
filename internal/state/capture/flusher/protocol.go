package flusher

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"syscall"
)

// A link carries requests one way and, for each, an errno the other. Both ends
// are the same binary on the same machine.
type request struct {
	op    op
	nodes []uint64
}

type op uint32

const (
	opFlush op = iota
	opTrack
	opStat
)

func writeRequest(w io.Writer, r request) error {
	b := make([]byte, 0, 8+8*len(r.nodes))
	b = binary.NativeEndian.AppendUint32(b, uint32(r.op))
	b = binary.NativeEndian.AppendUint32(b, uint32(len(r.nodes)))
	for _, node := range r.nodes {
		b = binary.NativeEndian.AppendUint64(b, node)
	}
	_, err := w.Write(b)
	return err
}

func readRequest(r io.Reader) (request, error) {
	var header [2]uint32
	if err := binary.Read(r, binary.NativeEndian, header[:]); err != nil {
		return request{}, err
	}
	nodes := make([]uint64, header[1])
	return request{op(header[0]), nodes}, binary.Read(r, binary.NativeEndian, nodes)
}

func writeResult(w io.Writer, result error) error {
	var errno syscall.Errno
	if result != nil && !errors.As(result, &errno) {
		errno = syscall.EIO
	}
	return binary.Write(w, binary.NativeEndian, uint32(errno))
}

func readResult(r io.Reader) error {
	var errno uint32
	if err := binary.Read(r, binary.NativeEndian, &errno); err != nil {
		return fmt.Errorf("hear from the flusher: %w", err)
	}
	if errno != 0 {
		return fmt.Errorf("flusher: %w", syscall.Errno(errno))
	}
	return nil
}
