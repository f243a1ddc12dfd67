package e2e_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

func TestBodiesOfAnySizePassWithTheDefaultLimits(t *testing.T) {
	t.Parallel()
	const size = 70 << 20
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "paris", "london", "rome"))
	s := c.Deploy(rig.Hostile("blobs"), "--primary", "paris")
	s.AwaitRedundant()
	for _, node := range []string{"paris-1", "rome-1"} {
		for request, length := range map[string]int64{"GET /noise?": size, "POST /noise?": size, "GET /noise?chunked&": -1} {
			resp := s.Open(node, fmt.Sprint(request, "bytes=", size), nil)
			got, err := apps.Checksum(resp.Body)
			isWhole := err == nil && got == testkit.Must(apps.Checksum(apps.Noise(size)))
			c.Must(resp.Body.Close())
			if !isWhole || resp.ContentLength != length {
				t.Errorf("%s at %s got %s with a length of %d: %v", request, node, resp.Status, resp.ContentLength, err)
			}
		}
	}

	upload := func(bytes int64) string {
		resp := s.Open("rome-1", "POST /sink", apps.Noise(bytes), "Idempotency-Key", "large")
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return resp.Header.Get("Driftwell-Error")
		}
		return resp.Header.Get("Idempotent-Replayed") + string(testkit.Must(io.ReadAll(resp.Body)))
	}
	sum := fmt.Sprintln(testkit.Must(apps.Checksum(apps.Noise(size))))
	got := [...]string{upload(size), upload(size), upload(size + 1)}
	if want := [...]string{sum, "true" + sum, "key-reused"}; got != want {
		t.Errorf("an upload, its retry and another with its key got %q, want %q", got, want)
	}

	// No node could hold this body, so its first bytes cannot have waited for its last.
	resp := s.Open("rome-1", fmt.Sprint("GET /noise?bytes=", 1<<50), nil)
	defer resp.Body.Close()
	testkit.Must(io.CopyN(io.Discard, resp.Body, 1<<20))
	c.Must(c.Kill(t.Context(), "paris-1"))
	if _, err := io.Copy(io.Discard, resp.Body); err == nil {
		t.Error("a download whose primary was killed looked whole")
	}
}
