package devcluster

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const exampleTopology = `
sites:
  - {name: london, lat: 51.5, lon: -0.1, nodes: 2, disk: 24GiB}
  - {name: tokyo, lat: 35.7, lon: 139.7}
  - {name: paris, lat: 48.9, lon: 2.4}
  - {name: lab}
rtt_ms: {london: {tokyo: 220}, lab: {paris: 0}}
link_mbit: 20
`

func TestRoundTripsAreGivenOrEstimated(t *testing.T) {
	topology, err := parseTopology([]byte(exampleTopology))
	check(t, err)
	for pair, want := range map[[2]string]time.Duration{
		{"tokyo", "london"}: 220, {"london", "paris"}: 11, {"paris", "tokyo"}: 170,
		{"lab", "tokyo"}: 5, {"lab", "paris"}: 0, {"tokyo", "tokyo"}: 0,
	} {
		got := topology.RTT(pair[0], pair[1])
		if got.Round(time.Millisecond) != want*time.Millisecond || got != topology.RTT(pair[1], pair[0]) {
			t.Errorf("%v are %v apart, want %d ms both ways", pair, got, want)
		}
	}
	london := topology.Sites[0]
	if !slices.Equal(london.nodeNames(), []string{"london-1", "london-2"}) || london.diskBytes() != 24<<30 {
		t.Errorf("london has %v with %d bytes each", london.nodeNames(), london.diskBytes())
	}
}

func TestAllMistakesAreReported(t *testing.T) {
	_, err := parseTopology([]byte(`
sites: [{name: a, lat: 91}, {name: a, disk: lots}, {name: ../b, nodes: -1}, {name: catalog}, {name: a-1}]
rtt_ms: {a: {catalog: 1, mars: -1}, catalog: {a: 2}}
link_mbit: .nan`))
	for _, want := range []string{
		"lat must", "listed twice", "disk must", "a name is", "nodes must", `"catalog": that name is taken`,
		`"a-1": that name is taken`, "given twice", "not both sites", "must be from", "link_mbit",
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q is not in: %v", want, err)
		}
	}
	for _, text := range []string{
		"", "sites: [{name: a, nods: 2}]", "sites: [{name: a, noise_percent: 91}]", "sites: [{name: a}]\nloss_percent: .nan",
	} {
		if _, err := parseTopology([]byte(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func FuzzTopology(f *testing.F) {
	f.Add([]byte(exampleTopology))
	f.Fuzz(func(t *testing.T, data []byte) {
		topology, err := parseTopology(data)
		if err != nil {
			return
		}
		for _, site := range topology.Sites {
			if rtt := topology.RTT(site.Name, topology.Sites[0].Name); rtt < 0 || rtt > time.Minute {
				t.Errorf("%s is %v away", site.Name, rtt)
			}
		}
	})
}
