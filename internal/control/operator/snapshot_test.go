package operator

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Only an error from the opening is tried again at the next primary.
func TestARefusedDownloadFailsAsItIsOpened(t *testing.T) {
	c := peertest.New(t, "a", "b")
	c.Mesh("b").HandleStreamAbout(MethodExport, func(_ context.Context, subject string, stream io.ReadWriteCloser) error {
		if subject == "moved" {
			return errors.New("this node is not the primary")
		}
		_, err := io.WriteString(stream, "files")
		return err
	})
	cl := &Client{Peers: c.Mesh("a")}
	if _, err := cl.download(t.Context(), "b", MethodExport, "moved"); err == nil {
		t.Error("the refusal was left for the first read")
	}
	stream := testkit.Must(cl.download(t.Context(), "b", MethodExport, "here"))
	if got := testkit.Must(io.ReadAll(stream)); string(got) != "files" {
		t.Errorf("got %q", got)
	}
	testkit.Check(t, stream.Close())
}

type oneService struct{ record catalog.Service }

func (c oneService) Service(string) (catalog.Service, bool) { return c.record, true }
func (oneService) Nodes() []catalog.Node                    { return nil }

// The backup answers this node, but is cut off from the primary, and so never gets the last write.
func TestASnapshotThatABackupCannotGiveComesFromThePrimary(t *testing.T) {
	c := peertest.New(t, "a", "b")
	members := []driver.MemberStatus{{Member: group.Member{Node: "a", Kind: driver.Full}}, {Member: group.Member{Node: "b", Kind: driver.Full}}}
	for node, role := range map[id.Node]status.Role{"a": status.RolePrimary, "b": status.RoleBackup} {
		peer.HandleJSON(c.Mesh(node), status.Method, func(context.Context, id.Node, id.Service) (r status.Report, _ error) {
			r.Running, r.Role, r.Group.Members, r.Group.HasCopy, r.Group.Leader = true, role, members, true, "a"
			return r, nil
		})
		peer.HandleJSON(c.Mesh(node), MethodCommitted, func(context.Context, id.Node, id.Service) (id.Version, error) { return 2, nil })
		c.Mesh(node).HandleStreamAbout(MethodSnapshot, func(_ context.Context, _ string, stream io.ReadWriteCloser) error {
			if role == status.RoleBackup {
				return errors.New("the copy is too far behind")
			}
			_, err := io.WriteString(stream, "files")
			return err
		})
	}
	cl := &Client{Self: "b", Peers: c.Mesh("b"), Catalog: oneService{catalog.Service{State: catalog.Ready, Members: []id.Node{"a", "b"}}}}
	var got strings.Builder
	if err := cl.Snapshot(t.Context(), "shop", &got); err != nil || got.String() != "files" {
		t.Errorf("got %q, %v", &got, err)
	}
}
