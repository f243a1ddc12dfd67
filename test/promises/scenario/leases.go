package scenario

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	leasesAreUsed = Promise{"a primary with a second node at its site serves reads on leases", 126}
	twoLeases     = Promise{"the primary's own lease confirms no read", 126}
)

func (s *Stage) leasedReads(node string) float64 {
	return s.metric(node, `driftwell_lease_reads_total{outcome="confirmed"}`)
}

// leasedSite returns the primary and its neighbour, once their leases confirm reads.
func (s *Stage) leasedSite() []string {
	primary := s.Primary()
	before := s.leasedReads(primary)
	s.Await(leasesAreUsed, recoveryBound, func() error {
		if reads := s.leasedReads(primary) - before; reads < 20 {
			return fmt.Errorf("%s has served %v reads on leases", primary, reads)
		}
		return nil
	})
	return s.atSitesOf(primary)
}

// hail begins linearizable reads at the nodes many times in a lease's life, however long the earlier ones wait.
func (s *Stage) hail(nodes []string) (stop func()) {
	var reads sync.WaitGroup
	stopBeginning := s.Play(1, 25*ms, func(context.Context, *load.Client) {
		reads.Go(func() { s.NewClient(nodes...).Read(record.Linearizable) })
	})
	return func() { stopBeginning(); reads.Wait() }
}

// leases leaves the link within the site whole, so that only the clocks can end the leases.
func leases(s *Stage) {
	s.Murmur()
	for _, paused := range [][2]int{{0, 0}, {0, 2}, {0, 1}, {1, 2}, {0, 0}, {0, 2}} {
		site := s.leasedSite()
		sleepers, stop := site[paused[0]:paused[1]], s.hail(site)
		s.Strike("pause", sleepers...)
		s.Cut(site, s.Others(site...))
		s.GoesOn(site...)
		s.Do("resume", sleepers...)
		s.Wait(time.Second)
		stop()
		s.Recover()
	}

	// Nothing here can stop a boot clock. What survives one is that a read needs the second machine.
	site := s.leasedSite()
	s.Strike("pause", site[1])
	s.GoesOn(s.Others(site[0])...)
	before := s.leasedReads(site[0])
	s.Wait(2 * time.Second)
	s.GoesOn(s.Others(site[0])...)
	alone := s.leasedReads(site[0]) - before
	s.Claim(twoLeases, alone == 0, "%s has served %v reads on leases while %s was paused", site[0], alone, site[1])
}
