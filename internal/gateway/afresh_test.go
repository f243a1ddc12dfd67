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
