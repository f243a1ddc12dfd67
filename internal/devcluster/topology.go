package devcluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/spec"
)

const (
	defaultDisk     = "16GiB"
	defaultLinkMbit = 1000
	minDiskBytes    = 16 << 20
	maxNodes        = 1000
	maxRTTMillis    = 60_000
)

// A round trip is estimated as the cost of a hop between neighbouring cities,
// plus that of fibre which takes a route 1.7 times the great circle.
const (
	baseRTTMillis  = 5
	rttMillisPerKm = 0.017
	earthRadiusKm  = 6371
)

var siteName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,38}[a-z0-9])?$`)

// Topology describes a cluster's sites and the links between them.
type Topology struct {
	Sites []Site `yaml:"sites" json:"sites"`
	// RTTMillis gives round trips between sites, in either order. A pair that is
	// left out is estimated from its distance.
	RTTMillis map[string]map[string]float64 `yaml:"rtt_ms" json:"rtt_ms"`
	// LinkMbit limits each direction between each pair of sites. Zero means 1,000.
	LinkMbit float64 `yaml:"link_mbit" json:"link_mbit"`
	// LossPercent is the share of the packets between nodes at different sites that is lost, in each direction.
	// If it is set, even to zero, the network carries single packets and [Cluster.Lose] works. That takes more CPU
	// than relaying streams, so it is unset by default. Set it to study the nodes' own TCP. See journal/packet-loss.md.
	LossPercent *float64 `yaml:"loss_percent" json:"loss_percent"`
	// Leases declares each node to be a physical host of its own, so a site with two nodes has leases.
	Leases bool `yaml:"leases" json:"leases"`
}

// Site is a place with nodes, which are named NAME-1, NAME-2 and so on.
type Site struct {
	Name string `yaml:"name" json:"name"`
	// Lat and Lon are in degrees. A site with neither is taken to be near all others.
	Lat   float64 `yaml:"lat" json:"lat"`
	Lon   float64 `yaml:"lon" json:"lon"`
	Nodes int     `yaml:"nodes" json:"nodes"` // zero means one
	Disk  string  `yaml:"disk" json:"disk"`   // of each node; empty means 16GiB, which is sparse
	// Cores confines each node, with its containers, to that many of this machine's. Zero means all of them.
	Cores int `yaml:"cores" json:"cores"`
	// NoisePercent is the share of the time for which each node's host withholds its processors.
	NoisePercent float64 `yaml:"noise_percent" json:"noise_percent"`
}

// WithLeases turns leases on, and gives a second node to each site that lacks one.
func (t Topology) WithLeases() Topology {
	t.Leases, t.Sites = true, slices.Clone(t.Sites)
	for i := range t.Sites {
		t.Sites[i].Nodes = max(t.Sites[i].Nodes, 2)
	}
	return t
}

// DefaultTopology has two sites on each of three continents.
func DefaultTopology() Topology {
	return Topology{Sites: []Site{
		{Name: "london", Lat: 51.5, Lon: -0.1},
		{Name: "newyork", Lat: 40.7, Lon: -74.0},
		{Name: "tokyo", Lat: 35.7, Lon: 139.7},
		{Name: "frankfurt", Lat: 50.1, Lon: 8.7},
		{Name: "toronto", Lat: 43.7, Lon: -79.4},
		{Name: "seoul", Lat: 37.6, Lon: 127.0},
	}}
}

// LoadTopology reads and checks a YAML file.
func LoadTopology(path string) (Topology, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Topology{}, err
	}
	topology, err := parseTopology(data)
	if err != nil {
		return Topology{}, fmt.Errorf("%s: %w", path, err)
	}
	return topology, nil
}

func parseTopology(data []byte) (Topology, error) {
	var t Topology
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&t); err != nil && !errors.Is(err, io.EOF) {
		return t, err
	}
	return t, t.check()
}

// check reports all mistakes at once. Its comparisons are written to refuse NaN.
func (t Topology) check() error {
	var mistakes []error
	require := func(ok bool, format string, args ...any) {
		if !ok {
			mistakes = append(mistakes, fmt.Errorf(format, args...))
		}
	}
	require(len(t.Sites) > 0, "there are no sites")
	require(t.LinkMbit == 0 || t.LinkMbit >= minMbit, "link_mbit must be at least %g", minMbit)
	require(t.LossPercent == nil || within(*t.LossPercent, 100), "loss_percent must be from 0 to 100")
	sites, nodes := map[string]bool{}, 0
	for _, s := range t.Sites {
		require(siteName.MatchString(s.Name), "site %q: a name is up to 40 lower-case letters, digits and inner hyphens", s.Name)
		require(!sites[s.Name], "site %q is listed twice", s.Name)
		require(!t.namesMachine(s.Name), "site %q: that name is taken by the catalog or by another site's node", s.Name)
		require(math.Abs(s.Lat) <= 90 && math.Abs(s.Lon) <= 180, "site %q: lat must be within ±90 and lon within ±180", s.Name)
		require(s.Nodes >= 0, "site %q: nodes must not be negative", s.Name)
		require(s.Cores >= 0, "site %q: cores must not be negative", s.Name)
		require(within(s.NoisePercent, maxNoisePercent),
			"site %q: noise_percent must be from 0 to %d", s.Name, maxNoisePercent)
		require(s.diskBytes() >= minDiskBytes, "site %q: disk must be a size such as 24GiB, and at least 16MiB", s.Name)
		sites[s.Name] = true
		nodes += min(max(s.Nodes, 1), maxNodes+1)
	}
	require(nodes <= maxNodes, "there are more than %d nodes", maxNodes)
	for _, a := range slices.Sorted(maps.Keys(t.RTTMillis)) {
		for _, b := range slices.Sorted(maps.Keys(t.RTTMillis[a])) {
			rtt := t.RTTMillis[a][b]
			back, both := t.RTTMillis[b][a]
			require(sites[a] && sites[b], "rtt_ms: %s and %s are not both sites", a, b)
			require(rtt >= 0 && rtt <= maxRTTMillis, "rtt_ms: %s to %s must be from 0 to %d", a, b, maxRTTMillis)
			require(!both || a >= b || back == rtt, "rtt_ms: %s to %s is given twice, as %g and %g", a, b, rtt, back)
		}
	}
	return errors.Join(mistakes...)
}

func within(percent, most float64) bool { return percent >= 0 && percent <= most }

// namesMachine reports whether name, as a target, could mean something other than a site.
func (t Topology) namesMachine(name string) bool {
	owner := strings.TrimSuffix(strings.TrimRight(name, "0123456789"), "-")
	numbered := strings.HasPrefix(name, owner+"-")
	return name == Catalog || (numbered && (owner == Catalog || t.site(owner).Name != ""))
}

// diskBytes is zero if the size is malformed.
func (s Site) diskBytes() int64 {
	size, err := spec.ParseSize(cmp.Or(s.Disk, defaultDisk))
	if err != nil {
		return 0
	}
	return size
}

// RTT returns the round trip between two sites, as given or estimated.
func (t Topology) RTT(a, b string) time.Duration {
	if a == b {
		return 0
	}
	millis, ok := t.RTTMillis[a][b]
	if !ok {
		millis, ok = t.RTTMillis[b][a]
	}
	if !ok {
		millis = baseRTTMillis + rttMillisPerKm*distanceKm(t.site(a), t.site(b))
	}
	return time.Duration(millis * float64(time.Millisecond))
}

func (t Topology) site(name string) Site {
	for _, s := range t.Sites {
		if s.Name == name {
			return s
		}
	}
	return Site{}
}

func distanceKm(a, b Site) float64 {
	if (a.Lat == 0 && a.Lon == 0) || (b.Lat == 0 && b.Lon == 0) {
		return 0
	}
	const radians = math.Pi / 180
	sinA, cosA := math.Sincos(a.Lat * radians)
	sinB, cosB := math.Sincos(b.Lat * radians)
	cosine := sinA*sinB + cosA*cosB*math.Cos((a.Lon-b.Lon)*radians)
	return earthRadiusKm * math.Acos(max(-1, min(cosine, 1)))
}

func (s Site) nodeNames() []string {
	names := make([]string, max(s.Nodes, 1))
	for i := range names {
		names[i] = fmt.Sprintf("%s-%d", s.Name, i+1)
	}
	return names
}

// RelayFiles returns how many open files it takes to relay between all the nodes:
// two for each of a pair's three connections, each way. Those of a large cluster are routed, and take none.
func (t Topology) RelayFiles() uint64 {
	var nodes uint64
	for _, site := range t.Sites {
		nodes += uint64(max(site.Nodes, 1))
	}
	if nodes > mostRelayedNodes {
		return 0
	}
	return 6 * nodes * (nodes - 1)
}
