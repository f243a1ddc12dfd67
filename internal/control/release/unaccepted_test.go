package release

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func codeWith(digest, more string) *Code {
	text := "{name: a, image: a, port: 80, state: /data" + more + "}"
	return &Code{Source: text, Spec: testkit.Must(spec.Parse("", []byte(text))), ImageDigest: digest}
}

func beginning(t *testing.T, h History, request Request) History {
	h, _, err := h.Begin(request, time.Time{})
	testkit.Check(t, err)
	return h
}

func promoted(h History) History { return h.Promote(h[len(h)-1].Number) }

func TestWritesStayUnacceptedUntilAReleaseRunsOnThem(t *testing.T) {
	var now time.Time
	first := Found(Request{ID: "first", Code: codeWith("1", "")}, now)
	begun := beginning(t, first, Request{ID: "second", Code: codeWith("2", "")})
	midway := begun.LeaveWrites(2)
	stopped := promoted(midway.Fail(2, "no", nil).StopAfter(2, now))
	retried := stopped
	for i := range 2 * keepEach {
		retried = beginning(t, retried, Request{ID: fmt.Sprint(i), Code: codeWith("3", "")})
		retried = retried.Fail(retried[len(retried)-1].Number, "no", nil)
	}
	restored := Request{ID: "restored", Code: codeWith("1", ""), LeftWrites: true}
	restored.Code.Spec.Stopped = true
	for state, h := range map[string]History{
		"in mid-deploy": midway, "stopped": stopped, "after many more failures": retried,
		"with a new secret": promoted(beginning(t, stopped, Request{ID: "secret", Set: map[string][]byte{"A": {1}}})),
		"gone back":         promoted(promoted(begun).FailAfterTakeover(2, "no", nil).GoBack(2, first.Current(), now)),
		"recovered":         midway.Recover("recover", 2, begun[1].Spec, now),
		"restored":          Found(restored, now),
	} {
		if !h.HasUnacceptedWrites() {
			t.Errorf("%s, a restore would start the old code", state)
		}
		started := promoted(beginning(t, h.Abandon("cut short"), Request{ID: "start", Power: Start}))
		if promoted(beginning(t, started, Request{ID: "stop", Power: Stop})).HasUnacceptedWrites() {
			t.Errorf("%s, a start does not accept the writes", state)
		}
	}
	if begun.HasUnacceptedWrites() || promoted(midway).HasUnacceptedWrites() {
		t.Error("a release that has left no writes, or has succeeded, keeps a restore from starting")
	}
}

func TestACommandIsNoConsentToTheWritesThatItsOwnReleaseLeaves(t *testing.T) {
	const keyed = ", instances: {key: host}"
	h := Found(Request{ID: "first", Code: codeWith("1", keyed)}, time.Time{})
	h = beginning(t, h, Request{ID: "restart", Code: codeWith("2", keyed), Inherited: 2}).LeaveWrites(2).Fail(2, "no", nil)
	for _, power := range []Power{Start, Restart} {
		if !promoted(beginning(t, h, PowerAlone("restart", power))).HasLeftWrites() {
			t.Errorf("the same command's %s runs the old code on them", power)
		}
		if promoted(beginning(t, h, PowerAlone("later", power))).HasLeftWrites() {
			t.Errorf("a later %s does not accept them", power)
		}
	}
}

func TestTheNamesOfARestoredStateOutlastItsRelease(t *testing.T) {
	former := Names{HostName: "original", Key: "ada"}
	h := Found(Request{ID: "first", Code: codeWith("1", ""), Former: former}, time.Time{})
	h = promoted(beginning(t, h, Request{ID: "second", Code: codeWith("2", "")}))
	if got := h.Recover("recover", 2, h.Current().Spec, time.Time{}).Current().NamesIn("a"); got != former {
		t.Errorf("after a deploy and a recovery, the names are %+v", got)
	}
}
