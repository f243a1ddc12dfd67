package e2e_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

func TestASnapshotDoesNotShowTheFirstRunOfItsOwnHourlyJob(t *testing.T) {
	t.Parallel()
	s := noticeDeploy(t, noticeboardSpec("interest"))
	saved := s.Expect("200", "london-1", "GET /notice", "")
	noticeAgrees(s, "GET /notice", saved.Header.Get(tokenHeader), 25*time.Second, saved.Body)
}

func TestASnapshotDoesNotShowItsOwnStoreIntoAFileThatWasOnceDisposable(t *testing.T) {
	t.Parallel()
	s := noticeDeploy(t, noticeboardSpec("pages"))
	noticeAgrees(s, "GET /notice", "", 25*time.Second, "0") // the control
	token := s.Expect("200", "london-1", "POST /setup", "").Header.Get(tokenHeader)
	saved := s.Expect("200", "london-1", "GET /notice", "", tokenHeader, token)
	noticeAgrees(s, "GET /notice", token, 25*time.Second, saved.Body)
}

// Word 0 of the mapped file numbers the latest tick, and word 2 is in the same 64 bytes. Only the reader copies a word there.
func TestALiveReaderDoesNotShowItsOwnStoreIntoAFileThatWasOnceDisposable(t *testing.T) {
	t.Parallel()
	s := noticeDeploy(t, rig.Hostile("mmap").With(rig.Spec{"readers": "live"}).WithEnv(apps.EnvTicker, "mapped 1h", apps.EnvTickWhenSetUp, "1"))
	const noTick = "\"0 0\"\n"
	noticeAgrees(s, "GET /tick", "", 10*time.Second, noTick) // the control
	noticeReadFar(s, "GET /copy-header?to=2", "", 10*time.Second)
	token := s.Expect("200", "london-1", "POST /setup", "").Header.Get(tokenHeader)
	noticeAgrees(s, "GET /tick", token, 10*time.Second, noTick)
	if !servedAt(s.Send(noticeFar, "GET /copy-header?to=0", "", tokenHeader, token), noticeFar) {
		return // The reader's store was noticed, and the primary has made it instead.
	}
	noticeAgrees(s, "GET /tick", token, 10*time.Second, noTick)
}

// What a reader writes is kept in its copy's volume until it ends. The tenant has the default terms.
func TestWhatAReaderWritesLeavesItsNeighboursTheirRoom(t *testing.T) {
	t.Parallel()
	t.Run("the control, at the primary", func(t *testing.T) {
		hoardBesideANeighbour(t, func(hog *rig.Service) { hog.Expect("200", "london-1", "POST /hoard", "") })
	})
	t.Run("at the readers", func(t *testing.T) {
		hoardBesideANeighbour(t, func(hog *rig.Service) {
			for _, node := range []string{"newyork-1", "tokyo-1"} {
				hog.Cluster.Eventually("a reader at "+node, func() error {
					if answer := hog.Send(node, "GET /notice", ""); !servedAt(answer, node) {
						return fmt.Errorf("got %+v", answer)
					}
					return nil
				})
				hog.Expect("200", node, "GET /hoard", "")
			}
		})
	})
}

func hoardBesideANeighbour(t *testing.T, hoard func(hog *rig.Service)) {
	topology := rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo")
	for i := range topology.Sites {
		topology.Sites[i].Disk = "768MiB"
	}
	c := rig.Up(t, topology)
	neighbour := c.Tenant("alice").Deploy(rig.Hostile("blobs").With(rig.Spec{"readers": "none"}), "--primary", "london")
	neighbour.AwaitRedundant()
	hog := deployEverywhere(c.Tenant("mallory"), noticeboardSpec("hoard").With(rig.Spec{"consistency": "eventual"}))
	neighbour.Expect("200", "london-1", "POST /blobs/before?bytes=1000", "")

	hoard(hog)
	var failed []string
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		sent := time.Since(began)
		// While the hog's primary is being stopped, the neighbour may be told for some seconds that the disk is full.
		if answer := neighbour.Send("london-1", "POST /blobs/during?bytes=50000", ""); answer.Outcome() != "200" && answer.Outcome() != "503 full" {
			failed = append(failed, fmt.Sprintf("%s from %.0f to %.0f s", answer.Outcome(), sent.Seconds(), time.Since(began).Seconds()))
		}
	}
	if len(failed) > 0 {
		t.Errorf("%d of the neighbour's writes failed: first %s, and last %s", len(failed), failed[0], failed[len(failed)-1])
	}
	for _, e := range c.Events(neighbour.Name) {
		if e.Kind == "member-failed" {
			t.Errorf("the neighbour's member at %s failed: %s", e.Node, e.Message)
		}
	}
}

// What a reader writes is never kept, and goes to the node's disk meanwhile. No reserve above the floor applies to it.
func TestAReadersFilesStopNoOtherTenantsWrites(t *testing.T) {
	t.Parallel()
	const mib = 1 << 20
	for name, hoardBytes := range map[string]int64{"control": 100 * mib, "large": 460 * mib} {
		t.Run(name, func(t *testing.T) {
			c := prowlerUp(t, "paris")
			shop, mallory := c.Tenant("alice").Deploy(prowlerSpec("shop"), "--primary", prowlerSite), c.Tenant("mallory")
			hoarder := mallory.Deploy(prowlerSpec("hoarder").With(rig.Spec{
				"resources": rig.Spec{"disk": "2GiB"}, "reads": []string{"GET /"}, "readers": "snapshot", "consistency": "eventual",
			}), "--primary", "paris")
			mallory.Run("copy", "add", hoarder.Name, "--site", prowlerSite)
			c.Must(c.FillDisk(t.Context(), prowlerNode, 600*mib))
			hoarder.Expect("200", prowlerNode, fmt.Sprint("POST /hoard/", hoardBytes), "")
			hoarding := prowlerWithin(20*time.Second, func() bool { // its reader may be stopped before that
				hoarder.Send(prowlerNode, "GET /", "")
				return bytes.Contains(mallory.Run("logs", hoarder.Name), []byte("hoarding"))
			})
			t.Log("its reader has finished writing:", hoarding)

			if answer := shop.Send(prowlerNode, "POST /open/1", ""); answer.Status != 200 {
				t.Errorf("another tenant's write got %s, with %d MiB free: %s", answer.Outcome(), c.Sample().Nodes[prowlerNode].FreeDiskBytes/mib, answer.Body)
			}
		})
	}
}

// A spec that was deployed when Driftwell still inferred which files are disposable lacks the line.
func TestAServiceThatLosesItsReadersIsToldAndKeepsServing(t *testing.T) {
	t.Parallel()
	declared := rig.Quaystall().With(rig.Spec{"readers": "live", "consistency": "session"})
	undeclared := declared.With(nil)
	delete(undeclared, "disposable")
	delete(undeclared, "health") // At the primary it would set the mark in SQLite's index, and leave a reader nothing to change.
	s := noticeDeploy(t, undeclared)
	read := func() rig.Answer {
		token := s.Expect("201", "london-1", "POST /stalls/1/bookings", `{"customer": "Ada"}`).Header.Get(tokenHeader)
		return s.Expect("200", noticeFar, "GET /stalls/1", "", tokenHeader, token)
	}
	warning := s.Await("a warning", func(seen status.Service) bool { read(); return len(seen.Warnings) > 0 }).Warnings[0]
	if !strings.Contains(warning, "quaystall.db-shm") || !strings.Contains(warning, "driftwell check") || strings.Contains(warning, "disposable:") {
		t.Errorf("the warning is: %s", warning)
	}
	s.Cluster.Deploy(declared)
	s.Await("a reader", func(seen status.Service) bool { return servedAt(read(), noticeFar) && len(seen.Warnings) == 0 })
}

// With `health` the primary sets the mark first. A reader may then answer or be lost, but must show every booking.
func TestReadsAreRightIfHealthChangesAnUndeclaredIndex(t *testing.T) {
	t.Parallel()
	undeclared := rig.Quaystall().With(rig.Spec{"readers": "live"})
	delete(undeclared, "disposable")
	s := noticeDeploy(t, undeclared)
	local := 0
	for bookings := 1; bookings <= 40; bookings++ {
		token := s.Expect("201", "london-1", "POST /stalls/1/bookings", `{"customer": "Ada"}`).Header.Get(tokenHeader)
		answer := s.Expect("200", noticeFar, "GET /stalls/1", "", tokenHeader, token)
		if bookingsIn(s.Cluster, answer) != bookings {
			t.Fatalf("%s shows %s; want %d bookings", answer.Header.Get("Driftwell-Served-By"), answer.Body, bookings)
		} else if servedAt(answer, noticeFar) {
			local++
		}
	}
	t.Log("reads that a reader answered:", local)
	starts := map[string]int{}
	for _, e := range s.Cluster.Events(s.Name) {
		if e.Kind == "app-ready" {
			starts[string(e.Node)]++
		}
	}
	if starts["london-1"] > 1 {
		t.Errorf("the app is said to have become ready so many times: %v", starts)
	}
}
