package primary

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/testkit"
)

// appStream is the app's connection for an answer to /stream.
type appStream struct{ net.Conn }

func (appStream) CloseWrite() error { return nil }

// subscriber is the two ends of a stream.
type subscriber struct {
	r        *rig
	app      net.Conn
	messages chan string
}

func (r *rig) subscribe(c *call) *subscriber {
	r.t.Helper()
	r.expect(c, "")
	return r.listenTo(c.response.Stream, <-r.appEnds, c.response.Close)
}

func (r *rig) listenTo(from io.Reader, app net.Conn, done func()) *subscriber {
	s := &subscriber{r: r, app: app, messages: make(chan string, 16)}
	go func() {
		defer done()
		for text := make([]byte, 64); ; {
			n, err := from.Read(text)
			if errors.Is(err, io.EOF) {
				s.messages <- "end"
			} else if err != nil {
				s.messages <- "interrupted"
			} else {
				s.messages <- string(text[:n])
				continue
			}
			return
		}
	}()
	return s
}

func (r *rig) getAt(uri string) *call {
	return r.send(context.Background(), &exchange.Request{Method: http.MethodGet, URI: uri})
}

func (s *subscriber) say(text string) { testkit.Must(io.WriteString(s.app, text)) }

func (s *subscriber) expect(want string) {
	s.r.t.Helper()
	got := "held"
	select {
	case got = <-s.messages:
	case <-time.After(time.Second):
	}
	if got != want {
		s.r.t.Fatalf("the stream gave %q, want %q", got, want)
	}
}

func TestNoByteOfAStreamLeavesBeforeItsCutCommits(t *testing.T) {
	withRig(t, func(r *rig) {
		r.holdCommits()
		r.expect(r.post("a", "/"), "held")
		head := r.getAt("/stream")
		r.expect(head, "held")
		r.releaseCommits()
		s := r.subscribe(head)

		r.holdCommits()
		r.expect(r.post("b", "/"), "held")
		s.say("saved")
		testkit.Check(r.t, s.app.Close())
		s.expect("held")
		r.releaseCommits()
		s.expect("saved")
		s.expect("end")
	})
}

func TestAStreamNeverShowsWhatIsRolledBack(t *testing.T) {
	withRig(t, func(r *rig) {
		s := r.subscribe(r.getAt("/stream"))
		r.holdCommits()
		r.expect(r.post("a", "/"), "held")
		s.say("lost")
		s.expect("held")
		r.failOver()
		s.expect("interrupted")
	})
}

func TestADeposedPrimarySendsNothingOnAStream(t *testing.T) {
	withRig(t, func(r *rig) {
		s := r.subscribe(r.getAt("/stream"))
		r.deposed.Store(true)
		s.say("stale")
		s.expect("interrupted")
	})
}

func TestWhatHasCommittedIsSentAfterThePrimaryHasStopped(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.getAt("/stream")
		r.expect(c, "")
		defer c.response.Close()
		app := <-r.appEnds
		testkit.Must(io.WriteString(app, "saved"))
		r.expect(r.post("a", "/"), "1")
		testkit.Must(r.primary.drains.hold(r.t.Context()))
		testkit.Must(io.WriteString(app, "too late"))
		r.primary.Stop()
		if got, err := io.ReadAll(c.response.Stream); string(got) != "saved" || err == nil {
			r.t.Errorf("the stream gave %q and %v", got, err)
		}
	})
}

func TestStreamsShareAWaitAndHoldNoPlace(t *testing.T) {
	withRig(t, func(r *rig) {
		var all []*subscriber
		for i := range 3 * usualLimit {
			all = append(all, r.subscribe(r.post(fmt.Sprint(i), "/socket")))
		}
		r.expect(r.post("0", "/socket"), "answer-gone")
		before, confirmed := r.primary.Stats(), r.confirms.Load()
		for _, s := range all {
			s.say("tick")
		}
		for _, s := range all {
			s.expect("tick")
		}
		if after, confirms := r.primary.Stats(), r.confirms.Load()-confirmed; after.Cuts != before.Cuts || after.UnquietCuts > 0 || confirms > 2 {
			r.t.Errorf("the messages took %d confirmations, and the figures went from %+v to %+v", confirms, before, after)
		}
		testkit.Must(r.primary.drains.hold(r.t.Context()))
		r.failOver()
		r.expect(r.post("0", "/socket"), "answer-gone")
	})
}

func TestAWriteLastsUntilItsStreamedAnswerEnds(t *testing.T) {
	withRig(t, func(r *rig) {
		s := r.subscribe(r.post("a", "/progress"))
		s.say("half")
		s.expect("half")
		if stats := r.primary.Stats(); stats.UnquietCuts != stats.Cuts {
			r.t.Errorf("readers may be shown half of the write: %+v", stats)
		}
		retry := r.post("a", "/progress")
		r.expect(retry, "held")
		testkit.Check(r.t, s.app.Close())
		s.expect("end")
		r.expect(retry, "replayed half")
		if stats := r.primary.Stats(); stats.UnquietCuts == stats.Cuts {
			r.t.Errorf("readers are never shown the write: %+v", stats)
		}
	})
}

// A handover may follow the drain at once, and the old primary is never confirmed after that.
func TestTheCommitOfAStreamedWriteReleasesAPieceThatIsStillBeingConfirmed(t *testing.T) {
	withRig(t, func(r *rig) {
		s := r.subscribe(r.post("a", "/progress"))
		r.slowConfirm.Store(true)
		s.say("half")
		s.expect("held")
		testkit.Check(r.t, s.app.Close())
		testkit.Must(r.primary.drains.hold(r.t.Context()))
		r.primary.Stop()
		s.expect("half")
		s.expect("end")
	})
}

const farRoundTrip = 150 * time.Millisecond

// The app tells a subscriber of a write just after that write's cut, so the message's own cut is empty.
func TestAMessageThatWaitsForAQuorumIsSentBeforeAHandover(t *testing.T) {
	withRig(t, func(r *rig) {
		s := r.subscribe(r.getAt("/stream"))
		r.farQuorum.Store(true)
		r.holdCommits()
		r.expect(r.post("a", "/"), "held")
		s.say("saved")
		s.expect("held")
		time.AfterFunc(farRoundTrip/3, func() { s.say("late") })
		time.AfterFunc(3*farRoundTrip/2, func() { s.say("too late") })
		time.AfterFunc(farRoundTrip, r.releaseCommits)
		began := time.Now()
		testkit.Must(r.primary.drains.hold(r.t.Context()))
		if time.Since(began) > 2*farRoundTrip {
			r.t.Errorf("the drain took %v", time.Since(began))
		}
		testkit.Check(r.t, r.primary.AwaitCommits(r.t.Context()))
		r.primary.Stop()
		s.expect("saved")
		s.expect("late")
		s.expect("interrupted")
	})
}

func TestADrainDoesNotWaitLongForAMessageThatIsNotConfirmed(t *testing.T) {
	withRig(t, func(r *rig) {
		s := r.subscribe(r.getAt("/stream"))
		r.slowConfirm.Store(true)
		s.say("unconfirmed")
		s.expect("held")
		began := time.Now()
		testkit.Must(r.primary.drains.hold(r.t.Context()))
		if time.Since(began) > time.Second {
			r.t.Errorf("the drain took %v", time.Since(began))
		}
		r.primary.Stop()
		s.expect("interrupted")
	})
}

func TestADrainWaitsForAStreamedWriteAndReleasesItsEnd(t *testing.T) {
	for _, uri := range []string{"/progress", "/stream"} {
		withRig(t, func(r *rig) {
			s := r.subscribe(r.post("a", uri))
			s.say("half")
			s.expect("half")
			drained := make(chan struct{})
			go func() { defer close(drained); testkit.Must(r.primary.drains.hold(r.t.Context())) }()
			<-time.After(10 * time.Second)
			if notify.Closed(drained) {
				r.t.Fatalf("the drain did not wait for %s", uri)
			}
			testkit.Check(r.t, s.app.Close())
			<-drained
			r.failOver()
			s.expect("end")
			r.expect(r.post("a", uri), "replayed half")
		})
	}
}

func TestOnlyWritesThatAskForEventsWaitWhileStreamedOnesRunOut(t *testing.T) {
	withRig(t, func(r *rig) {
		s := r.subscribe(r.post("a", "/stream"))
		waited := make(chan bool)
		go func() { waited <- r.primary.drains.awaitLong(r.t.Context()) }()
		<-time.After(time.Second)
		r.expect(r.post("b", "/"), "2")
		asking := &exchange.Request{Method: http.MethodGet, URI: "/stream", Write: true, Key: "c", Header: http.Header{"Accept": {"text/event-stream"}}}
		r.expect(r.send(r.t.Context(), asking), "refused starting")
		testkit.Check(r.t, s.app.Close())
		if !<-waited {
			r.t.Error("it says that there was nothing to wait for")
		}
	})
}

func TestAWriteAnsweredWithEventsThatAFailoverCutsShortIsInDoubt(t *testing.T) {
	withRig(t, func(r *rig) {
		s := r.subscribe(r.post("a", "/stream"))
		r.failOver()
		s.expect("interrupted")
		r.expect(r.post("a", "/stream"), "in-doubt")
	})
}

func TestAStreamedWriteGoesOnWithoutItsClient(t *testing.T) {
	withRig(t, func(r *rig) {
		large := strings.Repeat("x", largeResponseBytes)
		for response, want := range map[string]string{"done": "replayed done", large: "answer-gone"} {
			first := r.post(want, "/progress")
			r.expect(first, "")
			first.response.Close()
			app := <-r.appEnds
			testkit.Must(io.WriteString(app, response))
			testkit.Check(r.t, app.Close())
			r.expect(r.post(want, "/progress"), want)
		}
	})
}

func TestAStreamedWriteThatDoesNotEndIsInDoubt(t *testing.T) {
	withRig(t, func(r *rig) {
		overdue := r.subscribe(r.post("a", "/progress"))
		<-time.After(5 * time.Minute)
		r.expect(r.post("a", "/progress"), "no-answer")
		overdue.say("more")
		overdue.expect("more")

		moved := r.subscribe(r.post("b", "/progress"))
		began := time.Now()
		testkit.Must(r.primary.drains.hold(r.t.Context()))
		if time.Since(began) < r.primary.cfg.Spec.Limits.RequestTimeout-time.Second {
			r.t.Errorf("the drain gave the write only %v", time.Since(began))
		}
		r.failOver()
		moved.expect("interrupted")
		r.expect(r.post("a", "/progress"), "in-doubt")
		r.expect(r.post("b", "/progress"), "in-doubt")
	})
}

func TestNoCutIsQuietWhileAWriteIsTakenForALongPoll(t *testing.T) {
	withRig(t, func(r *rig) {
		r.poll("a")
		<-time.After(2 * time.Second)
		r.expect(r.post("b", "/"), "2")
		if stats := r.primary.Stats(); stats.UnquietCuts != stats.Cuts {
			r.t.Errorf("readers may be shown half of the write: %+v", stats)
		}
	})
}

func TestANewPrimaryTellsReadersThatNoWriteIsRunning(t *testing.T) {
	withRig(t, func(r *rig) {
		r.unquiet = true
		r.failOver()
		<-time.After(time.Second)
		if r.primary.Stats().BytesShipped == 0 {
			r.t.Error("readers are not shown the last version until the next request")
		}
	})
}

func (r *rig) poll(key string) *call {
	return r.send(context.Background(), &exchange.Request{Method: http.MethodGet, URI: "/slow", Write: key != "", Key: key})
}

func TestALongPollOnAReadRouteBlocksNoDrain(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.poll(""), "held")
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
		defer cancel()
		testkit.Must(r.primary.drains.hold(ctx))
		if r.primary.drains.awaitLong(ctx) {
			r.t.Error("it was waited for")
		}
	})
}

func TestALongPollOnAWriteRouteRunsOnce(t *testing.T) {
	withRig(t, func(r *rig) {
		first := r.poll("a")
		r.expect(first, "held")
		r.expect(r.post("b", "/"), "2")
		r.failOver()
		r.expect(first, "unknown")
		r.expect(r.poll("a"), "in-doubt")
	})
}

func TestADrainWaitsForASlowGetOnAWriteRoute(t *testing.T) {
	withRig(t, func(r *rig) {
		slow := r.poll("a")
		<-time.After(2 * time.Second)
		drained := make(chan struct{})
		go func() { defer close(drained); testkit.Must(r.primary.drains.hold(r.t.Context())) }()
		<-time.After(10 * time.Second)
		if notify.Closed(drained) {
			r.t.Fatal("the drain did not wait")
		}
		close(r.finishSlow)
		<-drained
		r.expect(slow, "1")
		r.failOver()
		r.expect(r.poll("a"), "replayed 1")
	})
}

func TestALongPollOnAWriteRouteIsAwaitedUntilItsDeadlineAndNotRenewed(t *testing.T) {
	withRig(t, func(r *rig) {
		get := func(key, uri string) *call {
			return r.send(r.t.Context(), &exchange.Request{Method: http.MethodGet, URI: uri, Write: true, Key: key})
		}
		first := get("a", "/hang")
		<-time.After(2 * time.Second)
		waited := make(chan bool)
		go func() { waited <- r.primary.drains.awaitLong(r.t.Context()) }()
		<-time.After(time.Second)
		r.expect(get("b", "/"), "2")
		r.expect(get("c", "/hang?again"), "refused starting")
		if !<-waited {
			r.t.Error("it says that there was nothing to wait for")
		}
		r.expect(first, "no-answer")
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
		defer cancel()
		testkit.Must(r.primary.drains.hold(ctx))
		if r.primary.Stats().LongWrites > 0 {
			r.t.Error("it still counts as running")
		}
	})
}

func TestLongPollsHoldNoPlaces(t *testing.T) {
	const polls = 2000 // twice as many as may ever run
	for _, keyed := range []bool{false, true} {
		withRig(t, func(r *rig) {
			// Each client asks again after an answer or a refusal.
			ctx, stop := context.WithCancel(r.t.Context())
			defer stop()
			for client := range polls {
				go func() {
					for round := 0; ctx.Err() == nil; round++ {
						key := ""
						if keyed {
							key = fmt.Sprint(client, "-", round)
						}
						c := r.poll(key)
						<-c.done
						if c.err != nil {
							<-time.After(time.Second / 2)
						}
					}
				}()
			}
			testkit.Polling{Every: time.Second, For: 20 * time.Second}.Await(r.t, "all to be polling", func() bool { return r.inApp.Load() == polls })
			<-time.After(2 * time.Second)
			for range polls {
				r.finishSlow <- struct{}{}
			}
			testkit.Polling{Every: time.Second / 10, For: time.Second / 2}.Await(r.t, "all to poll again", func() bool { return r.inApp.Load() == polls })
			stop()
			r.primary.Stop()
			<-time.After(time.Second)
		})
	}
}

func TestAStallDoesNotMakePollsOfAnOverload(t *testing.T) {
	withRig(t, func(r *rig) {
		const stall = 3 * time.Second / 2
		<-time.After(time.Minute) // The app is no longer new.
		turn := r.primary.app.current().App.(*counter).turn
		turn <- struct{}{}
		time.AfterFunc(stall, func() { <-turn })
		var most int32
		for range 6000 {
			r.getAt("/turn")
			<-time.After(turnTime / 15)
			most = max(most, r.inApp.Load())
		}
		if last := r.inApp.Load(); most > 3*usualLimit || last > usualLimit {
			r.t.Errorf("up to %d reads queued in the app, and %d still do", most, last)
		}
		<-time.After(time.Minute)
	})
}

func TestAStreamIsInterruptedWhateverEndsItsPrimary(t *testing.T) {
	for _, cause := range []error{io.ErrClosedPipe, io.EOF} {
		t.Run(cause.Error(), func(t *testing.T) {
			withRig(t, func(r *rig) {
				s := r.subscribe(r.send(context.Background(), &exchange.Request{Method: http.MethodPost, URI: "/progress", Write: true, Key: "a"}))
				r.holdCommits()
				r.expect(r.post("b", "/"), "held")
				s.say("saved")
				s.expect("held")
				r.primary.fail(fmt.Errorf("cut: hear from the flusher: %w", cause))
				s.expect("interrupted")
			})
		})
	}
}
