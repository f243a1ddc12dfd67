package e2e_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/control/purge"
)

func TestAServiceWithInstancesIsDeletedAndDeployedAgainWhileASiteIsCutOff(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "oslo")
	s := withInstances(c, nil)
	ada, bob := atKey(s, "ada"), atKey(s, "bob")
	opsNote(ada, "oslo-1", "old")
	opsNote(bob, "oslo-1", "old")
	opsCutOff(ada, "oslo")
	c.Run("delete", "notes")
	refused(c, "is serving, but these nodes have not heard", "deploy", c.WriteSpec(s.Spec), "--primary", "london")
	opsNote(ada, "paris-1", "new")
	if answer := ada.Send("oslo-1", "POST /notes", "lost"); answer.Outcome() == "200" {
		t.Error("an instance of the deleted service has taken a write")
	}

	c.Must(c.Heal(t.Context()))
	if got := opsNotes(ada, "oslo-1"); !slices.Equal(got, []string{"new"}) {
		t.Errorf("the site that was cut off shows %v", got)
	}
	opsAwait(bob, "404 unknown-instance", "oslo-1", "GET /notes", "")
	c.Eventually("the old instances to be listed", func() error {
		var left purge.Report
		err := c.TryJSON(&left, "purge")
		for _, name := range []string{"notes/ada", "notes/bob"} {
			if !slices.ContainsFunc(left.Items, func(item purge.Item) bool { return item.Name == name }) {
				err = errors.Join(err, fmt.Errorf("%s is not in %+v", name, left))
			}
		}
		return err
	})
	c.Run("purge", "notes", "--yes")
	expectNotes(ada, "new")
}
