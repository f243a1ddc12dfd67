package queue

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// ID is the beginning of a request's fingerprint, and then a digest of its [exchange.Caller] if it has one.
// A retry has the same ID, and another request with the same key does not.
type ID [16]byte

// String returns the ID in hexadecimal.
func (i ID) String() string { return hex.EncodeToString(i[:]) }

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
	// It waits again if its client sends it again, or its owner runs it.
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

// record is a request as it is stored, and as it is sent to another holder.
type record struct {
	status
	// boot names the clock of since in a stored record.
	boot    uint64
	content []byte
}

func (r *record) code(c wire.Codec) {
	r.codeFixed(c)
	r.origin.codeTagged(c)
}

func (r *record) codeFixed(c wire.Codec) {
	r.id.code(c)
	wire.Text(c, &r.state)
	codeNodes(c, &r.holders)
	wire.Text(c, &r.client)
	r.origin.codeFixed(c)
	wire.Signed(c, &r.since)
	wire.Number(c, &r.boot)
	c.Bytes(&r.content)
}

// origin says when a request was accepted, in a way that stays true however long a holder is paused or off.
type origin struct {
	stamp exchange.Stamp
	// lifetime is the spec's at that time.
	lifetime time.Duration
}

// mayBeNewAfter reports whether a request may have been sent again so long after one that has ended that its key counts
// as new. A key is kept for two lifetimes. To be wrong costs only a delivery, since the ledger decides whether it runs.
func (o origin) mayBeNewAfter(ended origin) bool { return o.stamp.Age-ended.stamp.Age > 2*o.lifetime }

func (o *origin) codeFixed(c wire.Codec) {
	date, _ := o.stamp.Split()
	wire.Signed(c, &date)
	if c.R != nil {
		o.stamp = exchange.JoinStamp(date, 0)
	}
	// Disk format 2 has a reading of a node's clock here. These values are of a clock that no node has.
	node, boot, at := "", uint64(1), time.Duration(0)
	wire.Text(c, &node)
	wire.Number(c, &boot)
	wire.Signed(c, &at)
	wire.Signed(c, &o.lifetime)
}

// codeTagged ends a record or a message.
func (o *origin) codeTagged(c wire.Codec) {
	_, longName := o.stamp.Split()
	wire.TaggedNumber(c, 1, &longName)
	if c.R != nil {
		o.stamp = exchange.JoinStamp(o.stamp.Age, longName)
	}
	c.EndTagged()
}

func codeNodes(c wire.Codec, nodes *[]id.Node) {
	wire.List(c, nodes, func(node *id.Node) { wire.Text(c, node) })
}

// content is all of a request that the app is given.
type content struct {
	exchange.Request
	body []byte
	// earlier are the milestones to try if the ledger refuses the write's stamp.
	earlier []exchange.Stamp
}

func (r *content) code(c wire.Codec) {
	wire.Text(c, &r.Key)
	wire.Text(c, &r.Method)
	wire.Text(c, &r.URI)
	wire.Text(c, &r.Host)
	exchange.CodeHeader(c, &r.Header)
	c.Bytes(&r.body)
	c.TaggedRecord(1, len(r.earlier) > 0, func(c wire.Codec) { codeStamps(c, &r.earlier) })
	c.EndTagged()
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
