package placesim

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/driftwell/driftwell/internal/id"
)

// Site is a place with one node, and with clients. Its position is in degrees.
type Site struct {
	Name     id.Site
	Lat, Lon float64
}

// World is sites, and the round trips between them in seconds.
type World struct {
	Sites []Site
	RTT   [][]float64
}

// Invent scatters sites around the populous parts of the Earth, and estimates
// their round trips from distance.
func Invent(sites int, seed uint64) World {
	const baseRTT, rttPerKm, earthRadiusKm = 0.004, 0.000018, 6371
	// Regions are repeated by how many sites they tend to have.
	europe, eastAmerica, westAmerica, eastAsia := [2]float64{50, 9}, [2]float64{39, -82}, [2]float64{39, -116}, [2]float64{31, 124}
	regions := [][2]float64{europe, eastAmerica, eastAsia, europe, westAmerica, {12, 100}, europe, eastAmerica, eastAsia, {-25, -50}, {-33, 148}}
	random := rand.New(rand.NewPCG(seed, 1))
	var w World
	for i := range sites {
		centre := regions[i%len(regions)]
		w.Sites = append(w.Sites, Site{id.Site(fmt.Sprint("site", i)), centre[0] + 4*random.NormFloat64(), centre[1] + 7*random.NormFloat64()})
	}
	for i, a := range w.Sites {
		w.RTT = append(w.RTT, make([]float64, sites))
		for j, b := range w.Sites {
			if i != j {
				w.RTT[i][j] = baseRTT + rttPerKm*earthRadiusKm*math.Acos(min(1, dot(a.vector(), b.vector())))
			}
		}
	}
	return w
}

func (s Site) vector() [3]float64 {
	lat, lon := s.Lat*math.Pi/180, s.Lon*math.Pi/180
	return [3]float64{math.Cos(lat) * math.Cos(lon), math.Cos(lat) * math.Sin(lon), math.Sin(lat)}
}

func dot(a, b [3]float64) float64 { return a[0]*b[0] + a[1]*b[1] + a[2]*b[2] }

// Load reads measurements from a directory. sites.csv has the columns site,
// latitude and longitude. rtt-ms.csv is a matrix with a site at the head of each
// row and column.
func Load(dir string) (w World, err error) {
	sites, err := readTable(filepath.Join(dir, "sites.csv"))
	if err != nil {
		return w, err
	}
	rtts, err := readTable(filepath.Join(dir, "rtt-ms.csv"))
	if err != nil {
		return w, err
	}
	number := func(t table, row, column string) float64 {
		value, failure := t.number(row, column)
		if err == nil {
			err = failure
		}
		return value
	}
	for _, a := range sites[1:] {
		w.Sites = append(w.Sites, Site{id.Site(a[0]), number(sites, a[0], "latitude"), number(sites, a[0], "longitude")})
		row := make([]float64, len(sites)-1)
		for j, b := range sites[1:] {
			if a[0] != b[0] {
				row[j] = number(rtts, a[0], b[0]) / 1000
			}
		}
		w.RTT = append(w.RTT, row)
	}
	return w, err
}

type table [][]string

func readTable(path string) (table, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err == nil && len(rows) < 2 {
		err = fmt.Errorf("%s lists no sites", path)
	}
	return rows, err
}

func (t table) number(row, column string) (float64, error) {
	i, j := slices.IndexFunc(t, func(cells []string) bool { return cells[0] == row }), slices.Index(t[0], column)
	if i < 0 || j < 0 {
		return 0, fmt.Errorf("there is no figure in row %q and column %q", row, column)
	}
	return strconv.ParseFloat(t[i][j], 64)
}

// nearest returns the one of sites that is nearest to site, other than itself, or -1.
func (w World) nearest(site int, sites []int) int {
	best := -1
	for _, other := range sites {
		if other != site && (best < 0 || w.RTT[site][other] < w.RTT[site][best]) {
			best = other
		}
	}
	return best
}
