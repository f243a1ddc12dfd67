package queue

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func shortKeys(s *spec.Spec) { s.Idempotency.Keys = 2 * time.Minute }

func TestAWriteTakesOneRoundTripAndOneDelivery(t *testing.T) {
	inCluster(t, "abcd", nil, func(c *cluster) {
		c.heal()
		began := time.Now()
		c.expect(202, "a", "one", "x")
		if time.Since(began) != c.machines["a"].RTT("b") {
			c.t.Errorf("it took %v", time.Since(began))
		}
		c.settle()
		c.expectRuns("one", 1)
		c.expectHolders("")
		if c.deliveries != 1 {
			c.t.Errorf("it was delivered %d times", c.deliveries)
		}
		if files := c.machines["c"].disk.Files(); len(files) != 1 || files[0] != "/queue"+stampsSuffix {
			c.t.Errorf("a node that held nothing has the files %v", files)
		}
	})
}

func TestHoldersAreTheNearestThatMayHold(t *testing.T) {
	for name, test := range map[string]struct {
		spec    func(*spec.Spec)
		prepare func(*cluster)
		want    string
	}{
		"f=0":         {func(s *spec.Spec) { s.F = 0 }, func(*cluster) {}, "a"},
		"f=2":         {func(s *spec.Spec) { s.F = 2 }, func(*cluster) {}, "abc"},
		"sites":       {func(s *spec.Spec) { s.Sites = []id.Site{"b", "d", "e"} }, func(*cluster) {}, "bd"},
		"down":        {nil, func(c *cluster) { c.crash("b") }, "ac"},
		"draining":    {nil, func(c *cluster) { c.change(func() { c.machines["a"].draining = true }) }, "bc"},
		"old program": {nil, func(c *cluster) { c.change(func() { clear(c.machines["b"].handlers) }) }, "ac"},
		"full disk":   {nil, func(c *cluster) { c.machines["b"].disk.SetCapacity(0) }, "ac"},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abcde", test.spec, func(c *cluster) {
				test.prepare(c)
				c.expect(202, "a", "one", "x")
				c.settle()
				c.expectHolders(test.want)
				c.heal()
				c.expectRuns("one", 1)
				c.expectHolders("")
			})
		})
	}
}

func TestTwoNodesAtOneSiteAreOneCopy(t *testing.T) {
	v := newView(2, []candidate{{name: "a1", site: "a", answers: true}, {name: "b1", site: "b", answers: true, rtt: 9}, {name: "a2", site: "a", answers: true, rtt: 1}})
	if chosen := v.choose(nil, nil); !slices.Equal(chosen, []id.Node{"a1", "b1"}) {
		t.Errorf("it chose %v", chosen)
	}
}

func TestAWriteOutlivesOneHolderAndThePowerOfTheOther(t *testing.T) {
	for _, lost := range []id.Node{"a", "b"} {
		inCluster(t, "ab", nil, func(c *cluster) {
			c.expect(202, "a", "one", "x")
			c.crash("a")
			c.crash("b")
			c.machines[lost].disk = crashdisk.New(0)
			c.start("a")
			c.start("b")
			c.heal()
			c.expectRuns("one", 1)
		})
	}
}

func TestLostCopiesAreRestored(t *testing.T) {
	inCluster(t, "abcd", nil, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		c.destroy("a")
		c.settle()
		c.expectHolders("bc")
		c.destroy("c") // and back before it is missed
		c.start("c")
		c.settle()
		c.expectHolders("bc")
		c.destroy("b")
		c.heal()
		c.expectRuns("one", 1)
	})
}

func TestADrainedHolderKeepsNoWriteOnItsDisk(t *testing.T) {
	expectErasure(t, func(c *cluster) { c.change(func() { c.machines["a"].draining = true }) })
}

func TestASiteThatASpecHasGivenUpKeepsNoWriteOnItsDisk(t *testing.T) {
	expectErasure(t, func(c *cluster) {
		next := *c.service.Spec
		next.Sites = []id.Site{"b", "c"}
		c.change(func() { c.service.Spec = &next })
	})
}

func TestADrainedHolderKeepsNoWriteThoughItsDiskFailsOnce(t *testing.T) {
	for failing := range 16 {
		t.Run(fmt.Sprint("at operation ", failing), func(t *testing.T) {
			expectErasure(t, func(c *cluster) {
				left := failing
				c.machines["a"].disk.SetFault(func(op crashdisk.Op, path string) error {
					if op != crashdisk.Read && strings.HasSuffix(path, ".wal") {
						left--
						if left == -1 {
							return syscall.EIO
						}
					}
					return nil
				})
				c.change(func() { c.machines["a"].draining = true })
				c.settle()
			})
		})
	}
}

// expectErasure has evict take a write from its first holder.
func expectErasure(t *testing.T, evict func(*cluster)) {
	inCluster(t, "abc", nil, func(c *cluster) {
		const body = "a body that is easy to find"
		c.expect(202, "a", "one", body)
		evict(c)
		c.settle()
		c.expectHolders("bc")
		disk := c.machines["a"].disk
		for _, path := range disk.Files() {
			file := testkit.Must(disk.Open(path))
			content := make([]byte, testkit.Must(file.Size()))
			if _, _ = file.ReadAt(content, 0); bytes.Contains(content, []byte(body)) {
				c.t.Errorf("%s still has the body", path)
			}
		}
		c.heal()
		c.expectRuns("one", 1)
	})
}

func TestAHolderHandsOnWhatItMayNotKeep(t *testing.T) {
	inCluster(t, "abcd", nil, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		c.crash("c")
		c.crash("d")
		c.change(func() { c.machines["a"].draining = true })
		c.settle()
		c.expectHolders("ab") // There is nowhere to go yet.
		c.start("c")
		c.start("d")
		c.settle()
		c.expectHolders("bc")
		next := *c.service.Spec
		next.Sites = []id.Site{"a", "c", "d"}
		c.change(func() { c.service.Spec = &next })
		c.settle()
		c.expectHolders("cd")
		c.heal()
		c.expectRuns("one", 1)
	})
}

func TestARefusedWriteNeverRuns(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.machines["b"].disk.SetCapacity(0)
		c.heal()
		c.expect(504, "a", "taken back", "x")
		c.expect(503, "a", "taken by none", "x")
		c.crash("a")
		c.start("a")
		c.crash("b")
		c.expect(503, "a", "alone", "x")
		c.start("b")
		c.settle()
		c.expectRuns("taken back", 0)
		c.expectRuns("taken by none", 0)
		c.expectRuns("alone", 0)
	})
}

func TestAWriteThatAHolderMayHaveIsNotRefused(t *testing.T) {
	for name, prepare := range map[string]func(*cluster){
		"its reply is lost": func(c *cluster) {
			c.intercept = func(_ id.Node, _ string, call func() ([]byte, error)) ([]byte, error) {
				_, _ = call()
				return nil, errors.New("lost")
			}
		},
		"it was delivered while another was slow to refuse": func(c *cluster) {
			c.intercept = func(id.Node, string, func() ([]byte, error)) ([]byte, error) {
				time.Sleep(2 * takeOverAfter)
				return []byte(errFull.Error()), nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "ab", nil, func(c *cluster) {
				c.heal()
				c.change(func() { prepare(c) })
				c.expect(504, "a", "one", "x")
				c.change(func() { c.intercept = nil })
				c.settle()
				c.expectRuns("one", 1)
			})
		})
	}
}

func TestARetryThatFailsDoesNotTakeBackAnAcceptedWrite(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		c.destroy("b")
		c.machines["b"].disk.SetCapacity(0)
		c.start("b")
		c.expect(504, "a", "one", "x")
		c.heal()
		c.expectRuns("one", 1)
	})
}

func TestAHolderThatIsPausedAsItDeliversDoesNotRunAWriteAgain(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		c.change(func() {
			c.beforeDelivery = func(from id.Node) {
				if from == "a" {
					time.Sleep(10 * time.Minute)
				}
			}
		})
		c.heal()
		c.expect(202, "a", "one", "x")
		c.settle()
		c.expectRuns("one", 1) // by the other holder
		time.Sleep(10 * time.Minute)
		c.expectRuns("one", 1)
	})
}

func TestALateRetryThatWaitsDoesNotRunAgain(t *testing.T) {
	for _, wait := range []time.Duration{50 * time.Second, 10 * time.Minute} {
		inCluster(t, "ab", shortKeys, func(c *cluster) {
			c.heal()
			c.expect(202, "a", "one", "x")
			time.Sleep(c.service.Spec.Idempotency.Keys - time.Second)
			c.change(func() { c.primaryUp = false })
			c.expect(202, "a", "one", "x")
			time.Sleep(wait)
			c.heal()
			c.expectRuns("one", 1)
		})
	}
}

func TestAWriteOutlivesThePowerOfAllItsHolders(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(time.Hour)
		c.expect(202, "a", "one", "x")
		c.crash("a")
		c.crash("b")
		time.Sleep(30 * time.Second)
		c.boot("a")
		c.boot("b")
		c.heal()
		c.expectRuns("one", 1)
		c.expectHolders("")
	})
}

func TestAMachineThatHasRestartedDoesNotGoByItsClock(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		c.expect(202, "b", "one", "x")
		c.crash("b")
		c.heal()
		c.crash("a")
		time.Sleep(time.Hour)
		c.boot("b") // Its clock now says that next to no time has passed.
		c.settle()
		c.expectRuns("one", 1)
	})
}

func TestAWriteThatShorterKeysHaveMadeTooLateStopsWaiting(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		next := *c.service.Spec
		shortKeys(&next)
		c.change(func() { c.service.Spec = &next })
		time.Sleep(10 * time.Minute)
		c.heal()
		c.expectEnded("a", Expired, "x")
		c.expectRuns("one", 0)
	})
}

func TestAClientCannotFillTheQueue(t *testing.T) {
	const roomBytes = 4 << 20
	for name, bound := range map[string]func(*cluster){
		"the service's": func(c *cluster) { c.service.Spec.Resources.DiskBytes = roomBytes },
		"the node's":    func(c *cluster) { c.machines["a"].queue.room = fair.NewPool(roomBytes * 5 / 4) },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "ab", nil, func(c *cluster) {
				c.change(func() { bound(c) })
				body, accepted := strings.Repeat("x", 10<<10), 0
				for c.sendFrom("192.0.2.66", "a", fmt.Sprint(accepted), body) == 202 {
					accepted++
				}
				if accepted*len(body) < roomBytes*7/10 {
					c.t.Errorf("a client that was alone got room for only %d writes", accepted)
				}
				c.crash("b") // The shares are counted again from the log.
				c.start("b")
				if status := c.sendFrom("192.0.2.66", "a", "more", body); status != 503 {
					c.t.Errorf("the client that has most got %d", status)
				}
				for i := range accepted / 10 {
					c.expect(202, "a", fmt.Sprint("another's ", i), body)
				}
				c.settle()
			})
		})
	}
}

func TestACopyThatIsLostWhileItIsSentIsNotReportedAsDelivered(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		b := c.machines["a"].queue.all()[0]
		c.change(func() {
			c.intercept = func(to id.Node, method string, call func() ([]byte, error)) ([]byte, error) {
				b.mu.Lock()
				for _, e := range b.entries {
					if to == "c" && method == holdMethod {
						b.drop(e) // as when it is found to be damaged
					}
				}
				b.mu.Unlock()
				return call()
			}
		})
		c.destroy("b")
		c.settle()
		c.heal()
		c.expectRuns("one", 1)
	})
}

func TestAFailedSyncIsNotACopy(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.expect(202, "a", "before", "x")
		c.machines["b"].disk.SetFault(func(op crashdisk.Op, _ string) error {
			if op == crashdisk.Sync {
				return errors.New("the disk has failed")
			}
			return nil
		})
		c.expect(504, "a", "during", "x")
		c.settle()
		c.machines["b"].disk.SetFault(nil)
		c.settle()
		c.expect(202, "a", "after", "x")
		c.destroy("a")
		c.heal()
		c.expectRuns("before", 1)
		c.expectRuns("after", 1)
	})
}

func TestAFullQueueLosesNothing(t *testing.T) {
	inCluster(t, "ab", func(s *spec.Spec) { s.Resources.DiskBytes = 1 << 20 }, func(c *cluster) {
		body, accepted := strings.Repeat("x", 100<<10), 0
		for accepted < 20 && c.send("a", fmt.Sprint(accepted), body) == 202 {
			accepted++
		}
		c.expect(503, "b", "more", body)
		c.heal()
		for i := range 8 { // one client's share
			c.expectRuns(fmt.Sprint(i), 1)
		}
		c.expectRuns("8", 0)
		c.expectRuns("more", 0)
		c.expect(202, "b", "more", body)
		c.settle()
	})
}

func TestAHolderThatWasAwayForTooLongDoesNotDeliver(t *testing.T) {
	for name, comeBack := range map[string]func(*cluster, id.Node){"its process": (*cluster).start, "its machine": (*cluster).boot} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "ab", shortKeys, func(c *cluster) {
				c.expect(202, "a", "one", "x")
				c.crash("b")
				c.heal()
				c.crash("a") // so it forgets that b has yet to hear
				time.Sleep(5 * time.Minute)
				comeBack(c, "b")
				time.Sleep(2 * time.Minute)
				c.expectRuns("one", 1)
				c.expectEnded("b", Expired, "x")
			})
		})
	}
}

func TestAnExpiredWriteStaysSoUntilItsClientRetries(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		time.Sleep(5 * time.Minute)
		c.heal()
		c.expect(202, "a", "synced", "y")
		c.settle()
		c.expectRuns("one", 0)
		c.crash("a")
		c.boot("a")
		c.expectEnded("a", Expired, "x")
		c.expect(202, "b", "one", "x")
		c.settle()
		c.expectRuns("one", 1)
		c.expectHolders("")
	})
}

func TestAnotherIncarnationListsWritesAndADeletionErasesThem(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		const body = "a body that is easy to find"
		c.expect(202, "a", "one", body)
		c.change(func() { c.service.ID.Incarnation++ })
		c.heal()
		c.expectRuns("one", 0)
		c.expectEnded("a", Expired, body)
		c.change(func() { c.service.Deleted = true }) // an unrelated service of that name
		c.settle()
		c.expectEnded("a", Expired, body)
		c.change(func() { c.service.Deleted, c.service.ShowsDeleted = false, func(id.Service) bool { return true } }) // and deployed again
		c.settle()
		c.expectHolders("")
		disk := c.machines["b"].disk
		for _, path := range disk.Files() {
			file := testkit.Must(disk.Open(path))
			content := make([]byte, testkit.Must(file.Size()))
			if _, _ = file.ReadAt(content, 0); bytes.Contains(content, []byte(body)) {
				c.t.Errorf("%s still has the body", path)
			}
		}
	})
}

func TestWritesThatAreKeptDoNotKeepTheLog(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.heal()
		const kept = 30
		body := strings.Repeat("x", 100<<10)
		for i := range 400 {
			if i < kept {
				c.change(func() { c.ledger[fmt.Sprint(i)] = ledgerRecord{at: time.Now(), inDoubt: true} })
			}
			c.expect(202, "a", fmt.Sprint(i), body)
		}
		c.settle()
		if used := c.machines["a"].disk.Used(); used > 25<<20 {
			c.t.Errorf("the log takes %d MiB", used>>20)
		}
		c.crash("a")
		c.start("a")
		c.destroy("b")
		if ended := c.ended("a"); len(ended) != kept {
			c.t.Errorf("the pages list %d writes, want %d", len(ended), kept)
		}
	})
}

func TestANewWriteIsCopiedAsSoonAsItsOtherHolderReturnsEmpty(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		c.destroy("a")
		c.boot("a")
		time.Sleep(takeOverAfter * 2 / 3)
		c.destroy("b")
		c.boot("b")
		c.heal()
		c.settle()
		c.expectRuns("one", 1)
	})
}

// Faults come one at a time, with time between them for the repair that f=1 counts on.
func TestEveryAcceptedWriteRunsOnceUnderCrashes(t *testing.T) {
	random := testkit.NewRand(t)
	inCluster(t, "abcd", nil, func(c *cluster) {
		var statuses sync.Map
		var stopped atomic.Bool
		var clients sync.WaitGroup
		for name := range c.machines {
			clients.Go(func() {
				for i := 0; !stopped.Load(); i++ {
					key := fmt.Sprint(name, i)
					statuses.Store(key, c.send(name, key, "x"))
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		for range 12 {
			name, up := id.Node(rune('a'+random.IntN(4))), random.IntN(3) == 0
			c.change(func() { c.primaryUp = up })
			[]func(id.Node){c.crash, c.destroy}[random.IntN(2)](name)
			time.Sleep(time.Duration(random.Int64N(int64(2 * lostAfter))))
			[]func(id.Node){c.start, c.boot}[random.IntN(2)](name)
			time.Sleep(3*time.Second + time.Duration(random.Int64N(int64(time.Second))))
		}
		stopped.Store(true)
		clients.Wait()
		c.heal()
		c.settle()
		for key, status := range statuses.Range {
			if want, ok := map[any]int{202: 1, 503: 0}[status]; ok {
				c.expectRuns(key.(string), want)
			}
		}
	})
}

func TestDeliveriesMakeWayForLiveRequests(t *testing.T) {
	s, now := newSchedule("a"), time.Duration(0)
	waiting := status{state: Waiting, holders: []id.Node{"a"}, origin: origin{lifetime: 12 * time.Hour}}
	for range 100_000 {
		s.add(&entry{status: waiting, released: true})
	}
	roundTrips := func(count int, waited time.Duration, failed bool) (sent int) {
		for range count {
			var sending []*entry
			for e := s.next(now); e != nil; e = s.next(now) {
				sending = append(sending, e)
			}
			now, sent = now+maxPause, len(sending)
			for _, e := range sending {
				e.gone = !failed
				s.finished(e, now-maxPause, now, waited, failed)
			}
		}
		return sent
	}
	if sent := roundTrips(50, 0, false); sent < 200 {
		t.Errorf("an idle primary is sent %d at once", sent)
	}
	if sent := roundTrips(12, 2*maxLongWait, false); sent != 1 {
		t.Errorf("an overloaded primary is sent %d at once", sent)
	}
	if sent := roundTrips(30, maxLongWait/2, false); sent < 20 {
		t.Errorf("a holder that is falling behind sends a busy primary %d at once", sent)
	}
	if sent := roundTrips(3, 0, true); sent > 1 {
		t.Errorf("a primary that refuses is sent %d at once", sent)
	}
}

func TestAnotherHolderLeavesDeliveryToAFirstThatIsAtWork(t *testing.T) {
	s, now := newSchedule("b"), time.Minute
	missed := &entry{status: status{state: Waiting, holders: []id.Node{"a", "b"}}}
	s.add(missed)
	s.heard("a", &entry{status: status{since: time.Second}}, now)
	if s.next(now) != nil {
		t.Error("it delivered beside the first holder")
	}
	s.heard("a", &entry{status: status{since: now}}, now)
	if s.next(now) != missed {
		t.Error("it left a request that the first holder has long passed")
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(encode(&message{record: record{content: encode(new(content))}, ids: []ID{{1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		testkit.Cost{CPU: time.Second, AllocatedBytes: 1<<20 + 200*len(data)}.Bound(t, func() {
			var m message
			if decode(data, &m) == nil {
				_ = decode(m.record.content, new(content))
			}
		})
	})
}
