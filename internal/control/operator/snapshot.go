package operator

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/version"
)

// maxSourceLag is how many entries a backup may lack, and still be asked for a snapshot.
const maxSourceLag = 1000

// Manifest begins a snapshot, as JSON. Straight after it come the packed image, a
// tar of the state and a tar of the ledger, all of one committed version.
type Manifest struct {
	Service id.Service `json:"service"`
	Version id.Version `json:"version"`
	Release id.Release `json:"release"`
	Time    time.Time  `json:"time"`
	// Spec is the YAML that the tenant wrote.
	Spec        string `json:"spec"`
	ImageDigest string `json:"image_digest"`
	ImageBytes  int64  `json:"image_bytes"`
	StateBytes  int64  `json:"state_bytes"`
	// Unquiet says that the version may hold part of a write or a command, as kill -9 would have left it.
	Unquiet bool `json:"unquiet,omitempty"`
	// Callers are the values of idempotency.caller, beside the spec's, by which the ledger's writes were told apart.
	Callers [][]string `json:"callers,omitempty"`
	// FormerHosts are the names and hosts, from before a restore, to which its keys may be bound.
	FormerHosts []string `json:"former_hosts,omitempty"`
	// Secrets are only named. No snapshot holds their values, in any form.
	Secrets []string `json:"secrets,omitempty"`
	// Withheld names further secrets, which no container got, and which a restore therefore does not need.
	Withheld []string `json:"withheld,omitempty"`
	// Sources lets a restored service recognise the session tokens and keys that this one has given out.
	Sources catalog.Sources `json:"sources,omitzero"`
	Marks
}

// Marks are what a failover would know of a state, and its files do not say.
type Marks struct {
	// LeftWrites is [release.History.HasUnacceptedWrites].
	LeftWrites bool `json:"left_writes,omitempty"`
	// Names are the app's. A backup of 0.5.0 or before has none, and they were its service's.
	release.Names
	// Leftovers says which files were made by trial starts that failed. Package statecheck defines it.
	Leftovers []int `json:"leftovers,omitempty"`
}

// MarksOf returns those that the history of a service or an instance has.
func MarksOf(service string, history release.History) Marks {
	return Marks{LeftWrites: history.HasUnacceptedWrites(), Names: history.Current().NamesIn(service)}
}

// RestoredFrom returns the sources of a service that is restored from it.
func (m Manifest) RestoredFrom() catalog.Sources {
	if len(m.Sources.Incarnations) == 0 { // as in a backup of an earlier version
		return catalog.Sources{Incarnations: []id.Incarnation{m.Service.Incarnation}, UnlistedBefore: m.Service.Incarnation}
	}
	return m.Sources
}

// SnapshotRequest asks a full copy for a snapshot that is no older than AtLeast.
type SnapshotRequest struct {
	Service id.Service
	AtLeast id.Version
	// Sources is for the manifest.
	Sources catalog.Sources
}

// Export writes a service's state as a tar archive. It is one committed version,
// with every write that was acknowledged before the call.
func (cl *Client) Export(ctx context.Context, name string, tar io.Writer) error {
	return cl.copyFrom(ctx, name, tar, func(c *status.Reports, primary id.Node) (io.ReadCloser, error) {
		return cl.download(ctx, primary, MethodExport, c.Record.ID.String())
	})
}

// ExportOneTar is Export for a command that may stop reading at the end of the state's tar. That has the layers too.
func (cl *Client) ExportOneTar(ctx context.Context, name string, tar io.Writer) error {
	return cl.copyFrom(ctx, name, tar, func(c *status.Reports, primary id.Node) (io.ReadCloser, error) {
		method := MethodOneTar
		if slices.ContainsFunc(cl.Catalog.Nodes(), func(n catalog.Node) bool {
			return n.Name == primary && !n.Protocol.Allows(version.OneTarExports)
		}) {
			method = MethodExport
		}
		return cl.download(ctx, primary, method, c.Record.ID.String())
	})
}

// Snapshot writes all that it takes to run a service again elsewhere, with every
// write that was acknowledged before the call. Writes go on meanwhile.
func (cl *Client) Snapshot(ctx context.Context, name string, w io.Writer) error {
	return cl.copyFrom(ctx, name, w, func(c *status.Reports, primary id.Node) (io.ReadCloser, error) {
		committed, err := peer.CallJSON[id.Version](ctx, cl.Peers, primary, MethodCommitted, c.Record.ID)
		if err != nil {
			return nil, err
		}
		subject, _ := json.Marshal(SnapshotRequest{c.Record.ID, committed, c.Record.AsSource()}) // strings and numbers
		source := cl.snapshotSource(c, primary)
		stream, err := cl.download(ctx, source, MethodSnapshot, string(subject))
		if err != nil && source != primary { // It may be cut off from the primary, though not from here.
			return cl.download(ctx, primary, MethodSnapshot, string(subject))
		}
		return stream, err
	})
}

// copyFrom calls open until it succeeds, as [Client.atPrimary] does, and copies its stream to w.
func (cl *Client) copyFrom(ctx context.Context, name string, w io.Writer, open func(*status.Reports, id.Node) (io.ReadCloser, error)) error {
	var stream io.ReadCloser
	_, err := cl.atPrimary(ctx, name, func(c *status.Reports, primary id.Node) (err error) { stream, err = open(c, primary); return err })
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	_, err = io.Copy(w, stream)
	return err
}

// download returns once the first byte has come. A node's refusal arrives in its
// place, and until then the request may still be made again.
func (cl *Client) download(ctx context.Context, node id.Node, method, subject string) (io.ReadCloser, error) {
	stream, err := cl.Peers.StreamAbout(ctx, node, method, subject)
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewReader(stream)
	if _, err := buffered.Peek(1); err != nil {
		_ = stream.Close() // it has failed already
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{buffered, stream}, nil
}

// snapshotSource spares the primary's disk and links, if a backup is fit to be read.
func (cl *Client) snapshotSource(c *status.Reports, primary id.Node) id.Node {
	fit := slices.DeleteFunc(c.Status().Members, func(m status.MemberStatus) bool { return m.Role != status.RoleBackup || !m.Up || m.Lag > maxSourceLag })
	if len(fit) == 0 {
		return primary
	}
	return slices.MinFunc(fit, func(a, b status.MemberStatus) int { return cmp.Compare(cl.Peers.RTT(a.Node), cl.Peers.RTT(b.Node)) }).Node
}
