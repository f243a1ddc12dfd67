package overload

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnOverloadIsReportedOnceWithItsBottleneck(t *testing.T) {
	const ms = time.Millisecond
	for want, each := range map[status.Bottleneck]Usage{
		status.BottleneckApp:  {CPUBusy: 1000 * ms, CPUIdle: 3000 * ms, DiskWait: 100 * ms},
		status.BottleneckCPU:  {CPUBusy: 3900 * ms, CPUIdle: 100 * ms, CommitWait: 500 * ms},
		status.BottleneckDisk: {CPUIdle: 4000 * ms, DiskWait: 900 * ms, CommitWait: 900 * ms},
		status.BottleneckLink: {CPUIdle: 4000 * ms, CommitWait: 900 * ms},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			began, events := time.Now(), make(chan string, 10)
			w := &Watch{Report: func(kind, _ string) { events <- kind }, Usage: func() Usage {
				n := time.Since(began) / time.Second
				return Usage{n * each.CPUBusy, n * each.CPUIdle, n * each.DiskWait, n * each.CommitWait}
			}}
			for range 100 {
				w.Refused(t.Context())
				<-time.After(100 * ms)
			}
			if got := w.Bottleneck(); got != want {
				t.Errorf("the bottleneck is %q, want %q", got, want)
			}
			if got := []string{<-events, <-events}; !slices.Equal(got, []string{"overloaded", "overload-ended"}) {
				t.Errorf("the events are %v", got)
			}
			synctest.Wait()
			if w.Bottleneck() != "" {
				t.Error("the overload has not ended")
			}
		})
	}
}

func TestAGatewayIsReportedOnceForEachSpellOfRefusals(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		events := 0
		g := &Gateways{Report: func(string, string) { events++ }}
		for spell := 1; spell <= 2; spell++ {
			for range 10 {
				g.Refusing("paris-1")
				<-time.After(interval)
			}
			if warnings := g.Warnings(); events != spell || len(warnings) != 1 || !strings.Contains(warnings[0], "paris-1") {
				t.Errorf("there are %d events, and the warnings are %q", events, warnings)
			}
			<-time.After(calmIntervals * interval)
			if g.Warnings() != nil {
				t.Error("the warning has not ended")
			}
		}
	})
}

func TestTheMachineHasProcessors(t *testing.T) {
	if u := MachineUsage(); u.CPUBusy == 0 {
		t.Errorf("got %+v", u)
	}
}
