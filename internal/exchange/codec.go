package exchange

import (
	"errors"
	"net/http"
	"slices"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// The first byte of a reply says which outcome follows.
const (
	kindAnswer byte = iota + 1
	kindRefused
	kindFinal
	kindUnknown
	kindStream      // an answer whose ticket is for a stream
	kindUnconfirmed // a claim, and then the answer that rests on it
	kindProgress    // no outcome yet, but the request is on its way
)

// code covers all but the body.
func (req *Request) code(c wire.Codec) {
	wire.Text(c, &req.Service.Name)
	wire.Number(c, &req.Service.Incarnation)
	wire.Text(c, &req.Method)
	wire.Text(c, &req.URI)
	wire.Text(c, &req.Host)
	CodeHeader(c, &req.Header)
	wire.Number(c, &req.Release)
	req.codeKind(c)
	wire.Text(c, &req.Key)
	wire.Number(c, &req.Need.MinVersion)
	wire.Signed(c, &req.Need.MaxStaleness)
	c.Flags(&req.Need.Linearizable, &req.Nearby)
	wire.Signed(c, &req.MaxWait)
	wire.Text(c, &req.Unreachable)
	wire.Text(c, &req.RelayTo)
}

// The kinds of request. A node finds one that it does not know malformed, and so cannot run it unchecked.
const (
	kindRead byte = iota
	kindWrite
	kindQueuedWrite
	kindQueuedWriteWithLongName
)

func (req *Request) codeKind(c wire.Codec) {
	kind := req.kind()
	if c.R == nil {
		c.W.Byte(kind)
	} else if kind = c.R.Byte(); kind > kindQueuedWriteWithLongName {
		c.R.Fail()
	} else {
		req.Write, req.Queued = kind != kindRead, kind >= kindQueuedWrite
	}
	if !req.Queued {
		return
	}
	date, longName := req.Stamp.Split()
	wire.Signed(c, &date)
	if kind == kindQueuedWriteWithLongName {
		wire.Number(c, &longName)
		if c.R != nil && longName < ShortNames {
			c.R.Fail()
		}
	}
	if c.R != nil {
		req.Stamp = JoinStamp(date, longName)
	}
}

func (req *Request) kind() byte {
	switch {
	case req.Queued && req.Stamp.HasLongName():
		return kindQueuedWriteWithLongName
	case req.Queued:
		return kindQueuedWrite
	case req.Write:
		return kindWrite
	}
	return kindRead
}

func decodeRequest(r *wire.Reader) *Request {
	req := &Request{}
	req.code(wire.Codec{R: r})
	return req
}

// code covers all but the body.
func (a *Answer) code(c wire.Codec) {
	wire.Number(c, &a.Status)
	CodeHeader(c, &a.Header)
	wire.Number(c, &a.Version)
	c.Flags(&a.Replayed)
	wire.Text(c, &a.ServedBy)
	wire.Text(c, &a.Primary)
	wire.Text(c, &a.PrimaryNode)
	wire.Signed(c, &a.Timing.Queue)
	wire.Signed(c, &a.Timing.App)
	wire.Signed(c, &a.Timing.Commit)
}

// codeTagged covers the fields that end a reply.
func (a *Answer) codeTagged(c wire.Codec) {
	wire.TaggedNumber(c, 1, &a.Pressure)
	c.EndTagged()
}

func (e *Refused) code(c wire.Codec) {
	wire.Text(c, &e.Code)
	wire.Text(c, &e.Reason)
	wire.Text(c, &e.Primary)
	wire.List(c, &e.Members, func(member *id.Node) { wire.Text(c, member) })
	wire.Number(c, &e.Version)
	wire.Number(c, &e.Release)
	wire.Text(c, &e.Spec)
	if e.Code == TooLate {
		wire.Signed(c, &e.LedgerAge)
	}
}

// encodeError writes any error that it does not know as an [Unknown], which is
// always safe.
func encodeError(w *wire.Writer, err error) {
	if refused, ok := errors.AsType[*Refused](err); ok {
		w.Byte(kindRefused)
		refused.code(wire.Codec{W: w})
	} else if final, ok := errors.AsType[*Final](err); ok {
		w.Byte(kindFinal)
		w.Text(string(final.Code))
		w.Uint(uint64(final.Version))
	} else if unknown, ok := errors.AsType[*Unknown](err); ok {
		w.Byte(kindUnknown)
		w.Text(unknown.Reason)
	} else {
		w.Byte(kindUnknown)
		w.Text(err.Error())
	}
}

// decodeOutcome reads an answer or an error. Its result counts only if
// r has no error.
func decodeOutcome(kind byte, r *wire.Reader) (*Answer, error) {
	switch kind {
	case kindAnswer, kindStream, kindUnconfirmed:
		answer := &Answer{}
		answer.code(wire.Codec{R: r})
		return answer, nil
	case kindRefused:
		refused := &Refused{}
		refused.code(wire.Codec{R: r})
		return nil, refused
	case kindFinal:
		return nil, &Final{Code: Code(r.Text()), Version: id.Version(r.Uint())}
	case kindUnknown:
		return nil, &Unknown{Reason: r.Text()}
	default:
		r.Fail()
		return nil, r.Err()
	}
}

// CodeHeader codes a header. It keeps names without values, by which net/http is told not to add
// a field of its own.
func CodeHeader(c wire.Codec, header *http.Header) {
	if c.W != nil {
		c.W.Uint(uint64(len(*header)))
		for name, values := range *header {
			c.W.Text(name)
			c.W.Uint(uint64(len(values)))
			for _, value := range values {
				c.W.Text(value)
			}
		}
		return
	}
	fields := c.R.Count()
	next := sharedTexts(c.R, fields)
	all := make([]string, 0, min(fields, 64)) // one allocation for most headers
	for *header = make(http.Header, cap(all)); fields > 0 && c.R.Err() == nil; fields-- {
		name, values := next(), []string(nil)
		if count := c.R.Count(); count > 0 {
			all = slices.Grow(all[len(all):], count)[:count]
			values = slices.Clip(all)
		}
		for i := range values {
			values[i] = next()
		}
		(*header)[name] = values
	}
}

// sharedTexts returns [wire.Reader.Text] for the header of so many fields that r has come to. The strings of a
// short one share one allocation, which any of them keeps alive.
func sharedTexts(r *wire.Reader, fields int) func() string {
	const maxSharedBytes = 1 << 10
	ahead, after := *r, r.Len()
	for ; fields > 0 && ahead.Err() == nil && r.Len()-ahead.Len() <= maxSharedBytes; fields-- {
		ahead.Bytes()
		for range ahead.Count() {
			ahead.Bytes()
		}
	}
	var shared string
	if size := r.Len() - ahead.Len(); ahead.Err() == nil && size <= maxSharedBytes {
		whole := *r
		shared, after = string(whole.Raw(size)), ahead.Len()
	}
	return func() string {
		text := r.Bytes()
		if shared == "" || r.Err() != nil {
			return string(text)
		}
		end := len(shared) - (r.Len() - after)
		return shared[end-len(text) : end]
	}
}
