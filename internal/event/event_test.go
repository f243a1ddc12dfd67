package event

import (
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

var quiet = slog.New(slog.DiscardHandler)

func TestTheLatestEventsSurviveARestart(t *testing.T) {
	dir := t.TempDir()
	log := Open(dir, "a", quiet)
	const total = 5 * maxEvents
	for i := range total {
		log.Record([]string{"even", "odd"}[i%2], "counted", strconv.Itoa(i))
	}
	log.Close()

	log = Open(dir, "a", quiet)
	defer log.Close()
	all := log.Recent("", total)
	if len(all) != maxEvents {
		t.Fatalf("%d events were kept", len(all))
	}
	for i, e := range all {
		if e.Message != strconv.Itoa(total-maxEvents+i) {
			t.Fatalf("event %d is %+v", i, e)
		}
	}
	if even := log.Recent("even", 1); len(even) != 1 || even[0].Message != strconv.Itoa(total-2) {
		t.Errorf("the last even event is %+v", even)
	}
}

func TestATenantsEventsOutliveAnothersFloodAndARestart(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		log := Open(dir, "a", quiet)
		log.ShareBy(func(service string) id.Tenant { return id.Tenant(service[:1]) })
		for i := range 3 * maxEvents {
			log.Record("m"+strconv.Itoa(i%1000), "counted", "")
			if i%1000 == 0 {
				log.Record("alices", "counted", strconv.Itoa(i))
			}
		}
		log.Close()
	}
	log := Open(dir, "a", quiet)
	defer log.Close()
	if all, hers := len(log.Recent("", 2*maxEvents)), len(log.Recent("alices", maxEvents)); all != maxEvents || hers != 26 {
		t.Errorf("%d events were kept, of which %d are alice's", all, hers)
	}
}

func TestEventsAreKeptInMemoryWithoutADisk(t *testing.T) {
	log := Open(filepath.Join(t.TempDir(), "absent"), "a", quiet)
	log.Record("shop", "elected", "hello")
	log.Close()
	if got := log.Recent("shop", 10); len(got) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestMerge(t *testing.T) {
	at := func(second int64) Event { return Event{Time: time.Unix(second, 0)} }
	got := Merge(2, []Event{at(1), at(4)}, nil, []Event{at(2), at(3)})
	if len(got) != 2 || got[0] != at(3) || got[1] != at(4) {
		t.Errorf("got %+v", got)
	}
}

func FuzzDamagedFileTakesNewEvents(f *testing.F) {
	f.Add([]byte(`{"kind":"whole"}` + "\n" + `{"kind":"to`))
	f.Fuzz(func(t *testing.T, data []byte) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "events.jsonl"), data, 0o600); err != nil {
			t.Fatal(err)
		}
		log := Open(dir, "a", quiet)
		log.Record("shop", "new", "")
		log.Close()
		log = Open(dir, "a", quiet)
		defer log.Close()
		if got := log.Recent("", 1); len(got) != 1 || got[0].Kind != "new" {
			t.Errorf("got %+v", got)
		}
	})
}

func TestTheEventsOfInstancesPushOutNoOthers(t *testing.T) {
	log := Open(t.TempDir(), "a", quiet)
	defer log.Close()
	log.Record("shop", "deployed", "")
	for i := range 2 * maxEvents {
		log.Record("shop/"+strconv.Itoa(i), "asleep", "")
	}
	if all := log.Recent("shop", 2*maxEvents); len(all) != maxEvents || all[0].Kind != "deployed" {
		t.Errorf("the service has %d events, of which the first is %+v", len(all), all[0])
	}
}
