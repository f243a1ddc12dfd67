package app

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAContainerGetsItsNamesAddressAndTheDirectoriesOutsideItsState(t *testing.T) {
	const text = "{name: a, image: a, port: 80, state: /data, directories: [/cache, /data/a], sidecars: {b: {image: a}}}"
	l := Launcher{Spec: testkit.Must(spec.Parse("", []byte(text))).WithNamesAtEth0(), Image: &image.Image{}}
	config := testkit.Must(l.describe(l.Spec.Container("")))
	if !config.NamedAtEth0 || !slices.Equal(config.MadeDirs, []string{"/cache"}) {
		t.Errorf("got %+v", config)
	}
}

func TestAnOlderReleasesNamesTakeTheDetourUnlessTheyAreADatabases(t *testing.T) {
	const text = "{name: a, image: a, port: 80, state: /data, sidecars: {db: {image: a, port: 5432}}}"
	l := Launcher{Spec: testkit.Must(spec.Parse("", []byte(text))), Image: &image.Image{}}
	for name, want := range map[string]bool{"": true, "db": false} {
		if config := testkit.Must(l.describe(l.Spec.Container(name))); config.NamedAtDetour != want {
			t.Errorf("for the container %q got %+v", name, config)
		}
	}
}
