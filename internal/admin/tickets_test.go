package admin_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// through returns the fixture with a client whose requests go to intercept.
func (f fixture) through(intercept func(*http.Request, http.RoundTripper) (*http.Response, error)) fixture {
	f.client = admin.NewClient(f.Config)
	next := *f.client.Transport()
	f.t.Cleanup(next.(*http.Transport).CloseIdleConnections)
	*f.client.Transport() = transportFunc(func(r *http.Request) (*http.Response, error) { return intercept(r, next) })
	return f
}

// echo runs a command. It returns a function that has a node read the command's last request again, as one that was paused would, and returns the answer.
func (f fixture) echo(command func(fixture) error) (late func() string) {
	var last *http.Request
	var body []byte
	var transport http.RoundTripper
	check(f.t, command(f.through(func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		if r.Method != http.MethodGet {
			if last, transport, body = r, next, nil; r.Body != nil {
				body, _ = io.ReadAll(r.Body)
				r.Body = io.NopCloser(bytes.NewReader(body))
			}
		}
		return next.RoundTrip(r)
	})))
	return func() string {
		again, err := http.NewRequestWithContext(f.t.Context(), last.Method, last.URL.String(), bytes.NewReader(body))
		check(f.t, err)
		again.Header.Set("Authorization", "Bearer "+f.Config.Token)
		response, err := transport.RoundTrip(again)
		check(f.t, err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		check(f.t, err)
		return string(answer)
	}
}

func ignoreProgress(operator.Progress) {}

func errorOf[T any](_ T, err error) error { return err }

func deleteShop(f fixture) error { return f.client.Delete(f.t.Context(), "shop", false) }

func setSecret(value string) func(fixture) error {
	return func(f fixture) error {
		change := admin.SecretsChange{Rollout: admin.Rollout{Secrets: map[string]string{"KEY": value}}}
		return errorOf(f.client.ChangeSecrets(f.t.Context(), "shop", change, ignoreProgress))
	}
}

func moveTo(site id.Site) func(fixture) error {
	return func(f fixture) error {
		return errorOf(f.client.Change(f.t.Context(), "shop", mover.Request{Verb: mover.MovePrimary, Site: site}, ignoreProgress))
	}
}

func TestALateCommandLeavesTheNextServiceOfItsNameAlone(t *testing.T) {
	f := start(t)
	f.mustDeploy("a")
	late := []func() string{f.echo(setSecret("old")), f.echo(moveTo("b")), f.echo(deleteShop)}
	f.mustDeploy("a")
	for _, command := range late {
		if answer := command(); !strings.Contains(answer, "since this command was given") {
			t.Errorf("a late command was answered %s", answer)
		}
	}
	f.wantLookup(nil, "a")

	// The name may also change hands while the operator is being asked.
	wantError(t, errorOf(f.client.DeleteIf(t.Context(), "shop", true, func() error {
		check(t, deleteShop(f))
		f.mustDeploy("a")
		return nil
	})), admin.Conflict, "since this command was given")
	f.wantLookup(nil, "a")
}

func TestADeleteThatArrivesAfterItsUserHasLeftDoesNothing(t *testing.T) {
	f := start(t)
	f.mustDeploy("a")
	for _, leaves := range []bool{true, false} {
		ctx, leave := context.WithCancel(t.Context())
		delayed := false
		slow := f.through(func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
			if r.Method != http.MethodDelete || delayed {
				return next.RoundTrip(r)
			}
			if delayed = true; leaves {
				leave()
			}
			var ticket operator.Ticket
			check(t, json.Unmarshal([]byte(r.FormValue("ticket")), &ticket))
			<-time.After(time.Duration(ticket.LifeMillis+2) * time.Millisecond) // the link's delay
			return next.RoundTrip(r.WithContext(context.WithoutCancel(r.Context())))
		})
		err := slow.client.Delete(ctx, "shop", false)
		leave()
		if now := testkit.Must(f.Nodes["a"].Catalog.Fetch(t.Context(), "shop")); (now.State == catalog.Ready) != leaves {
			t.Fatalf("the user has left: %t, and the service is %s: %v", leaves, now.State, err)
		}
	}
}

func TestALateFirstDeployUndoesNoDelete(t *testing.T) {
	f := start(t)
	late := f.echo(func(f fixture) error { return errorOf(f.deploy(t.Context(), shop, "a", nil)) })
	check(t, deleteShop(f))
	if answer := late(); !strings.Contains(answer, "since this command was given") {
		t.Errorf("it was answered %s", answer)
	}
}

func TestALateCommandUndoesNoLaterOne(t *testing.T) {
	f, ctx := start(t), t.Context()
	f.mustDeploy("a")
	order := func(verb placement.Verb) func(fixture) error {
		return func(f fixture) error {
			return errorOf(f.client.OrderPlacement(ctx, "shop", placement.Order{Verb: verb}))
		}
	}
	deploy := func(f fixture) error { return errorOf(f.deploy(ctx, shop, "", nil)) }
	create := func(f fixture) error { return errorOf(f.client.CreateTenant(ctx, "alice", tenant.DefaultTerms())) }
	set := func(f fixture) error { return errorOf(f.client.SetTerms(ctx, "alice", tenant.DefaultTerms())) }
	remove := func(f fixture) error { return f.client.DeleteTenant(ctx, "alice") }
	drain := func(f fixture) error { return errorOf(f.client.Drain(ctx, "d", ignoreProgress)) }
	undrain := func(f fixture) error { return f.client.Undrain(ctx, "d") }
	for _, c := range []struct {
		name         string
		first, later func(fixture) error
	}{
		{"secrets", setSecret("old"), setSecret("new")},
		{"a deploy that changed nothing", deploy, setSecret("newer")},
		{"move", moveTo("b"), moveTo("c")},
		{"placement", order(placement.Resume), order(placement.Pause)},
		{"tenant create", create, set},
		{"tenant set", set, set},
		{"tenant delete", remove, create},
		{"drain", drain, undrain},
		{"drain --undo", undrain, drain},
		{"drain, before one that changed nothing", drain, drain},
	} {
		late := f.echo(c.first)
		check(t, c.later(f))
		if answer := late(); !strings.Contains(answer, `"overtaken"`) {
			t.Errorf("%s was answered %s", c.name, answer)
		}
	}
}

func TestTwoChangesToATenantsTermsAtOnceBothHold(t *testing.T) {
	f, raced := start(t), false
	f.asTenant("alice", tenant.DefaultTerms())
	record, err := f.client.AmendTerms(t.Context(), "alice", func(terms tenant.Terms) tenant.Terms {
		if !raced {
			raced = true
			check(t, errorOf(f.client.AmendTerms(t.Context(), "alice", func(terms tenant.Terms) tenant.Terms { terms.Services = 77; return terms })))
		}
		terms.Domains = []string{"alice.example"}
		return terms
	})
	if err != nil || record.Services != 77 || len(record.Domains) != 1 {
		t.Errorf("got %+v, %v", record.Terms, err)
	}
}

func TestALateDeleteUndoesNoLaterRelease(t *testing.T) {
	f := start(t)
	f.mustDeploy("a")
	publish := func() error {
		record, err := f.Nodes["a"].Catalog.Fetch(t.Context(), "shop")
		check(t, err)
		record.Release++
		return f.Nodes["a"].Catalog.PublishRelease(t.Context(), record.ID, record.Publication)
	}
	gone := errors.New("the client has gone")
	late := f.through(func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		if r.Method != http.MethodDelete {
			return next.RoundTrip(r)
		}
		check(t, publish())
		response, err := next.RoundTrip(r)
		check(t, err)
		check(t, response.Body.Close())
		return nil, gone
	})
	if err := deleteShop(late); !errors.Is(err, gone) {
		t.Fatal(err)
	}
	f.wantLookup(nil, "a")

	// A client that still waits asks again.
	check(t, errorOf(f.client.DeleteIf(t.Context(), "shop", false, publish)))
}

// Nothing would show that it is not late, and meant for an earlier service of the name.
func TestADeleteWithoutATicketIsRefused(t *testing.T) {
	f := start(t)
	f.mustDeploy("a")
	ticketless := f.through(func(r *http.Request, next http.RoundTripper) (*http.Response, error) {
		r.URL.RawQuery = ""
		return next.RoundTrip(r)
	})
	wantError(t, deleteShop(ticketless), admin.Invalid, "needs a ticket")
	f.wantLookup(nil, "a")
}
