package wal

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// The stream is a sequence of frames, each a header and then records:
//
//	frame   position:8 length:8 sum:4
//	record  sum:4 dataSum:4 kind:1 type:1 dataLength:4 log:8 previous:8 index:8 term:8 data
//
// A frame states its own position, so the next one can be found after damage. A
// record's header and data have separate sums, so that rot in the data, which is
// most of the stream, is charged to one log alone.
const (
	frameHeaderBytes  = 20
	recordHeaderBytes = 46
	maxDataBytes      = 1 << 30
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// position is an offset in the stream, counted across all segments there have been.
type position int64

func putFrameHeader(frame []byte, at position, salt uint32) {
	le.PutUint64(frame, uint64(at))
	le.PutUint64(frame[8:], uint64(len(frame)))
	le.PutUint32(frame[16:], crc32.Update(salt, castagnoli, frame[:16]))
}

// frameLength returns the length of the frame at the start of b, or 0 if there
// is no valid header. The length may reach beyond b.
func frameLength(b []byte, at position, salt uint32) uint64 {
	if len(b) < frameHeaderBytes || le.Uint64(b) != uint64(at) || le.Uint64(b[8:]) < frameHeaderBytes ||
		le.Uint32(b[16:]) != crc32.Update(salt, castagnoli, b[:16]) {
		return 0
	}
	return le.Uint64(b[8:])
}

type kind byte

const (
	kindEntry   kind = iota + 1 // replaces the log from its index on
	kindMoved                   // a copy of a live entry, which replaces nothing
	kindSummary                 // all but the entries; its index is the log's last
	kindRemove
)

type record struct {
	kind     kind
	log      position // of the log's first record ever, which makes a unique key
	previous position // of the log's record before this one, to reveal gaps
	Entry
}

func (r *record) size() int64 { return int64(recordHeaderBytes + len(r.Data)) }

func (r *record) appendTo(b []byte, at position) []byte {
	start := len(b)
	b = le.AppendUint32(b, 0)
	b = le.AppendUint32(b, crc32.Checksum(r.Data, castagnoli))
	b = append(b, byte(r.kind), r.Type)
	b = le.AppendUint32(b, uint32(len(r.Data)))
	b = le.AppendUint64(b, uint64(r.log))
	b = le.AppendUint64(b, uint64(r.previous))
	b = le.AppendUint64(b, uint64(r.Index))
	b = le.AppendUint64(b, uint64(r.Term))
	le.PutUint32(b[start:], headerSum(b[start:], at))
	return append(b, r.Data...)
}

// headerSum depends on the position, so that a misdirected write is noticed.
func headerSum(b []byte, at position) uint32 {
	return crc32.Update(uint32(at), castagnoli, b[4:recordHeaderBytes])
}

type condition int

const (
	intact     condition = iota
	rottenData           // the header can be trusted
	unreadable
)

// parseRecord reads the record at the start of b. Its data is a part of b.
func parseRecord(b []byte, at position) (record, condition) {
	if len(b) < recordHeaderBytes || le.Uint32(b) != headerSum(b, at) {
		return record{}, unreadable
	}
	end := recordHeaderBytes + int(le.Uint32(b[10:]))
	if end > len(b) {
		return record{}, unreadable
	}
	r := record{
		kind:     kind(b[8]),
		log:      position(le.Uint64(b[14:])),
		previous: position(le.Uint64(b[22:])),
		Entry: Entry{
			Index: id.Index(le.Uint64(b[30:])),
			Term:  id.Term(le.Uint64(b[38:])),
			Type:  b[9],
			Data:  b[recordHeaderBytes:end:end],
		},
	}
	if le.Uint32(b[4:]) != crc32.Checksum(r.Data, castagnoli) {
		return r, rottenData
	}
	return r, intact
}

// summary is everything about a log but its entries. Each one written stands
// alone, so only the newest is needed.
type summary struct {
	base     id.Index // the entry before the first
	baseTerm id.Term
	damaged  bool
	state    []byte
}

func (s *summary) encode(name string) []byte {
	var w wire.Writer
	w.Text(name)
	w.Uint(uint64(s.base))
	w.Uint(uint64(s.baseTerm))
	w.Bool(s.damaged)
	w.Bytes(s.state)
	return w
}

func decodeSummary(b []byte) (name string, s summary, err error) {
	r := wire.NewReader(b)
	name = r.Text()
	s.base, s.baseTerm = id.Index(r.Uint()), id.Term(r.Uint())
	s.damaged = r.Bool()
	s.state = append([]byte(nil), r.Bytes()...)
	return name, s, r.Finish()
}
