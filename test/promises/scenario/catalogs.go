package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	sealHolds = Promise{"a rebuilt catalog gives away and denies nothing until all nodes have answered", 95}
	sealEnds  = Promise{"a sealed catalog opens by itself, with every service, once all nodes have answered", 95}
)

func catalogScenarios() []Scenario {
	live := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	return []Scenario{
		{
			Name: "sealed-rebuilt", Nodes: 5, Service: live,
			About: "the catalog is rebuilt while the only node that knows a neighbour is off, amid moves and blackouts",
			Play:  func(s *Stage) { s.sealWithout("e-1", s.WipeCatalog) },
		},
		{
			Name: "sealed-restored", Nodes: 5, Service: live, About: "the same, with a catalog that is restored",
			Play: func(s *Stage) { s.sealWithout("e-1", s.announceRestore) },
		},
	}
}

// announceRestore restores the catalog as docs/disasters.md says.
func (s *Stage) announceRestore() error {
	if err := s.RestoreCatalog(); err != nil {
		return err
	}
	for _, member := range s.Catalog {
		if err := os.WriteFile(filepath.Join(member.Dir, "restored"), nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// sealWithout deploys a neighbour at one node while no other follows the catalog. The catalog then loses that record.
func (s *Stage) sealWithout(absent string, lose func() error) {
	const name, host, write = "hermit", "hermit.example", "saved-by-the-hermit"
	site, rest := cluster.Site(absent), s.Others(absent)
	s.Bustle()
	s.Strike("kill", cluster.Catalog)
	s.Must(s.SaveCatalog())
	s.Recover()
	s.Wait(2 * time.Second) // for the last of its members to start
	s.Must(s.Poll(recoveryBound, func() error {
		if a := s.askOf(name, "GET", "/log", "", absent); a.Status != 404 {
			return fmt.Errorf("the catalog still waits for most nodes: (%v)", a)
		}
		return nil
	}))

	s.Cut(rest, []string{cluster.Catalog, absent})
	hermit := s.specFile(map[string]any{"name": name, "f": 0, "placement": "manual", "hosts": []string{host}})
	s.Must(s.Poll(recoveryBound, func() error {
		return servesUnheard(s.Operate("deploy", hermit, "--primary", site, "--trust", absent))
	}))
	if a := s.askOf(name, "POST", "/write", fmt.Sprintf(`{"Write": %q}`, write), absent); a.Status != 200 {
		s.Must(fmt.Errorf("(%v) %s", a, a.Body))
	}
	s.Strike("power-off", absent, cluster.Catalog)
	s.Must(lose())
	s.mendLinks()
	s.Do("start", cluster.Catalog)

	thief := s.specFile(map[string]any{"name": "thief", "hosts": []string{host}})
	claimSealed := func() {
		s.Await(sealHolds, recoveryBound, func() error {
			for _, args := range [][]string{{"deploy", hermit}, {"deploy", thief}, {"delete", serviceName, "--yes"}} {
				err := s.Operate(args...)
				s.Claim(sealHolds, err != nil, "%v succeeded", args)
				if err != nil && !namesSeal(err, absent) {
					return err
				}
			}
			return nil
		})
		for _, node := range rest {
			for _, unknown := range []string{name, host} {
				a := s.askOf(unknown, "GET", "/log", "", node)
				s.Claim(sealHolds, a.Status == 503, "%s gives (%v)", unknown, a)
			}
		}
	}
	claimSealed()
	s.MoveCalmly(s.Members().Voters("backup")[0])
	primary := s.Primary()
	s.Strike("power-off", primary)
	s.GoesOn(primary, absent)
	s.Do("start", primary)
	s.Await(isRedundant, redundancyBound, s.redundancy)
	s.Wait(time.Second)
	s.Strike("power-off", append(rest, cluster.Catalog)...)
	s.Do("start", append(rest, cluster.Catalog)...)
	s.GoesOn(absent)
	claimSealed()

	s.Recover()
	s.Await(sealEnds, recoveryBound, func() error {
		for _, node := range s.Names() {
			if a := s.askOf(host, "GET", "/log", "", node); !strings.Contains(a.Body, write) {
				return fmt.Errorf("the neighbour gives (%v) %s", a, a.Body)
			}
			if a := s.askOf("nobody", "GET", "/log", "", node); a.Code != "unknown-service" {
				return fmt.Errorf("an unknown name gives (%v)", a)
			}
		}
		return nil
	})
	s.Claim(sealHolds, s.Operate("deploy", thief) != nil, "the neighbour's host was given away")
	s.Await(sealEnds, recoveryBound, s.Deploy)
}

func namesSeal(err error, absent string) bool {
	return strings.Contains(err.Error(), "sealed") && strings.Contains(err.Error(), absent)
}

// servesUnheard passes over the error of a first deploy that serves, though most nodes have not heard of it.
func servesUnheard(err error) error {
	if err != nil && strings.Contains(err.Error(), "is serving, but most nodes have not heard") {
		return nil
	}
	return err
}
