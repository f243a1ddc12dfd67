package operator

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/version"
)

type withOlderNode struct {
	oneService
	older id.Node
}

func (c withOlderNode) Nodes() []catalog.Node {
	return []catalog.Node{{Name: c.older, Protocol: version.Oldest}}
}

func TestNoOlderPrimaryIsLeftToJudgeARelease(t *testing.T) {
	t.Parallel()
	const reached = "the primary was asked"
	c := peertest.NewAt(t, version.Oldest, "a")
	peer.HandleJSON(c.Mesh("a"), status.Method, func(context.Context, id.Node, id.Service) (r status.Report, _ error) {
		r.Running, r.Role, r.Serving, r.Group.HasCopy = true, status.RolePrimary, true, true
		r.Group.Members = []driver.MemberStatus{{Member: group.Member{Node: "a", Kind: driver.Full}}}
		return r, nil
	})
	peer.HandleJSON(c.Mesh("a"), MethodHistory, func(context.Context, id.Node, id.Service) (HistoryReply, error) {
		return HistoryReply{History: release.History{{Number: 1, State: release.Current, Request: "recorded"}}}, nil
	})
	peer.HandleJSON(c.Mesh("a"), MethodRelease, func(context.Context, id.Node, ReleaseRequest) (ReleaseReply, error) {
		return ReleaseReply{Refusal: reached}, nil
	})
	plain := catalog.Service{State: catalog.Ready, Members: []id.Node{"a"}}
	keyed := plain
	keyed.Spec.Instances = spec.Instances{Max: 1}
	for name, tc := range map[string]struct {
		record  catalog.Service
		older   id.Node
		request release.Request
		want    string
	}{
		"code":                   {plain, "a", release.Request{Code: &release.Code{}}, "move the primary"},
		"secrets":                {plain, "a", release.Request{Unset: []string{"KEY"}}, "move the primary"},
		"forced":                 {plain, "a", release.Request{Forced: true}, reached},
		"a stop":                 {plain, "a", release.Request{Power: release.Stop}, reached},
		"a repeat":               {plain, "a", release.Request{ID: "recorded"}, reached},
		"another node is older":  {plain, "c", release.Request{}, reached},
		"it may run an instance": {keyed, "c", release.Request{}, "upgrade all"},
		"a sweep has begun":      {keyed, "a", release.Request{Inherited: 2}, reached},
	} {
		cl := &Client{Self: "b", Peers: c.Mesh("a"), Catalog: withOlderNode{oneService{tc.record}, tc.older}}
		_, err := cl.Deploy(t.Context(), "shop", tc.request, func(Progress) {})
		if refusal, _ := errors.AsType[release.Refusal](err); !strings.Contains(string(refusal), tc.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
