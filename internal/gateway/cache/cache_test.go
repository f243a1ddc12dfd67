package cache

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
)

func entryOf(bodyBytes int, origin string) *Entry {
	a := &exchange.Answer{Status: http.StatusOK, Body: exchange.NewBody(make([]byte, bodyBytes))}
	return NewEntry(Fetch{Header: http.Header{"Origin": {origin}}, Static: true}, a)
}

func TestAFloodCostsOnlyItsOwnTenantWhatThatHasNotUsed(t *testing.T) {
	const maxBytes = 1 << 20
	c, quiet, popular := New(maxBytes), Key{URI: "/quiet"}, Key{URI: "/popular"}
	c.Put("quiet", quiet, 0, entryOf(maxBytes/4, ""))
	c.Put("loud", popular, 0, entryOf(1000, ""))
	for i := range 1000 {
		c.Put("loud", Key{URI: strconv.Itoa(i)}, 0, entryOf(10_000, ""))
		if c.usedBytes > maxBytes || c.Variants(popular) == nil {
			t.Fatalf("after %d entries it holds %d bytes, and %v", i, c.usedBytes, c.Variants(popular))
		}
	}
	if c.Variants(quiet) == nil {
		t.Error("the other tenant's entry is gone")
	}
	for key := range c.resources {
		c.Drop(key)
	}
	if c.usedBytes != 0 || len(c.tenants) != 0 {
		t.Errorf("when empty, it counts %d bytes of %d tenants", c.usedBytes, len(c.tenants))
	}
}

func TestVariantsAreReplacedAndBounded(t *testing.T) {
	c := New(1 << 20)
	for i := range 100 {
		c.Put("", Key{}, 0, entryOf(1, strconv.Itoa(i/2)))
		if got := len(c.Variants(Key{})); got != min(i/2+1, maxVariants) {
			t.Fatalf("%d entries left %d variants", i+1, got)
		}
	}
}

func FuzzTermsOf(f *testing.F) {
	f.Add(`public, max-age="60", s-maxage=99999999999999999999`, "7")
	f.Fuzz(func(t *testing.T, control, age string) {
		h := http.Header{"Cache-Control": {control}, "Age": {age}}
		if aged := TermsOf(h); aged.Lifetime > TermsOf(http.Header{"Cache-Control": {control}}).Lifetime {
			t.Errorf("its age lengthens its life to %v", aged.Lifetime)
		}
		h.Add("Cache-Control", "private")
		if TermsOf(h).IsFresh() {
			t.Error("a private response may be kept")
		}
	})
}
