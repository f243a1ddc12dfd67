package operator

import (
	"context"
	"encoding/json"
	"io"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
)

// ExecRequest asks a primary to take a command.
type ExecRequest struct {
	Service id.Service
	// Caller says who is asking, for the service's events.
	Caller string
}

// Exec returns a transport for package execution, to a primary that is ready for a command.
// The command itself is not sent here, so looking for the primary again cannot repeat it.
func (cl *Client) Exec(ctx context.Context, name, caller string) (transport io.ReadWriteCloser, err error) {
	_, err = cl.atPrimary(ctx, name, func(c *status.Reports, primary id.Node) (err error) {
		subject, _ := json.Marshal(ExecRequest{c.Record.ID, caller}) // strings and a number
		if transport, err = cl.Peers.StreamAbout(ctx, primary, MethodExec, string(subject)); err != nil {
			return err
		}
		if _, err = io.ReadFull(transport, make([]byte, 1)); err != nil {
			_ = transport.Close() // it has failed already
		}
		return err
	})
	return transport, err
}

// AcceptExec tells [Client.Exec] that the primary is ready.
func AcceptExec(transport io.Writer) error {
	_, err := transport.Write([]byte{0})
	return err
}
