package main

import (
	"io"
	"net/http"
	"sync"

	"github.com/driftwell/driftwell/test/promises/chain"
)

var logins sync.Map

// serveLogin keeps logins only in memory. PUT makes one, DELETE ends it, and any method says who the caller then is.
func serveLogin(w http.ResponseWriter, r *http.Request) {
	caller := r.Header.Get("Authorization")
	switch r.Method {
	case http.MethodPut:
		logins.Store(caller, true)
	case http.MethodDelete:
		logins.Delete(caller)
	}
	if _, isKnown := logins.Load(caller); !isKnown {
		caller = chain.Guest
	}
	_, _ = io.WriteString(w, caller)
}
