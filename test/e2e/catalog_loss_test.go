package e2e_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/rig"
)

// opsWithCatalogDown stops the catalog, gives change the directory of each member, and starts them again.
func opsWithCatalogDown(c *rig.Cluster, change func(dir string) error) {
	ctx := c.T.Context()
	c.Must(c.Kill(ctx, devcluster.Catalog))
	machines, err := c.Status(ctx)
	c.Must(err)
	for _, member := range machines.Catalog {
		c.Must(change(member.Dir))
	}
	c.Must(c.Start(ctx, devcluster.Catalog))
}

// awaitSealed waits until the catalog is sealed, and has heard from all nodes but one.
func awaitSealed(c *rig.Cluster, awaited string) {
	c.T.Helper()
	c.Eventually("the catalog to wait for "+awaited, func() error {
		if _, err := c.Try("status", "no-such-service"); err == nil || !strings.Contains(err.Error(), "["+awaited+"]") {
			return fmt.Errorf("an unknown name gives %w", err)
		}
		return nil
	})
}

// opsReplaceDisk gives a node an empty disk, and waits until it knows of the service again.
func opsReplaceDisk(s *rig.Service, node string) {
	c := s.Cluster
	c.Must(c.Wipe(c.T.Context(), node))
	c.Must(c.Start(c.T.Context(), node))
	opsNotes(s, node)
}

// The catalog is rebuilt while the only node that knows a service is off. An operator
// unseals it all the same, and the name is deployed again.
func TestANameThatIsDeployedTwiceWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	for chosen, other := range map[string]string{"london-1": "paris-1", "paris-1": "london-1"} {
		t.Run(chosen, func(t *testing.T) {
			t.Parallel()
			c, ctx := opsUp(t), t.Context()
			at := func(site string) rig.Spec { return opsSpec(rig.Spec{"f": 0, "sites": []string{site}}) }
			s := c.Deploy(at("london"))
			opsNote(s, "london-1", "london-1")
			c.Must(c.PowerOff(ctx, "london-1"))
			c.Must(c.Wipe(ctx, "paris-1"))
			c.Must(c.Wipe(ctx, "rome-1"))
			opsWithCatalogDown(c, os.RemoveAll)
			c.Must(c.Start(ctx, "paris-1"))
			c.Must(c.Start(ctx, "rome-1"))
			expectFailure(c.At("paris-1"), deployArgs(c, at("paris")), "sealed", "driftwell catalog unseal")
			s.Expect("503 unavailable", "paris-1", "GET /notes", "")
			c.At("paris-1").Run("catalog", "unseal", "--yes")
			c.Eventually("a deploy", func() error { _, err := c.At("paris-1").Try(deployArgs(c, at("paris"))...); return err })
			opsNote(s, "paris-1", "paris-1")

			c.Must(c.Start(ctx, "london-1"))
			for _, node := range c.Nodes() {
				opsAwait(s, "503 unavailable", node.Name, "GET /notes", "")
			}
			s.Await("the reason", func(reported status.Service) bool { return strings.Contains(reported.Problem, "--from") })
			expectFailure(c, []string{"delete", s.Name, "--yes"}, "--from")
			c.Eventually("both copies to be offered", func() error {
				if _, err := c.Try("recover", s.Name, "--yes"); err == nil {
					t.Fatal("a service was chosen without --from")
				} else if !strings.Contains(err.Error(), "london-1 (") || !strings.Contains(err.Error(), "paris-1 (") {
					return err
				}
				return nil
			})
			c.Run("recover", s.Name, "--from", chosen, "--yes")
			for _, node := range c.Nodes() {
				if notes := opsNotes(s, node.Name); !slices.Equal(notes, []string{chosen}) {
					t.Errorf("%s shows %q", node.Name, notes)
				}
			}
			awaitSetAside(s, other)
		})
	}
}

// One node loses power during a first deploy, and so remembers the service as `creating`. It returns to a rebuilt catalog before the service's
// leader has written the record back, takes the deploy for one that was never finished, and writes a tombstone on which all members erase their copies.
func TestAnOldMirrorCannotAbandonAServiceThatHasServed(t *testing.T) {
	t.Parallel()
	for name, rebuilt := range map[string]bool{"control": false, "rebuilt": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			asia := []string{"tokyo", "seoul", "osaka"}
			c := opsUp(t, slices.Concat(asia, []string{"oslo"})...)
			s := &rig.Service{Cluster: c, Name: "notes", Spec: opsSpec(rig.Spec{"sites": asia, "health": "/notes"}).WithEnv("WARMUP", "3s")}
			args, deployed := deployArgs(c, s.Spec, "--primary", "tokyo"), make(chan error, 1)
			go func() { _, err := c.Try(args...); deployed <- err }()
			c.Eventually("oslo to hear of the deploy", func() error {
				if listed := string(c.At("oslo-1").Run("list")); !strings.Contains(listed, "creating") {
					return errors.New(listed)
				}
				return nil
			})
			time.Sleep(time.Second)
			c.Must(c.PowerOff(t.Context(), "oslo-1"))
			c.Must(<-deployed)
			opsNote(s, "tokyo-1", "acknowledged")

			for _, site := range asia {
				for _, other := range slices.Concat(opsEurope, []string{"oslo"}) {
					c.Must(c.Cut(t.Context(), site, other, false))
				}
			}
			if rebuilt {
				opsWithCatalogDown(c, os.RemoveAll)
			}
			c.Must(c.Start(t.Context(), "oslo-1"))
			time.Sleep(25 * time.Second)
			c.Must(c.Heal(t.Context()))
			time.Sleep(10 * time.Second)
			if a := s.Send("tokyo-1", "GET /notes", ""); !strings.Contains(a.Body, "acknowledged") {
				var left []string
				for _, node := range c.Nodes() {
					for _, dir := range []string{"services", "set-aside", "spares"} {
						found, _ := filepath.Glob(filepath.Join(node.Dir, dir, "*"))
						left = append(left, found...)
					}
				}
				t.Errorf("nobody deleted the service, and it answers %s. Its copies are now %v.\n%s", a.Outcome(), left, c.Run("events", s.Name, "--limit", "3"))
			}
		})
	}
}

// A site is off when another member of the catalog loses its disk. That leaves no quorum, so the
// operator rebuilds the catalog at the members that can be reached. Then the site has power again.
func TestAMemberThatMissedTheCatalogsRebuildMisleadsNoNode(t *testing.T) {
	t.Parallel()
	for name, keepsData := range map[string]bool{"emptied": false, "as-it-was": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "paris", "rome", "oslo"))
			named := func(name string) rig.Spec { return rig.Quaystall().With(rig.Spec{"name": name, "readers": "none"}) }
			for i := range 8 { // a history that is longer than the new catalog's
				c.Deploy(named(fmt.Sprint("old", i)), "--primary", "london")
				c.Run("delete", fmt.Sprint("old", i), "--yes")
			}

			empty := func(member string) {
				status, err := c.Status(t.Context())
				c.Must(err)
				for _, machine := range status.Catalog {
					if machine.Name == member {
						c.Must(os.RemoveAll(filepath.Join(machine.Dir, "member")))
					}
				}
			}
			c.Must(c.Kill(t.Context(), "rome-1"))
			c.Must(c.Kill(t.Context(), "catalog"))
			emptied := []string{"catalog-1", "catalog-2"}
			for _, member := range emptied {
				empty(member)
			}
			for _, member := range emptied {
				c.Must(c.Start(t.Context(), member))
			}
			awaitSealed(c.At("london-1"), "rome-1")
			c.At("london-1").Run("catalog", "unseal", "--yes")
			shop := c.At("london-1").Deploy(named("shop"), "--primary", "london")
			shop.Expect("201", "london-1", "POST /stalls/1/bookings", `{"customer":"Saved"}`)

			if !keepsData {
				empty("catalog-3")
			}
			_ = c.Start(t.Context(), "catalog-3") // it may refuse to start
			time.Sleep(10 * time.Second)
			c.Must(c.Start(t.Context(), "rome-1"))
			var answer rig.Answer
			for began := time.Now(); answer.Status != 200 && time.Since(began) < 20*time.Second; time.Sleep(200 * time.Millisecond) {
				answer = shop.Send("rome-1", "GET /bookings", "")
			}
			if answer.Status != 200 {
				t.Errorf("the service is unknown at the site that returned: %s", answer.Outcome())
			}
			// This is a new release of the same service, whichever node takes the command.
			out, err := c.At("rome-1").Try("deploy", c.WriteSpec(named("shop").WithEnv("RELEASE", "2")))
			t.Log(string(out), err)
			time.Sleep(5 * time.Second)
			for _, node := range c.Nodes() {
				if answer := shop.Send(node.Name, "GET /bookings", ""); !strings.Contains(answer.Body, "Saved") {
					t.Errorf("%s answers without the saved write: %s: %s", node.Name, answer.Outcome(), answer.Body)
				}
			}
			status, err := c.Status(t.Context())
			c.Must(err)
			for _, member := range status.Catalog {
				t.Log(member.Name, "is up:", member.Up)
			}
		})
	}
}

// The nodes remember the revocation, and none of them tells the catalog.
func TestARevokedTokenStaysRevokedAfterTheCatalogIsRestored(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	acme := c.Tenant("acme")
	s := acme.Deploy(opsSpec(nil), "--primary", "london")
	opsWithCatalogDown(c, func(dir string) error { return exec.Command("cp", "-a", dir, dir+".saved").Run() })
	var tokens []struct{ ID string }
	c.Must(c.TryJSON(&tokens, "token", "list", "acme"))
	c.Run("token", "revoke", "acme", tokens[0].ID)
	opsWithCatalogDown(c, func(dir string) error {
		return errors.Join(os.RemoveAll(dir), os.Rename(dir+".saved", dir))
	})
	s.Cluster = c
	opsReplaceDisk(s, "rome-1")
	// While the catalog is sealed, a node does not say why it refuses a token.
	c.Eventually("the refusal to give its reason", func() error {
		_, err := acme.At("london-1").Try("status", s.Name)
		if err == nil {
			t.Fatal("a revoked token has read the status")
		} else if strings.Contains(err.Error(), "revoked") {
			return nil
		}
		return err
	})
	if _, err := acme.At("rome-1").Try("delete", s.Name, "--yes"); err == nil {
		t.Error("a revoked token has deleted the service")
	}
}

// These are the steps under "Rebuilding the catalog" in docs/disasters.md, and what it says follows them.
func TestTheCatalogIsRebuiltAsTheGuideSays(t *testing.T) {
	t.Parallel()
	c, ctx := opsUp(t, "oslo"), t.Context()
	s := c.Deploy(opsSpec(rig.Spec{"sites": opsEurope}), "--primary", "london")
	c.Run("node", "drain", "oslo-1")
	var notes []string
	expectService := func(note, at string) {
		t.Helper()
		opsNote(s, at, note)
		if notes = append(notes, note); !slices.Equal(opsNotes(s, at), notes) {
			t.Fatalf("%s shows %q, want %q", at, opsNotes(s, at), notes)
		}
	}
	expectService("before", "rome-1")

	c.Must(c.Stop(ctx, devcluster.Catalog))
	machines, err := c.Status(ctx)
	c.Must(err)
	for _, member := range machines.Catalog {
		c.Must(os.RemoveAll(member.Dir))
	}
	expectService("meanwhile", "paris-1")
	c.Must(c.PowerOff(ctx, "london-1"))
	c.Must(c.Start(ctx, devcluster.Catalog))

	awaitSealed(c, "london-1")
	if events := string(c.Run("events")); !strings.Contains(events, "catalog-sealed") {
		t.Errorf("no event says why:\n%s", events)
	}
	opsReplaceDisk(s, "oslo-1") // which then knows only what has been merged
	expectService("sealed", "oslo-1")
	other := &rig.Service{Cluster: c, Name: "other"}
	other.Expect("503 unavailable", "oslo-1", "GET /", "")
	otherSpec := opsSpec(rig.Spec{"name": other.Name, "f": 0})
	expectFailure(c, deployArgs(c, otherSpec), "sealed", "london-1", "node revoke")
	s.Await("a warning", func(reported status.Service) bool {
		return strings.Contains(fmt.Sprint(reported.Warnings), "sealed until these nodes have told it what they know")
	})

	c.Must(c.Start(ctx, "london-1"))
	opsAwait(other, "404 unknown-service", "oslo-1", "GET /", "")
	c.Deploy(otherSpec)
	expectService("afterwards", "oslo-1")
	c.Eventually("the nodes and the drain to be written back", func() error {
		var nodes []struct {
			Name     string
			Draining bool
		}
		if err := c.At("oslo-1").TryJSON(&nodes, "nodes"); err != nil || fmt.Sprint(nodes) != "[{london-1 false} {oslo-1 true} {paris-1 false} {rome-1 false}]" {
			return errors.Join(fmt.Errorf("the nodes are %v", nodes), err)
		}
		return nil
	})
}

// These are the steps under "Restoring the catalog" in docs/disasters.md. Only rome knows of the later service.
func TestTheCatalogIsRestoredAsTheGuideSays(t *testing.T) {
	t.Parallel()
	c, ctx := opsUp(t), t.Context()
	at := func(name, site string) rig.Spec {
		return opsSpec(rig.Spec{"name": name, "f": 0, "sites": []string{site}})
	}
	earlier := c.Deploy(at("earlier", "london"))
	saveCatalog(c)
	later := c.Deploy(at("later", "rome"))
	opsNote(later, "rome-1", "saved")
	faults.Together(c, c.PowerOff, "rome-1", devcluster.Catalog)
	faults.Together(c, c.Wipe, "london-1", "paris-1")
	restoreCatalog(c)
	for _, member := range testkit.Must(c.Status(ctx)).Catalog {
		c.Must(os.WriteFile(filepath.Join(member.Dir, "restored"), nil, 0o600))
	}
	faults.Together(c, c.Start, devcluster.Catalog, "london-1", "paris-1")

	awaitSealed(c, "rome-1")
	later.Expect("503 unavailable", "paris-1", "GET /notes", "")
	expectFailure(c, []string{"delete", earlier.Name, "--yes", "--force"}, "sealed", "rome-1")
	c.Must(c.Start(ctx, "rome-1"))
	if notes := opsNotes(later, "paris-1"); !slices.Equal(notes, []string{"saved"}) {
		t.Errorf("the later service shows %q", notes)
	}
	c.Run("delete", earlier.Name, "--yes", "--force")
}

// This is the procedure in docs/disasters.md. A tenant has no leader to publish its record.
func TestTenantsOutliveARebuiltCatalog(t *testing.T) {
	t.Parallel()
	for name, rebuilt := range map[string]bool{"control": false, "rebuilt": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := opsUp(t)
			acme := c.Tenant("acme")
			s := acme.Deploy(opsSpec(nil), "--primary", "london")
			if rebuilt {
				opsWithCatalogDown(c, os.RemoveAll)
			}
			opsReplaceDisk(s, "rome-1")
			acme.At("london-1").Run("status", s.Name)
			if _, err := acme.At("rome-1").Try("status", s.Name); err != nil {
				t.Error(err)
			}
		})
	}
}
