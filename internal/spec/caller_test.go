package spec_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestASpecNamesItsCallerEvenByTheHeadersOfTheDefault(t *testing.T) {
	silent := testkit.Must(parseShop("idempotency: {keys: 1h}"))
	stated := testkit.Must(parseShop("idempotency: {caller: [Cookie, X-Api-Key]}"))
	if silent.Idempotency.NamesCaller() || !stated.Idempotency.NamesCaller() {
		t.Error("a stated list is not told from the default")
	}
	header := http.Header{"Cookie": {"b=2; a=1"}, "X-Api-Key": {"ada"}}
	if !bytes.Equal(exchange.BindingOf(&silent).Credentials(header), exchange.BindingOf(&stated).Credentials(header)) {
		t.Error("stating the list changes the fingerprints of writes, and so closes their Locations")
	}
}
