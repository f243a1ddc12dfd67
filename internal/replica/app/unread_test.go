package app

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/images"
)

// startDeaf runs a tenant's app that leaves nearly everything unread.
func startDeaf(t *testing.T, shareBytes int64) *App {
	root := t.TempDir()
	binary := testkit.Must(images.App{Name: "deaf", Package: "./internal/replica/app/testdata/deaf"}.Binary(t.Context()))
	testkit.Check(t, os.WriteFile(filepath.Join(root, "app"), testkit.Must(os.ReadFile(binary)), 0o755))
	runtime := testkit.Must(container.NewRuntime(filepath.Join(t.TempDir(), "containers"), slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { testkit.Check(t, runtime.Close()) })
	runtime.Shares.Sockets = fair.Share{Each: shareBytes, All: 2 * shareBytes}
	service := spec.Default()
	service.Name, service.Port, service.State = "deaf", 8080, spec.Paths{"/data"}
	a := testkit.Must(Launcher{
		Runtime: runtime, Image: &image.Image{Root: root, Entrypoint: []string{"/app"}}, Spec: service, Tenant: "alice",
		Spool: testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir()})), Output: t.Output(),
	}.Start(t.TempDir()))
	t.Cleanup(func() { testkit.Check(t, a.Close()) })
	testkit.Check(t, a.WaitHealthy(t.Context()))
	return a
}

func TestOneClientCannotFillTheSocketsOfAnAppThatDoesNotRead(t *testing.T) {
	const shareBytes, stranger, customer = 48 << 20, "192.0.2.66", "192.0.2.1"
	data := make([]byte, 64<<10) // It fits a socket, so no write of it waits.
	request := func(client, uri string, body []byte) *exchange.Request {
		req := &exchange.Request{Method: http.MethodGet, URI: uri, Host: "deaf", Header: http.Header{"X-Forwarded-For": {client}}, Body: exchange.NewBody(body)}
		exchange.TakesStream.Set(req.Header)
		return req
	}
	message := func(t *testing.T, a *App, client string) error {
		req := request(client, "/", nil)
		exchange.OpensWebSocket.Set(req.Header)
		answer, err := a.Open(t.Context(), req)
		if err == nil {
			defer answer.Close()
			_, err = answer.Stream.Write(data)
		}
		return err
	}
	// Both hang up, which frees nothing in the app.
	for name, attack := range map[string]func(*testing.T, *App) error{
		"WebSockets": func(t *testing.T, a *App) error { return message(t, a, stranger) },
		"polls": func(t *testing.T, a *App) error {
			ctx, hangUp := context.WithTimeout(t.Context(), 2*time.Millisecond)
			defer hangUp()
			if _, err := a.Open(ctx, request(stranger, "/", data)); !errors.Is(err, context.DeadlineExceeded) {
				return err
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := startDeaf(t, shareBytes)
			var err error
			accepted := 0
			for ; err == nil && accepted < 4*shareBytes/len(data); accepted++ {
				err = attack(t, a)
			}
			t.Logf("%d were accepted", accepted)
			if !errors.Is(err, ErrUnread) || !errors.Is(attack(t, a), ErrUnread) {
				t.Fatalf("the stranger got %v, and the app %v", err, a.Err())
			}
			for range 4 * maxUnreadBytes / len(data) {
				testkit.Must(a.Do(request(customer, "/reads", data))).Close()
			}
			testkit.Check(t, message(t, a, customer))
			testkit.Must(a.Do(request(stranger, "/reads", nil))).Close()
			testkit.Check(t, a.Err())
		})
	}
}
