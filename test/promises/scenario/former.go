package scenario

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	former  = []string{"a-1", "b-1", "c-1"}
	present = []string{"d-1", "e-1", "f-1"}

	formerStaySilent = Promise{"former members do not serve", 13}
	presentGoesOn    = Promise{"the present group keeps the service", 14}
)

func formerScenarios() []Scenario {
	service := Service{F: 1, Level: record.Linearizable, Readers: "live", Locks: true}
	return []Scenario{
		{Name: "former-members", About: "a whole former group returns on old and empty disks", Nodes: 6, Service: service, Play: func(s *Stage) {
			s.leaveFormer(false)
			s.bringFormerBack()
		}},
		{Name: "former-stopped", About: "the same, on disks that were saved after a clean stop", Nodes: 6, Service: service, Play: func(s *Stage) {
			s.leaveFormer(true)
			s.bringFormerBack()
		}},
		{Name: "former-catalog", About: "the same, with the catalog restored too and the present group out of reach", Nodes: 6, Service: service, Play: func(s *Stage) {
			s.reviveFormer()
			s.meetAgain()
		}},
		{Name: "former-usurp", About: "the same, and the former members lose power ten times before the two meet", Nodes: 6, Service: service, Play: func(s *Stage) {
			s.reviveFormer()
			for i := 0; i < 10 && s.Poll(10*time.Second, func() error { return s.Probe(former...) }) == nil; i++ {
				s.Strike("power-off", former[i%3])
				s.Do("start", former[i%3])
				s.Wait(2 * time.Second)
			}
			s.meetAgain()
		}},
	}
}

// leaveFormer saves the catalog and the disks of the first three members, and then takes the service away from them.
func (s *Stage) leaveFormer(cleanStop bool) {
	s.Murmur()
	s.Wait(2 * time.Second)
	if cleanStop {
		s.Strike("stop", former...)
	}
	s.Do("save-disk", former...)
	s.Recover()
	s.Do("stop", cluster.Catalog)
	s.Must(s.SaveCatalog())
	s.Do("start", cluster.Catalog)
	s.Must(s.Poll(recoveryBound, func() error { return s.Move("d-1") }))
	for _, node := range former {
		s.Must(s.Poll(recoveryBound, func() error { return s.Operate("node", "drain", node) }))
	}
	for _, node := range former {
		s.Must(s.Operate("node", "drain", "--undo", node))
	}
	s.Recover()
	s.Wait(2 * time.Second)
}

// bringFormerBack has them return three times: in touch with all, with only the catalog, and with nobody else.
func (s *Stage) bringFormerBack() {
	for _, from := range [][]string{nil, present, append([]string{cluster.Catalog}, present...)} {
		s.Strike("restore-disk", former...)
		if from == nil {
			s.Do("wipe", "b-1")
		} else {
			s.Cut(former, from)
		}
		s.Do("start", former...)
		s.watchFormer(12*time.Second, from != nil)
		s.Recover()
	}
}

func (s *Stage) reviveFormer() {
	s.leaveFormer(false)
	s.Strike("restore-disk", former...)
	s.Strike("kill", cluster.Catalog)
	s.Must(s.RestoreCatalog())
	s.Cut(present, append([]string{cluster.Catalog}, former...))
	s.Do("start", append([]string{cluster.Catalog}, former...)...)
	s.watchFormer(25*time.Second, true)
}

// watchFormer claims that the present group serves, and that former members do not while they are cut off from it.
func (s *Stage) watchFormer(d time.Duration, cutOff bool) {
	s.GoesOn(former...)
	if cutOff {
		err := s.Poll(d, func() error { return s.Probe(former...) })
		s.Claim(formerStaySilent, err != nil, "they took a write and answered a linearizable read")
		s.Wait(3 * time.Second)
	} else {
		s.Wait(d / 2)
	}
}

func (s *Stage) meetAgain() {
	s.Heal()
	s.Wait(10 * time.Second)
	s.Recover()
	status := s.Members()
	s.Claim(presentGoesOn, slices.Contains(present, status.Primary.Node), "status: %+v", status)
}
