package days

import (
	"bytes"
	"cmp"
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

// Site is a place with nodes and clients. Its position is in degrees.
type Site struct {
	Name      id.Site
	Continent string
	Lat, Lon  float64
}

// Continents are those that a day's demand comes from, in the order in which daylight reaches them.
var Continents = []string{"asia", "europe", "america"}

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
	europe, eastAmerica, eastAsia := Site{"", "europe", 50, 9}, Site{"", "america", 39, -82}, Site{"", "asia", 31, 124}
	westAmerica, southAmerica, southAsia, australia := Site{"", "america", 39, -116}, Site{"", "america", -25, -50}, Site{"", "asia", 12, 100}, Site{"", "oceania", -33, 148}
	regions := []Site{europe, eastAmerica, eastAsia, europe, westAmerica, southAsia, europe, eastAmerica, eastAsia, southAmerica, australia}
	random := rand.New(rand.NewPCG(seed, 1))
	var w World
	for i := range sites {
		centre := regions[i%len(regions)]
		w.Sites = append(w.Sites, Site{id.Site(fmt.Sprint("site", i)), centre.Continent, centre.Lat + 4*random.NormFloat64(), centre.Lon + 7*random.NormFloat64()})
	}
	for i, a := range w.Sites {
		w.RTT = append(w.RTT, make([]float64, sites))
		for j, b := range w.Sites {
			if i != j {
				w.RTT[i][j] = baseRTT + rttPerKm*earthRadiusKm*math.Acos(min(1, b.Along(a.Vector())))
			}
		}
	}
	return w
}

// Vector points from the centre of the Earth to the site, and has a length of one.
func (s Site) Vector() [3]float64 {
	lat, lon := s.Lat*math.Pi/180, s.Lon*math.Pi/180
	return [3]float64{math.Cos(lat) * math.Cos(lon), math.Cos(lat) * math.Sin(lon), math.Sin(lat)}
}

// Along returns how far a vector reaches in the direction of the site.
func (s Site) Along(v [3]float64) float64 {
	own := s.Vector()
	return own[0]*v[0] + own[1]*v[1] + own[2]*v[2]
}

// Reference returns the six sites of the main job's reference day.
func Reference() World {
	w := World{RTT: [][]float64{
		{0, 30, 225, 230, 170, 160},
		{30, 0, 235, 240, 190, 180},
		{225, 235, 0, 10, 75, 90},
		{230, 240, 10, 0, 78, 92},
		{170, 190, 75, 78, 0, 14},
		{160, 180, 90, 92, 14, 0},
	}}
	for i, name := range []id.Site{"tokyo", "seoul", "paris", "amsterdam", "newyork", "toronto"} {
		w.Sites = append(w.Sites, Site{Name: name, Continent: Continents[i/2]})
		for j := range w.RTT[i] {
			w.RTT[i][j] /= 1000
		}
	}
	return w
}

// On returns the sites of a continent.
func (w World) On(continent string) (sites []int) {
	for i, site := range w.Sites {
		if site.Continent == continent {
			sites = append(sites, i)
		}
	}
	return sites
}

// Draw picks two or three sites on each continent, which must have as many. Most are
// among the nearest to the first that is picked, and some are anywhere on the continent.
func (w World) Draw(seed uint64) World {
	const neighbours, strayShare = 6, 0.15
	random := rand.New(rand.NewPCG(seed, sitesStream))
	var picked []int
	for _, continent := range Continents {
		left := w.On(continent)
		first := left[random.IntN(len(left))]
		slices.SortStableFunc(left, func(a, b int) int { return cmp.Compare(w.RTT[first][a], w.RTT[first][b]) })
		picked, left = append(picked, first), left[1:]
		for range min(1+random.IntN(3)/2, len(left)) {
			among := min(neighbours, len(left))
			if random.Float64() < strayShare {
				among = len(left)
			}
			i := random.IntN(among)
			picked, left = append(picked, left[i]), slices.Delete(slices.Clone(left), i, i+1)
		}
	}
	var drawn World
	for _, a := range picked {
		var row []float64
		for _, b := range picked {
			row = append(row, w.RTT[a][b])
		}
		drawn.Sites, drawn.RTT = append(drawn.Sites, w.Sites[a]), append(drawn.RTT, row)
	}
	return drawn
}

// Load reads measurements from a directory. sites.csv has the columns site,
// continent, latitude and longitude. rtt-ms.csv is a matrix with a site at the head of each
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
		continent, _ := sites.cell(a[0], "continent") // only days need it
		w.Sites = append(w.Sites, Site{id.Site(a[0]), continent, number(sites, a[0], "latitude"), number(sites, a[0], "longitude")})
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

func (t table) cell(row, column string) (string, error) {
	i, j := slices.IndexFunc(t, func(cells []string) bool { return cells[0] == row }), slices.Index(t[0], column)
	if i < 0 || j < 0 {
		return "", fmt.Errorf("there is nothing in row %q and column %q", row, column)
	}
	return t[i][j], nil
}

func (t table) number(row, column string) (float64, error) {
	text, err := t.cell(row, column)
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(text, 64)
}

// Nearest returns the one of sites that is nearest to site, other than itself, or -1.
func (w World) Nearest(site int, sites []int) int {
	best := -1
	for _, other := range sites {
		if other != site && (best < 0 || w.RTT[site][other] < w.RTT[site][best]) {
			best = other
		}
	}
	return best
}
