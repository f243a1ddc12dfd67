package peer_test

import (
	"runtime"
	"testing"
	"weak"

	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

// A node on a full disk opens a mesh every second, with the same credentials.
func TestCredentialsKeepNoMeshThatHasClosed(t *testing.T) {
	t.Parallel()
	credentials := testkit.Must(testkit.Must(pki.NewAuthority()).Issue(pki.Node, "a"))
	mesh := testkit.Must(peer.New(peer.Config{Credentials: credentials, Listen: "127.0.0.1:0"}))
	testkit.Check(t, mesh.Close())
	closed := weak.Make(mesh)
	peertest.Until(t, "the mesh is collected", func() bool { runtime.GC(); return closed.Value() == nil })
	runtime.KeepAlive(credentials)
}
