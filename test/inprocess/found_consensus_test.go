package inprocess

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// consensusCall sends one request through a machine's gateway.
func (c *cluster) consensusCall(at *machine, method, path, body string) (code int, answer []byte) {
	clients := port{c.net, "", c.t.Context()}
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return clients.Dial(ctx, addr) }}
	request := testkit.Must(http.NewRequestWithContext(c.t.Context(), method, "http://"+at.Gateway+path, strings.NewReader(body)))
	request.Host = serviceName
	response, err := (&http.Client{Transport: transport, Timeout: 30 * time.Second}).Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}

// consensusBook returns once a booking for the customer has been acknowledged.
func (c *cluster) consensusBook(at *machine, customer string) {
	c.t.Helper()
	testkit.Polling{Every: time.Second, For: patience}.Await(c.t, "a booking for "+customer, func() bool {
		code, _ := c.consensusCall(at, http.MethodPost, "/stalls/1/bookings", fmt.Sprintf(`{"customer":%q}`, customer))
		return code == http.StatusCreated
	})
	c.note(at.Name, "ACKNOWLEDGED", customer)
}

// consensusCustomers makes a linearizable read of all bookings.
func (c *cluster) consensusCustomers(at *machine) (customers []string) {
	c.t.Helper()
	var page struct{ Bookings []struct{ Customer string } }
	testkit.Polling{Every: time.Second, For: patience}.Await(c.t, "a read at "+string(at.Name), func() bool {
		code, answer := c.consensusCall(at, http.MethodGet, "/bookings?limit=5000", "")
		return code == http.StatusOK && json.Unmarshal(answer, &page) == nil
	})
	for _, b := range page.Bookings {
		customers = append(customers, b.Customer)
	}
	return customers
}

func (c *cluster) consensusRedundantAt(m *machine) (s status.Service) {
	c.t.Helper()
	testkit.Polling{Every: time.Second, For: patience}.Await(c.t, "full redundancy at "+string(m.Name), func() bool {
		s, _ = m.operator.Status(c.t.Context(), serviceName)
		return s.Redundant && s.Problem == ""
	})
	return s
}

func (c *cluster) consensusAsk(at *machine, verb mover.Verb, site id.Site) {
	c.t.Helper()
	testkit.Check(c.t, at.operator.Change(c.t.Context(), serviceName, mover.Request{Verb: verb, Site: site}, func(operator.Progress) {}))
}

func (c *cluster) consensusMend() {
	for _, m := range c.machines {
		c.isolate(m, false)
	}
}

func consensusSpec(more string) spec.Spec {
	return testkit.Must(spec.Parse("market.yaml", []byte(strings.Replace(marketSpec, "sleep: 3s", "sleep: never", 1)+more)))
}

func (c *cluster) consensusLiveCopies(at *machine) (copies, voters int) {
	s, _ := at.operator.Status(c.t.Context(), serviceName)
	for _, m := range s.Members {
		if m.Up && (m.Role == status.RolePrimary || m.Role == status.RoleBackup) {
			copies++
		}
		if m.Up && m.Voter {
			voters++
		}
	}
	return copies, voters
}

// consensusRecover does what `driftwell recover` does, if the service has no primary.
func (c *cluster) consensusRecover(at *machine) {
	c.t.Helper()
	time.Sleep(30 * time.Second)
	if s, _ := at.operator.Status(c.t.Context(), serviceName); s.Primary.Node != "" {
		return
	}
	plan, err := at.operator.PlanRecovery(c.t.Context(), serviceName)
	if err != nil {
		c.t.Fatalf("there is no primary, and no recovery either: %v", err)
	}
	c.t.Log(plan.Warning)
	testkit.Check(c.t, at.operator.Recover(c.t.Context(), serviceName, plan))
}
