package operator

import (
	"context"
	"errors"
	"io"
	"testing"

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
