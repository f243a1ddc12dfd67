package catalog_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
)

func TestParseLocation(t *testing.T) {
	if got, err := catalog.ParseLocation("-33.9, 151.2"); err != nil || got != (catalog.Location{Lat: -33.9, Lon: 151.2}) {
		t.Errorf("Sydney is at %v, %v", got, err)
	}
	for _, text := range []string{"", "london", "51.5", "151.2,-33.9", "0,181", "NaN,0", "1,2,3"} {
		if got, err := catalog.ParseLocation(text); err == nil {
			t.Errorf("%q was read as %v", text, got)
		}
	}
}
