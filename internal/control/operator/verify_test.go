package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
)

func TestACopyThatCannotBeReachedDoesNotDiffer(t *testing.T) {
	type reply = peer.Result[DigestReply]
	one, other := reply{Value: DigestReply{Version: 7, Digest: "one"}}, reply{Value: DigestReply{Version: 7, Digest: "other"}}
	unreachable, damaged := reply{Err: errors.New("the node is down")}, reply{Value: DigestReply{Version: 7, Damage: "a bad checksum"}}
	for name, c := range map[string]struct {
		replies           []reply
		identical, differ bool
	}{
		"all agree":                  {[]reply{one, one}, true, false},
		"the first is unreachable":   {[]reply{unreachable, one, one}, false, false},
		"two differ":                 {[]reply{one, other}, false, true},
		"two of three can be read":   {[]reply{unreachable, one, other}, false, true},
		"the only copy has bad bits": {[]reply{damaged}, false, true},
	} {
		if v := compare(c.replies); v.Identical != c.identical || v.Differ != c.differ {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

// The first pin commits though its call fails. The backup restarts before the second, and so has only that one.
func TestAPinThatIsRetriedDoesNotMakeSoundCopiesDiffer(t *testing.T) {
	c := peertest.New(t, "a", "b")
	members := []driver.MemberStatus{{Member: group.Member{Node: "a", Kind: driver.Full}}, {Member: group.Member{Node: "b", Kind: driver.Full}}}
	var mu sync.Mutex
	var pins []string // one at each version
	peer.HandleJSON(c.Mesh("a"), MethodPin, func(_ context.Context, _ id.Node, r PinRequest) (_ struct{}, err error) {
		mu.Lock()
		defer mu.Unlock()
		if pins = append(pins, r.Name); len(pins) == 1 {
			err = errors.New("the reply was lost")
		}
		return struct{}{}, err
	})
	for node, role := range map[id.Node]status.Role{"a": status.RolePrimary, "b": status.RoleBackup} {
		peer.HandleJSON(c.Mesh(node), status.Method, func(context.Context, id.Node, id.Service) (r status.Report, _ error) {
			r.Running, r.Role, r.Group.Members, r.Group.HasCopy = true, role, members, true
			return r, nil
		})
		peer.HandleJSON(c.Mesh(node), MethodDigest, func(_ context.Context, _ id.Node, r PinRequest) (DigestReply, error) {
			mu.Lock()
			defer mu.Unlock()
			version := slices.Index(pins, r.Name)
			if role == status.RoleBackup {
				version = 1 + slices.Index(pins[1:], r.Name)
			}
			return DigestReply{Version: id.Version(version), Digest: fmt.Sprint(version)}, nil
		})
	}
	cl := &Client{Self: "b", Peers: c.Mesh("b"), Catalog: oneService{catalog.Service{State: catalog.Ready, Members: []id.Node{"a", "b"}}}}
	if v, err := cl.Verify(t.Context(), "shop"); err != nil || !v.Identical {
		t.Errorf("got %+v, %v", v, err)
	}
}
