package telemetry

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

var sites = []id.Site{"tokyo", "paris"}

// counting is a gateway at each site, and one member that hears from all.
type counting struct {
	gateways map[id.Site]*Demand
	tally    Tally
	requests map[id.Site]placement.Demand
}

func newCounting() *counting {
	c := &counting{gateways: map[id.Site]*Demand{}, requests: map[id.Site]placement.Demand{}}
	for _, site := range sites {
		c.gateways[site] = &Demand{Site: site, Service: func(string) (record catalog.Service, ok bool) {
			record.Spec.Placement, record.Members = spec.PlacementAuto, []id.Node{"member"}
			return record, true
		}}
	}
	return c
}

func (c *counting) report(from ...id.Site) {
	for _, site := range from {
		var received DemandReport
		sent := testkit.Must(json.Marshal(c.gateways[site].takeReports(time.Second)["member"]))
		if err := json.Unmarshal(sent, &received); err != nil {
			panic(err)
		}
		for service := range received.Counts {
			c.requests[site] = c.requests[site].Plus(c.tally.Requests(received, service).Demand)
		}
	}
}

func (c *counting) write(site id.Site, key string, answered bool) {
	<-time.After(10 * time.Millisecond)
	c.gateways[site].Count(Attempt{Service: "shop", Write: true, Key: key, Answered: answered})
}

func (c *counting) expectWrites(t *testing.T, tokyo, paris float64) {
	t.Helper()
	if c.requests["tokyo"].Writes != tokyo || c.requests["paris"].Writes != paris {
		t.Errorf("counted %+v, want %g writes in Tokyo and %g in Paris", c.requests, tokyo, paris)
	}
}

func TestAStreamsEndIsReportedThoughNoRequestFollows(t *testing.T) {
	gateway := newCounting().gateways["tokyo"]
	gateway.Peers = peertest.New(t, "self").Mesh("self")
	expect := func(want int) {
		t.Helper()
		count, ok := gateway.takeReports(time.Second)["member"].Counts["shop"]
		if !ok || count.Streams != want {
			t.Errorf("reported: %v, with %d streams in place of %d", ok, count.Streams, want)
		}
	}
	ended := gateway.CountStream("shop")
	expect(1)
	gateway.Count(Attempt{Service: "shop", Answered: true})
	expect(1)
	ended()
	expect(0)
	if len(gateway.takeReports(time.Second))+len(gateway.streams) > 0 {
		t.Error("the service is still remembered")
	}
}

func TestAKeyCountsOnceAtItsFirstSiteWhateverBecomesOfIt(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		c := newCounting()
		c.write("tokyo", "answered elsewhere", false)
		c.write("tokyo", "never answered", false)
		c.write("tokyo", "never answered", false)
		c.write("tokyo", "answered twice", true)
		c.report(sites...)
		<-time.After(generationTime)
		c.write("paris", "answered elsewhere", true)
		c.write("paris", "answered twice", true)
		c.report(sites...)
		c.expectWrites(t, 3, 0)

		c.gateways["paris"].Count(Attempt{Service: "another", Write: true, Key: "answered twice", Answered: true})
		c.report(sites...)
		c.expectWrites(t, 3, 1)
	})
}

func TestARetryThatIsReportedFirstIsTakenOffItsSiteLater(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		c := newCounting()
		c.write("tokyo", "a", false)
		c.write("paris", "a", true)
		c.report("paris", "tokyo")
		c.write("paris", "b", true)
		c.report("paris")
		c.expectWrites(t, 1, 1)
	})
}

func TestWithoutKeysOnlyAnswersCount(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		c := newCounting()
		for range 100 {
			c.write("tokyo", "", false)
		}
		c.write("paris", "", true)
		c.report(sites...)
		c.expectWrites(t, 0, 1)
	})
}

func TestKeysAreForgottenInAFlood(t *testing.T) {
	c := newCounting()
	for i := range 3 * maxGenerationKeys {
		c.gateways["tokyo"].Count(Attempt{Service: "shop", Write: true, Key: fmt.Sprint(i)})
		if i%maxReportedKeys == 0 {
			c.report("tokyo")
		}
	}
	if n := len(c.tally.current.keys) + len(c.tally.older.keys); n > 2*(maxGenerationKeys+maxReportedKeys) {
		t.Errorf("%d keys are remembered", n)
	}
}

// Nine in ten attempts are refused. Most clients then try again, some of them at the other site.
func TestACrowdThatIsMostlyRefusedIsSeenAtItsSizeAndPlace(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const seconds = 10
		c, rates := newCounting(), map[id.Site]float64{"tokyo": 1000, "paris": 200}
		var clients sync.WaitGroup
		pursue := func(a Attempt, home id.Site, rng *rand.Rand) {
			<-time.After(time.Duration(rng.Int64N(int64(time.Second))))
			for site := home; ; {
				a.Answered = rng.Float64() < 0.1
				c.gateways[site].Count(a)
				if a.Answered || rng.Float64() < 0.25 {
					return
				}
				<-time.After(time.Duration(25+rng.IntN(500)) * time.Millisecond)
				if site = home; rng.Float64() < 0.4 {
					site = sites[rng.IntN(len(sites))]
				}
			}
		}
		for second := range 2 * seconds {
			for s, site := range sites {
				for i := 0; i < int(rates[site]) && second < seconds; i++ {
					a, rng := Attempt{Service: "shop", AnyCopy: true}, rand.New(rand.NewPCG(uint64(second), uint64(2*i+s)))
					if i%4 == 0 {
						a = Attempt{Service: "shop", Write: true, Key: fmt.Sprint(site, second, i)}
					}
					clients.Go(func() { pursue(a, site, rng) })
				}
			}
			<-time.After(time.Second)
			c.report(sites...)
		}
		clients.Wait()
		for site, rate := range rates {
			got, want := c.requests[site], rate*seconds
			t.Logf("%s: %+v of %g", site, got, want)
			if math.Abs(got.Writes/(want/4)-1) > 0.01 || math.Abs(got.CopyReads/(want*3/4)-1) > 0.25 {
				t.Fail()
			}
		}
	})
}
