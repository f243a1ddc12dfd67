package operator

import (
	"context"
	"errors"
	"io"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// What a restore or a fork asks of a primary.
const (
	MethodFlush    = "replica.flush"     // FlushRequest, Flushed
	MethodRetireAt = "replica.retire-at" // RetireRequest, *catalog.Retired
	// These are streams, whose subject is an id.Service.
	MethodVolume = "replica.volume"
	MethodKeys   = "replica.keys"
)

// FlushRequest asks a primary to store all that has committed in the service's archive.
type FlushRequest struct {
	Service id.Service
	NewBase bool
	// Check also looks in the store for each object that a restore of the present would need.
	Check bool
}

// Flushed says how far an archive reaches, or why it may not be up to date.
type Flushed struct {
	Timeline string
	Through  id.Index
	Problem  string
	// Pending says that nothing has failed, and the rest only needs more time.
	Pending bool
}

// FlushArchive fails only if no primary answers.
func (cl *Client) FlushArchive(ctx context.Context, service id.Service, newBase bool) (Flushed, error) {
	request := func(id.Service) any { return FlushRequest{Service: service, NewBase: newBase} }
	return askPrimary[Flushed](ctx, cl, service.Name, MethodFlush, request)
}

// SecureArchive returns nil once the archive can restore all that the service had committed when it was called.
func (cl *Client) SecureArchive(ctx context.Context, service id.Service) error {
	request := func(id.Service) any { return FlushRequest{Service: service, Check: true} }
	for {
		flushed, err := askPrimary[Flushed](ctx, cl, service.Name, MethodFlush, request)
		if err != nil || flushed.Problem == "" {
			return err
		} else if !flushed.Pending || !notify.Sleep(ctx, ProgressPoll) {
			return errors.New(flushed.Problem)
		}
	}
}

// CommittedVersion returns a version that has every write which was acknowledged before the call.
func (cl *Client) CommittedVersion(ctx context.Context, service id.Service) (id.Version, error) {
	return askPrimary[id.Version](ctx, cl, service.Name, MethodCommitted, func(id.Service) any { return service })
}

// RetireRequest asks a group to stop, unless it has gone on to a later release.
type RetireRequest struct {
	Service id.Service
	// Release is zero for any.
	Release id.Release
	// IsLate leaves the group running unless it has stopped already.
	IsLate bool
}

// RetireAt is [Client.Retire], but returns nil for a group that the request leaves running.
func (cl *Client) RetireAt(ctx context.Context, r RetireRequest) (*catalog.Retired, error) {
	return askPrimary[*catalog.Retired](ctx, cl, r.Service.Name, MethodRetireAt, func(id.Service) any { return r })
}

// ReadFromPrimary opens a stream at a service's primary, and gives it to read.
func (cl *Client) ReadFromPrimary(ctx context.Context, name, method, subject string, read func(io.Reader) error) error {
	var stream io.ReadCloser
	if _, err := cl.atPrimary(ctx, name, func(_ *status.Reports, primary id.Node) (err error) {
		stream, err = cl.download(ctx, primary, method, subject)
		return err
	}); err != nil {
		return err
	}
	defer func() { _ = stream.Close() }() // it was only read
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	return read(stream)
}
