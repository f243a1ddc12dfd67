//go:build upgrade

package e2e_test

// Archives and instances that the programs of earlier releases have written.

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// fromEachReleaseWithArchives runs a test on three sites that begin with each program that has archives and instances.
func fromEachReleaseWithArchives(t *testing.T, test func(*testing.T, mixedCluster)) {
	t.Parallel()
	for _, program := range []string{programAt("60fc4d91"), programAt("d08790f1"), previousProgram()} {
		t.Run(filepath.Base(program), func(t *testing.T) {
			test(t, upOn(t, program, 4*time.Millisecond, opsEurope...))
		})
	}
}

// diary is the notes that a service has taken, and a moment after each.
type diary struct {
	*rig.Service
	notes, moments []string
}

func (d *diary) write(note string) {
	awaitArchived(d.Service)
	opsNote(d.Service, "paris-1", note)
	d.notes, d.moments = append(d.notes, note), append(d.moments, thisMoment())
	awaitArchived(d.Service)
}

// expectRestored restores each moment but the last in a cluster. The copy must have the notes of that time, and know
// the keys of those that it has and of those that it has undone.
func (d *diary) expectRestored(c *rig.Cluster, flags ...string) {
	for i, moment := range d.moments[:len(d.moments)-1] {
		past := &rig.Service{Cluster: c, Name: fmt.Sprint(d.Name, "-", i)}
		c.Run(append([]string{"restore", d.Name, "--at", moment, "--name", past.Name, "--live"}, flags...)...)
		opsNote(past, "paris-1", d.notes[i])
		past.Expect("409 rolled-back", "paris-1", "POST /notes", d.notes[i+1], "Idempotency-Key", d.notes[i+1])
		expectNotes(past, d.notes[:i+1]...)
		c.Run("delete", past.Name)
	}
}

func TestAnArchiveFromBeforeAnUpgradeIsRestoredThereAndInANewCluster(t *testing.T) {
	fromEachReleaseWithArchives(t, func(t *testing.T, c mixedCluster) {
		ctx, d := t.Context(), diary{Service: c.Deploy(opsSpec(nil), "--primary", "london")}
		d.write("first")
		c.Deploy(opsSpec(nil).WithEnv("LATER", "1"))
		d.write("deployed")
		primary, _, _ := opsRoles(d.Service)
		c.Must(c.Kill(ctx, primary))
		d.write("killed")
		c.Must(c.Start(ctx, primary))
		d.AwaitRedundant()
		d.write("last")
		gone := diary{Service: c.Deploy(opsSpec(rig.Spec{"name": "gone"}))}
		gone.write("kept")
		gone.write("undone")
		c.Run("delete", gone.Name)

		// The new program has never touched this copy of the store.
		key, store := filepath.Join(t.TempDir(), "key"), t.TempDir()
		c.Must(os.WriteFile(key, c.Run("archive", "key"), 0o600))
		for _, node := range c.Nodes() {
			c.Must(c.Stop(ctx, node.Name))
		}
		c.Must(os.CopyFS(store, os.DirFS(archiveDir(c.Cluster))))
		other := rig.Up(t, threeSites())
		other.Run("archive", "check", d.Name, "--key", key, "--from", store)
		d.expectRestored(other, "--key", key, "--from", store)
		gone.expectRestored(other, "--key", key, "--from", store)
		other.Run("restore", d.Name, "--at", "now", "--key", key, "--from", store)
		expectNotes(&rig.Service{Cluster: other, Name: d.Name}, d.notes...)

		c.stopAllAndUpgrade()
		d.write("upgraded")
		c.finishUpgrade()
		d.write("finished")
		d.expectRestored(c.Cluster)
		gone.expectRestored(c.Cluster)
	})
}

// Each program goes on with what the other has stored.
func TestAnArchiveHasNoGapThroughAnUpgradeNodeByNode(t *testing.T) {
	c := mixedUp(t)
	d := diary{Service: c.Deploy(opsSpec(nil), "--primary", "london")}
	d.write("old")
	c.restartWith(newProgram(), "paris-1")
	c.Run("move", d.Name, "--primary", "paris")
	d.write("new")
	c.Run("move", d.Name, "--primary", "london")
	d.write("back")
	c.install(previousProgram())
	c.At("london-1").Run("archive", "check", d.Name)
	c.restartWith(newProgram(), "london-1", "rome-1")
	d.write("upgraded")
	c.finishUpgrade()
	d.write("finished")
	c.Run("archive", "check", d.Name)
	d.expectRestored(c.Cluster)
}

// guestbook is what each instance of a service has been sent.
type guestbook struct {
	*rig.Service
	notes map[string][]string
}

// sign makes a new instance through a node, and writes to all.
func (g guestbook) sign(node, note string) {
	g.notes[note] = nil
	for key, notes := range g.notes {
		opsNote(atKey(g.Service, key), node, note)
		g.notes[key] = append(notes, note)
	}
}

// expectWhole also retries each instance's first write.
func (g guestbook) expectWhole() {
	for key, notes := range g.notes {
		opsNote(atKey(g.Service, key), "rome-1", notes[0])
		expectNotes(atKey(g.Service, key), notes...)
	}
}

func TestInstancesOutliveAnUpgradeByAFullStop(t *testing.T) {
	fromEachReleaseWithArchives(t, func(t *testing.T, c mixedCluster) {
		g := guestbook{withInstances(c.Cluster, nil), map[string][]string{}}
		g.sign("london-1", "ada")
		awaitArchived(instance(g.Service, "ada"))
		then := thisMoment()
		g.sign("rome-1", "bob")
		awaitArchived(instance(g.Service, "ada"))
		c.stopAllAndUpgrade()
		g.sign("paris-1", "upgraded")
		c.finishUpgrade()
		c.Deploy(instancesSpec(nil).WithEnv("LATER", "1"))
		g.sign("london-1", "finished")
		g.expectWhole()
		c.Run("restore", instance(g.Service, "ada").Name, "--at", then, "--yes")
		g.notes["ada"] = []string{"ada"}
		g.expectWhole()
	})
}

// Gateways of each program make instances, with a directory whose primary runs each.
func TestInstancesAreMadeThroughAnUpgradeNodeByNode(t *testing.T) {
	c := mixedUp(t)
	g := guestbook{withInstances(c.Cluster, nil), map[string][]string{}}
	g.sign("rome-1", "old")
	c.restartWith(newProgram(), "paris-1")
	for _, directory := range []string{"london", "paris"} {
		c.Run("move", g.Name, "--primary", directory)
		for _, gateway := range []string{"paris-1", "rome-1"} {
			g.sign(gateway, directory+"-"+gateway)
		}
	}
	c.restartWith(previousProgram(), "paris-1")
	g.expectWhole()
	c.restartWith(newProgram(), "london-1", "paris-1", "rome-1")
	c.finishUpgrade()
	g.sign("london-1", "finished")
	g.expectWhole()
}
