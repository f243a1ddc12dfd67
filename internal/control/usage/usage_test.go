package usage_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/usage"
	"github.com/driftwell/driftwell/internal/testkit"
)

var (
	lastOfJanuary = time.Date(2027, 1, 31, 23, 0, 0, 0, time.UTC)
	samples       = []usage.Sample{
		{Service: "shop", Tenant: "acme", CPU: 2 * time.Second, MemoryBytes: 100},
		{Service: "shop", Tenant: "acme", CPU: 3 * time.Second, MemoryBytes: 50},
		{Service: "blog", Tenant: "acme", DiskBytes: 7, Requests: 4},
		{Service: "wiki", Tenant: "other", CPU: time.Second},
	}
)

func TestEachSampleCountsOnceUnderItsDayAcrossSavesAndRestarts(t *testing.T) {
	m := &usage.Meter{Dir: filepath.Join(t.TempDir(), "usage")}
	for hour := range time.Duration(3) {
		testkit.Must(0, m.Save())
		testkit.Must(0, m.Save())
		m = &usage.Meter{Dir: m.Dir}
		m.Add(lastOfJanuary.Add(hour*time.Hour), 10*time.Second, samples)
	}
	for period, n := range map[usage.Period]float64{
		{From: "2027-01-01", To: "2027-01-31"}: 1, {From: "2027-02-01", To: "2027-02-01"}: 2,
		{From: "2026-01-01", To: "2028-01-01"}: 3, {From: "2027-02-02", To: "2027-02-28"}: 0,
	} {
		want := usage.Totals{CPUSeconds: 5 * n, MemoryByteSeconds: 1500 * n, DiskByteSeconds: 70 * n, Requests: 4 * uint64(n)}
		if got := testkit.Must(m.Totals(period))["acme"]; got != want {
			t.Errorf("%v: got %+v, want %+v", period, got, want)
		}
	}
}

func TestADamagedFileIsReportedAndNeitherOverwrittenNorTakenForZero(t *testing.T) {
	m, january := &usage.Meter{Dir: t.TempDir()}, usage.Period{From: "2027-01-01", To: "2027-01-31"}
	path := filepath.Join(m.Dir, "2027-01.json")
	testkit.Must(0, os.WriteFile(path, []byte("{"), 0o600))
	m.Add(lastOfJanuary, time.Second, samples)
	if _, err := m.Totals(january); err == nil || m.Save() == nil {
		t.Fatal("the damage went unnoticed")
	}
	testkit.Must(0, os.Remove(path))
	if got := testkit.Must(m.Totals(january))["acme"]; got.Requests != 4 {
		t.Errorf("what could not be saved was lost: %+v", got)
	}
}

func TestAnAppsFiguresOutlastItsContainersForAWhile(t *testing.T) {
	var m usage.Meter
	m.Add(lastOfJanuary, 10*time.Second, samples)
	if got := m.Apps()["shop"]; got != (usage.App{CPUs: 0.5, MemoryBytes: 150, CPUSeconds: 5}) {
		t.Errorf("while it runs: %+v", got)
	}
	m.Add(lastOfJanuary, time.Hour, nil)
	if got := m.Apps()["shop"]; got.CPUs != 0 || got.MemoryBytes != 0 || got.CPUSeconds != 5 {
		t.Errorf("once it has stopped: %+v", got)
	}
	m.Add(lastOfJanuary, time.Hour, nil)
	if len(m.Apps()) > 0 {
		t.Errorf("much later: %+v", m.Apps())
	}
}
