package admin

import (
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/internal/version"
)

func TestKeysThatThePreviousReleaseCannotReadWaitForTheUpgrade(t *testing.T) {
	for keys, isNew := range map[string]bool{
		"secrets: a.env": true,
		"readers: auto":  true,
		"reads: [{match: POST /graphql, graphql: queries}]":     true,
		"sidecars: {a: {image: a, run: once, at_deploy: true}}": true,
		"sidecars: {a: {image: a, run: once}}":                  false,
	} {
		declared := testkit.Must(spec.Parse("", []byte("name: a\nimage: a\nport: 80\nstate: /data\n"+keys)))
		for _, finished := range []bool{false, true} {
			err := checkNewKeys(declared, func(version.Feature) bool { return finished })
			if (err != nil) != (isNew && !finished) {
				t.Errorf("%s, with the upgrade finished: %v: got %v", keys, finished, err)
			}
		}
	}
}
