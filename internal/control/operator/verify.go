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
	Identical bool `json:"identical"`
	// Differ is set if two copies that were read are not the same, or one is damaged.
	// Neither is set if some copy could not be read and the others agree.
	Differ bool         `json:"differ"`
	Copies []CopyDigest `json:"copies"`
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
	// Damage says why the copy fails its own checksums, in which case it has no digest.
	Damage string
}

// Verify compares all of a service's full copies. An entry in the log tells them
// which version to keep for it, so writes go on meanwhile.
func (cl *Client) Verify(ctx context.Context, name string) (Verification, error) {
	var request PinRequest
	c, err := cl.atPrimary(ctx, name, func(c *status.Reports, primary id.Node) error {
		request = PinRequest{Service: c.Record.ID, Name: rand.Text()} // An earlier try may have pinned another version.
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
	v := compare(peer.CallAll[DigestReply](ctx, cl.Peers, nodes, MethodDigest, request))
	for i := range v.Copies {
		v.Copies[i].Site = holders[i].Site
	}
	return v, nil
}

func compare(replies []peer.Result[DigestReply]) (v Verification) {
	read, unread := map[DigestReply]bool{}, false
	for _, r := range replies {
		result := CopyDigest{Node: r.Node, Digest: r.Value.Digest, Error: r.Value.Damage}
		if r.Err != nil {
			result.Error, unread = r.Err.Error(), true
		} else {
			read[r.Value] = true
		}
		v.Copies, v.Version = append(v.Copies, result), max(v.Version, r.Value.Version)
		v.Differ = v.Differ || len(read) > 1 || r.Value.Damage != ""
	}
	v.Identical = !v.Differ && !unread
	return v
}
