package member

import (
	"errors"
	"testing"
	"time"
)

func TestAMemberKeepsFailingAtAnyPaceButNotInOneOutage(t *testing.T) {
	for name, test := range map[string]struct {
		every, lasting time.Duration
		persistent     bool
	}{
		"one outage":    {200 * time.Millisecond, 10 * time.Second, false},
		"at once":       {200 * time.Millisecond, time.Minute, true},
		"at each scrub": {time.Hour, 5 * time.Hour, true},
		"twice":         {time.Hour, 2 * time.Hour, false},
	} {
		var s setbacks
		now := time.Duration(0)
		for ; now < test.lasting; now += test.every {
			s.add(now, errors.New("a bad sector"))
		}
		if err := s.persistent(now); (err != nil) != test.persistent {
			t.Errorf("%s: it is taken to keep failing with %v", name, err)
		}
		if err := s.persistent(now + 4*test.every + time.Minute); err != nil {
			t.Errorf("%s: long afterwards it is still taken to fail with %v", name, err)
		}
	}
}
