package fair

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestACrowdShedsTheStalledAndThenTheGreedy(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var crowd Crowd
		var shed []string
		join := func(client, name string) *Place { return crowd.Join(client, func() { shed = append(shed, name) }) }
		join("a", "silent")
		served, trickling := join("b", "served"), join("c", "trickling")
		light, heavy := join("d", "light"), join("e", "heavy")
		heavy.Weigh(3)
		served.BeginServing()
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			trickling.Moved(1)
			light.Moved(200)
			heavy.Moved(2000)
		}
		crowd.ShedOver(1)
		if want := []string{"silent", "trickling", "heavy"}; !slices.Equal(shed, want) {
			t.Errorf("%v were shed, want %v", shed, want)
		}
		light.Leave()
		if crowd.Shed() {
			t.Errorf("%v were shed, though the last was being served or had left", shed)
		}
		served.EndServing()
		if !crowd.Shed() || len(crowd.held) > 0 {
			t.Errorf("at the end the crowd holds %v", crowd.held)
		}
	})
}

// Behind a load balancer all clients have one address.
func TestANewcomerAndAnUploadOutlastClientsThatOnlyShookHands(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var crowd Crowd
		crowd.Join("a", func() { t.Error("an upload was shed") }).Moved(16 << 10)
		crowd.Join("a", func() {}).Moved(3 << 10)
		time.Sleep(time.Millisecond)
		crowd.Join("a", func() { t.Error("a newcomer was shed") })
		crowd.Shed()
	})
}

func TestAnIdleStreamIsNotTakenForAStall(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		var crowd Crowd
		var shed []string
		join := func(client, name string) *Place { return crowd.Join(client, func() { shed = append(shed, name) }) }
		join("a", "listening").BeginStreaming()
		time.Sleep(time.Hour)
		join("b", "greedy").BeginStreaming()
		join("b", "greedy").BeginStreaming()
		join("c", "silent")
		time.Sleep(2 * stalledAfter)
		crowd.ShedOver(2)
		if !slices.Equal(shed, []string{"silent", "greedy"}) {
			t.Errorf("%v were shed", shed)
		}
	})
}
