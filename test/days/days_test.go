package days_test

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/days"
)

func TestADayKeepsToItsPeakAndNoContinentFallsSilent(t *testing.T) {
	shapes := map[string]bool{}
	for seed := range uint64(50) {
		world := days.Invent(70, 1).Draw(seed)
		day, again := days.Generate(world, seed, 20*time.Minute), days.Generate(world, seed, 20*time.Minute)
		shapes[day.Shape] = true
		var most float64
		for at := time.Duration(0); at < day.Length; at += time.Second {
			var total float64
			for site := range world.Sites {
				rate := day.Rate(site, at)
				if total += rate; !(rate > 0) || rate != again.Rate(site, at) {
					t.Fatalf("%v: site %d sends %v at %v, and %v when drawn again", day, site, rate, at, again.Rate(site, at))
				}
			}
			most = max(most, total)
		}
		if math.Abs(most/day.Peak-1) > 0.001 {
			t.Errorf("%v: the peak is %v", day, most)
		}
		for _, continent := range days.Continents {
			if sites := len(world.On(continent)); sites < 2 || sites > 3 {
				t.Errorf("%v: %s has %d sites", day, continent, sites)
			}
		}
	}
	if len(shapes) != 3 {
		t.Errorf("the shapes were %v", shapes)
	}
}

func TestLoadFindsRoundTripsByName(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"sites.csv": "site,latitude,longitude\na,1,2\nb,3,4\n", "rtt-ms.csv": "site,b,a\nb,0,50\na,50,0\n"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	got, err := days.Load(dir)
	want := days.World{Sites: []days.Site{{Name: "a", Lat: 1, Lon: 2}, {Name: "b", Lat: 3, Lon: 4}}, RTT: [][]float64{{0, 0.05}, {0.05, 0}}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}
