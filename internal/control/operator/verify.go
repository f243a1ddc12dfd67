package operator

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// Verification is the result of reading every full copy at one version.
type Verification struct {
	Version id.Version `json:"version"`
	// Identical is set if every copy could be read and all are the same.
	Identical bool         `json:"identical"`
	Copies    []CopyDigest `json:"copies"`
}

// CopyDigest is one copy's part in a Verification.
type CopyDigest struct {
	Node id.Node `json:"node"`
	Site id.Site `json:"site"`
	// Digest is the SHA-256 of all its files and of the ledger, read from its disk.
	Digest string `json:"digest,omitempty"`
	Error  string `json:"error,omitempty"`
}

// PinRequest names one verification.
type PinRequest struct {
	Service id.Service
	Name    string
}

// DigestReply is what one copy read at the pinned version.
type DigestReply struct {
	Version id.Version
	Digest  string
}

// Verify compares all of a service's full copies. An entry in the log tells them
// which version to keep for it, so writes go on meanwhile.
func (cl *Client) Verify(ctx context.Context, name string) (Verification, error) {
	request := PinRequest{Name: rand.Text()}
	c, err := cl.atPrimary(ctx, name, func(c *status.Reports, primary id.Node) error {
		request.Service = c.Record.ID
		_, err := peer.CallJSON[struct{}](ctx, cl.Peers, primary, MethodPin, request)
		return err
	})
	if err != nil {
		return Verification{}, err
	}
	holders := slices.DeleteFunc(c.Status().Members, func(m status.MemberStatus) bool { return m.Role != status.RolePrimary && m.Role != status.RoleBackup })
	nodes := make([]id.Node, len(holders))
	for i, m := range holders {
		nodes[i] = m.Node
	}
	v := Verification{Identical: true}
	replies := peer.CallAll[DigestReply](ctx, cl.Peers, nodes, MethodDigest, request)
	for i, r := range replies {
		result := CopyDigest{Node: r.Node, Site: holders[i].Site, Digest: r.Value.Digest}
		if r.Err != nil {
			result.Error = r.Err.Error()
		}
		v.Copies, v.Version = append(v.Copies, result), max(v.Version, r.Value.Version)
		v.Identical = v.Identical && r.Err == nil && r.Value == replies[0].Value
	}
	return v, nil
}
