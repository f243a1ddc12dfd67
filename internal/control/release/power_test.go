package release_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyAStartOrADeployEndsAStopAndNeitherCostsTheRollback(t *testing.T) {
	history := release.Found(release.Request{Code: &release.Code{ImageDigest: "old"}}, time.Time{})
	deploy := release.Request{Code: &release.Code{ImageDigest: "new"}}
	expect := func(request release.Request, stopped bool) {
		t.Helper()
		request.ID = fmt.Sprint(history.Current().Number)
		begun, next, err := history.Begin(request, time.Time{})
		if history = begun.Promote(next.Number); err != nil || history.Current().Spec.Stopped != stopped {
			t.Fatalf("%+v gave %+v, %v", request, next, err)
		}
	}
	expect(deploy, false)
	for i := range 5 {
		expect(release.Request{Power: release.Stop}, true)
		expect(release.Request{Set: map[string][]byte{"KEY": {byte(i)}}}, true)
		expect(deploy, false)
		expect(release.Request{Power: release.Stop}, true)
		expect(release.Request{Power: release.Restart}, false)
	}
	if target, err := history.RollbackTarget(0); err != nil || target.ImageDigest != "old" || len(history) > 12 {
		t.Errorf("of %d releases, a rollback goes to %+v: %v", len(history), target, err)
	}
}

func TestNoChangeOfPowerIsForced(t *testing.T) {
	b := release.Found(deploy("1", "a"), now)
	_, restart, err := b.Begin(release.Request{ID: "2", Power: release.Restart, Forced: true}, now)
	if err != nil || restart.Forced {
		t.Errorf("got %+v, %v", restart, err)
	}
	restart.Forced = true // as version 0.3.0 stored it
	if _, inherited, err := release.Found(deploy("0", "b"), now).Begin(release.Inherit(restart), now); inherited.Forced {
		t.Errorf("an instance got %+v, %v", inherited, err)
	}
}

func TestARestartIsNotGrantedByOneThatHasBegun(t *testing.T) {
	first := release.Request{ID: "2", Power: release.Restart}
	b, number := begin(t, release.Found(deploy("1", "a"), now), first)
	if _, again := begin(t, b, first); again != number {
		t.Errorf("a repeat made release %d", again)
	}
	_, _, err := b.Begin(release.Request{ID: "3", Power: release.Restart}, now)
	expectRefusal(t, err, "still being deployed")
}

func deployText(requestID, lines string) release.Request {
	request := deploy(requestID, "image")
	request.Code.Source = "name: a\nimage: a\nport: 1\nstate: /data\n" + lines
	request.Code.Spec = testkit.Must(spec.Parse("", []byte(request.Code.Source)))
	return request
}

func TestARollbackPassesOverWhatDiffersOnlyByAnOldDefault(t *testing.T) {
	b, bad := release.Found(deployText("1", "env: {CODE: good}"), now), deployText("2", "env: {CODE: bad}")
	bad.Code.Spec.Limits.BodyBytes /= 2
	for _, request := range []release.Request{bad, deployText("3", "env: {CODE: bad} # again")} {
		next, number := begin(t, b, request)
		b = next.Promote(number)
	}
	if target := testkit.Must(b.RollbackTarget(0)); target.Number != 1 || b.Current().Number != 3 {
		t.Errorf("a rollback goes from release %d to %d", b.Current().Number, target.Number)
	}
}

func TestARecoveryPutsWhatItKeepsInTheSpecsText(t *testing.T) {
	const queued = "writes: [{match: POST /a, consistency: eventual, queue: always}, POST /b]"
	lost := deployText("2", "private: true\nsites: [a, b, c]").Code.Spec
	got := release.Found(deployText("1", queued), now).Recover("again", 5, lost, now).Current()
	written, err := spec.Parse("", []byte(got.Source))
	if err != nil || !written.Equal(got.Spec) || !written.Private || len(written.Sites) != 3 || got.Number != 6 {
		t.Errorf("release %d has %+v, from this text (%v):\n%s", got.Number, got.Spec, err, got.Source)
	}
}

func TestARecoveryKeepsTheLastArchive(t *testing.T) {
	specs := []string{
		"", "archive: none", "archive: {keep: 90m}", "archive: {to: s3://own, keep: 90d}",
		"sites: [a, b, c]", "sites: [a, b, c]\narchive: {}",
	}
	for _, own := range specs {
		for _, last := range specs {
			lost := deployText("2", last).Code.Spec
			got := release.Found(deployText("1", own), now).Recover("again", 5, lost, now).Current()
			written, err := spec.Parse("", []byte(got.Source))
			if err != nil || !written.Equal(got.Spec) || written.Archive != lost.Archive {
				t.Errorf("a copy with %q that missed %q has %+v (%v)", own, last, got.Spec.Archive, err)
			}
		}
	}
}

func TestARecoveryKeepsTheRoomThatItsInstancesMayHaveTaken(t *testing.T) {
	history := release.Found(deployText("1", "instances: {key: header X-Room, max: 3}"), now)
	for last, want := range map[string]int{"1": 3, "6": 6} {
		lost := deployText("2", "instances: {key: host, max: "+last+"}").Code.Spec
		got := history.Recover("again", 5, lost, now).Current()
		written, err := spec.Parse("", []byte(got.Source))
		if err != nil || !written.Equal(got.Spec) || written.Instances.Max != want || written.Instances.ByHost() {
			t.Errorf("after a max of %s, it has %+v, from this text (%v):\n%s", last, got.Spec.Instances, err, got.Source)
		}
	}
}

func TestAnInstanceThatIsRestoredToTheMiddleOfAReleaseTriesItAgain(t *testing.T) {
	const instances = "instances: {key: host}\n"
	second := deployText("2", instances+"env: {CODE: new}")
	second.Inherited = 2
	b, _ := begin(t, release.Found(deployText("1", instances), now), second)
	if _, again, err := b.Abandon("restored").Begin(second, now); err != nil || again.State != release.Pending {
		t.Errorf("got %+v, %v", again, err)
	}
}

func TestAForcedSecretForcesNoOtherCodeOnAnInstance(t *testing.T) {
	service := release.Found(deploy("2", "refused"), now)
	for _, requestID := range []string{"first", "repeated"} {
		next, number := begin(t, service, release.Request{
			ID: requestID, Reason: release.ReasonSecrets + "KEY", Set: map[string][]byte{"KEY": {1}},
			Forced: true, Incomplete: true,
		})
		service = next.Promote(number)
		for image, forced := range map[string]bool{"refused": true, "earlier": false} {
			request := release.Inherit(service.Current()).With(service.Current().Consent())
			_, got, err := release.Found(deploy("1", image), now).Begin(request, now)
			if err != nil || got.Request != requestID || got.Forced != forced {
				t.Errorf("the %s change gives an instance with the %s image %+v, %v", requestID, image, got, err)
			}
		}
	}
}

func TestTheReleaseThatAddsASecondDirectoryCanBeRolledBack(t *testing.T) {
	const scratch = "scratch: [cache]\n"
	b, number := begin(t, release.Found(deployText("1", scratch), now),
		deployText("2", scratch+"sidecars: {db: {image: a, state: /db}}"))
	b, back := b.Promote(number), deployText("3", scratch)
	_, _, err := b.Begin(back, now)
	expectRefusal(t, err, "use --force")
	back.Forced = true
	where := b.Current().Spec.Directories()[0]
	b, number = begin(t, b, back)
	b = b.Promote(number)
	if got := b.Current().Spec.Directories(); len(got) != 1 || got[0] != where {
		t.Errorf("the app is given %#v, and its data is in %#v", got, where)
	}
	if restored := testkit.Must(spec.Parse("", []byte(b.Current().Source))); !restored.Equal(b.Current().Spec) {
		t.Errorf("a restore would run %+v, want %+v", restored, b.Current().Spec)
	}
	if _, again := begin(t, b, deployText("4", scratch)); again != number {
		t.Errorf("the same spec made release %d", again)
	}
}

func TestARecoveredInstanceThatLostOnlyItsRestartIsOnItsServicesRelease(t *testing.T) {
	b := release.Found(deploy("1", "a"), now)
	service := b.Current()
	recovered := b.Recover("recover", 2, service.Spec, now).KeepingOrigin(b)
	if _, _, err := recovered.Begin(release.Inherit(service), now); err != nil || recovered.Current().Origin() != "1" {
		t.Errorf("its origin is %q, and the service's release gets %v", recovered.Current().Origin(), err)
	}
	service.Spec.Stopped = true
	if b.Recover("recover", 2, service.Spec, now).KeepingOrigin(b).Current().Origin() == "1" {
		t.Error("a stopped instance passes for one on a release that runs")
	}
}

func TestARestartChangesNoLayerOfAnInstanceWithOtherCode(t *testing.T) {
	both := release.Layers{Fresh: true, ErasesOld: true}
	_, restart, err := release.Found(deploy("1", "new"), now).Begin(
		release.Request{ID: "2", Power: release.Restart, Layers: both}, now)
	testkit.Check(t, err)
	for image, want := range map[string]release.Layers{"new": both, "old": {}} {
		request := release.Inherit(restart).With(restart.Consent())
		if _, got, err := release.Found(deploy("0", image), now).Begin(request, now); err != nil || got.Layers != want {
			t.Errorf("an instance with the %s image got %+v, %v", image, got.Layers, err)
		}
	}
}
