package container

import (
	"testing"

	"github.com/driftwell/driftwell/internal/fair"
)

func (s street) doze(config Config) *Container {
	s.t.Helper()
	c, err := s.Create(config)
	check(s.t, err)
	check(s.t, c.Doze())
	eventually(s.t, "the app has its memory", func() bool { return echoes(s.t.Context(), c) })
	return c
}

func TestADozingAppIsChargedForItsCPUAndNotForItsMemory(t *testing.T) {
	s := newStreet(t, func(*Runtime) {})
	c := s.doze(holder("alice", 1))
	if samples := s.Sample(); len(samples) != 1 || samples[0].CPU == 0 || samples[0].MemoryBytes != 0 {
		t.Errorf("as it dozes, the samples are %v", samples)
	}
	check(t, c.Restless())
	c.Rouse()
	if samples := s.Sample(); len(samples) != 1 || samples[0].MemoryBytes == 0 {
		t.Errorf("once it is roused, the samples are %v", samples)
	}
}

func TestADozingAppSaysWhenItsTenantNeedsItsMemory(t *testing.T) {
	s := newStreet(t, func(rt *Runtime) { rt.Shares.Memory = fair.Share{Each: 400 * mib, All: 2048 * mib} })
	dozing := s.doze(largeHolder("alice", 130))
	if taken := dozing.Footprint(); taken.CrowdsTenant || taken.HeldBytes < 130*mib {
		t.Errorf("alone it takes %+v", taken)
	}
	s.wentOn(s.settle(largeHolder("alice", 190)))
	if !dozing.Footprint().CrowdsTenant {
		t.Error("it does not give way")
	}
}

func TestNoAppThatServesIsStoppedForADozersScratchFiles(t *testing.T) {
	for _, dozersTenant := range []string{"alice", "bob"} {
		t.Run(dozersTenant, func(t *testing.T) {
			s := newStreet(t, func(rt *Runtime) { rt.Shares.ScratchBytes = 160 * mib })
			filler := func(tenant string, scratchBytes int64) Config {
				config := of(tenant, "fill", "/cache/file", "echo", ":80")
				config.Scratch, config.Resources.ScratchBytes = []string{"/cache"}, scratchBytes
				return config
			}
			dozing := s.doze(filler(dozersTenant, 80*mib))
			serving := s.settle(filler("alice", 140*mib))
			if s.oneEnds("of scratch files", serving, dozing) != dozing {
				t.Fatal("the app that serves was stopped")
			}
			s.wentOn(serving)
		})
	}
}
