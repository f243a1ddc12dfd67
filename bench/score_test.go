package bench

import "testing"

func TestAScoreCountsOnlyIfTheRunDoes(t *testing.T) {
	leg := func(figures map[string]float64) runs { return runs{{Figures: figures}} }
	bare := leg(map[string]float64{"mean": 100, "score": 5})
	for name, c := range map[string]struct {
		figures map[string]float64
		verdict string
	}{
		"all is well":           {map[string]float64{"mean": 10, "score": 12}, "met"},
		"the mean misses":       {map[string]float64{"mean": 30, "score": 12}, "MISSED"},
		"a promise is broken":   {map[string]float64{"mean": 10, "score": 12, "broken": 1}, "MISSED"},
		"the generator is late": {map[string]float64{"mean": 10, "score": 12, "lateness": 3}, "MISSED"},
	} {
		var table Table
		judgeWaits(&table, "session", leg(c.figures), bare)
		if score := table.rows[len(table.rows)-1]; score[3] != c.verdict {
			t.Errorf("when %s, the score's row is %q", name, score)
		}
	}
}
