//go:build examples

package examples_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// A subscriber listens to PocketBase's server-sent events at one gateway, and subscribes again whenever its stream ends.
type subscriber struct {
	node string

	mu      sync.Mutex
	streams int
	// subscribed is whether the stream that is open has been told about the notes.
	subscribed bool
	notes      map[string]string
	doubled    []string
	lastError  error
}

func TestPocketBasesSubscribersSeeOnlyWhatIsSaved(t *testing.T) {
	for _, tr := range []trial{primaryOnly, snapshots} {
		t.Run(tr.name, func(t *testing.T) {
			t.Parallel()
			c := threeSites(t)
			service := deployInLondon(c, example{name: "pocketbase"}.spec(c).With(rig.Spec{"consistency": tr.level, "readers": tr.readers}))
			app := &pocketbase{}
			users := startCrowd(service, app)
			subscribers := []*subscriber{subscribe(service, app, "newyork-1"), subscribe(service, app, "tokyo-1")}
			author := signedIn(service, app, "tokyo-1")

			streams := 0
			use := func() {
				users.awaitNotes(100)
				streams++
				for _, s := range subscribers {
					s.mustHear(c, app, author, streams)
				}
			}
			use()
			losePowerAndMove(service, &users.power, use)
			users.stop()

			users.readEverything(service.Primary(), "")
			for _, s := range subscribers {
				s.mustHaveSeenOnlySavedNotes(c, app, signedIn(service, app, service.Primary()))
			}
			service.Verify()
		})
	}
}

func signedIn(service *rig.Service, a app, node string) *browser {
	c, transport := service.Cluster, &http.Transport{}
	c.T.Cleanup(transport.CloseIdleConnections)
	b := newBrowser(c.T.Context(), transport, service.Name, c.Gateway(node))
	c.Must(a.signIn(b))
	return b
}

func subscribe(service *rig.Service, a app, node string) *subscriber {
	s, b := &subscriber{node: node, notes: map[string]string{}}, signedIn(service, a, node)
	var running sync.WaitGroup
	running.Go(func() {
		for tick := time.Tick(retryInterval); b.ctx.Err() == nil; <-tick {
			err := s.listen(b.ctx, b)
			s.mu.Lock()
			s.subscribed, s.lastError = false, err
			s.mu.Unlock()
		}
	})
	service.Cluster.T.Cleanup(running.Wait)
	return s
}

// listen does what PocketBase's own clients do: it opens the stream, and names its subscriptions in a second request.
func (s *subscriber) listen(ctx context.Context, b *browser) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, b.gateways[0]+"/api/realtime", http.NoBody)
	if err != nil {
		return err
	}
	req.Host = b.host
	req.Header.Set("Accept", "text/event-stream")
	resp, err := b.transport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	lines := bufio.NewScanner(resp.Body)
	for lines.Scan() {
		var event struct {
			ClientID string
			Record   struct{ Name, Text string }
		}
		// The last line of a stream that was broken off may be incomplete.
		if data, ok := strings.CutPrefix(lines.Text(), "data:"); !ok || json.Unmarshal([]byte(data), &event) != nil {
			continue
		}
		if event.ClientID != "" {
			err := b.expect(http.StatusNoContent, postJSON("/api/realtime", map[string]any{"clientId": event.ClientID, "subscriptions": []string{"notes/*"}}), nil)
			if err != nil {
				return err
			}
		}
		s.record(event.Record.Name, event.Record.Text)
	}
	return errors.Join(fmt.Errorf("the stream has ended, with the status %d", resp.StatusCode), lines.Err())
}

// record takes an event without a name for the start of a subscription.
func (s *subscriber) record(name, text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if name == "" {
		s.subscribed = true
		s.streams++
		return
	}
	if _, seen := s.notes[name]; seen {
		s.doubled = append(s.doubled, name)
	}
	s.notes[name] = text
}

// mustHear waits until the subscriber has had that many streams, and then demands that it hears of a new note.
func (s *subscriber) mustHear(c *rig.Cluster, a app, author *browser, streams int) {
	await := func(what string, met func() bool) {
		c.Eventually(what+" at "+s.node, func() error {
			s.mu.Lock()
			defer s.mu.Unlock()
			if !met() {
				return errors.Join(fmt.Errorf("it has had %d streams and %d notes", s.streams, len(s.notes)), s.lastError)
			}
			return nil
		})
	}
	await("a subscription", func() bool { return s.subscribed && s.streams >= streams })
	n := newNote(rand.New(rand.NewPCG(rand.Uint64(), 0)))
	c.Must(a.write(author, n.name, n.text))
	await("the event for "+n.name, func() bool { return s.notes[n.name] == n.text })
}

func (s *subscriber) mustHaveSeenOnlySavedNotes(c *rig.Cluster, a app, b *browser) {
	s.mu.Lock()
	notes, doubled, streams := maps.Clone(s.notes), slices.Clone(s.doubled), s.streams
	s.mu.Unlock()
	if len(doubled) > 0 {
		c.T.Errorf("the subscriber at %s heard twice of %v", s.node, doubled)
	}
	for name, text := range notes {
		c.Must((&note{name: name, text: text, required: true}).check(a, b))
	}
	c.T.Logf("the subscriber at %s heard of %d notes on %d streams", s.node, len(notes), streams)
}
