package directory

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// family is the histories of a service and its instances, with no apps or nodes.
type family struct {
	service   release.History
	instances map[string]release.History
	stored    sweep
	late      latecomers
	rng       *rand.Rand
}

var keys = []string{"ada", "bob", "cy"}

// rejects is the check of an instance: it fails the image and the secret that are named after its key.
func rejects(key string, r release.Release) bool {
	return r.ImageDigest == key || string(r.Secrets["KEY"]) == key
}

func (f *family) ask(next task) (succeeded bool) {
	before := f.instances[next.key]
	begun, r, err := before.Begin(next.request, time.Time{})
	if isChecked := !r.IsForced() && !r.HasAppOf(before.Current()); isChecked && rejects(next.key, r) &&
		(!r.Spec.Stopped || !r.Unrehearsed) {
		begun = begun.Fail(r.Number, "no", nil)
	}
	f.instances[next.key] = begun.Promote(r.Number)
	r, _ = f.instances[next.key].Find(r.Number)
	return err == nil && r.State != release.Failed
}

// sweep asks one instance at a time until nothing is due.
func (f *family) sweep(t *testing.T) Standing {
	powered := map[string]bool{}
	for range 3 * len(keys) {
		s := survey{goal: newGoal(f.service, f.stored)}
		for _, key := range keys {
			has := f.instances[key].Current()
			s.count(key, catalog.Publication{Origin: has.Origin(), Spec: has.Spec}, powered)
		}
		f.stored = s.goal.sweep
		f.stored.Done = len(s.tasks) == 0
		if f.stored.Done {
			return s.standing
		}
		next := s.tasks[f.rng.IntN(len(s.tasks))]
		next.request = s.goal.requestFor(next, f.late)
		if succeeded := f.ask(next); next.onlyPower {
			powered[next.key] = succeeded
		} else if !succeeded {
			f.stored.Failed = maps.Collect(maps.All(f.stored.Failed))
			f.stored.Failed[next.key] = true
			f.stored.Halted = s.goal.halts(len(f.stored.Failed), s.standing.Current, false)
		}
	}
	t.Fatal("the sweep does not end")
	return Standing{}
}

func TestRandomCommandsGiveAnInstanceOnlyWhatTheySay(t *testing.T) {
	declared := testkit.Must(spec.Parse("", []byte("name: a\nimage: a\nport: 1\nstate: /data\ninstances: {key: host}")))
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { giveRandomCommands(t, declared, seed) })
	}
}

func giveRandomCommands(t *testing.T, declared spec.Spec, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	first := release.Request{ID: "first", Code: &release.Code{Spec: declared}}
	f := &family{service: release.Found(first, time.Time{}), instances: map[string]release.History{}, rng: rng}
	for _, key := range keys {
		f.instances[key] = release.Found(release.Inherit(f.service.Current()), time.Time{})
	}
	oldCopy, oldSweep := f.service, f.stored
	for step := range 40 {
		request, before := release.Request{ID: fmt.Sprint(step)}, maps.Clone(f.instances)
		value, recovers := slices.Concat(keys, []string{"good", "fine"})[rng.IntN(5)], false
		switch rng.IntN(8) {
		case 0, 1:
			request.Code, request.Forced = &release.Code{Spec: declared, ImageDigest: value}, rng.IntN(8) == 0
		case 2:
			request.Set = map[string][]byte{"KEY": []byte(value)}
		case 3:
			recovers = true
		default:
			request.Power = []release.Power{release.Stop, release.Start, release.Restart}[rng.IntN(3)]
		}
		request.Incomplete = newGoal(f.service, f.stored).leavesSomeOut()
		if lost := f.service.Current(); recovers {
			f.service, f.stored = oldCopy.Recover(request.ID, lost.Number, lost.Spec, time.Time{}), oldSweep
		} else if begun, r, err := f.service.Begin(request, time.Time{}); err == nil {
			f.service = begun.Promote(r.Number)
		} else if f.service.FollowsLoss() && request.Set != nil {
			continue
		} else {
			t.Fatal(err)
		}
		standing, wanted := f.sweep(t), f.service.Current()
		for _, key := range keys {
			had, has := before[key].Current(), f.instances[key].Current()
			keepsApp := recovers || request.Power != ""
			expect := func(holds bool, rule string) {
				if !holds {
					t.Fatalf("after step %d, %+v, %s has gone from %+v to %+v, but %s", step, request, key, had, has, rule)
				}
			}
			expect(has.Spec.Stopped == wanted.Spec.Stopped, "it stops and starts with its service")
			expect(has.HasAppOf(had) || !keepsApp, "that command changes no code or secret")
			expect(has.HasAppOf(had) || !rejects(key, has) || request.Forced, "only --force forces")
			expect(request.Power != release.Restart || has.Number > had.Number, "a restart reaches every instance")
			expect(keepsApp || len(standing.Failed) > 0 || has.HasAppOf(wanted), "a success covers every instance")
		}
		if rng.IntN(5) == 0 {
			oldCopy, oldSweep = f.service, f.stored
		}
	}
}

func TestAFailureHaltsNoSweepThatWasOnceDone(t *testing.T) {
	g := newGoal(release.Found(release.Request{ID: "latest", Code: &release.Code{}}, time.Time{}), sweep{})
	for onceDone, halts := range map[string]bool{"earlier": true, "latest": false} {
		p := &pass{Directory: &Directory{onceDone: onceDone}, seen: survey{goal: g}}
		p.note(task{key: "ada", request: g.inherit}, true, nil)
		if p.halted.Load() != halts {
			t.Errorf("after the %s sweep was done, halted is %t", onceDone, !halts)
		}
	}
}

func TestAHaltedSweepStartsAnInstanceAlone(t *testing.T) {
	halted := goal{sweep: sweep{Origin: "start", Halted: true}, wanted: release.Release{Request: "start"}}
	next, _ := halted.taskFor("ada", catalog.Publication{Origin: "older", Spec: spec.Spec{Stopped: true}})
	if request := next.request; request.Power != release.Start || !request.Alone || request.Code != nil {
		t.Errorf("the request is %+v", request)
	}
}

func TestNoConsentReachesAnInstanceThatIsRestoredAfterItsCommand(t *testing.T) {
	declared := testkit.Must(spec.Parse("", []byte("name: a\nimage: a\nport: 1\nstate: /data\ninstances: {key: host}")))
	recordOf := func(h release.History, incarnation id.Incarnation) catalog.Service {
		return catalog.Service{
			ID: id.Service{Name: id.InstanceOf("a", "ada"), Incarnation: incarnation}, State: catalog.Ready,
			Publication: catalog.Publication{Origin: h.Current().Origin()},
		}
	}
	for _, command := range []release.Request{
		{ID: "fresh", Power: release.Restart, Layers: release.Layers{Fresh: true, ErasesOld: true}},
		{ID: "forced", Code: &release.Code{Spec: declared, ImageDigest: "other"}, Forced: true},
	} {
		first := release.Found(release.Request{ID: "first", Code: &release.Code{Spec: declared}}, time.Time{})
		old := release.Found(release.Inherit(first.Current()), time.Time{})
		f := &family{service: first, instances: map[string]release.History{}, rng: rand.New(rand.NewPCG(1, 0))}
		for _, key := range keys {
			f.instances[key] = old
		}
		expect := func(when string, want release.Consent) {
			f.sweep(t)
			if has := f.instances["ada"].Current(); has.Request != command.ID || has.Consent() != want {
				t.Errorf("%s, the instance has %s with %+v; want %s with %+v", when, has.Request, has.Consent(), command.ID, want)
			}
		}
		give := func() {
			begun, r, err := f.service.Begin(command, time.Time{})
			testkit.Check(t, err)
			f.service = begun.Promote(r.Number)
			expect("after the command", release.Consent{Forced: command.Forced, Layers: command.Layers})
		}
		give()
		f.late, _ = f.late.noting(f.service, recordOf(f.instances["ada"], 1), recordOf(old, 2))
		f.instances["ada"] = old
		expect("after a restore", release.Consent{})
		command.ID, command.Incomplete = "again", true
		give()
	}
}

func TestCodeThatIsNewToAnInstanceIsRehearsedWhicheverCommandBringsIt(t *testing.T) {
	declared := testkit.Must(spec.Parse("", []byte("name: a\nimage: a\nport: 1\nstate: /data\ninstances: {key: host}")))
	old := release.Found(release.Request{ID: "old", Code: &release.Code{Spec: declared}}, time.Time{})
	code := &release.Code{Spec: declared, ImageDigest: "new"}
	for _, request := range []release.Request{
		{ID: "restart", Power: release.Restart}, {ID: "retry", Code: code, Incomplete: true},
	} {
		service := release.Found(release.Request{ID: "new", Code: code}, time.Time{})
		service, r, err := service.Begin(request, time.Time{})
		testkit.Check(t, err)
		next, _ := newGoal(service.Promote(r.Number), sweep{}).taskFor("ada", catalog.Publication{Origin: "old"})
		if _, r, err := old.Begin(next.request, time.Time{}); err != nil || r.ImageDigest != "new" || r.Unrehearsed {
			t.Errorf("after a %s, the instance begins %+v (%v)", request.ID, r, err)
		}
	}
}
