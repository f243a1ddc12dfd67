package sim

import (
	"testing"
)

// These seeds replay only for as long as the group sends the same messages. The tests
// of their causes, in package group and in test/inprocess, do not depend on that.
func TestTheSeedsThatOnceFailed(t *testing.T) {
	for name, config := range map[string]Config{
		"a claim outlives its voters":    {Seed: 562018327075, GroupOnly: true, Migrates: true},
		"a change that can never commit": {Seed: 39121659469},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := Run(config); err != nil {
				t.Error(err)
			}
		})
	}
}
