package scenario

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/cluster"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	keepsItsVote  = Promise{"with f sites down, a service goes on once its crashed nodes have started again", 93}
	oldDiskIsMute = Promise{"a crashed node that starts on an old disk makes no quorum", 93}
	vouchEndsWait = Promise{"after a power cut, a service goes on once an operator vouches for its majority", 94}
	emptyIsMute   = Promise{"no word of an operator lets an empty disk make a quorum", 94}
)

// crashScenarios leave a service with a bare majority, so that it stands or falls with each vote.
func crashScenarios() []Scenario {
	one := Service{F: 1, Level: record.Session, Readers: "live", Locks: true}
	two := Service{F: 2, Level: record.Linearizable}
	return []Scenario{
		{
			Name: "crashes", Nodes: 3, Service: one, Play: crashes,
			About: "one of three sites stays down, and the other nodes are killed singly and together",
		},
		{Name: "crashes-f2", Nodes: 5, Service: two, Play: crashes, About: "the same, with two of five sites down"},
		{
			Name: "crashes-old-disk", Nodes: 3, Service: one, Play: crashOntoAnOldDisk,
			About: "a killed node starts on an old disk, beside a voter that has missed the same writes",
		},
		{
			Name: "vouch", Nodes: 3, Service: one, Play: vouchAfterBlackouts,
			About: "after each blackout a voter stays off, an operator vouches for the rest, and the voter returns",
		},
		{Name: "vouch-f2", Nodes: 5, Service: two, Play: vouchAfterBlackouts, About: "the same, with two of five off"},
		{
			Name: "vouch-empty", Nodes: 3, Service: one, Play: vouchForAnEmptyDisk,
			About: "an operator vouches for an empty disk, and for a voter that has missed writes",
		},
	}
}

// someVoters draws f voters, among which is one of the role.
func (s *Stage) someVoters(role string) []string {
	first := s.Shuffled(s.Members().Voters(role))[0]
	return append([]string{first}, s.Shuffled(s.Others(first))[:s.Service.F-1]...)
}

func crashes(s *Stage) {
	s.Bustle()
	for _, role := range []string{"primary", "backup", "witness"} {
		s.Recover()
		lost := s.someVoters(role)
		s.Strike("power-off", lost...)
		s.GoesOn(lost...)
		survivors := s.Others(lost...)
		for _, count := range []int{1, len(survivors), 1, len(survivors)} {
			s.Wait(s.Between(0, 1500*ms))
			victims := s.Shuffled(survivors)[:count]
			for range 1 + s.Rand.IntN(2) { // The second time, it has barely started.
				s.Bounce("kill", victims...)
			}
			s.Await(keepsItsVote, failoverBound, func() error { return s.explain(s.Probe(survivors...)) })
		}
	}
}

// leaveBehind has a witness lose power, so that later writes are only at the primary and the backup.
func (s *Stage) leaveBehind(meanwhile func(backup string)) (primary, backup, witness string) {
	s.Recover()
	status := s.Members()
	primary, backup, witness = status.Primary.Node, status.Voters("backup")[0], status.Voters("witness")[0]
	s.Strike("power-off", witness)
	s.GoesOn(witness)
	meanwhile(backup)
	s.Wait(2 * time.Second)
	s.GoesOn(witness)
	return primary, backup, witness
}

// claimSilent claims that the nodes take no write, for longer than a restart of the service takes.
func (s *Stage) claimSilent(p Promise, nodes ...string) {
	err := s.Poll(15*time.Second, func() error { return s.Probe(nodes...) })
	s.Claim(p, err != nil, "%v took a write", nodes)
}

// crashOntoAnOldDisk restores a disk on a machine that runs on. The witness is off, or has only been killed.
func crashOntoAnOldDisk(s *Stage) {
	s.Murmur()
	primary, backup, witness := s.leaveBehind(func(backup string) { s.Do("save-disk", backup) })
	s.Strike("kill", primary)
	s.Strike("restore-disk", backup)
	s.Do("start", backup, witness)
	s.claimSilent(oldDiskIsMute, backup, witness)

	s.Recover()
	status := s.Members()
	primary, backup, witness = status.Primary.Node, status.Voters("backup")[0], status.Voters("witness")[0]
	s.Strike("kill", witness)
	s.Do("save-disk", backup)
	s.Wait(2 * time.Second)
	s.GoesOn(witness)
	s.Strike("kill", primary)
	s.Strike("restore-disk", backup)
	for range 2 { // Its first run on the old disk must not vouch for the second.
		s.Do("start", backup, witness)
		s.claimSilent(oldDiskIsMute, backup, witness)
		s.Do("kill", backup, witness)
	}
}

func (s *Stage) vouch(off ...string) error {
	args := append([]string{"node", "vouch"}, s.Others(off...)...)
	for _, node := range off {
		args = append(args, "--off", node)
	}
	return s.Operate(args...)
}

func vouchAfterBlackouts(s *Stage) {
	s.Bustle()
	s.Do("save-disk", s.Names()...)
	for i, role := range []string{"primary", "backup", "witness"} {
		s.Recover()
		s.Wait(2 * time.Second)
		off := s.someVoters(role)
		back := append(s.Others(off...), cluster.Catalog)
		s.Strike("power-off", slices.Concat(off, back)...)
		for range 1 + i%2 { // The power may fail again, once the majority has taken writes by itself.
			s.Bounce("power-off", back...)
			s.Await(vouchEndsWait, recoveryBound, func() error { return s.vouch(off...) })
			s.Await(vouchEndsWait, failoverBound, func() error { return s.explain(s.Probe(s.Others(off...)...)) })
			s.Wait(2 * time.Second)
		}
		if role == "witness" {
			s.Do("restore-disk", off...)
		}
	}
}

func vouchForAnEmptyDisk(s *Stage) {
	s.Murmur()
	primary, backup, witness := s.leaveBehind(func(string) {})
	s.Strike("power-off", primary)
	s.Strike("wipe", backup)
	s.Do("start", backup, witness)
	for range 2 {
		_ = s.vouch(primary) // It may say that members still wait.
		s.claimSilent(emptyIsMute, backup, witness)
	}
}
