package peer

import (
	"testing"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

func TestANewVersionEndsTheSessionsOfOlderProgramsOnly(t *testing.T) {
	t.Parallel()
	authority, addrs := testkit.Must(pki.NewAuthority()), map[id.Node]string{}
	start := func(node id.Node) *Mesh {
		credentials := testkit.Must(authority.Issue(pki.Node, string(node)))
		m := testkit.Must(New(Config{Credentials: credentials, Listen: "127.0.0.1:0", Version: version.Oldest}))
		t.Cleanup(func() { _ = m.Close() })
		addrs[node] = m.Addr()
		return m
	}
	a := start("a")
	for _, m := range []*Mesh{start("old"), start("new"), a} {
		m.SetPeers(addrs)
	}
	testkit.Check(t, a.Await(t.Context(), "old"), a.Await(t.Context(), "new"))
	old, upgraded := a.remote("old").session.Load(), a.remote("new").session.Load()
	a.remote("old").dialer.heard.Store(int64(version.Oldest))
	a.RaiseVersion(version.Newest)
	if old.ctx.Err() == nil || upgraded.ctx.Err() != nil {
		t.Errorf("the old program's session has ended with %v, and the new one's with %v", old.ctx.Err(), upgraded.ctx.Err())
	}
}
