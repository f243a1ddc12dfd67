package release_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const refersToKey = "secrets: a.env\nsidecars: {billing: {image: b, env: {KEY: '${secret:KEY}'}}}\n"

// withKeys asks for a spec that has further keys, and gives secrets the value "first".
func withKeys(keys string, secrets ...string) release.Request {
	source := "name: shop\nimage: a\nport: 80\nstate: /data\n" + keys
	code := &release.Code{Source: source, Spec: testkit.Must(spec.Parse("", []byte(source)))}
	request := release.Request{ID: "first", Code: code, Set: map[string][]byte{}, MayWithhold: true}
	for _, name := range secrets {
		request.Set[name] = []byte("first")
	}
	return request
}

func setting(name string) release.Request {
	return release.Request{Set: map[string][]byte{name: []byte("second")}, MayWithhold: true}
}

// serve returns the history in which a request has taken over, with those secrets withheld.
func serve(t *testing.T, b release.History, request release.Request, withheld ...string) release.History {
	t.Helper()
	request.ID = fmt.Sprint(b.Current().Number)
	b, number := begin(t, b, request)
	if b = b.Promote(number); !slices.Equal(b.Current().Withheld, withheld) {
		t.Errorf("release %d withholds %q, and not %q", number, b.Current().Withheld, withheld)
	}
	return b
}

func TestASecretWhoseLastReferenceGoesReachesNoContainer(t *testing.T) {
	b := serve(t, release.Found(withKeys("", "PLAIN"), now), withKeys(refersToKey, "KEY"))
	b = serve(t, b, withKeys(""), "KEY")
	b = serve(t, b, withKeys("env: {A: b}", "KEY"), "KEY") // Its .env file still has it.
	b = serve(t, b, release.Request{Power: release.Restart}, "KEY")

	inherited := release.Inherit(b.Current())
	instance := serve(t, release.Found(withKeys(""), now), inherited, "KEY")
	for _, other := range []release.History{release.Found(inherited, now), b.Recover("r", 0, b.Current().Spec, now)} {
		if got := other.Current().Needed(); !slices.Equal(got, instance.Current().Needed()) || len(got) != 1 {
			t.Errorf("after %q the containers get %q", other.Current().Reason, got)
		}
	}

	serve(t, b, withKeys(refersToKey))
	_, _, err := b.Begin(setting("KEY"), now)
	expectRefusal(t, err, "secrets unset shop KEY")
	serve(t, serve(t, b, release.Request{Unset: []string{"KEY"}}), setting("KEY"))
}

func TestAReleaseThatHadASecretAsAVariableGetsItBack(t *testing.T) {
	b := serve(t, release.Found(withKeys("", "KEY"), now), withKeys(refersToKey))
	rollback := withKeys("")
	rollback.Variables = testkit.Must(b.RollbackTarget(0)).Variables
	serve(t, b, rollback)

	restored := release.Found(withKeys("", "KEY"), now).Current()
	if got := restored.ConfinedWith([]string{"KEY", "LATER"}); !slices.Equal(got, []string{"LATER"}) {
		t.Errorf("a restore confines %q", got)
	}
}

func TestAReleaseFromBeforeTheUpgradeGetsItsVariableBack(t *testing.T) {
	if testkit.KnownBug(t, `release 3 withholds \["KEY"\]`) {
		return
	}
	first, second := withKeys("", "KEY"), withKeys(refersToKey)
	first.MayWithhold, second.MayWithhold = false, false
	b := serve(t, release.Found(first, now), second)
	rollback := withKeys("")
	rollback.Variables = testkit.Must(b.RollbackTarget(0)).Variables
	serve(t, b, rollback)
}

func TestASecretThatWouldNotChangeItsVariableIsRefused(t *testing.T) {
	const tied = "secrets: a.env\nenv: {ADMIN: '${secret:ADMIN}', SMTP: '${secret:ADMIN}'}\n"
	for _, sidecars := range []string{"", "sidecars: {db: {image: b}}"} {
		b := release.Found(withKeys(tied+sidecars, "ADMIN"), now)
		_, _, err := b.Begin(setting("SMTP"), now)
		expectRefusal(t, err, "makes it from the secret ADMIN")
		serve(t, serve(t, b, setting("ADMIN")), setting("OTHER"))
	}
}
