package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// tenantsStore answers every request with what list writes, as a listing.
func tenantsStore(t *testing.T, list func(w io.Writer)) Archive {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<ListBucketResult>")
		list(w)
		fmt.Fprint(w, "</ListBucketResult>")
	}))
	t.Cleanup(server.Close)
	stores := &Stores{Confined: Confine(func(netip.Addr) error { return nil })}
	return testkit.Must(stores.Open("acme", spec.Archive{To: "s3://bucket", Endpoint: server.URL, Region: "here"},
		map[string]string{spec.ArchiveKeyIDSecret: "id", spec.ArchiveKeySecret: "key"}))
}

func TestAHugeResponseFromATenantsStoreIsRefused(t *testing.T) {
	for name, body := range map[string]string{
		"a long key":    "<Contents><Key>" + strings.Repeat("k", 4<<20) + "</Key></Contents>",
		"many objects":  strings.Repeat("<Contents/>", 20_000),
		"many elements": strings.Repeat("<a/>", 100_000),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := tenantsStore(t, func(w io.Writer) { fmt.Fprint(w, body) })
			if _, err := a.Timelines(t.Context(), "shop"); !strings.Contains(fmt.Sprint(err), "larger than") {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAnEndlessListingIsRefused(t *testing.T) {
	var pages atomic.Int64
	a := tenantsStore(t, func(w io.Writer) {
		fmt.Fprintf(w, "<IsTruncated>%t</IsTruncated><NextContinuationToken>more</NextContinuationToken>"+
			"<Contents><Key>%s</Key></Contents>", pages.Add(1) < 20, strings.Repeat("k", 1<<20))
	})
	if _, err := a.notes(t.Context(), "shop"); !errors.Is(err, errTooMany) {
		t.Errorf("got %v", err)
	}
}

// narrowStore takes 100 kB a second.
type narrowStore struct{ backup.Store }

func (narrowStore) Put(ctx context.Context, _ string, content []byte) error {
	notify.Sleep(ctx, time.Duration(len(content))*time.Second/100_000)
	return ctx.Err()
}

func TestALargeSegmentCrossesANarrowLink(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		content := make([]byte, 4<<20)
		testkit.Must(rand.Read(content))
		if _, err := (Archive{Store: narrowStore{}}).put(t.Context(), "segment", content); err != nil {
			t.Error(err)
		}
	})
}
