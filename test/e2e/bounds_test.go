package e2e_test

import (
	"crypto/sha256"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	_ "github.com/mattn/go-sqlite3"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var fullSize = flag.Bool("full-size", false, "give the TestBounds tests gigabytes")

const (
	mebibyte = 1 << 20
	// No node may take more memory or leave less disk than this, whatever an app does.
	nodeMemoryBytes = 600 * mebibyte
	leastFreeBytes  = 32 * mebibyte
	// The index and the tree of blocks come on top: 21 MB for each GB, and as much again for the collector.
	storedPerMemoryByte = 24
	// Unless the state has gigabytes they are small, and a backlog on disk must not raise the bound.
	usualMemoryBytes = 640 * mebibyte

	writerNode, standbyNode, witnessNode = "paris-1", "amsterdam-1", "london-1"
)

func sized(usualMiB, fullMiB int64) int64 {
	if *fullSize {
		return fullMiB * mebibyte
	}
	return usualMiB * mebibyte
}

// fragmentedDatabase makes a state for the blobs app in which a VACUUM moves every row.
func fragmentedDatabase(t *testing.T, sizeBytes int64) (dir string) {
	const rowBytes = 1000
	dir = t.TempDir()
	db, err := sql.Open("sqlite3", filepath.Join(dir, "market.db")+"?_journal_mode=OFF&_synchronous=OFF")
	if err == nil {
		_, err = db.Exec(`
			CREATE TABLE ballast (n INTEGER PRIMARY KEY, noise BLOB);
			WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n+1 FROM numbers WHERE n < ?)
				INSERT INTO ballast SELECT n, randomblob(?) FROM numbers;
			DELETE FROM ballast WHERE n % 10 = 0`, sizeBytes/rowBytes, rowBytes)
		err = errors.Join(err, db.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestBoundsHoldThroughAVacuumAndAnUpload(t *testing.T) {
	t.Parallel()
	temporaries := rig.Spec{"scratch": []string{"tmp"}, "env": map[string]string{"SQLITE_TMPDIR": "/data/tmp"}}
	b := deployBounded(t, "16GiB", temporaries, "--import", fragmentedDatabase(t, sized(128, 2048)))
	b.largeState = *fullSize
	clients := b.Load(load.Config{Rate: 100, Patience: rig.Patience, MaxInFlight: maxInFlight})
	clients.Writes(20)
	b.succeed(b.write(writerNode, "POST /vacuum"))
	clients.Writes(20)

	upload := b.write(standbyNode, "PUT /blobs/film")
	upload.bodyBytes = sized(96, 1024)
	b.succeed(upload)
	hash := sha256.New()
	if _, err := io.Copy(hash, upload.body()); err != nil {
		t.Fatal(err)
	}
	if got := b.Expect("200", witnessNode, "GET /blobs/film/sum", "").Body; !strings.Contains(got, fmt.Sprintf("%x", hash.Sum(nil))) {
		t.Errorf("the upload became %s", got)
	}
	clients.Writes(100)
	clients.Check(check.Options{})

	b.succeed(b.write(writerNode, "DELETE /blobs/film"))
	b.Cluster.Eventually("the upload's disk to be given back", func() error {
		for _, node := range []string{writerNode, standbyNode} {
			if metrics := b.Cluster.Metrics(node); metrics.Sum("driftwell_disk_bytes") > 1.25*metrics.Sum("driftwell_state_bytes") {
				return fmt.Errorf("the copy at %s takes %.0f bytes", node, metrics.Sum("driftwell_disk_bytes"))
			}
		}
		return nil
	})
	b.checkBounds()
}

// No request stands behind these writes, so only the mount can slow them.
func TestBoundsHoldBackABackgroundFloodOnANarrowLink(t *testing.T) {
	t.Parallel()
	b := deployBounded(t, "2GiB", nil)
	floodBytes := sized(768, 4096)
	b.narrow(2, "amsterdam", "london")
	b.succeed(b.write(writerNode, "POST /flood?bytes=%d", floodBytes))

	// A write that is let in before the backlog is known waits for the link, so these do not wait for each other.
	var refused write
	for attempts := map[write]<-chan rig.Answer{}; refused == (write{}); {
		if len(attempts) == int(rig.Patience/time.Second) {
			t.Fatal("no write was refused")
		}
		late := b.write(writerNode, "POST /blobs/late-%d?bytes=1", len(attempts))
		attempts[late] = b.inBackground(late)
		for w, answered := range attempts {
			select {
			case answer := <-answered:
				if answer.Outcome() == "503 overloaded" {
					refused = w
				}
			case <-time.After(time.Second / time.Duration(len(attempts))):
			}
		}
	}
	// The link has carried next to nothing, so this is how far the app got ahead.
	if ahead := b.Cluster.Sample().Nodes[writerNode].AppFileBytes; ahead <= 0 || ahead > 256*mebibyte {
		t.Errorf("the app has written %d MiB", ahead/mebibyte)
	}

	b.narrow(0, "amsterdam", "london")
	b.Cluster.Eventually("the end of the flood", func() error {
		if answer := b.Send(writerNode, "GET /flood", ""); strings.TrimSpace(answer.Body) != "0" {
			return fmt.Errorf("%s: %s", answer.Outcome(), answer.Body)
		}
		return nil
	})
	b.Expect("404", writerNode, strings.NewReplacer("POST", "GET", "?bytes=1", "/sum").Replace(refused.request), "")
	b.succeed(refused)
	b.expectNoEvents(b.samples()[0].At, "elected")
	b.checkBounds()
}

func TestBoundsRefuseAFloodBeforeTheDiskIsFull(t *testing.T) {
	t.Parallel()
	b := deployBounded(t, "768MiB", nil)
	saved := b.floodUntilFull(eachNew, 4*mebibyte, "disk is full")
	t.Logf("saved %d blobs", saved)

	upload := b.write(writerNode, "PUT /blobs/film")
	upload.bodyBytes = 1024 * mebibyte
	// The gateway may hang up on the rest of the body before its refusal has been read.
	if answer := upload.attempt(t); answer.Status != http.StatusServiceUnavailable && answer.Status != 0 {
		t.Errorf("an upload that cannot fit got %s: %s", answer.Outcome(), answer.Body)
	}
	b.Expect("404", standbyNode, "GET /blobs/film/sum", "")
	b.Expect("200", standbyNode, "GET /blobs/1/sum", "")

	for i := range saved / 2 {
		b.succeed(b.write(writerNode, "DELETE /blobs/%d", i+1))
	}
	b.succeed(b.write(writerNode, "POST /blobs/again?bytes=%d", 4*mebibyte))
	b.checkBounds()
}

// Nothing says how much a request will write, so this one has to be stopped in mid-course.
func TestBoundsSurviveOneRequestThatOutgrowsTheDisk(t *testing.T) {
	t.Parallel()
	b := deployBounded(t, "768MiB", nil)
	b.succeed(b.write(writerNode, "POST /blobs/small?bytes=1000"))
	if answer := b.settle(b.write(writerNode, "POST /blobs/huge?bytes=%d", 2048*mebibyte)); answer.Status == http.StatusOK {
		t.Fatalf("it was saved: %s", answer.Body)
	}
	b.succeed(b.write(writerNode, "GET /blobs/small/sum"))
	b.checkUsage()
}

func TestBoundsRefuseWritesBeforeTheQuota(t *testing.T) {
	t.Parallel()
	b := deployBounded(t, "2GiB", rig.Spec{"resources": rig.Spec{"disk": "64MiB"}})
	b.floodUntilFull(eachNew, mebibyte/4, "resources.disk")
	for i := range 20 {
		b.succeed(b.write(writerNode, "DELETE /blobs/%d", i+1))
	}
	b.succeed(b.write(writerNode, "POST /blobs/again?bytes=1000"))
	b.checkBounds()
}

func TestBoundsLetASlowBackupFallBehindUntilTheLogIsFull(t *testing.T) {
	t.Parallel()
	b := deployBounded(t, "2GiB", rig.Spec{"limits": rig.Spec{"log": "32MiB"}})
	const blobBytes = 2 * mebibyte
	b.narrow(2, "amsterdam")
	saved := b.floodUntilFull(func(int64) string { return "same" }, blobBytes, "log is full")

	reported := b.Await("the reason", func(s status.Service) bool { return strings.Contains(s.Problem, "log is full") })
	written := uint64(saved * blobBytes)
	if got := uint64(b.Cluster.Sample().Link("paris", "amsterdam").Bytes); got > written/2 {
		t.Errorf("writes kept pace with the slow backup, which got %d bytes of %d", got, written)
	}
	// A blob that is replaced before the next cut is never seen.
	if reported.BytesWritten < written/8 || reported.BytesWritten > 2*written ||
		reported.BytesShipped < reported.BytesWritten*9/10 || reported.BytesShipped > reported.BytesWritten*102/100 {
		t.Errorf("the app wrote %d random bytes, and the status is %+v", written, reported)
	}
	if backup := memberAt(reported, standbyNode); backup.Lag == 0 || backup.Version >= reported.Version {
		t.Errorf("the status hides the backup's lag: %+v", reported)
	}
	metrics := b.Cluster.Metrics(writerNode)
	for _, series := range []string{
		`driftwell_member_lag_entries{member="` + standbyNode + `",service="blobs"}`,
		`driftwell_written_bytes_total{service="blobs"}`, `driftwell_shipped_bytes_total{service="blobs"}`,
	} {
		if metrics[series] == 0 {
			t.Errorf("%s is zero or missing", series)
		}
	}
	b.Expect("200", writerNode, "GET /blobs/same/sum", "")

	b.narrow(0, "amsterdam")
	b.succeed(b.write(writerNode, "POST /blobs/again?bytes=1000"))
	b.Await("no lag", func(s status.Service) bool { return memberAt(s, standbyNode).Lag == 0 })
	b.checkBounds()
}

func TestBoundsRefuseWritesWhileTheLedgerIsFull(t *testing.T) {
	t.Parallel()
	// There is room for two tables of keys, and the second is begun after a quarter of their lifetime.
	b := deployBounded(t, "2GiB", rig.Spec{"limits": rig.Spec{"ledger": "32KiB"}, "idempotency": rig.Spec{"keys": "30s"}})
	first := b.write(writerNode, "POST /blobs/first?bytes=1000")
	b.succeed(first)
	b.Cluster.Eventually("keys to fill the ledger", func() error {
		if answer := b.write(writerNode, "POST /echo").attempt(t); answer.Outcome() != "503 full" {
			return fmt.Errorf("a write got %s", answer.Outcome())
		}
		return nil
	})
	if again := first.attempt(t); again.Header.Get("Idempotent-Replayed") == "" && again.Outcome() != "409 answer-gone" {
		t.Errorf("a full ledger forgot a key: %s: %s", again.Outcome(), again.Body)
	}
	b.Expect("200", writerNode, "GET /blobs/first/sum", "")
	b.succeed(b.write(writerNode, "POST /blobs/again?bytes=1000"))
	b.checkBounds()
}

// Each fault strikes when the first parts of a cut have committed and the rest have not.
func TestBoundsSurviveAFaultInTheMiddleOfACut(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(b *bounded) error{
		"power-off": func(b *bounded) error { return b.Cluster.PowerOff(b.t.Context(), writerNode) },
		"isolation": func(b *bounded) error { return b.Cluster.Isolate(b.t.Context(), writerNode, false) },
		// The rest of the cut arrives, and commits under the next primary.
		"deafness": func(b *bounded) error {
			err := errors.Join(b.Cluster.Cut(b.t.Context(), "amsterdam", "paris", true), b.Cluster.Cut(b.t.Context(), "london", "paris", true))
			b.narrow(0, "amsterdam", "london")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := deployBounded(t, "2GiB", nil)
			began := time.Now()
			b.narrow(16, "amsterdam", "london")
			film := b.write(standbyNode, "POST /blobs/film?bytes=%d", 96*mebibyte)
			interrupted := b.inBackground(film)
			b.awaitMidCut()
			b.Cluster.Must(strike(b))
			b.succeed(b.write(standbyNode, "POST /blobs/meanwhile?bytes=1000"))
			b.Cluster.Must(errors.Join(b.Cluster.Heal(t.Context()), b.Cluster.Start(t.Context(), writerNode)))
			<-interrupted

			switch answer, stored := b.settle(film), b.settle(b.write(witnessNode, "GET /blobs/film/sum")); {
			case answer.Outcome() == "200" && stored.Body == answer.Body:
			case answer.Outcome() == "409 in-doubt" && (stored.Outcome() == "200" || stored.Outcome() == "404"):
			default:
				t.Errorf("the write got %s %s, and left %s %s", answer.Outcome(), answer.Body, stored.Outcome(), stored.Body)
			}
			b.Verify()
			b.Cluster.Run("move", b.Name, "--primary", "paris")
			b.succeed(b.write(writerNode, "POST /blobs/after?bytes=1000"))
			b.Verify()
			b.expectNoEvents(began, "member-failed", "copy-damaged", "copied")
		})
	}
}
