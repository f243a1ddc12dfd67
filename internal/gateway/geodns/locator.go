package geodns

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/oschwald/maxminddb-golang/v2"

	"github.com/driftwell/driftwell/internal/id"
)

// Point is a place on the globe, in degrees. The zero Point is unknown.
type Point struct {
	Lat float64 `maxminddb:"latitude"`
	Lon float64 `maxminddb:"longitude"`
}

// distance grows with that along the surface, and is infinite if either end is unknown.
func (p Point) distance(q Point) float64 {
	if p == (Point{}) || q == (Point{}) {
		return math.Inf(1)
	}
	const radians = math.Pi / 180
	sinP, cosP := math.Sincos(p.Lat * radians)
	sinQ, cosQ := math.Sincos(q.Lat * radians)
	return 1 - sinP*sinQ - cosP*cosQ*math.Cos((p.Lon-q.Lon)*radians)
}

// location is what is known of a client: the sites for it, best first, or else a point.
type location struct {
	sites []id.Site
	point Point
}

// Locator says where addresses are. The zero Locator knows of none.
type Locator struct {
	networks map[netip.Prefix][]id.Site
	// lengths are those of the networks' prefixes, longest first.
	lengths []int
	geoIP   *maxminddb.Reader
}

// LoadLocator reads a table of networks, a GeoIP database in MaxMind's format, both
// or neither. The table has a network and then one or more sites on each line,
// and comes first. Neither file is needed afterwards.
func LoadLocator(tablePath, geoIPPath string) (*Locator, error) {
	a := new(Locator)
	for _, file := range []struct {
		path  string
		parse func([]byte) error
	}{{tablePath, a.parseTable}, {geoIPPath, a.parseGeoIP}} {
		if file.path == "" {
			continue
		}
		data, err := os.ReadFile(file.path)
		if err != nil {
			return nil, err
		}
		if err := file.parse(data); err != nil {
			return nil, fmt.Errorf("%s: %w", file.path, err)
		}
	}
	return a, nil
}

func (a *Locator) parseGeoIP(data []byte) (err error) {
	a.geoIP, err = maxminddb.OpenBytes(data)
	return err
}

func (a *Locator) parseTable(data []byte) error {
	a.networks = map[netip.Prefix][]id.Site{}
	var mistakes []error
	for i, line := range strings.Split(string(data), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		network, err := netip.ParsePrefix(fields[0])
		switch network = network.Masked(); {
		case err != nil || len(fields) == 1:
			mistakes = append(mistakes, fmt.Errorf("line %d: want a network and its sites, such as `192.0.2.0/24 london paris`", i+1))
		case a.networks[network] != nil:
			mistakes = append(mistakes, fmt.Errorf("line %d: %s is listed twice", i+1, network))
		default:
			for _, site := range fields[1:] {
				a.networks[network] = append(a.networks[network], id.Site(site))
			}
			a.lengths = append(a.lengths, network.Bits())
		}
	}
	slices.SortFunc(a.lengths, func(a, b int) int { return b - a })
	a.lengths = slices.Compact(a.lengths)
	return errors.Join(mistakes...)
}

func (a *Locator) isEmpty() bool { return len(a.networks) == 0 && a.geoIP == nil }

func (a *Locator) locate(client netip.Addr) (found location) {
	for _, bits := range a.lengths {
		if network, err := client.Prefix(bits); err == nil && a.networks[network] != nil {
			return location{sites: a.networks[network]}
		}
	}
	if a.geoIP != nil && a.geoIP.Lookup(client).DecodePath(&found.point, "location") != nil {
		return location{}
	}
	return found
}
