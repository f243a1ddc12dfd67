package e2e_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/packaging"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	metricName = regexp.MustCompile(`driftwell_\w+`)
	// labelUses finds those in selectors, in groupings and in templates.
	labelUses = regexp.MustCompile(`(\w+)(?:=~|!=|=)"|by \(([^)]*)\)|\$labels\.(\w+)`)
)

// expectExported checks that an alert's metrics are among the series, with the labels that it uses.
func expectExported(t *testing.T, alert, text string, series []string) {
	for _, name := range metricName.FindAllString(text, -1) {
		at := slices.IndexFunc(series, func(s string) bool { return s == name || strings.HasPrefix(s, name+"{") })
		if at < 0 {
			t.Errorf("%s: no node exports %s", alert, name)
			continue
		}
		for _, use := range labelUses.FindAllStringSubmatch(text, -1) {
			for label := range strings.SplitSeq(strings.Join(use[1:], ""), ", ") {
				if label != "instance" && !regexp.MustCompile(`[{,]`+label+`="`).MatchString(series[at]) { // Prometheus adds that one
					t.Errorf("%s: %s has no label %s", alert, series[at], label)
				}
			}
		}
	}
}

func TestWhatTheAlertsWatchIsExported(t *testing.T) {
	t.Parallel()
	c := rig.UpWith(t, devcluster.Options{
		Topology: rig.Sites(10*time.Millisecond, "london", "paris", "dublin"), Extra: devcluster.Extra{Flags: []string{"--log-format", "json"}},
	})
	service := c.Deploy(rig.Quaystall(), "--primary", "london")
	service.Expect("201", "london-1", "POST /stalls/1/bookings", aBooking)
	// A queue has metrics only while it holds something, and a write that reuses a key is kept.
	queued := c.Deploy(rig.Hostile("journal").With(rig.Spec{"writes": []rig.Spec{{"match": alwaysQueued, "consistency": "eventual", "queue": "always"}}}))
	awaitOutcome(queued, "201", "london-1", fallbackQueued, aBooking, "Idempotency-Key", "reused")
	awaitOutcome(queued, "202", "london-1", alwaysQueued, aBooking, "Idempotency-Key", "reused")
	series := slices.Collect(maps.Keys(c.Metrics("london-1")))

	var file struct {
		Groups []struct {
			Rules []struct {
				Alert, Expr string
				Annotations struct{ Summary string }
			}
		}
	}
	text, err := packaging.Files.ReadFile("prometheus/alerts.yml")
	c.Must(err)
	c.Must(yaml.Unmarshal(text, &file))
	for _, rule := range slices.Concat(file.Groups[0].Rules, file.Groups[1].Rules) {
		expectExported(t, rule.Alert, rule.Expr+rule.Annotations.Summary, series)
	}

	await := func(node, what string, holds func(rig.Metrics) bool) {
		t.Helper()
		c.Eventually(what, func() error {
			if metrics := c.Metrics(node); !holds(metrics) {
				return fmt.Errorf("%s exports %v", node, metrics)
			}
			return nil
		})
	}
	const redundant = `driftwell_service_redundant{service="quaystall"}`
	await("london-1", "redundancy", func(m rig.Metrics) bool { return m[redundant] == 1 })
	members := service.AwaitRedundant().Members
	backup := string(members[slices.IndexFunc(members, func(m status.MemberStatus) bool { return m.Role == status.RoleBackup })].Node)
	c.Must(c.Kill(t.Context(), backup))
	service.Expect("201", "london-1", "POST /stalls/1/bookings", aBooking)
	await("london-1", "lag and lost redundancy", func(m rig.Metrics) bool {
		value, exported := m[redundant]
		return exported && value == 0 && m[`driftwell_member_lag_entries{member="`+backup+`",service="quaystall"}`] > 0
	})

	log, err := os.ReadFile(machineOf(c, backup).Log)
	c.Must(err)
	for line := range strings.Lines(string(log)) {
		var entry struct{ Time, Level, Msg, Node string }
		if json.Unmarshal([]byte(line), &entry) != nil || entry.Time == "" || entry.Level == "" || entry.Msg == "" || entry.Node != backup {
			t.Errorf("the log holds %s", line)
		}
	}
}
