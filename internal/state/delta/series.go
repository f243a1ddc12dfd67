package delta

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

// series codes a series, and when reading puts it into the window at once. Each
// field is compared with the last that was in line, so a stray one costs only itself.
func (s *syntax) series(in instruction, at int) (_ instruction, valid bool) {
	order := step{bigEndian: s.bigEndian.code(&s.coder, in.step.bigEndian)}
	fields := s.fields.code(&s.coder, uint64(in.length/2))
	if fields == 0 || fields > uint64(len(s.window.Data)-at)/2 {
		return in, false
	}
	in.length = 2 * int(fields)
	var line line
	for data := s.window.Data[at : at+in.length]; len(data) > 0; data = data[2:] {
		x := order.field(data)
		if s.inLine.code(&s.coder, line.holds(x)) {
			x = line.last + int16(s.difference.signed(&s.coder, int64(x-line.last)))
		} else {
			x = int16(s.wild.code(&s.coder, uint64(uint16(x))))
		}
		if line.add(x); s.reading {
			order.setField(data, x)
		}
	}
	return in, true
}

// trySeries looks for 16-bit fields that mostly rise, or mostly fall, in small steps.
func (e *encoder) trySeries(at int) {
	data := e.window.Data[at:min(e.search.end, at+BlockSize)]
	for _, order := range [...]step{{}, {bigEndian: true}} {
		var l line
		var gain, best, length int
		var slope int16
		for i := 0; i+2 <= len(data) && gain > best-4*strayBits; i += 2 {
			x := order.field(data[i:])
			if difference := x - l.last; l.holds(x) && int(difference)*int(slope) > 0 {
				gain += inLineBits
			} else {
				gain -= strayBits
			}
			if l.holds(x) {
				slope = x - l.last
			}
			if l.add(x); gain > best {
				best, length = gain, i+2
			}
		}
		if best -= seriesBits; best > e.search.best.gain {
			e.search.best = match{instruction{length: length, step: order, series: true}, at, best}
		}
	}
}
