package consistency

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/id"
)

func TestWhoMayAnswer(t *testing.T) {
	const seen, bound = 10, 2 * time.Second
	copies := []struct {
		version   id.Version
		staleness time.Duration
	}{
		{seen - 1, Unconfirmed}, // cut off before the client's last request
		{seen, Unconfirmed},     // cut off after it
		{seen, bound + 1},
		{seen, bound},
		{seen, -time.Millisecond}, // confirmed after the read began
	}
	const fromToken = "-++++"
	want := map[Level]string{
		Linearizable: "----+", BoundedStaleness: "---++", Eventual: "+++++",
		Sequential: fromToken, Causal: fromToken, Session: fromToken, ReadYourWrites: fromToken,
		MonotonicReads: fromToken, MonotonicWrites: fromToken, WritesFollowReads: fromToken,
	}
	for _, level := range Levels() {
		policy := Policy{Level: level, Staleness: bound}
		for i, c := range copies {
			if got := policy.Need(false, seen).MetBy(c.version, c.staleness); got != (want[level][i] == '+') {
				t.Errorf("%s: copy %+v may answer: %v", level, c, got)
			}
		}
		if !policy.Need(true, seen).Linearizable {
			t.Errorf("%s: a write may do without the primary", level)
		}
	}
}

func TestUnusablePolicyIsLinearizable(t *testing.T) {
	for _, policy := range []Policy{{}, {Level: "from-a-later-release"}, {Level: BoundedStaleness}} {
		if !policy.Need(false, 0).Linearizable {
			t.Errorf("%+v allows a stale read", policy)
		}
	}
}

func TestLevelAsText(t *testing.T) {
	for _, level := range append(Levels(), "") {
		var got Level
		text, err := json.Marshal(level)
		if err = errors.Join(err, json.Unmarshal(text, &got)); err != nil || got != level {
			t.Errorf("%q came back as %q: %v", level, got, err)
		}
	}
	if _, err := ParseLevel("strong"); err == nil {
		t.Error("an unknown level was accepted")
	}
}

var key = []byte("0123456789abcdef0123456789abcdef")

func TestTokenVerifiesOnlyAsSigned(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		token := Token{
			Service: id.Service{Name: "shop", Incarnation: id.Incarnation(rapid.Uint64().Draw(t, "incarnation"))},
			Version: id.Version(rapid.Uint64().Draw(t, "version")),
			Release: id.Release(rapid.Uint64().Draw(t, "release")),
		}
		text := token.Sign(key)
		if got, err := Verify(key, "shop", text); err != nil || got != token {
			t.Fatalf("%+v came back as %+v: %v", token, got, err)
		}
		damaged := []byte(text)
		damaged[rapid.IntRange(0, len(text)-1).Draw(t, "at")] ^= rapid.ByteMin(1).Draw(t, "flip")
		for _, bad := range []struct{ key, service, text string }{
			{"another key", "shop", text},
			{string(key), "blog", text},
			{string(key), "shop", string(damaged)},
			{string(key), "shop", text[:len(text)-1]},
			{string(key), "shop", text + "\n"},
		} {
			if _, err := Verify([]byte(bad.key), bad.service, bad.text); !errors.Is(err, ErrForged) {
				t.Fatalf("%q gave %v", bad, err)
			}
		}
	})
}

func FuzzVerify(f *testing.F) {
	f.Add(Token{Service: id.Service{Name: "shop", Incarnation: 1}, Version: 300}.Sign(key))
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := Verify(key, "shop", text); err == nil && token.Sign(key) != text {
			t.Errorf("%q was accepted as %+v", text, token)
		}
	})
}
