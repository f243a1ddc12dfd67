//go:build upgrade

package e2e_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// fromEachRelease runs a test on three sites, and any further ones, that begin with each old program.
func fromEachRelease(t *testing.T, test func(*testing.T, mixedCluster), moreSites ...string) {
	t.Parallel()
	for _, program := range strings.Fields(*oldPrograms) {
		t.Run(filepath.Base(program), func(t *testing.T) {
			test(t, upOn(t, program, 4*time.Millisecond, slices.Concat(opsEurope, moreSites)...))
		})
	}
}

// stopAllAndUpgrade follows docs/upgrading.md. No old node runs beside a new one, so only their data is at stake.
func (c mixedCluster) stopAllAndUpgrade() {
	ctx := c.T.Context()
	for _, node := range c.Nodes() {
		c.Must(c.Stop(ctx, node.Name))
	}
	c.Must(c.Stop(ctx, devcluster.Catalog))
	c.install(newProgram())
	c.Must(c.Heal(ctx))
	c.Must(c.Start(ctx, devcluster.Catalog))
	for _, node := range c.Nodes() {
		c.Must(c.Start(ctx, node.Name))
	}
	c.Run("nodes", "--wait")
}

func TestAnUpgradeByAFullStopLosesNothing(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, c mixedCluster) {
		hadReadersByDefault := c.runsUnnumbered()
		byDefault := rig.Quaystall().With(rig.Spec{"name": "defaults", "consistency": "session"})
		delete(byDefault, "readers")
		services := []*rig.Service{
			c.Deploy(byDefault, "--primary", "london"),
			c.Deploy(rig.Quaystall().With(rig.Spec{"name": "alone", "f": 0}), "--primary", "paris"),
		}
		var runs []*rig.Load
		for _, s := range services {
			runs = append(runs, s.Load(load.Config{Rate: 50}))
		}
		for _, step := range []func(){c.stopAllAndUpgrade, c.finishUpgrade} {
			for _, clients := range runs {
				clients.Writes(50)
			}
			step()
		}
		c.Run("move", "defaults", "--primary", "rome")
		for i, clients := range runs {
			clients.Writes(50)
			t.Log(clients.Check(check.Options{}).Summary)
			services[i].Verify()
		}
		report := string(c.Run("status", "defaults"))
		if strings.Contains(report, release.ReadersNotice) != hadReadersByDefault {
			t.Errorf("the status must say that readers have to be asked for if and only if they were the default (%v):\n%s",
				hadReadersByDefault, report)
		}
	})
}

// The state is past its quota and has many long paths, so some programs could not restore the backups that they made.
func TestStateKeysAndBackupsFromBeforeAnUpgradeAreWhole(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, c mixedCluster) {
		s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"resources": rig.Spec{"disk": "64MiB"}}), "--primary", "london")
		file := filepath.Join(t.TempDir(), "backup")
		token := s.Expect("200", "london-1", "PUT /files/note", "saved", "Idempotency-Key", "note").
			Header.Get("Driftwell-Session")
		s.Expect("200", "london-1", "POST /spread", "")
		s.Expect("200", "london-1", "POST /report?mib=400", "")
		c.Run("backup", s.Name, file)
		expectWhole := func(when string) {
			if body := s.Expect("200", "paris-1", "GET /files/note", "", "Driftwell-Session", token).Body; body != "saved" {
				t.Errorf("%s, the note reads %q", when, body)
			}
			retry := s.Expect("200", "paris-1", "PUT /files/note", "saved", "Idempotency-Key", "note")
			if retry.Header.Get("Idempotent-Replayed") != "true" {
				t.Errorf("%s, a retry ran again", when)
			}
		}
		c.stopAllAndUpgrade()
		expectWhole("after the upgrade")
		c.finishUpgrade()
		s.Verify()
		c.Run("restore", file, "--check")
		c.Run("delete", s.Name, "--yes")
		c.Run("restore", file)
		expectWhole("after the restore")
	})
}

func TestTenantsReleasesAndQueuedWritesOutliveAnUpgradeByAFullStop(t *testing.T) {
	asia := []string{"tokyo", "seoul"}
	fromEachRelease(t, func(t *testing.T, c mixedCluster) {
		hasQueues, spec := !c.runsUnnumbered(), opsSpec(nil)
		if hasQueues {
			spec = opsSpec(opsQueued)
		}
		alice, s := c.Tenant("alice"), c.Deploy(spec, "--primary", "london")
		withStdin(c.Cluster, "secret", "secrets", "set", s.Name, "PASSWORD")
		c.Deploy(spec.WithEnv("LATER", "1"))
		opsNote(s, "paris-1", "direct")
		sent := []string{"direct"}
		if hasQueues {
			opsCutOff(s, asia...)
			opsAwait(s, "202", "tokyo-1", "POST /queued", "queued", "Idempotency-Key", "queued")
			sent = append(sent, "queued")
		}

		c.stopAllAndUpgrade()
		if ended := opsAwaitSettledQueue(s).Ended; len(ended) > 0 {
			t.Errorf("these writes have ended: %+v", ended)
		}
		c.finishUpgrade()
		alice.Run("list")
		c.Run("rollback", s.Name)
		if secrets := string(c.Run("secrets", "list", s.Name)); !strings.Contains(secrets, "PASSWORD") {
			t.Errorf("the secrets are %q", secrets)
		}
		if notes := opsNotes(s, "london-1"); !slices.Equal(notes, sent) {
			t.Errorf("the app has %v, and was sent %v", notes, sent)
		}
	}, asia...)
}

// The oldest backups lack the key that signed them, and another cluster has none.
func TestTokensOutliveARestoreOfABackupFromBeforeAnUpgrade(t *testing.T) {
	fromEachRelease(t, func(t *testing.T, c mixedCluster) {
		s, file := c.Deploy(kioskSpec("kiosk"), "--primary", "london"), filepath.Join(t.TempDir(), "backup")
		token := s.Expect("200", "london-1", "PUT /files/note", "saved").Header.Get("Driftwell-Session")
		c.Run("backup", s.Name, file)
		other := rig.Up(t, threeSites())
		other.Run("restore", file)
		restored := *s
		restored.Cluster = other
		restored.Expect("200", "paris-1", "GET /files/note", "", "Driftwell-Session", token)
		restored.Expect("400 forged-token", "paris-1", "GET /files/note", "", "Driftwell-Session", "damaged")
	})
}

// The operator upgrades one node, and is told to stop all. Until then the others go on.
func TestANodeThatIsTooOldForAnUpgradeNodeByNodeIsRefused(t *testing.T) {
	t.Parallel()
	for _, program := range []string{
		programAt("5eba9b2"), programAt("eb61d048"), programAt("60fc4d91"), programAt("d08790f1"),
	} {
		t.Run(filepath.Base(program), func(t *testing.T) {
			c := upOn(t, program, 4*time.Millisecond, "london", "paris", "rome")
			s := c.Deploy(kioskSpec("kiosk"), "--primary", "paris")
			c.install(newProgram())
			c.Must(c.Stop(t.Context(), "london-1"))
			c.Must(c.Start(t.Context(), "london-1"))
			testkit.Polling{Every: time.Second, For: rig.Patience}.Await(t, "the node says what to do", func() bool {
				report, _ := c.At("london-1").Try("nodes", "--json")
				return strings.Contains(string(report), "stop all nodes")
			})
			expectFailure(c.At("london-1"), []string{"upgrade", "finish"}, "paris-1, rome-1")

			c.install(program) // An old node compares its version with the catalog's as it starts.
			c.Must(c.Stop(t.Context(), "rome-1"))
			c.Must(c.Start(t.Context(), "rome-1"))
			alone := kioskSpec("alone").With(rig.Spec{"f": 0})
			mixedCluster{c.At("rome-1"), c.installed}.Deploy(alone, "--primary", "rome")
			c.stopAllAndUpgrade()
			c.finishUpgrade()
			opsAwait(s, "200", "london-1", "PUT /files/note", "saved")
		})
	}
}
