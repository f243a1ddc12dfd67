package inprocess

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	listing "github.com/driftwell/driftwell/internal/replica/directory"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// undoing is a restore in place, at the first machine, to a moment at which only "kept" had a booking.
type undoing struct {
	*cluster
	founding.Succession
	// undone are the customers, and keys, of the bookings that have been acknowledged since.
	undone []string
}

func newUndoing(t *testing.T, sites int) *undoing { return newUndoingIn(t, newCluster(t, 1, sites)) }

func newUndoingIn(t *testing.T, c *cluster) *undoing {
	c.registry.writeTime = 20 * time.Millisecond
	c.create(specWith("never", ""))
	founder, ctx := c.machines[0], t.Context()
	c.book(founder, "kept")
	restorer := &restore.Restorer{Operator: founder.operator, Vault: founder.host.Vault, Directory: listing.Restore}
	u := &undoing{cluster: c}
	moment := testkit.Must(testkit.Must(restorer.Find(ctx, u.record())).Present())
	u.Old, u.Replaces, u.Staged = moment.Record.ID, moment.Release, testkit.Must(founder.host.Stage(""))
	u.History = testkit.Must(moment.Fill(ctx, u.Staged, func(operator.Progress) {}))
	u.Confirm = func(context.Context) error { return nil }
	if u.bookOnce(founder, "undone") != http.StatusCreated {
		t.Fatal("the service takes no writes")
	}
	return u
}

func (u *undoing) record() catalog.Service {
	record, _ := u.registry.Service(serviceName)
	return record
}

func (u *undoing) sendKeyed(at *machine, customer string) (int, http.Header) {
	key, body := http.Header{"Idempotency-Key": {"the-booking-for-" + customer}}, fmt.Sprintf(`{"customer":%q}`, customer)
	code, header, _ := u.sendWith(at, key, http.MethodPost, "/stalls/1/bookings", body)
	return code, header
}

func (u *undoing) bookOnce(at *machine, customer string) int {
	code, _ := u.sendKeyed(at, customer)
	if code == http.StatusCreated {
		u.undone = append(u.undone, customer)
	}
	return code
}

// begin gives the command. It ends if ctx does, as when its node dies.
func (u *undoing) begin(ctx context.Context) <-chan error {
	outcome, host := make(chan error, 1), u.machines[0].host
	u.processes.Go(func() {
		defer u.Staged.Discard()
		_, err := host.Succeed(ctx, u.Succession, func(operator.Progress) {})
		u.note(host.Self, "RESTORE", fmt.Sprint("ended with ", err))
		outcome <- err
	})
	return outcome
}

// checkUnchanged expects the old incarnation to serve with all its writes, and no disk to hold another.
func (u *undoing) checkUnchanged(machines ...*machine) {
	u.t.Helper()
	testkit.Polling{Every: time.Second, For: patience}.Await(u.t, "the new group to be erased", func() bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool {
			inPlace, aside, _ := m.host.Kept()
			return len(aside) > 0 || slices.ContainsFunc(inPlace, func(s id.Service) bool { return s != u.Old })
		})
	})
	u.book(machines[0], "later")
	if lost := u.missing(machines[0], append(u.undone, "kept")); len(lost) > 0 || u.record().ID != u.Old {
		u.t.Errorf("a restore that failed has left %s, without %q", u.record().ID, lost)
	}
}

// checkRestored expects a new incarnation to serve, in which no acknowledged key runs again.
func (u *undoing) checkRestored(at *machine) {
	u.t.Helper()
	u.book(at, "later")
	before := u.customers(at)
	if !slices.Contains(before, "kept") || slices.Contains(before, "undone") {
		u.t.Errorf("the restored service has %q", before)
	}
	for _, customer := range u.undone {
		code, header := u.sendKeyed(at, customer)
		wasAfter := slices.Contains(before, customer) && header.Get("Idempotent-Replayed") == "true"
		if !wasAfter && header.Get("Driftwell-Error") != "rolled-back" {
			u.t.Errorf("a retry of %s got %d %v", customer, code, header)
		}
	}
}

func (u *undoing) reportOf(service id.Service) status.Report {
	founder := u.machines[0]
	report, _ := status.Ask(u.t.Context(), founder.host.Peers, founder.Name, service)
	return report
}

// restoreSteps each hold from some instant of a restore. Until a successor is decided it may still be dropped.
var restoreSteps = map[string]func(*undoing) bool{
	"nominated": func(u *undoing) bool { return u.record().Successor != nil },
	"founded":   func(u *undoing) bool { return u.reportOf(u.record().Next()).Role == status.RolePrimary },
	"spreading": func(u *undoing) bool { return u.reportOf(u.record().Next()).Group.Voters() > 1 },
	"decided":   func(u *undoing) bool { return u.record().Successor != nil && u.record().Successor.Decided },
	"retired":   func(u *undoing) bool { return !u.reportOf(u.Old).Serving },
	"inherited": func(u *undoing) bool { return u.reportOf(u.record().Next()).Cuts > 0 },
	"replaced":  func(u *undoing) bool { return u.record().ID != u.Old },
}

func TestARestoreOutlivesAPowerCutAtAnyStep(t *testing.T) {
	t.Parallel()
	for step, isReached := range restoreSteps {
		for victim := range 3 {
			for _, returns := range slices.Compact([]bool{true, victim == 2}) {
				t.Run(fmt.Sprintf("%s/%c/returns=%t", step, 'a'+victim, returns), func(t *testing.T) {
					inBubble(t, func(t *testing.T) { cutPowerInRestore(newUndoing(t, 3), isReached, victim, returns) })
				})
			}
		}
	}
}

func cutPowerInRestore(u *undoing, isReached func(*undoing) bool, victim int, returns bool) {
	ctx, endCommand := context.WithCancel(u.t.Context())
	defer endCommand()
	up := slices.Delete(slices.Clone(u.machines), victim, victim+1)
	writing, stopWriting := context.WithCancel(u.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := 0; i < 40 && notify.Sleep(writing, time.Millisecond); i++ {
			u.bookOnce(up[0], fmt.Sprint("meanwhile", i))
		}
	})
	outcome := u.begin(ctx)
	testkit.Polling{Every: time.Millisecond, For: time.Minute}.Await(u.t, "the step", func() bool { return isReached(u) })
	u.powerOff(u.machines[victim])
	if victim == 0 {
		endCommand()
	}
	if returns {
		time.Sleep(2 * time.Second)
		u.boot(u.machines[victim])
		up = append(up, u.machines[victim])
	}
	err := <-outcome
	testkit.Polling{Every: time.Second, For: patience}.Await(u.t, "the restore's end", func() bool {
		next := u.record().Successor // One that only a lost founder holds stays until the next restore.
		return next == nil || !next.Decided && victim == 0 && !returns
	})
	stopWriting()
	writer.Wait()
	if victim != 0 && returns && err != nil {
		u.t.Errorf("the restart of another node failed the command: %v", err)
	}
	if u.record().ID == u.Old {
		u.checkUnchanged(up...)
	} else {
		u.checkRestored(up[0])
	}
}

func TestADecidedRestoreOutlivesAPowerCutOfAllNodes(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"decided", "retired", "inherited", "replaced"} {
		t.Run(step, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				u := newUndoing(t, 3)
				ctx, endCommand := context.WithCancel(t.Context())
				u.begin(ctx)
				isReached := func() bool { return restoreSteps[step](u) }
				testkit.Polling{Every: time.Millisecond, For: time.Minute}.Await(t, step, isReached)
				for _, m := range u.machines {
					u.powerOff(m)
				}
				endCommand()
				for _, m := range u.machines {
					u.boot(m)
				}
				isReplaced := func() bool { return restoreSteps["replaced"](u) }
				testkit.Polling{Every: time.Second, For: patience}.Await(t, "the restore's end", isReplaced)
				u.checkRestored(u.machines[1])
			})
		})
	}
}

func TestARestoreWhoseAppCannotStartChangesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUndoing(t, 3)
		u.History[0].Spec.Env = map[string]string{brokenEnv: "yes"}
		if _, ok := errors.AsType[*operator.AppError](<-u.begin(t.Context())); !ok {
			t.Error("the command did not blame the app")
		}
		u.checkUnchanged(u.machines...)
	})
}

func TestARestoreThatFindsNoRoomChangesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUndoing(t, 3)
		for _, m := range u.machines[1:] {
			m.disk.SetFault(func(op crashdisk.Op, path string) error {
				if op == crashdisk.Write && strings.Contains(path, "/volume") && !strings.Contains(path, u.Old.String()+"/") {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		if err := <-u.begin(t.Context()); err == nil || errors.Is(err, founding.ErrUnfinished) {
			t.Errorf("the command ended with %v", err)
		}
		u.checkUnchanged(u.machines...)
	})
}

// The restored release has the secrets and safeguards of the one that served when the command was given.
func TestARestoreGivesWayToALastMomentsDeploy(t *testing.T) {
	t.Parallel()
	for _, force := range []bool{false, true} {
		t.Run(fmt.Sprint("force=", force), func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				u := newUndoing(t, 3)
				u.Force, u.Confirm = force, func(ctx context.Context) error {
					request := release.Request{ID: "late", Code: &release.Code{Spec: specWith("1h", ""), ImageDigest: "sha256:0"}}
					_, err := u.machines[1].operator.Deploy(ctx, serviceName, request, func(operator.Progress) {})
					return err
				}
				if err := <-u.begin(t.Context()); !errors.Is(err, founding.ErrOvertaken) {
					t.Errorf("the command ended with %v", err)
				}
				u.checkUnchanged(u.machines...)
			})
		})
	}
}

func (u *undoing) addFile(name string, data []byte) {
	file := testkit.Must(u.Staged.Head.Create(volume.RootInode, name, volume.NewFile{Mode: 0o644}, 0))
	testkit.Must(u.Staged.Head.WriteAt(file.Inode, data, 0, 0))
}

// checkOutlasts expects a restore to be still waiting after two minutes, with the service up. then lets it succeed.
func (u *undoing) checkOutlasts(then func()) {
	outcome := u.begin(u.t.Context())
	time.Sleep(2 * time.Minute)
	if len(outcome) > 0 {
		u.t.Fatalf("the command has ended with %v", <-outcome)
	} else if code := u.bookOnce(u.machines[0], "meanwhile"); code != http.StatusCreated {
		u.t.Errorf("a write got %d while the restore waited", code)
	}
	then()
	testkit.Check(u.t, <-outcome)
	u.checkRestored(u.machines[0])
}

func TestARestoreWaitsForOtherServicesCopies(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUndoing(t, 3)
		u.addFile("needs-a-permit", bytes.Repeat([]byte{1}, 17<<20))
		u.registry.permitsTaken.Store(true)
		u.checkOutlasts(func() { u.registry.permitsTaken.Store(false) })
	})
}

func TestARestoreWaitsForALongListOfFiles(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUndoing(t, 3)
		random, name := rand.NewChaCha8([32]byte{}), make([]byte, 189)
		for range 25_000 {
			testkit.Must(random.Read(name))
			u.addFile(base64.URLEncoding.EncodeToString(name), nil)
		}
		u.net.update(func() {
			u.net.bulkBytesPerSecond[[2]string{"a", "b"}], u.net.bulkBytesPerSecond[[2]string{"a", "c"}] = 32e3, 32e3
		})
		u.checkOutlasts(func() { u.net.update(func() { clear(u.net.bulkBytesPerSecond) }) })
	})
}

func TestARestoreSucceedsThoughItsNodeIsDrained(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUndoing(t, 4)
		u.Confirm = func(context.Context) error {
			u.registry.editNode(0, func(n *catalog.Node) { n.Draining = true })
			time.Sleep(time.Minute)
			return nil
		}
		testkit.Check(t, <-u.begin(t.Context()))
		u.checkRestored(u.machines[1])
	})
}

func TestARestoreCopiesElsewhereOnceASiteIsLost(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUndoing(t, 3)
		noise := make([]byte, 1<<20)
		testkit.Must(rand.NewChaCha8([32]byte{}).Read(noise))
		u.addFile("slow", noise)
		u.net.update(func() { u.net.bulkBytesPerSecond[[2]string{"a", "b"}] = 64e3 })
		outcome := u.begin(t.Context())
		time.Sleep(2 * time.Second)
		u.powerOff(u.machines[1])
		testkit.Check(t, <-outcome)
		u.checkRestored(u.machines[0])
	})
}

func TestARestoreThatWasStuckForLongUndoesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUndoing(t, 3)
		ctx, endCommand := context.WithCancel(t.Context())
		u.begin(ctx)
		isDecided := func() bool { return restoreSteps["decided"](u) }
		testkit.Polling{Every: time.Millisecond, For: time.Minute}.Await(t, "the decision", isDecided)
		for _, m := range u.machines {
			u.powerOff(m)
		}
		endCommand()
		time.Sleep(time.Hour)
		for _, m := range u.machines {
			u.boot(m)
		}
		u.checkUnchanged(u.machines...)
	})
}

// The old group's tombstone is final, and the real app may start only after it.
func TestARestoreWhoseAppFailsOnlyAsThePrimaryChangesNothing(t *testing.T) {
	if testkit.KnownBug(t, "the service has been replaced") {
		return
	}
	inBubble(t, func(t *testing.T) {
		u := newUndoing(t, 3)
		u.Confirm = func(context.Context) error {
			for _, m := range u.machines {
				m.platform.breaksApps.Store(true)
			}
			return nil
		}
		if err := <-u.begin(t.Context()); u.record().ID != u.Old {
			t.Errorf("the service has been replaced: %v", err)
		}
	})
}
