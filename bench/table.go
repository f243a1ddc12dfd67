package bench

import (
	"fmt"
	"os"
	"testing"
	"text/tabwriter"
)

// Table collects a benchmark's figures. It is printed when the benchmark ends,
// however it ends, and fails it if a target was missed.
type Table struct {
	// AsTheyCome also prints each figure at once, for a long benchmark.
	AsTheyCome bool

	rows   [][4]string
	missed int
}

// NewTable returns an empty table.
func NewTable(b testing.TB) *Table {
	t := &Table{}
	b.Cleanup(func() {
		fmt.Printf("\n%s\n", b.Name())
		w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		for _, row := range t.rows {
			_, _ = fmt.Fprintf(w, "  %s\t%s\t%s\t%s\n", row[0], row[1], row[2], row[3])
		}
		must(b, w.Flush())
		if t.missed > 0 {
			b.Errorf("targets missed: %d", t.missed)
		}
	})
	return t
}

// Notef adds a figure that has no target.
func (t *Table) Notef(name, format string, args ...any) {
	t.add([4]string{name, fmt.Sprintf(format, args...)})
}

// AtMost adds a figure that must not pass limit. format shows one number with its unit.
func (t *Table) AtMost(name, format string, got, limit float64) {
	t.Target(name, fmt.Sprintf(format, got), "at most "+fmt.Sprintf(format, limit), got <= limit)
}

// AtLeast adds a figure that must reach limit.
func (t *Table) AtLeast(name, format string, got, limit float64) {
	t.Target(name, fmt.Sprintf(format, got), "at least "+fmt.Sprintf(format, limit), got >= limit)
}

// Target adds any other figure that has a target.
func (t *Table) Target(name, got, want string, met bool) {
	verdict := "met"
	if !met {
		verdict = "MISSED"
		t.missed++
	}
	t.add([4]string{name, got, want, verdict})
}

func (t *Table) add(row [4]string) {
	t.rows = append(t.rows, row)
	if t.AsTheyCome {
		Progressf("%s: %s", row[0], row[1])
	}
}
