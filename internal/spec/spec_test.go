package spec_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
)

func TestWhenASiteThatHasNotHeardMayUndercutARelease(t *testing.T) {
	const (
		strict  = "reads: [GET /]\nreaders: snapshot\n"
		lax     = strict + "consistency: bounded-staleness\n"
		session = strict + "consistency: session\n"
		queued  = "writes: [{match: POST /q, consistency: eventual, queue: always}]\n"
	)
	for _, tc := range []struct {
		old, next string
		want      bool
	}{
		{lax, strict, true},
		{lax, lax + "writes: [GET /visit]", true},
		{lax, lax + "staleness: 1s", true},
		{lax, lax + "staleness: 1m", false},
		{lax, lax + "env: {A: b}", false},
		{"reads: [GET /]\nconsistency: eventual", strict, true}, // by a deposed primary,
		{strict, "", false},
		{session, session + "hosts: [a.example]", true}, // which moves the browsers' home
		{session, session + "browsers: linearizable", true},
		{session + "hosts: [a.example]", session + "hosts: [a.example, b.example]\nhome: a.example", false},
		{queued, "writes: [POST /q]", true},
		{queued, queued + "sites: [a, b, c]", true},
		{queued + "sites: [a, b, c]", queued + "sites: [a, b, d]", true},
		{queued, queued + "idempotency: {caller: [X-User]}", true},
		{queued + "sites: [a, b, c]", queued, false},
		{queued, queued + "env: {A: b}", false},
		{"", queued, false},
		{"hosts: [a.example, b.example]", "hosts: [b.example]", true},
		{"hosts: [b.example]", "hosts: [a.example, b.example]", false},
	} {
		old, oldErr := spec.Parse("old", []byte(minimal+tc.old))
		next, nextErr := spec.Parse("next", []byte(minimal+tc.next))
		if oldErr != nil || nextErr != nil || old.MayUndercut(next) != tc.want {
			t.Errorf("from %q to %q: want %t (%v, %v)", tc.old, tc.next, tc.want, oldErr, nextErr)
		}
	}
}
