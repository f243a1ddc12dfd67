package release_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

var now = time.Unix(1_800_000_000, 0).UTC()

func deploy(requestID, image string) release.Request {
	return release.Request{ID: requestID, Code: &release.Code{Spec: spec.Default(), ImageDigest: image}}
}

func begin(t *testing.T, b release.History, request release.Request) (release.History, id.Release) {
	t.Helper()
	b, r, err := b.Begin(request, now)
	if err != nil {
		t.Fatal(err)
	}
	return b, r.Number
}

func expectRefusal(t *testing.T, err error, says string) {
	t.Helper()
	if refusal, ok := errors.AsType[release.Refusal](err); !ok || !strings.Contains(refusal.Error(), says) {
		t.Errorf("got %v, want a refusal that says %q", err, says)
	}
}

func TestARequestIsGrantedOnceAndOneAtATime(t *testing.T) {
	first := release.Found(deploy("1", "a"), now)
	b, second := begin(t, first, deploy("2", "b"))
	for _, same := range []release.Request{deploy("2", "b"), deploy("from someone else", "b")} {
		if again, number := begin(t, b, same); number != second || len(again) != 2 {
			t.Errorf("%s made release %d", same.ID, number)
		}
	}
	// Not even what is serving now may be called unchanged, for it is about to go.
	for _, image := range []string{"a", "c"} {
		_, _, err := b.Begin(deploy("3", image), now)
		expectRefusal(t, err, "still being deployed")
	}

	b = b.Fail(second, "no", nil)
	if _, number := begin(t, b, deploy("2", "b")); number != second {
		t.Errorf("a repeat of a failed request made release %d", number)
	}
	if b.Promote(second).Current().Number != 1 {
		t.Error("a failed release was promoted")
	}
	b, third := begin(t, b, deploy("3", "b"))
	if b = b.Promote(third).Fail(third, "too late", nil); b.Current().Number != 3 || len(first) != 1 || first[0].State != release.Current {
		t.Errorf("the histories are %+v and %+v", first, b)
	}
	otherF := deploy("4", "b")
	otherF.Code.Spec.F++
	_, _, err := b.Begin(otherF, now)
	expectRefusal(t, err, "in place")
}

func TestRollingBackPassesOverSecretsAndFailures(t *testing.T) {
	b := release.Found(deploy("1", "a"), now)
	_, err := b.RollbackTarget(0)
	expectRefusal(t, err, "no earlier release")
	for _, request := range []release.Request{deploy("2", "b"), {ID: "3", Set: map[string][]byte{"KEY": {1}}}} {
		next, number := begin(t, b, request)
		b = next.Promote(number)
	}
	for i := range 100 {
		next, number := begin(t, b, deploy(fmt.Sprint("bad", i), fmt.Sprint(i)))
		b = next.Fail(number, "no", nil)
	}
	if target := testkit.Must(b.RollbackTarget(0)); target.Number != 1 || len(b) > 30 || !slices.Equal(b.Images(), []string{"a", "b"}) {
		t.Errorf("the target is %d, of %d releases with the images %v", target.Number, len(b), b.Images())
	}
	for _, r := range b {
		if (r.State == release.Current) != (len(r.Secrets) > 0) {
			t.Errorf("release %d is %s and has the secrets %v", r.Number, r.State, r.SecretNames())
		}
	}
}

func TestDroppingOldImagesLeavesOneToRollBackTo(t *testing.T) {
	b := release.Found(deploy("1", "a"), now)
	for _, image := range []string{"b", "c", "d"} {
		request := deploy(image, image)
		request.DropOldImages = true
		next, number := begin(t, b, request)
		b = next.Promote(number)
	}
	if target := testkit.Must(b.RollbackTarget(0)); target.Number != 3 || !slices.Equal(b.Images(), []string{"c", "d"}) {
		t.Errorf("the target is %d, and the images are %v", target.Number, b.Images())
	}
	_, err := b.RollbackTarget(2)
	expectRefusal(t, err, "was dropped")
}

func TestEachStoredBookIsANewEdition(t *testing.T) {
	head := testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{})).Head())
	b, editions := release.Found(deploy("1", "a"), now), map[volume.Inode]bool{}
	for i := range 3 {
		if err := b.Store(head); err != nil {
			t.Fatal(err)
		}
		testkit.Must(head.Seal())
		editions[testkit.Must(release.Revision(head))] = true
		if len(editions) != i+1 || !reflect.DeepEqual(testkit.Must(release.Load(head)), b) {
			t.Fatalf("after %d stores the editions are %v", i+1, editions)
		}
	}
}

func newVault(key string) *release.Vault {
	return testkit.Must(release.NewVault([]byte(strings.Repeat(key, 32))))
}

func TestASecretOpensOnlyWhereItWasSealed(t *testing.T) {
	vault, secrets := newVault("k"), map[string]string{"A": "swordfish", "B": "swordfish"}
	sealed := testkit.Must(vault.Seal("shop", secrets))
	if !maps.Equal(testkit.Must(vault.Open("shop", sealed)), secrets) || !reflect.DeepEqual(testkit.Must(vault.Seal("shop", secrets)), sealed) {
		t.Error("sealing is not a reversible function")
	}
	if bytes.Contains(sealed["A"], []byte("swordfish")) || bytes.Equal(sealed["A"][:12], sealed["B"][:12]) {
		t.Errorf("the sealed values are %q", sealed)
	}
	_, otherService := vault.Open("blog", sealed)
	_, otherName := vault.Open("shop", map[string][]byte{"B": sealed["A"]})
	_, otherKey := newVault("x").Open("shop", sealed)
	if otherService == nil || otherName == nil || otherKey == nil {
		t.Errorf("got %v, %v and %v", otherService, otherName, otherKey)
	}
}

func FuzzOpen(f *testing.F) {
	vault := newVault("k")
	genuine := testkit.Must(vault.Seal("shop", map[string]string{"A": "swordfish"}))["A"]
	f.Add(genuine)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, box []byte) {
		if _, err := vault.Open("shop", map[string][]byte{"A": box}); (err == nil) != bytes.Equal(box, genuine) {
			t.Errorf("opening %x: %v", box, err)
		}
	})
}

func TestReadersThatWereNeverAskedForAreWithdrawn(t *testing.T) {
	const weak = "name: shop\nimage: shop.tar\nport: 80\nstate: /data\nreads: [GET /]\nconsistency: session\n"
	for _, tc := range []struct {
		source string
		want   spec.Readers
		told   bool
	}{
		{weak, spec.ReadersNone, true},
		{weak + "readers: snapshot", spec.ReadersSnapshot, false},
		{strings.Replace(weak, "session", "linearizable", 1), spec.ReadersNone, false},
	} {
		code := release.Code{Source: tc.source, Spec: testkit.Must(spec.Parse("spec", []byte(tc.source)))}
		earlier := code
		earlier.Spec.Readers = spec.ReadersSnapshot // as the earlier default filled it in
		head := testkit.Must(testkit.Must(volume.Create(crashdisk.New(1), "v", volume.Options{})).Head())
		if err := release.Found(release.Request{ID: "1", Code: &earlier}, now).Store(head); err != nil {
			t.Fatal(err)
		}
		b := testkit.Must(release.Load(head))
		if got := b.Current(); got.Spec.Readers != tc.want || got.ReadersWithdrawn != tc.told {
			t.Errorf("%q is loaded as %+v", tc.source, got)
		}
		if b, number := begin(t, b, release.Request{ID: "2", Code: &code}); b.Promote(number).Current().ReadersWithdrawn {
			t.Errorf("deploying %q again does not end the notice", tc.source)
		}
	}
}

func TestACallerOutlastsTheReleaseThatHadIt(t *testing.T) {
	first := deploy("first", "a")
	first.Code.Spec.Idempotency.Caller = []string{"X-User"}
	b := release.Found(first, now)
	for i := range 30 {
		next, number := begin(t, b, deploy(fmt.Sprint(i), fmt.Sprint(i)))
		b = next.Promote(number)
	}
	if got := b.Callers(); len(got) != 2 || !slices.Equal(got[1], []string{"X-User"}) {
		t.Errorf("the callers are %q", got)
	}
}

func TestASiteMayGoByAnyReleaseSinceAllHaveHeard(t *testing.T) {
	with := func(number int, lines string) release.Request {
		request := deploy(fmt.Sprint(number), fmt.Sprint(number))
		request.Code.Spec = testkit.Must(spec.Parse("", []byte("name: a\nimage: a\nport: 1\nstate: /data\nreads: [GET /]\n"+lines)))
		return request
	}
	const lax, alone, strict = "consistency: eventual\nreaders: snapshot", "consistency: eventual", "consistency: linearizable"
	for _, tc := range []struct {
		first, between string
		heard          id.Release
		want           bool
	}{
		{lax, strict, 0, true}, {lax, alone, 0, true}, {lax, strict, 1, true}, {lax, strict, 2, false},
		{lax, alone, 2, true}, {alone, strict, 0, true}, {alone, strict, 2, false}, {strict, strict, 0, false},
	} {
		for _, count := range []int{3, 30} { // by then the first is forgotten
			b := release.Found(with(1, tc.first), now).Hear(tc.heard)
			for i := 2; i <= count; i++ {
				lines := tc.between
				if i == count {
					lines = strict
				}
				next, number := begin(t, b, with(i, lines))
				b = next.Promote(number).Hear(tc.heard)
			}
			if got := b.MayBeUndercut(b.Current().Number); got != tc.want {
				t.Errorf("%+v, after %d releases: got %t", tc, count, got)
			}
		}
	}
}
