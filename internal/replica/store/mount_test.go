package store

import (
	"testing"

	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/standby"
	"github.com/driftwell/driftwell/internal/spec"
)

func TestOnlyAServiceWithReadersHasDisposableFilesLeftOutOfCuts(t *testing.T) {
	s := &Store{cfg: Config{Sandbox: new(sandbox.Sandbox)}, Standby: new(standby.Keeper)}
	for readers, want := range map[spec.Readers]bool{
		spec.ReadersNone: true, spec.ReadersAuto: true, spec.ReadersLive: false,
	} {
		options := s.mountOptions(spec.Spec{Readers: readers, Disposable: []string{"db"}})
		if options.FlushesDisposable != want {
			t.Errorf("with `readers: %s`, every cut flushes them: %v", readers, options.FlushesDisposable)
		}
	}
}
