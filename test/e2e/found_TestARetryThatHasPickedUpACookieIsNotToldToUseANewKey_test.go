package e2e_test

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// guarantees.md: "A retry whose cookies have changed gets 422". A client that does as the 422 says runs the write again.
func TestARetryThatHasPickedUpACookieIsNotToldToUseANewKey(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec(), "--primary", "london")
	s.Expect("200", "paris-1", "POST /order?name=a", "", "Idempotency-Key", "first", "Cookie", "login=alice")
	retry := s.Send("rome-1", "POST /order?name=a", "", "Idempotency-Key", "first", "Cookie", "login=alice; _ga=1")
	if retry.Outcome() == "422 key-reused" && strings.Contains(retry.Body, "Nothing ran") {
		s.Expect("200", "rome-1", "POST /order?name=a", "", "Idempotency-Key", "second", "Cookie", "login=alice; _ga=1")
	}
	if count := tillCount(s, "paris-1", "a"); count != 1 {
		t.Errorf("the order was made %d times, after its retry was told: %s", count, retry.Body)
	}
}
