package exchange

import (
	"errors"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// The first byte of a reply says which outcome follows.
const (
	kindAnswer byte = iota + 1
	kindRefused
	kindFinal
	kindUnknown
)

// encodeRequest writes all but the body.
func encodeRequest(w *wire.Writer, req *Request) {
	w.Text(req.Service.Name)
	w.Uint(uint64(req.Service.Incarnation))
	w.Text(req.Method)
	w.Text(req.URI)
	w.Text(req.Host)
	encodeHeader(w, req.Header)
	w.Uint(uint64(req.Release))
	w.Bool(req.Write)
	w.Text(req.Key)
	w.Uint(uint64(req.Need.MinVersion))
	w.Int(int64(req.Need.MaxStaleness))
	w.Bool(req.Need.Linearizable)
	w.Bool(req.Nearby)
	w.Int(int64(req.MaxWait))
	w.Text(string(req.Unreachable))
	w.Text(string(req.RelayTo))
}

func decodeRequest(r *wire.Reader) *Request {
	req := &Request{}
	req.Service.Name = r.Text()
	req.Service.Incarnation = id.Incarnation(r.Uint())
	req.Method = r.Text()
	req.URI = r.Text()
	req.Host = r.Text()
	req.Header = decodeHeader(r)
	req.Release = id.Release(r.Uint())
	req.Write = r.Bool()
	req.Key = r.Text()
	req.Need.MinVersion = id.Version(r.Uint())
	req.Need.MaxStaleness = time.Duration(r.Int())
	req.Need.Linearizable = r.Bool()
	req.Nearby = r.Bool()
	req.MaxWait = time.Duration(r.Int())
	req.Unreachable = id.Node(r.Text())
	req.RelayTo = id.Node(r.Text())
	return req
}

// encodeAnswer writes all but the body.
func encodeAnswer(w *wire.Writer, a *Answer) {
	w.Byte(kindAnswer)
	w.Uint(uint64(a.Status))
	encodeHeader(w, a.Header)
	w.Uint(uint64(a.Version))
	w.Bool(a.Replayed)
	w.Text(string(a.ServedBy))
	w.Text(string(a.Primary))
	w.Text(string(a.PrimaryNode))
	w.Int(int64(a.Timing.Queue))
	w.Int(int64(a.Timing.App))
	w.Int(int64(a.Timing.Commit))
}

// encodeError writes any error that it does not know as an [Unknown], which is
// always safe.
func encodeError(w *wire.Writer, err error) {
	if refused, ok := errors.AsType[*Refused](err); ok {
		w.Byte(kindRefused)
		w.Text(string(refused.Code))
		w.Text(refused.Reason)
		w.Text(string(refused.Primary))
		w.Uint(uint64(len(refused.Members)))
		for _, member := range refused.Members {
			w.Text(string(member))
		}
		w.Uint(uint64(refused.Version))
		w.Uint(uint64(refused.Release))
		w.Text(refused.Spec)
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

// decodeOutcome reverses encodeAnswer or encodeError. Its result counts only if
// r has no error.
func decodeOutcome(r *wire.Reader) (*Answer, error) {
	switch r.Byte() {
	case kindAnswer:
		return &Answer{
			Status:      int(r.Uint()),
			Header:      decodeHeader(r),
			Version:     id.Version(r.Uint()),
			Replayed:    r.Bool(),
			ServedBy:    id.Site(r.Text()),
			Primary:     id.Site(r.Text()),
			PrimaryNode: id.Node(r.Text()),
			Timing:      Timing{Queue: time.Duration(r.Int()), App: time.Duration(r.Int()), Commit: time.Duration(r.Int())},
		}, nil
	case kindRefused:
		refused := &Refused{Code: Code(r.Text()), Reason: r.Text(), Primary: id.Node(r.Text())}
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			refused.Members = append(refused.Members, id.Node(r.Text()))
		}
		refused.Version = id.Version(r.Uint())
		refused.Release, refused.Spec = id.Release(r.Uint()), r.Text()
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

// encodeHeader keeps names without values, by which net/http is told not to add
// a field of its own.
func encodeHeader(w *wire.Writer, header http.Header) {
	w.Uint(uint64(len(header)))
	for name, values := range header {
		w.Text(name)
		w.Uint(uint64(len(values)))
		for _, value := range values {
			w.Text(value)
		}
	}
}

func decodeHeader(r *wire.Reader) http.Header {
	fields := r.Count()
	header := make(http.Header, min(fields, 64))
	for ; fields > 0 && r.Err() == nil; fields-- {
		name := r.Text()
		var values []string
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			values = append(values, r.Text())
		}
		header[name] = values
	}
	return header
}
