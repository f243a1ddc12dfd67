package queue

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// ID is the beginning of a request's fingerprint. A retry has the same one, and another request with the same key does not.
type ID [16]byte

// MarshalText writes the ID in hexadecimal.
func (i ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, i[:]), nil }

// UnmarshalText reverses [ID.MarshalText].
func (i *ID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(i)) {
		return fmt.Errorf("%.40q is not the ID of a queued write", text)
	}
	_, err := hex.Decode(i[:], text)
	return err
}

func (i *ID) code(c wire.Codec) {
	if c.W != nil {
		c.W.Raw(i[:])
	} else {
		copy(i[:], c.R.Raw(len(i)))
	}
}

// State is how a request that a holder has stands. In every state but Waiting it has ended, and is kept for its owner to see.
type State string

// The states of a request.
const (
	Waiting State = "waiting"
	// Expired means that the ledger has no record of it, but may have forgotten one: another holder may have delivered it, unheard.
	Expired State = "expired"
	// InDoubt, KeyReused and CallerChanged are the ledger's last word.
	InDoubt       = State(exchange.InDoubt)
	KeyReused     = State(exchange.KeyReused)
	CallerChanged = State(exchange.CallerChanged)
	// NoAnswer means that the app took it and gave no answer, and may have gone on working on it.
	NoAnswer = State(exchange.NoAnswer)
	// Failed means that the app's answer asked for another try, and no client was there to make one. See [TurnedAway].
	Failed = State(exchange.AppFailed)
	// AnswerGone means that it ran, and that this holder cannot learn whether it failed.
	AnswerGone = State(exchange.AnswerGone)
	// Orphaned means that it still waited when its service was deleted, or was accepted afterwards, and that its tenant uses the name again.
	Orphaned State = "orphaned"
)

// final reports whether no delivery can change the state, which is then the same for every holder.
func (s State) final() bool { return s != "" && s != Waiting && s != Expired }

// status is what a holder knows of a request, apart from its content.
type status struct {
	id    ID
	state State
	// holders lists the nodes that may have the request, in the order in which they are to deliver it.
	holders []id.Node
	// client is who is charged for it.
	client string
	origin origin
	// since is about when it was accepted, on this machine's boot clock, and never earlier. It leaves out
	// the time before the machine last started. It orders deliveries, and never decides whether one is safe.
	since time.Duration
}

// outlived reports whether a request that the ledger finds too late has waited for long enough to expire. If a deploy has
// shortened the keys, their new life counts, unless a node that might redate the request is yet to be asked.
func (s status) outlived(now time.Duration, svc Service, unasked []id.Node) bool {
	waited := now - s.since
	if svc.Spec != nil && svc.Spec.Idempotency.Keys > 0 && len(unasked) == 0 {
		return waited >= min(s.origin.lifetime, svc.Spec.Idempotency.Keys/2)
	}
	return waited >= s.origin.lifetime
}

// record is a request as it is stored, and as it is sent to another holder.
type record struct {
	status
	// boot names the clock of since in a stored record.
	boot    uint64
	content []byte
}

func (r *record) code(c wire.Codec) {
	r.id.code(c)
	wire.Text(c, &r.state)
	codeNodes(c, &r.holders)
	wire.Text(c, &r.client)
	r.origin.code(c)
	wire.Signed(c, &r.since)
	wire.Number(c, &r.boot)
	c.Bytes(&r.content)
}

func codeNodes(c wire.Codec, nodes *[]id.Node) {
	wire.List(c, nodes, func(node *id.Node) { wire.Text(c, node) })
}

// content is all of a request that the app is given.
type content struct {
	exchange.Request
	body []byte
}

func (r *content) code(c wire.Codec) {
	wire.Text(c, &r.Key)
	wire.Text(c, &r.Method)
	wire.Text(c, &r.URI)
	wire.Text(c, &r.Host)
	exchange.CodeHeader(c, &r.Header)
	c.Bytes(&r.body)
}

type coder interface{ code(wire.Codec) }

func encode(value coder) []byte {
	w := make(wire.Writer, 0, entryBytes)
	value.code(wire.Codec{W: &w})
	return w
}

func decode(data []byte, value coder) error {
	r := wire.NewReader(data)
	value.code(wire.Codec{R: r})
	return r.Finish()
}
