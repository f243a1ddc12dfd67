package inprocess

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// send sends one request through a machine's gateway.
func (c *cluster) send(at *machine, method, path, body string) (code int, answer []byte) {
	code, _, answer = c.sendWith(at, http.Header{}, method, path, body)
	return code, answer
}

func (c *cluster) sendWith(at *machine, header http.Header, method, path, body string) (code int, answered http.Header, answer []byte) {
	clients := port{c.net, "", c.t.Context()}
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return clients.Dial(ctx, addr) }}
	request := testkit.Must(http.NewRequestWithContext(c.t.Context(), method, "http://"+at.Gateway+path, strings.NewReader(body)))
	request.Host, request.Header = serviceName, header
	response, err := (&http.Client{Transport: transport, Timeout: 30*time.Second + c.morePatience}).Do(request)
	if err != nil {
		return 0, nil, []byte(err.Error())
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, response.Header, answer
}

// book returns once a booking for the customer has been acknowledged.
func (c *cluster) book(at *machine, customer string) {
	c.t.Helper()
	testkit.Polling{Every: time.Second, For: patience}.Await(c.t, "a booking for "+customer, func() bool {
		code, _ := c.send(at, http.MethodPost, "/stalls/1/bookings", fmt.Sprintf(`{"customer":%q}`, customer))
		return code == http.StatusCreated
	})
	c.note(at.Name, "ACKNOWLEDGED", customer)
}

// customers makes a linearizable read of all bookings.
func (c *cluster) customers(at *machine) (customers []string) {
	c.t.Helper()
	var page struct{ Bookings []struct{ Customer string } }
	testkit.Polling{Every: time.Second, For: patience}.Await(c.t, "a read at "+string(at.Name), func() bool {
		code, answer := c.send(at, http.MethodGet, "/bookings?limit=5000", "")
		return code == http.StatusOK && json.Unmarshal(answer, &page) == nil
	})
	for _, b := range page.Bookings {
		customers = append(customers, b.Customer)
	}
	return customers
}

func (c *cluster) awaitRedundantAt(m *machine) (s status.Service) {
	c.t.Helper()
	testkit.Polling{Every: time.Second, For: patience}.Await(c.t, "full redundancy at "+string(m.Name), func() bool {
		s, _ = m.operator.Status(c.t.Context(), serviceName)
		return s.Redundant && s.Problem == ""
	})
	return s
}

// lacksOnlyALink reports whether a service has no problem, and would be redundant, but for a broken link between two voters.
func lacksOnlyALink(s status.Service) bool {
	return !s.Redundant && strings.HasSuffix(s.Problem, "whose vote it may need")
}

func (c *cluster) change(at *machine, verb mover.Verb, site id.Site) {
	c.t.Helper()
	testkit.Check(c.t, at.operator.Change(c.t.Context(), serviceName, mover.Request{Verb: verb, Site: site}, func(operator.Progress) {}))
}

func (c *cluster) mendLinks() {
	for _, m := range c.machines {
		c.isolate(m, false)
	}
}

func awakeSpec(more string) spec.Spec {
	return testkit.Must(spec.Parse("market.yaml", []byte(strings.Replace(marketSpec, "sleep: 3s", "sleep: never", 1)+more)))
}

func (c *cluster) liveCopies(at *machine) (copies, voters int) {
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

// recoverIfStuck does what `driftwell recover` does, if the service has no primary.
func (c *cluster) recoverIfStuck(at *machine) {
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

func specWith(sleep, more string) spec.Spec {
	return testkit.Must(spec.Parse("market.yaml", []byte(strings.Replace(marketSpec, "sleep: 3s", "sleep: "+sleep, 1)+more)))
}

// tryToBook tries once, and reports whether the booking was acknowledged.
func (c *cluster) tryToBook(at *machine, customer string) bool {
	code, _ := c.send(at, http.MethodPost, "/stalls/1/bookings", fmt.Sprintf(`{"customer":%q}`, customer))
	return code == http.StatusCreated
}

// bookMany returns once so many bookings have been acknowledged.
func (c *cluster) bookMany(at *machine, prefix string, count int) (saved []string) {
	c.t.Helper()
	for try := 0; len(saved) < count; try++ {
		if customer := fmt.Sprint(prefix, try); c.tryToBook(at, customer) {
			saved = append(saved, customer)
		} else {
			time.Sleep(time.Second)
			if try > count+8 {
				s, _ := at.operator.Status(c.t.Context(), serviceName)
				c.t.Fatalf("STUCK: no write is acknowledged: %s", s.Problem)
			}
		}
	}
	return saved
}

// missing returns those of the saved bookings that a linearizable read does not show.
func (c *cluster) missing(at *machine, saved []string) []string {
	c.t.Helper()
	var page struct{ Bookings []struct{ Customer string } }
	testkit.Polling{Every: time.Second, For: patience}.Await(c.t, "a read at "+string(at.Name), func() bool {
		code, answer := c.send(at, http.MethodGet, "/bookings?limit=5000", "")
		return code == http.StatusOK && json.Unmarshal(answer, &page) == nil
	})
	return slices.DeleteFunc(slices.Clone(saved), func(customer string) bool {
		return slices.ContainsFunc(page.Bookings, func(b struct{ Customer string }) bool { return b.Customer == customer })
	})
}

// becomesRedundant returns the last status, and whether that is without a problem.
func (c *cluster) becomesRedundant(at *machine) (s status.Service, ok bool) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Second) {
		if s, _ = at.operator.Status(c.t.Context(), serviceName); s.Redundant && s.Problem == "" {
			return s, true
		}
	}
	return s, false
}

// recoverNow does what `driftwell recover` does.
func (c *cluster) recoverNow(at *machine) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	defer cancel()
	plan, err := at.operator.PlanRecovery(ctx, serviceName)
	if err != nil {
		return err
	}
	c.note(at.Name, "RECOVER", plan.Warning)
	return at.operator.Recover(ctx, serviceName, plan)
}
