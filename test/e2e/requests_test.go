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
