package delta

import "math/bits"

// A page that has been rebuilt has a new table of offsets, which nothing older
// resembles. But each offset is close to the one before, so it is coded as a series.

const (
	lineGap = 128 // fields closer than this are in line

	// Estimates, in bits.
	seriesBits = 40 // what a series costs before its fields
	inLineBits = 10 // what a field that is in line saves
	strayBits  = 3  // what one that is not adds
)

// line follows a series of numbers that mostly lie close to the one before.
type line struct{ last, stray int16 }

func near(a, b int16) bool { return a-b > -lineGap && a-b < lineGap }

func (l *line) holds(x int16) bool { return near(x, l.last) }

// add moves the line on. Two strays that are close together start a new one.
func (l *line) add(x int16) {
	if l.holds(x) || near(x, l.stray) {
		l.last = x
	}
	l.stray = x
}

// trySeries looks for 16-bit fields that mostly rise, or mostly fall, in small steps, and that cover a position.
func (e *encoder) trySeries(at int) {
	const probeBytes = 10
	if at+probeBytes > e.search.end {
		return
	}
	// Of five such fields, nearly all have the same high byte as the one before.
	same := sameBytes(load(e.window.Data[at:]), load(e.window.Data[at+2:]))
	for parity := range 2 {
		if bits.OnesCount32(same>>parity&0b01010101) >= 3 && same != 0xff {
			e.trySeriesIn(step{bigEndian: true}, at+parity)
			e.trySeriesIn(step{}, at+1-parity)
		}
	}
}

func (e *encoder) trySeriesIn(order step, at int) {
	data := e.window.Data[:min(e.search.end, at+BlockSize)]
	for at-2 >= max(e.done, e.search.start) && near(order.field(data[at-2:]), order.field(data[at:])) {
		at -= 2
	}
	var l line
	var gain, best, end int
	var slope int16
	for i := at; i+2 <= len(data) && gain > best-4*strayBits; i += 2 {
		x := order.field(data[i:])
		if difference := x - l.last; l.holds(x) && int(difference)*int(slope) > 0 {
			gain += inLineBits
		} else {
			gain -= strayBits
		}
		if l.holds(x) {
			slope = x - l.last
		}
		l.add(x)
		if gain > best {
			best, end = gain, i+2
		}
	}
	if best > seriesBits {
		in := instruction{length: end - at, step: order, series: true}
		e.keepBetter(&match{instruction: in, at: at, gain: best - seriesBits})
	}
}
