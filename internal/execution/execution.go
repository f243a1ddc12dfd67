// Package execution is the protocol of `driftwell exec`, between the command line and the
// primary. The nodes between them only pass its bytes on.
//
// Both ends send records over a [stream.Link], which bounds what is in flight. The client's
// first record is the [Request], so nothing has run until it is sent, and it is never sent
// twice. The primary's last record is the outcome.
//
// [Run] and [Serve] start goroutines that end with the transport, or with the input that they are reading.
package execution

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Request says what to run.
type Request struct {
	Command []string `json:"command"`
	// Sidecar is empty for the app's own container.
	Sidecar string `json:"sidecar,omitempty"`
	// Terminal, if set, gives the command one of that size. Its TERM is then TerminalType.
	Terminal     *Size  `json:"terminal,omitempty"`
	TerminalType string `json:"terminal_type,omitempty"`
}

// Size is that of a terminal.
type Size struct {
	Rows    uint16 `json:"rows"`
	Columns uint16 `json:"columns"`
}

// Failure says why a command has no exit status.
type Failure struct {
	Reason string `json:"reason"`
	// MayHaveRun is false only if the command was never started.
	MayHaveRun bool `json:"may_have_run"`
}

func (f *Failure) Error() string {
	if !f.MayHaveRun {
		return "the command was not started: " + f.Reason
	}
	return "the command was interrupted: " + f.Reason + ". Its effects may be partial, and it was not run again"
}

// kind is the first byte of a record. Four more give the length of the rest.
type kind byte

const (
	// From the client.
	kindRequest  kind = iota + 1 // a Request, as JSON
	kindInput                    // bytes of stdin
	kindInputEnd                 // nothing
	kindResize                   // a Size, as JSON

	// From the primary.
	kindStdout  // bytes
	kindStderr  // bytes
	kindExit    // the status, as JSON
	kindFailure // a Failure, as JSON
)

const (
	headBytes = 5
	// maxRecordBytes also bounds a request, and so a command's arguments.
	maxRecordBytes = 256 << 10
)

var errMalformed = errors.New("the other end has broken the protocol")

type record struct {
	kind kind
	data []byte
}

func jsonRecord(k kind, value any) record {
	data, _ := json.Marshal(value) // all the values are made of strings and numbers
	return record{k, data}
}

func (r record) decode(value any) error {
	if err := json.Unmarshal(r.data, value); err != nil {
		return fmt.Errorf("%w: %w", errMalformed, err)
	}
	return nil
}

// send makes one call of Write, so the records of several goroutines stay whole if w keeps its writes whole.
func (r record) send(w io.Writer) error {
	head := binary.LittleEndian.AppendUint32([]byte{byte(r.kind)}, uint32(len(r.data)))
	_, err := w.Write(append(head, r.data...))
	return err
}

func receive(from io.Reader) (record, error) {
	var head [headBytes]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return record{}, err
	}
	length := binary.LittleEndian.Uint32(head[1:])
	if length > maxRecordBytes {
		return record{}, errMalformed
	}
	r := record{kind(head[0]), make([]byte, length)}
	_, err := io.ReadFull(from, r.data)
	return r, err
}

// recordWriter sends all that it is given as records of one kind.
type recordWriter struct {
	to   io.Writer
	kind kind
}

func (w recordWriter) Write(p []byte) (written int, err error) {
	for data := range slices.Chunk(p, maxRecordBytes) {
		if err := (record{w.kind, data}).send(w.to); err != nil {
			return written, err
		}
		written += len(data)
	}
	return written, nil
}
