package gateway

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
)

func TestAHostIsLookedUpAfreshBeforeItIsDenied(t *testing.T) {
	t.Parallel()
	var w *world
	w = newWorld(t, func(cfg *Config) {
		cfg.LookUpAfresh = func(_ context.Context, host string) (Service, error) {
			switch host {
			case "new":
				return w.Lookup("shop")
			case "none":
				return Service{}, ErrUnknownService
			}
			return Service{}, errors.New("the catalog does not answer")
		}
	})
	w.set("a", primaryAt("a", 1))
	for host, want := range map[string]struct {
		status int
		code   exchange.Code
	}{
		"shop":     {http.StatusOK, ""},
		"new":      {http.StatusOK, ""},
		"none":     {http.StatusNotFound, codeUnknownService},
		"doubtful": {http.StatusServiceUnavailable, codeUnavailable},
	} {
		r := request("POST", "/", "")
		r.Host = host
		expect(t, w.do(r), want.status, want.code)
	}
}

// A member knows that its own service was deleted, and not whether the host has since gone to another.
func TestAMembersWordOfADeletionDoesNotDenyTheHost(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		afresh error
		status int
		code   exchange.Code
	}{
		"no service has the host": {ErrUnknownService, http.StatusNotFound, codeUnknownService},
		"the catalog is down":     {errors.New("the catalog does not answer"), http.StatusServiceUnavailable, codeUnavailable},
		"a record has the host":   {nil, http.StatusServiceUnavailable, codeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, func(cfg *Config) {
				cfg.LookUpAfresh = func(context.Context, string) (Service, error) { return Service{}, test.afresh }
			})
			w.set("a", refusing(exchange.Deleted))
			expect(t, w.do(request("POST", "/", "")), test.status, test.code)
		})
	}
}
