package e2e_test

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/rig"
)

// bounded is the blobs app on three nodes whose memory and disks are watched.
type bounded struct {
	*rig.Service
	t       *testing.T
	samples func() []rig.Sample
	keys    atomic.Int64
	// largeState lets the bound on memory grow with the disk that is used.
	largeState bool
}

// deployBounded gives the witness a disk that is far smaller than what passes through its log.
func deployBounded(t *testing.T, disk string, changes rig.Spec, flags ...string) *bounded {
	topology := rig.Sites(30*time.Millisecond, "paris", "amsterdam", "london")
	topology.RTTMillis["paris"]["amsterdam"] = 4
	topology.Sites[0].Disk, topology.Sites[1].Disk, topology.Sites[2].Disk = disk, disk, "768MiB"
	c := rig.Up(t, topology)
	spec := rig.Hostile("blobs").With(rig.Spec{"limits": rig.Spec{"body": "2GiB", "request_timeout": "5m"}}).With(changes)
	b := &bounded{Service: c.Deploy(spec, append(flags, "--primary", "paris")...), t: t}
	b.Await("a backup at "+standbyNode, func(s status.Service) bool { return memberAt(s, standbyNode).Role == status.RoleBackup })
	b.samples = c.SampleEvery(100 * time.Millisecond)
	return b
}

// narrow limits the primary's links to some megabits a second, or with zero frees them.
func (b *bounded) narrow(mbit float64, sites ...string) {
	for _, site := range sites {
		b.Cluster.Must(b.Cluster.Slow(b.t.Context(), "paris", site, devcluster.Slowness{Mbit: mbit}))
	}
}

// checkBounds also fails if a member or the app had to start again, or a copy had to be made again.
func (b *bounded) checkBounds() {
	b.t.Helper()
	b.Verify()
	b.checkUsage()
	b.expectNoEvents(b.samples()[0].At, "member-failed", "primary-restarted", "app-failed", "copy-damaged", "copied")
}

func (b *bounded) checkUsage() {
	b.t.Helper()
	samples := b.samples()
	for _, node := range []string{writerNode, standbyNode, witnessNode} {
		peak := rig.Peak(samples, node)
		b.t.Logf("%s took at most %d MiB of memory and %d MiB of disk", node, peak.MemoryBytes/mebibyte, peak.DiskBytes/mebibyte)
		limit := nodeMemoryBytes + peak.DiskBytes/storedPerMemoryByte
		if !b.largeState {
			limit = min(limit, usualMemoryBytes)
		}
		if peak.MemoryBytes == 0 {
			b.t.Errorf("the memory of %s was not measured", node)
		}
		if peak.MemoryBytes > limit || peak.FreeDiskBytes < leastFreeBytes {
			b.t.Errorf("%s passed its bounds: %+v", node, peak)
		}
	}
}

func (b *bounded) expectNoEvents(since time.Time, kinds ...string) {
	b.t.Helper()
	for _, e := range b.Cluster.Events(b.Name) {
		if e.Time.After(since) && slices.Contains(kinds, e.Kind) {
			b.t.Errorf("%s at %s: %s", e.Kind, e.Node, e.Message)
		}
	}
}

// write is one request that can be sent again, from any goroutine.
type write struct {
	gateway, host, request, key string
	bodyBytes                   int64
}

func (b *bounded) write(node, format string, args ...any) write {
	return write{gateway: b.Cluster.Gateway(node), host: b.Name, request: fmt.Sprintf(format, args...), key: fmt.Sprint("key-", b.keys.Add(1))}
}

// body is the same random bytes each time.
func (w write) body() io.Reader {
	return io.LimitReader(rand.NewChaCha8(sha256.Sum256([]byte(w.key))), w.bodyBytes)
}

// attempt returns a status of zero if there was no answer.
func (w write) attempt(t *testing.T) rig.Answer {
	method, path, _ := strings.Cut(w.request, " ")
	req, err := http.NewRequestWithContext(t.Context(), method, w.gateway+path, w.body())
	if err != nil {
		return rig.Answer{Body: err.Error()}
	}
	req.Host, req.Close = cmp.Or(w.host, "blobs"), true
	req.Header.Set("Idempotency-Key", w.key)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return rig.Answer{Body: err.Error()}
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		return rig.Answer{Body: err.Error()}
	}
	return rig.Answer{Status: resp.StatusCode, Header: resp.Header, Body: string(text)}
}

// settle sends w until it is neither refused nor of unknown outcome.
func (b *bounded) settle(w write) (answer rig.Answer) {
	b.t.Helper()
	b.Cluster.Eventually("an answer to "+w.request, func() error {
		if answer = w.attempt(b.t); answer.Status == http.StatusServiceUnavailable || answer.Status == http.StatusGatewayTimeout {
			return errors.New(answer.Body)
		}
		return nil
	})
	return answer
}

func (b *bounded) succeed(w write) rig.Answer {
	b.t.Helper()
	answer := b.settle(w)
	if answer.Status != http.StatusOK {
		b.t.Fatalf("%s: %s: %s", w.request, answer.Outcome(), answer.Body)
	}
	return answer
}

// inBackground makes one attempt at w.
func (b *bounded) inBackground(w write) <-chan rig.Answer {
	answer := make(chan rig.Answer, 1)
	go func() { answer <- w.attempt(b.t) }()
	return answer
}

// floodUntilFull saves blobs from several clients until each has been refused, with those words.
// It returns how many were saved.
func (b *bounded) floodUntilFull(name func(i int64) string, blobBytes int, words string) (saved int64) {
	b.t.Helper()
	const clients, enough = 8, 4096
	gateway := b.Cluster.Gateway(writerNode)
	var flooding sync.WaitGroup
	var next, successes atomic.Int64
	var last [clients]rig.Answer
	for client := range clients {
		flooding.Go(func() {
			for i := next.Add(1); i < enough; i = next.Add(1) {
				w := write{gateway: gateway, request: fmt.Sprintf("POST /blobs/%s?bytes=%d", name(i), blobBytes), key: fmt.Sprint("flood-", i)}
				last[client] = w.attempt(b.t)
				if last[client].Status == http.StatusOK {
					successes.Add(1)
				} else if outcome := last[client].Outcome(); outcome != "503 overloaded" && outcome != "504 outcome-unknown" {
					return
				}
			}
		})
	}
	flooding.Wait()
	for _, answer := range last {
		if answer.Outcome() != "503 full" || answer.Header.Get("Retry-After") == "" || !strings.Contains(answer.Body, words) {
			b.t.Fatalf("after %d blobs a flood ended with %s: %s", successes.Load(), answer.Outcome(), answer.Body)
		}
	}
	return successes.Load()
}

func eachNew(i int64) string { return fmt.Sprint(i) }

// awaitMidCut returns once the backup has had several parts, and no new version.
func (b *bounded) awaitMidCut() {
	var version, logBytes float64
	b.Cluster.Eventually("a cut of many parts", func() error {
		metrics := b.Cluster.Metrics(standbyNode)
		if now := metrics.Sum("driftwell_member_version"); now != version || logBytes == 0 {
			version, logBytes = now, metrics.Sum("driftwell_log_bytes")
		}
		if got := metrics.Sum("driftwell_log_bytes") - logBytes; got < 2.5*mebibyte {
			return fmt.Errorf("%v bytes have followed version %v", got, version)
		}
		return nil
	})
}
