package tunnel

// A link begins with a request and its reply. Each is JSON, after a length of two bytes.
// Nothing of the client's is sent before the reply, so a request may be repeated anywhere.

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/stream"
)

// Unavailable is the code of a refusal that has no other, after which nothing more is tried.
const Unavailable exchange.Code = "unavailable"

// maxWindowsBytes is what the windows of all the links in a process may grow by.
const maxWindowsBytes = 512 << 20

var windows = fair.NewPool(maxWindowsBytes)

type reply struct {
	Refused *exchange.Refused `json:",omitempty"`
}

// OpenOn asks the other end of a trunk for a connection. Once it has returned, ctx no longer matters.
func OpenOn(ctx context.Context, trunk *stream.Trunk, request Request) (stream.Conn, error) {
	link, err := trunk.Open()
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = link.Close() })
	var answer reply
	if err = send(link, request); err == nil {
		err = receive(link, &answer)
	}
	switch {
	case !keep():
		err = context.Cause(ctx)
	case err == nil && answer.Refused != nil:
		err = answer.Refused
	case err == nil:
		link.LetGrow(windows, request.holder())
		return link, nil
	}
	_ = link.Close() // which never fails on a trunk
	return nil, err
}

// Answer serves one link that [OpenOn] began. If vet is set, the request is replaced by what vet makes of it.
func Answer(ctx context.Context, link *stream.Link, vet func(Request) Request, open Opener) {
	var request Request
	if receive(link, &request) != nil {
		return
	}
	if vet != nil {
		request = vet(request)
	}
	conn, err := open(ctx, request)
	if err != nil {
		refusal, isRefusal := errors.AsType[*exchange.Refused](err)
		if !isRefusal {
			refusal = &exchange.Refused{Code: Unavailable, Reason: err.Error()}
		}
		_ = send(link, reply{refusal}) // If the asker has gone, nobody needs it.
		return
	}
	link.LetGrow(windows, request.holder())
	_ = send(link, reply{}) // Join notices a link that has failed.
	// ctx ends as soon as the link is interrupted, and the bytes that came before that are still to be passed on.
	_ = stream.Join(context.WithoutCancel(ctx), link, conn)
}

func send(to io.Writer, message any) error {
	text, err := json.Marshal(message)
	if err != nil {
		return err
	} else if len(text) > math.MaxUint16 {
		return errors.New("the message that opens a connection is too long")
	}
	_, err = to.Write(append(binary.LittleEndian.AppendUint16(nil, uint16(len(text))), text...))
	return err
}

func receive(from io.Reader, message any) error {
	var length uint16
	if err := binary.Read(from, binary.LittleEndian, &length); err != nil {
		return err
	}
	text := make([]byte, length)
	if _, err := io.ReadFull(from, text); err != nil {
		return err
	}
	return json.Unmarshal(text, message)
}
