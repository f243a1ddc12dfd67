package reader

import (
	"errors"
	"net/http"
	"testing"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
)

func TestAReaderThatFailsIsNotBelievedAndIsReplaced(t *testing.T) {
	for health, why := range map[string]error{count: errUnhealthy, "": errKeepsFailing} {
		t.Run(why.Error(), func(t *testing.T) {
			g := startSQL(t, spec.ReadersLive)
			launcher := g.cfg.Launcher
			launcher.Spec.Health = health
			g.Switch(launcher)
			g.commit(true)
			req := &exchange.Request{Method: http.MethodGet, URI: "/break", Host: "test", Header: http.Header{}}
			req.MaxWait = patience
			exchange.TakesStream.Set(req.Header)
			for range map[error]int{errUnhealthy: 1, errKeepsFailing: maxFailuresInARow}[why] {
				answer, err := g.Serve(t.Context(), req, 0)
				if _, isRefusal := errors.AsType[*exchange.Refused](err); !isRefusal {
					t.Fatalf("the read got %+v, %v", answer, err)
				}
			}
			g.wantEvent(EventFailed, why.Error())
			g.wantRead(count, 0, "0")
		})
	}
}

func TestALiveReaderThatListensOnASocketInItsStateIsDemoted(t *testing.T) {
	t.Parallel()
	g := newRig(t, imageOf(t, sqlApp), spec.ReadersLive, "JOURNAL=wal", "LISTEN=/data/worker.sock")
	g.declareDisposable("app.db-shm", "worker.sock")
	_, _, _ = g.read(count, 0, patience) // which starts a live reader
	g.wantEvent(EventDemoted, `the socket "worker.sock"`)
	g.wantRead(count, g.write("/sql", insert), "1")
}
