package bench

import (
	"fmt"
	"html"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
)

// buckets is how many points a curve has.
const buckets = 360

// picture is what is drawn of one run.
type picture struct {
	Title  string
	Length time.Duration
	// The curves are by continent, and then by bucket. Negative points are missing.
	Demand, Mean, Excess [][]float64
	Memberships          []membership
	Faults, Moves        []mark
}

func newPicture(title, level string, length time.Duration, waits []check.Wait) picture {
	p := picture{Title: title, Length: length}
	topology := Network(1)
	sums, excess := make([][buckets]time.Duration, len(Continents)), make([][buckets][]time.Duration, len(Continents))
	for _, w := range waits {
		continent, i := ContinentOf(w.Site), min(int(w.Due*buckets/length), buckets-1)
		sums[continent][i] += min(w.Wait, givenUpWait)
		excess[continent][i] = append(excess[continent][i], Excess(topology, level, w))
	}
	for continent := range Continents {
		demand, mean, p99 := make([]float64, buckets), slices.Repeat([]float64{-1}, buckets), slices.Repeat([]float64{-1}, buckets)
		for i, all := range excess[continent] {
			if n := float64(len(all)); n > 0 {
				demand[i], mean[i], p99[i] = n*buckets/length.Seconds(), millis(sums[continent][i])/n, finiteMillis(check.NewSpread(all).P99)
			}
		}
		p.Demand, p.Mean, p.Excess = append(p.Demand, demand), append(p.Mean, mean), append(p.Excess, p99)
	}
	return p
}

func (d *day) picture() picture {
	p := newPicture(d.level, d.level, d.length, d.waits)
	p.Memberships, p.Faults, p.Moves = d.memberships, d.faults, d.marks("handover-started")
	return p
}

const (
	canvasWidth, plotLeft, plotWidth = 1100.0, 90.0, 980.0
	plotHeight, laneHeight           = 120.0, 18.0
	ink, faint, alarm                = "#222222", "#dddddd", "#c1121f"
)

var continentColours = []string{"#d55e00", "#0072b2", "#009e73"}

// canvas is an SVG that grows downwards.
type canvas struct {
	strings.Builder
	y      float64
	length time.Duration
}

// draw writes the pictures, one below another, to NAME.svg.
func draw(b *testing.B, name, conditions string, pictures []picture) {
	c := &canvas{y: 24}
	c.text(plotLeft, c.y, "start", ink, 12, conditions)
	for i, continent := range continentNames {
		c.text(plotLeft+plotWidth-140+70*float64(i), c.y, "end", continentColours[i], 13, continent)
	}
	for _, p := range pictures {
		c.picture(p)
	}
	path := filepath.Join(*outDir, name+".svg")
	must(b, os.MkdirAll(*outDir, 0o755))
	must(b, os.WriteFile(path, fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="%.0f" height="%.0f" font-family="sans-serif">
<rect width="100%%" height="100%%" fill="white"/>
%s</svg>
`, canvasWidth, c.y+20, c.String()), 0o644))
	Progressf("drew %s", path)
}

func (c *canvas) picture(p picture) {
	c.length, c.y = p.Length, c.y+40
	c.text(plotLeft, c.y, "start", ink, 18, p.Title)
	top := c.y + 22
	most := math.Ceil(slices.Max(slices.Concat(p.Demand...))/1000) * 1000
	c.plot("demand, requests/s", p.Demand, []float64{0, most / 2, most}, func(v float64) float64 { return v / most })
	decades := []float64{1, 10, 100, 1000, 10000}
	logarithmic := func(v float64) float64 { return math.Log10(max(v, 1)) / 4 }
	c.plot("mean wait, ms", p.Mean, decades, logarithmic)
	c.plot("p99 excess over the network's floor, ms", p.Excess, decades, logarithmic)
	if len(p.Memberships) > 0 {
		c.lanes(p.Memberships)
	}
	for _, move := range p.Moves {
		c.line(c.x(move.At), top, c.x(move.At), c.y, "#777777")
		c.text(c.x(move.At), c.y+12, "middle", "#777777", 11, "move")
	}
	for _, fault := range p.Faults {
		c.line(c.x(fault.At), top, c.x(fault.At), c.y, alarm)
		c.text(c.x(fault.At), top-4, "middle", alarm, 12, fault.Text)
	}
	c.y += 28
	const ticks = 6
	for i := range time.Duration(ticks + 1) {
		c.text(c.x(p.Length*i/ticks), c.y, "middle", ink, 11, (p.Length * i / ticks).Round(time.Second).String())
	}
}

// plot draws one curve for each continent. scale maps a value to between 0 and 1.
func (c *canvas) plot(title string, curves [][]float64, ticks []float64, scale func(float64) float64) {
	c.text(plotLeft, c.y+22, "start", ink, 12, title)
	c.y += 30 + plotHeight
	y := func(v float64) float64 { return c.y - plotHeight*min(scale(v), 1) }
	for _, tick := range ticks {
		c.line(plotLeft, y(tick), plotLeft+plotWidth, y(tick), faint)
		c.text(plotLeft-6, y(tick)+4, "end", ink, 11, fmt.Sprint(tick))
	}
	for continent, curve := range curves {
		path, pen := "", "M"
		for i, v := range curve {
			if v < 0 {
				pen = "M"
				continue
			}
			path, pen = path+fmt.Sprintf("%s%.1f %.1f ", pen, plotLeft+plotWidth*(float64(i)+0.5)/buckets, y(v)), "L"
		}
		fmt.Fprintf(c, `<path d="%s" fill="none" stroke="%s" stroke-width="1.3"/>`+"\n", path, continentColours[continent])
	}
}

// lanes draws what each site held.
func (c *canvas) lanes(memberships []membership) {
	c.text(plotLeft, c.y+22, "start", ink, 12, "members: thick is the primary, medium a backup, grey a copy in transit, thin a witness")
	c.y += 30
	thickness := map[status.Role]float64{status.RolePrimary: 14, status.RoleBackup: 6, status.RoleCopying: 6, status.RoleWitness: 1.5}
	for _, site := range slices.Concat(Continents...) {
		middle := c.y + laneHeight/2
		c.text(plotLeft-6, middle+4, "end", ink, 11, site)
		role := func(i int) (best status.Role) {
			for _, m := range memberships[i].Members {
				if string(m.Site) == site && m.Up && thickness[m.Role] > thickness[best] {
					best = m.Role
				}
			}
			return best
		}
		for from, to := 0, 0; from < len(memberships); from = to {
			for to < len(memberships) && role(to) == role(from) {
				to++
			}
			end, colour := c.length, continentColours[ContinentOf(site)]
			if to < len(memberships) {
				end = memberships[to].At
			}
			if role(from) == status.RoleCopying {
				colour = "#bbbbbb"
			}
			if height := thickness[role(from)]; height > 0 {
				fmt.Fprintf(c, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n",
					c.x(memberships[from].At), middle-height/2, c.x(end)-c.x(memberships[from].At), height, colour)
			}
		}
		c.y += laneHeight
	}
}

func (c *canvas) x(at time.Duration) float64 {
	return plotLeft + plotWidth*min(at.Seconds()/c.length.Seconds(), 1)
}

func (c *canvas) line(x1, y1, x2, y2 float64, colour string) {
	fmt.Fprintf(c, `<line x1="%.1f" y1="%.1f" x2="%.1f" y2="%.1f" stroke="%s"/>`+"\n", x1, y1, x2, y2, colour)
}

func (c *canvas) text(x, y float64, anchor, colour string, size int, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s" font-size="%d">%s</text>`+"\n", x, y, anchor, colour, size, html.EscapeString(text))
}
