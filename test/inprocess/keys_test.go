package inprocess

// A cluster whose service has instances, with its clients, its operator, and the check of what the clients saw.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

const keyedSpec = "instances: {key: header X-Key}\n"

type keyed struct {
	*cluster
	// interfere, if set, is the courier.
	interfere atomic.Pointer[courier]
	serial    atomic.Int64

	recording sync.Mutex
	calls     map[string][]call
	// gone has the instances that the operator has deleted.
	gone []id.Service
}

type callKind int

const (
	wrote callKind = iota
	read
	deleted
)

// call is a request that succeeded. A 404 is a read that shows no customers.
type call struct {
	kind         callKind
	at           id.Node
	began, ended time.Duration
	customers    []string
}

func newKeyed(t *testing.T, seed uint64, sites int, more string) *keyed {
	k := &keyed{calls: map[string][]call{}}
	carry := func(ctx context.Context, from *machine, p catalog.Proposal, deliver delivery) (catalog.Outcome, error) {
		if interfere := k.interfere.Load(); interfere != nil {
			return (*interfere)(ctx, from, p, deliver)
		}
		return deliver(ctx)
	}
	// The sites lie on a line, so a group's members are its founder's neighbours.
	oneWay := func(from, to byte) time.Duration {
		return time.Duration(1+max(from, to)-min(from, to)) * 6 * time.Millisecond
	}
	k.cluster = newClusterWith(t, seed, sites, oneWay, carry)
	k.deployAnew(more)
	return k
}

func (k *keyed) carryBy(c courier) { k.interfere.Store(&c) }

func (k *keyed) now() time.Duration { return time.Since(k.began) }

// deployAnew makes the service at the first machine, as if after the deletion of any that had its name.
func (k *keyed) deployAnew(more string) { k.deploy(specWith("3s", keyedSpec+more)) }

func (k *keyed) deploy(declared spec.Spec) {
	founder, code := k.machines[0], release.Code{Spec: declared, ImageDigest: "sha256:0"}
	incarnation := id.Incarnation(time.Now().UnixMicro())
	k.registry.update(func(record *catalog.Service) bool {
		ancestors := slices.DeleteFunc([]id.Incarnation{record.ID.Incarnation}, func(i id.Incarnation) bool { return i == 0 })
		*record = catalog.Service{
			ID: id.Service{Name: serviceName, Incarnation: incarnation}, DeployedAs: incarnation, Ancestors: ancestors,
			State: catalog.Creating, TokenKey: make([]byte, 32), Founder: founder.Name,
			Publication: catalog.Publication{Release: 1, Origin: "first", Spec: code.Spec, ImageDigest: code.ImageDigest},
		}
		return true
	})
	founder.records.catchUp()
	record, _ := k.registry.Service(serviceName)
	material := founding.Material{First: release.Request{ID: "first", Code: &code}}
	founded := testkit.Must(founder.host.Create(k.t.Context(), record, material, func(operator.Progress) {}))
	k.registry.update(func(record *catalog.Service) bool { record.Activate(founded); return true })
	time.Sleep(time.Second)
}

func (k *keyed) record(key string, c call) {
	k.recording.Lock()
	defer k.recording.Unlock()
	c.ended = k.now()
	k.calls[key] = append(k.calls[key], c)
}

// write tries once, and reports whether that was acknowledged.
func (k *keyed) write(at *machine, key string) bool { return k.writeWith(at, key, http.Header{}) }

func (k *keyed) writeWith(at *machine, key string, header http.Header) bool {
	header.Set("X-Key", key)
	began, customer := k.now(), fmt.Sprint(key, "/", k.serial.Add(1))
	body := fmt.Sprintf(`{"customer":%q}`, customer)
	code, _, _ := k.sendWith(at, header, http.MethodPost, "/stalls/1/bookings", body)
	if code == http.StatusCreated {
		k.record(key, call{kind: wrote, at: at.Name, began: began, customers: []string{customer}})
	}
	return code == http.StatusCreated
}

// read tries once. Its error is nil if the key's state was shown, or was said not to exist.
func (k *keyed) read(at *machine, key string) (customers []string, _ error) {
	began := k.now()
	code, _, answer := k.sendWith(at, http.Header{"X-Key": {key}}, http.MethodGet, "/bookings?limit=5000", "")
	var page struct{ Bookings []struct{ Customer string } }
	if shown := code == http.StatusOK && json.Unmarshal(answer, &page) == nil; !shown && code != http.StatusNotFound {
		return nil, fmt.Errorf("%d %s", code, answer)
	}
	for _, booking := range page.Bookings {
		customers = append(customers, booking.Customer)
	}
	k.record(key, call{kind: read, at: at.Name, began: began, customers: customers})
	return customers, nil
}

// insist repeats a step until it succeeds, as an operator or a client would.
func (k *keyed) insist(what string, step func() error) {
	k.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(time.Second) {
		if err := step(); err == nil {
			return
		} else if time.Now().After(deadline) {
			k.judge()
			k.t.Fatalf("STUCK: %s: %v", what, err)
		}
	}
}

func (k *keyed) mustWrite(at *machine, key string) {
	k.t.Helper()
	acknowledged := func() bool { return k.write(at, key) }
	testkit.Polling{Every: time.Second, For: patience}.Await(k.t, "a write to "+key, acknowledged)
}

func (k *keyed) readEverywhere(key string) {
	k.t.Helper()
	for _, at := range k.machines {
		k.insist(fmt.Sprint("a read of ", key, " at ", at.Name), func() error { _, err := k.read(at, key); return err })
	}
}

// announce gives a record to the nodes that can be reached.
func (k *keyed) announce(from *machine, record catalog.Service) {
	ctx, cancel := context.WithTimeout(k.t.Context(), time.Second)
	defer cancel()
	peer.CallAll[struct{}](ctx, from.operator.Peers, catalog.Names(k.registry.Nodes()), "instances.learn", record)
}

// deleteKey does what `driftwell delete` does to an instance, if the key has one.
func (k *keyed) deleteKey(at *machine, key string) {
	k.t.Helper()
	began, stopped := k.now(), false
	k.insist("deleting "+key, func() error {
		ctx, cancel := context.WithTimeout(k.t.Context(), 15*time.Second)
		defer cancel()
		record, err := at.records.FetchStored(ctx, id.InstanceOf(serviceName, key))
		if err == nil && record.State == catalog.Ready {
			k.gone = append(k.gone, record.ID)
			var retired catalog.Retired
			retired, err = at.operator.Retire(ctx, record.ID)
			if stopped = true; err == nil {
				record, err = at.records.DeleteDespite(ctx, record.ID, &retired)
			}
		}
		if err == nil && stopped { // Real nodes offer each other a tombstone, even if the reply to its command was lost.
			k.announce(at, record)
		}
		return err
	})
	if stopped {
		k.note(at.Name, "DELETED", key)
		k.record(key, call{kind: deleted, at: at.Name, began: began})
	}
}

// deleteAgain does what `driftwell delete --force` does, to each deleted instance that the directory lists again.
func (k *keyed) deleteAgain(at *machine) error {
	for _, instance := range k.gone {
		record, err := at.records.FetchStored(k.t.Context(), instance.Name)
		if err == nil && record.Runs(instance) {
			k.note(at.Name, "DELETED-AGAIN", instance.String())
			if record, err = at.records.DeleteDespite(k.t.Context(), instance, nil); err == nil {
				k.announce(at, record)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// saveDirectory returns the service's own volume.
func (k *keyed) saveDirectory(at *machine) (saved []byte) {
	k.t.Helper()
	k.insist("saving the directory", func() error {
		record, _ := k.registry.Service(serviceName)
		keep := func(r io.Reader) (err error) { saved, err = io.ReadAll(r); return err }
		return at.operator.ReadFromPrimary(k.t.Context(), serviceName, operator.MethodVolume, record.ID.String(), keep)
	})
	return saved
}

// restoreDirectory does what `driftwell restore --force` does to the service's own group.
func (k *keyed) restoreDirectory(at *machine, saved []byte, edits ...func(head *volume.View)) {
	k.t.Helper()
	ctx := k.t.Context()
	old, _ := k.registry.Service(serviceName)
	var history release.History
	k.insist("the releases", func() (err error) { history, err = at.operator.Releases(ctx, serviceName); return err })
	staged := testkit.Must(at.host.Stage(""))
	defer staged.Discard()
	apply := func(r io.Reader) error { return archive.ApplyLeap(r, staged.Volume) }
	testkit.Check(k.t, archive.Decompress(bytes.NewReader(saved), apply))
	staged.Head = testkit.Must(staged.Volume.Head())
	for _, edit := range edits {
		edit(staged.Head)
	}
	k.note(at.Name, "RESTORE", "the directory goes back")
	_, err := at.host.Succeed(ctx, founding.Succession{
		Old: old.ID, Staged: staged, History: history, Force: true, Confirm: func(context.Context) error { return nil },
	}, func(operator.Progress) {})
	testkit.Check(k.t, err)
}

// judge fails the test if the clients' record breaks a promise.
func (k *keyed) judge() {
	k.t.Helper()
	k.recording.Lock()
	defer k.recording.Unlock()
	for _, key := range slices.Sorted(maps.Keys(k.calls)) {
		if err := judgeKey(key, k.calls[key]); err != nil {
			k.t.Errorf("WRONG: key %s: %v", key, err)
		}
	}
}

// judgeKey wants one list that only grows, and that only a delete empties.
func judgeKey(key string, calls []call) error {
	deletes := slices.DeleteFunc(slices.Clone(calls), func(c call) bool { return c.kind != deleted })
	for _, later := range calls {
		if later.kind != read {
			continue
		}
		if slices.ContainsFunc(later.customers, func(customer string) bool { return id.ParentOf(customer) != key }) {
			return fmt.Errorf("%+v shows another key's write", later)
		}
		if len(slices.Compact(slices.Sorted(slices.Values(later.customers)))) < len(later.customers) {
			return fmt.Errorf("%+v shows a write twice", later)
		}
		shows := func(customer string) bool { return slices.Contains(later.customers, customer) }
		for _, earlier := range calls {
			if earlier.ended >= later.began || len(earlier.customers) == 0 {
				continue
			}
			mayBeBetween := func(d call) bool { return d.ended >= earlier.began && d.began <= later.ended }
			isBetween := func(d call) bool { return d.began > earlier.ended && d.ended < later.began }
			common := later.customers[:min(len(earlier.customers), len(later.customers))]
			kept := slices.Equal(common, earlier.customers) || earlier.kind == wrote && shows(earlier.customers[0])
			if !kept && !slices.ContainsFunc(deletes, mayBeBetween) {
				return fmt.Errorf("%+v has lost %+v", later, earlier)
			}
			if slices.ContainsFunc(deletes, isBetween) && slices.ContainsFunc(earlier.customers, shows) {
				return fmt.Errorf("%+v shows %+v, which was deleted", later, earlier)
			}
		}
	}
	return nil
}
