package e2e_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/requestlog"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/rig"
)

func TestTheRecordSaysWhyARequestWasSlowAndOutlivesItsNode(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(150*time.Millisecond, "a", "b", "c"))
	alice, mallory := c.Tenant("alice"), c.Tenant("mallory")
	service := alice.Deploy(rig.Quaystall(), "--primary", "a")

	ctx, stop := context.WithCancel(t.Context())
	follower := alice.Command(ctx, "requests", "quaystall", "--json", "--follow", "--failed")
	followed := bufio.NewReader(testkit.Must(follower.StdoutPipe()))
	c.Must(follower.Start())
	defer func() { stop(); _ = follower.Wait() }()

	const secret = "s3cr3t-7Qx9"
	service.Send("c-1", "POST /stalls/2/bookings?coupon="+secret, secret,
		"Authorization", secret, "Idempotency-Key", secret)
	service.Expect("400 forged-token", "b-1", "GET /stalls/"+secret, "", "Driftwell-Session", secret)
	var failure requestlog.Entry
	c.Must(json.Unmarshal(testkit.Must(followed.ReadBytes('\n')), &failure))
	if failure.Error != "forged-token" || failure.Site != "b" || failure.Route != "GET /stalls/*" {
		t.Errorf("the follower was told %+v", failure)
	}

	c.Must(c.Stop(t.Context(), "c-1"))
	dir := testkit.Must(c.Status(t.Context())).Node("c-1").Dir
	saved := testkit.Must(filepath.Glob(filepath.Join(dir, "requests", "*")))
	for _, path := range saved {
		if text := testkit.Must(os.ReadFile(path)); strings.Contains(string(text), secret) {
			t.Errorf("%s holds %s", path, text)
		}
	}
	c.Must(c.Start(t.Context(), "c-1"))
	var found []requestlog.Entry
	c.Eventually("the write is on record", func() error {
		err := alice.TryJSON(&found, "requests", "quaystall", "--slow", "--since", "1d")
		if err == nil && len(found) != 2 {
			err = fmt.Errorf("there are only %+v", found)
		}
		return err
	})
	write := found[0]
	isExplained := write.WhyFar == "write" && write.ServedBy == "a" && write.Stages.Forwarding > 0
	if write.Route != "POST /stalls/*/bookings?coupon" || !isExplained {
		t.Errorf("%d files gave the write as %+v", len(saved), write)
	}
	table := string(alice.Run("requests", "quaystall"))
	if !strings.Contains(table, "served at a (write)") {
		t.Errorf("the table is:\n%s", table)
	}
	if out, err := mallory.Try("requests", "quaystall"); err == nil {
		t.Errorf("another tenant is shown:\n%s", out)
	}

	alice.Run("move", "quaystall", "--primary", "b")
	var history admin.History
	c.Must(json.Unmarshal(c.Admin("a-1", "/v1/services/quaystall/history?since=2020-01-01T00:00:00Z"), &history))
	var marks []string
	for _, mark := range history.Marks {
		marks = append(marks, mark.Kind)
	}
	if len(marks) == 0 || marks[0] != "deploy" || !slices.Contains(marks, "move") || len(history.Periods) == 0 {
		t.Errorf("the history is %+v", history)
	}
}

func TestANodeThatMissesADeletionErasesItsRecordThoughTheNameIsUsedAgain(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(2*time.Millisecond, "a", "b", "c", "d"))
	spec := rig.Quaystall().With(rig.Spec{"sites": []string{"a", "b", "c"}})
	service := c.Deploy(spec, "--primary", "a")
	dir := testkit.Must(c.Status(t.Context())).Node("d-1").Dir
	files := func() []string { return testkit.Must(filepath.Glob(filepath.Join(dir, "requests", "*"))) }
	failures := func() (found []requestlog.Entry) {
		c.Must(c.TryJSON(&found, "requests", service.Name, "--failed", "--since", "1d"))
		return slices.DeleteFunc(found, func(e requestlog.Entry) bool { return e.Error != "forged-token" })
	}
	fail := func() {
		c.Eventually("a failure at d-1", func() error {
			if a := service.Send("d-1", "GET /stalls/1", "", "Driftwell-Session", "forged"); a.Status != 400 {
				return fmt.Errorf("it got %+v", a)
			}
			return nil
		})
	}
	fail()
	c.Must(c.Stop(t.Context(), "d-1"))
	old := files()
	if len(old) == 0 {
		t.Fatal("the stop saved no record")
	}

	c.Run("delete", service.Name, "--yes")
	service = c.Deploy(spec, "--primary", "a")
	c.Must(c.Start(t.Context(), "d-1"))
	c.Eventually("the old record to be erased", func() error {
		if left := files(); slices.ContainsFunc(left, func(path string) bool { return slices.Contains(old, path) }) {
			return fmt.Errorf("there are still %v", left)
		}
		return nil
	})
	fail()
	c.Eventually("only the new service's failure on record", func() error {
		if found := failures(); len(found) != 1 {
			return fmt.Errorf("there are %+v", found)
		}
		return nil
	})
}

func TestAnInstancesRequestsAreInItsServicesRecord(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := withInstances(c, nil)
	c.Eventually("a request of the instance's on record", func() error {
		opsNote(atKey(s, "k"), "paris-1", "a note")
		var found []requestlog.Entry
		c.Must(c.TryJSON(&found, "requests", s.Name))
		if !slices.ContainsFunc(found, func(e requestlog.Entry) bool { return e.Service == s.Name+"/k" }) {
			return fmt.Errorf("there are only %+v", found)
		}
		return nil
	})
}
