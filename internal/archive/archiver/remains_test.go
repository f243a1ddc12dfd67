package archiver

import (
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (r *rig) storeRemains(committed id.Index) error {
	scan := func(visit func(group.Entry) error) (err error) {
		for i := group.Origin.Index + 1; i <= r.last && err == nil; i++ {
			if e, kept := r.log[i]; kept {
				err = visit(e)
			}
		}
		return err
	}
	return StoreRemains(r.t.Context(), r.archive, Remains{Service: r.record.ID, Committed: committed, Scan: scan})
}

func TestOnlyTheCommittedWritesOfAQuarantinedLogAreArchived(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	r.shipped(a)
	late := r.unshipped(3)
	r.crash(a)
	if err := r.storeRemains(r.last - 1); !errors.Is(err, ErrCannotArchive) {
		t.Errorf("with a write in doubt: %v", err)
	}
	r.expect(late[0], late[1], moment{late[2].at, late[1].text})
	r.must(r.storeRemains(r.last))
	r.expect(late...)
}

func TestAQuarantinedLogThatDoesNotLeadOnFromTheArchiveAddsNothing(t *testing.T) {
	for name, spoil := range map[string]func(r *rig, stored id.Index){
		"a gap":           func(r *rig, stored id.Index) { delete(r.log, stored+1) },
		"another history": func(r *rig, stored id.Index) { r.log[stored] = group.Entry{Index: stored, Term: 99} },
	} {
		r := newRig(t)
		a := r.lead()
		r.shipped(a)
		stored := r.last
		r.unshipped(2)
		r.crash(a)
		spoil(r, stored)
		before := len(r.objects("segments/*"))
		if err := r.storeRemains(r.last); !errors.Is(err, ErrCannotArchive) || len(r.objects("segments/*")) != before {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheWritesOfAReleaseFromDuringAnOutageAreArchivedFromQuarantine(t *testing.T) {
	if testkit.KnownBug(t, "the archive lacks their release") {
		return
	}
	r := newRig(t)
	a := r.lead()
	r.shipped(a)
	r.unshipped(1)
	deployed := r.deploy(r.current().Spec.Archive)
	r.crash(a)
	r.must(r.storeRemains(r.last))
	r.expect(deployed)
}
