package primary

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const stranger, customer = "192.0.2.66", "192.0.2.1"

// sendFrom sends a request from an address. It is a write if it has a key.
func (r *rig) sendFrom(ctx context.Context, client, method, uri, key string) *call {
	return r.send(ctx, &exchange.Request{Method: method, URI: uri, Write: key != "", Key: key, Header: http.Header{"X-Forwarded-For": {client}}})
}

// expectService fails unless the customer's reads and writes are answered promptly for that long.
func (r *rig) expectService(length time.Duration) {
	r.t.Helper()
	for began := time.Now(); time.Since(began) < length; <-time.After(time.Second / 4) {
		for _, key := range []string{"", fmt.Sprint(time.Now().UnixNano())} {
			c := r.sendFrom(r.t.Context(), customer, http.MethodGet, "/", key)
			if got := c.outcome(); got == "held" || c.err != nil {
				r.t.Fatalf("after %v the customer's request with key %q is %s", time.Since(began), key, got)
			}
		}
	}
}

func TestAStrangersLongPollsCostOnlyThatClient(t *testing.T) {
	for name, c := range map[string]struct {
		keyed    bool
		patience time.Duration
	}{"reads": {false, time.Hour}, "writes": {true, time.Hour}, "reads that it hangs up on": {false, time.Second / 2}} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.expectService(5 * time.Second) // The app is no longer new.
				attack, stop := context.WithCancel(r.t.Context())
				defer func() { stop(); <-time.After(time.Second) }()
				var refused atomic.Int32
				go func() {
					for i := 0; attack.Err() == nil; i++ {
						ctx, hangUp := context.WithTimeout(attack, c.patience)
						poll := r.sendFrom(ctx, stranger, http.MethodGet, fmt.Sprint("/slow;", i), map[bool]string{true: fmt.Sprint(i)}[c.keyed])
						go func() {
							defer hangUp()
							<-poll.done
							if poll.outcome() == "refused full" {
								refused.Add(1)
							}
						}()
						<-time.After(4 * time.Millisecond)
					}
				}()
				<-time.After(2 * time.Second) // Its first polls look like anybody's requests.
				r.expectService(12 * time.Second)
				if refused.Load() == 0 && c.patience > time.Minute {
					t.Error("none of the stranger's polls was refused")
				}
			})
		})
	}
}

func TestAStrangersLongWritesLeaveOthersRoomForTheirAnswers(t *testing.T) {
	withRig(t, func(r *rig) {
		r.limits = func(l *spec.Limits) { l.LedgerBytes, l.SavedAnswerBytes = 256<<20, 1<<20 }
		r.failOver()
		defer func() { r.primary.Stop(); <-time.After(2 * time.Second) }()
		r.expectService(5 * time.Second) // The app is no longer new.
		go func() {
			for i := range 1000 {
				r.sendFrom(r.t.Context(), stranger, http.MethodGet, "/slow", fmt.Sprint(i))
				<-time.After(10 * time.Millisecond)
			}
		}()
		<-time.After(2 * time.Second)
		r.expectService(20 * time.Second)
		if polls := r.inApp.Load(); polls < 200 {
			t.Errorf("only %d polls were let in", polls)
		}
	})
}

func TestOneClientGetsOnlyItsShareOfLongPolls(t *testing.T) {
	const share, more = 12_000, 3000
	withRig(t, func(r *rig) {
		defer func() { r.primary.Stop(); <-time.After(2 * time.Second) }()
		<-time.After(time.Minute) // The app is no longer new.
		// Refusals as overloaded are tried again.
		for range share + more {
			go func() {
				for {
					c := r.sendFrom(r.t.Context(), stranger, http.MethodGet, "/slow", "")
					<-c.done
					if !exchange.IsOverloaded(c.err) {
						return
					}
					<-time.After(time.Second)
				}
			}()
			<-time.After(3 * time.Millisecond)
		}
		<-time.After(15 * time.Second)
		if polls := r.inApp.Load(); polls < share || polls > share+more/2 {
			t.Fatalf("the stranger has %d polls", polls)
		}
		r.expect(r.sendFrom(r.t.Context(), stranger, http.MethodGet, "/slow", ""), "refused full")
		poll := r.sendFrom(r.t.Context(), customer, http.MethodGet, "/slow", "")
		r.expectService(2 * time.Second)
		close(r.finishSlow)
		<-poll.done
		if poll.err != nil {
			t.Errorf("the customer's poll got %v", poll.err)
		}
	})
}

func TestOneClientsPollsAndStreamsLeaveTheAppSomeFiles(t *testing.T) {
	const files, streams = 400, 200
	withRig(t, func(r *rig) {
		r.files = files
		r.failOver()
		defer func() { r.primary.Stop(); <-time.After(2 * time.Second) }()
		r.expectService(time.Second)
		for range streams {
			c := r.sendFrom(r.t.Context(), stranger, http.MethodGet, "/stream", "")
			defer (<-r.appEnds).Close()
			<-c.done
			defer c.response.Close()
		}
		for range files {
			r.sendFrom(r.t.Context(), stranger, http.MethodGet, "/slow", "")
			<-time.After(50 * time.Millisecond)
		}
		if polls := r.inApp.Load(); streams+polls != files*7/8 {
			t.Errorf("the app has %d polls beside %d streams", polls, streams)
		}
		r.expect(r.sendFrom(r.t.Context(), stranger, http.MethodGet, "/stream", ""), "refused full")
		r.expect(r.sendFrom(r.t.Context(), stranger, http.MethodPost, "/stream", "a"), "refused full")
		r.expectService(time.Second)
	})
}

func TestABodyThatIsKeptFromTheAppIsRefusedWithNoEffect(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(r.sendFrom(r.t.Context(), stranger, http.MethodGet, "/unread", ""), "refused full")
		r.expect(r.sendFrom(r.t.Context(), stranger, http.MethodPost, "/unread", "a"), "refused full")
		r.expect(r.sendFrom(r.t.Context(), stranger, http.MethodPost, "/", "a"), "1")
	})
}

func TestALongPollEndsWithItsClientUnlessItIsAWrite(t *testing.T) {
	withRig(t, func(r *rig) {
		ctx, hangUp := context.WithCancel(r.t.Context())
		r.sendFrom(ctx, customer, http.MethodGet, "/slow", "")
		write := r.sendFrom(ctx, customer, http.MethodGet, "/slow", "a")
		<-time.After(time.Second / 4)
		hangUp()
		<-time.After(time.Second / 4)
		if r.inApp.Load() != 2 {
			t.Error("a read that may only be slow has given up its place")
		}
		testkit.Polling{Every: time.Second / 4, For: 2 * time.Second}.Await(t, "the read to leave the app", func() bool { return r.inApp.Load() == 1 })
		close(r.finishSlow)
		r.expect(write, "1")
	})
}

// The ledger is empty, but has room for only 16 answers of the largest size. The polls wait for another client's write.
func TestLongPollsDoNotKeepWritesFromASmallLedger(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		withRig(t, func(r *rig) {
			r.limits = func(l *spec.Limits) { l.LedgerBytes, l.SavedAnswerBytes = 16<<20, 1<<20 }
			r.failOver()
			defer func() { r.primary.Stop(); <-time.After(2 * time.Second) }()
			r.expectService(5 * time.Second) // The app is no longer new.
			const polls = 20
			for i := range polls {
				r.sendFrom(r.t.Context(), fmt.Sprint("198.51.100.", i), method, "/slow", fmt.Sprint(i))
				<-time.After(50 * time.Millisecond)
			}
			<-time.After(3 * time.Second)
			r.expectService(5 * time.Second)
			if r.inApp.Load() != polls {
				r.t.Errorf("%d polls by %s are in the app", r.inApp.Load(), method)
			}
		})
	}
}

// A tenant's terms allow its ledger twice its disk, and a backup that has more cannot be restored.
func TestLongWritesCannotTakeALedgerPastTwiceItsDisk(t *testing.T) {
	withRig(t, func(r *rig) {
		r.diskBytes = 2 << 20
		r.limits = func(l *spec.Limits) { l.LedgerBytes, l.SavedAnswerBytes = r.diskBytes, 256<<10 }
		r.failOver()
		var calls []*call
		for i := range 50 {
			calls = append(calls, r.post(fmt.Sprint(i), "/huge"))
		}
		time.Sleep(5 * time.Second)
		close(r.finishSlow)
		for _, c := range calls {
			c.outcome()
		}
		if used := r.primary.Stats().LedgerBytes; used <= r.diskBytes || used > 2*r.diskBytes {
			r.t.Errorf("the ledger has %d bytes", used)
		}
	})
}
