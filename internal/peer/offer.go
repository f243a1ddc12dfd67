package peer

// A reply that is followed by bulk would cost two round trips if the caller had to come back for the bulk. So the
// caller sends the number of an invitation with its call, and the callee may open a stream to it as it replies.

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/driftwell/driftwell/internal/id"
)

const offerMethod = "peer.offer"

var errNotInvited = errors.New("nobody waits for the stream any longer")

// Invitation lets one other node open one stream to this one, until it is withdrawn.
type Invitation struct {
	// Number is never zero. It is random, so that a stream that was meant for an earlier process reaches nobody.
	Number uint64

	mesh    *Mesh
	guest   id.Node
	offered chan offeredStream // has room for one
}

// invitations are those that are open, by number.
type invitations struct {
	mu   sync.Mutex
	open map[uint64]*Invitation
}

// Invite returns an invitation for a node. The caller must withdraw it.
func (m *Mesh) Invite(guest id.Node) *Invitation {
	i := &Invitation{Number: rand.Uint64() | 1, mesh: m, guest: guest, offered: make(chan offeredStream, 1)}
	m.invitations.mu.Lock()
	defer m.invitations.mu.Unlock()
	m.invitations.open[i.Number] = i
	return i
}

// Withdraw ends the invitation, and its stream unless that has been accepted.
func (i *Invitation) Withdraw() {
	all := &i.mesh.invitations
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.open, i.Number)
	if len(i.offered) > 0 {
		(<-i.offered).end()
	}
}

// Accept waits for the guest's stream, which outlasts ctx. The caller must close it.
func (i *Invitation) Accept(ctx context.Context) (io.ReadWriteCloser, error) {
	s, err := i.mesh.sessionWith(i.guest)
	if err != nil {
		return nil, err
	}
	select {
	case stream := <-i.offered:
		return stream, nil
	case <-s.ctx.Done():
		return nil, s.broken(nil)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Offer is [Mesh.Stream] for an invitation of that node's. A read gives [io.EOF] once the node has closed its end.
// lengthBytes is how much will be sent, or zero if that is not known.
func (m *Mesh) Offer(ctx context.Context, to id.Node, invitation uint64, lengthBytes int64) (*Stream, error) {
	return m.numberedStream(ctx, to, offerMethod, invitation, laneForOffer(lengthBytes))
}

// laneForOffer lets a long download wait for a dial. It would otherwise share a connection to its end.
func laneForOffer(lengthBytes int64) laneChoice {
	const maxSharingBytes = 8 << 20
	if lengthBytes > maxSharingBytes {
		return (*session).bulkLane
	}
	return (*session).readyLane
}

// NumberedStream is [Mesh.Stream] for a handler that begins with [ReadNumber].
func (m *Mesh) NumberedStream(ctx context.Context, to id.Node, method string, number uint64) (*Stream, error) {
	return m.numberedStream(ctx, to, method, number, (*session).bulkLane)
}

func (m *Mesh) numberedStream(
	ctx context.Context, to id.Node, method string, number uint64, choose laneChoice,
) (*Stream, error) {
	stream, err := m.stream(ctx, to, method, choose)
	if err != nil {
		return nil, err
	}
	if _, err := stream.Write(binary.LittleEndian.AppendUint64(nil, number)); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return stream, nil
}

// ReadNumber reads the number of a [Mesh.NumberedStream].
func ReadNumber(stream io.Reader) (number uint64, err error) {
	err = binary.Read(stream, binary.LittleEndian, &number)
	return number, err
}

func (all *invitations) receive(ctx context.Context, from id.Node, stream io.ReadWriter) error {
	number, err := ReadNumber(stream)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	if !all.hand(from, number, offeredStream{stream, end}) {
		return errNotInvited
	}
	<-ctx.Done()
	return nil
}

func (all *invitations) hand(from id.Node, number uint64, stream offeredStream) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	i := all.open[number]
	if i == nil || i.guest != from {
		return false
	}
	delete(all.open, number)
	i.offered <- stream
	return true
}

// offeredStream is closed by letting its handler return.
type offeredStream struct {
	io.ReadWriter
	end func()
}

func (s offeredStream) Close() error {
	s.end()
	return nil
}
