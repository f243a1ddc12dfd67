package reader

import (
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
)

// The reasons for which a read is refused, as [Stats] counts them.
const (
	// RefusedStarting: a container is starting, or soon will.
	RefusedStarting = "starting"
	// RefusedNoContainer: none is running or about to, because of failures or for want of a version to show.
	RefusedNoContainer = "no-container"
	// RefusedLagging: the version that the read needs is not committed at this copy yet.
	RefusedLagging = "lagging"
	// RefusedUnquiet: it is, but every cut since was taken during a write request or under a write lock.
	RefusedUnquiet = "unquiet"
	// RefusedOutdated: it could be shown, but the container has not advanced or been replaced.
	RefusedOutdated = "outdated"
	// RefusedBusy: the container shows it, but has too many reads or is draining them.
	RefusedBusy = "busy"
	// RefusedChangedFiles: the answer was dropped, because the app had changed its files.
	RefusedChangedFiles = "changed-files"
	// RefusedCalledOut: the app had tried to reach the outside network, or does so on such reads.
	RefusedCalledOut = "called-out"
	// RefusedStream: the answer was a stream or seemed to be a long poll, which only the primary serves.
	RefusedStream = "stream"
	// RefusedFailed: the container gave no answer, or a 5xx.
	RefusedFailed = "failed"
)

// soon is longer than a gateway stays away from a member that has no reader.
const soon = 5 * time.Second

// refuseTurn counts and explains a read that was given no turn.
func (r *Reader) refuseTurn(atLeast id.Version) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == nil {
		refusal := &exchange.Refused{Code: r.absence(), Reason: "no reader is running at this site yet"}
		if refusal.Code == exchange.Starting {
			return r.refuse(RefusedStarting, refusal)
		}
		return r.refuse(RefusedNoContainer, refusal)
	}
	shown, reason := r.current.at.version, RefusedOutdated
	switch {
	case shown >= atLeast:
		reason = RefusedBusy
	case r.committed < atLeast:
		reason = RefusedLagging
	case r.newest == nil || r.newest.version < atLeast:
		reason = RefusedUnquiet
	}
	return r.refuse(reason, &exchange.Refused{
		Code: exchange.Behind, Version: shown,
		Reason: fmt.Sprintf("the reader at this site is %s: it shows version %d, and the read needs %d", reason, shown, atLeast),
	})
}

// refuseAtGate lets a read go elsewhere only if the gate is blocked.
func (r *Reader) refuseAtGate(why error) error {
	code := exchange.Overloaded
	if errors.Is(why, errBlocked) {
		code = exchange.Starting
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.refuse(RefusedBusy, &exchange.Refused{Code: code, Reason: why.Error()})
}

// refuseAnswer counts and explains a read whose turn gave no answer that may be used.
func (r *Reader) refuseAnswer(cause error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	refusal := &exchange.Refused{Code: r.absence(), Reason: "the reader gave no usable answer: " + cause.Error()}
	if _, tampered := errors.AsType[tamperError](cause); tampered {
		return r.refuse(RefusedChangedFiles, refusal)
	} else if errors.Is(cause, ErrCalledOut) {
		return r.refuse(RefusedCalledOut, refusal)
	} else if errors.Is(cause, app.ErrUnread) { // Other clients' reads must keep coming.
		refusal.Code = exchange.Starting
		return r.refuse(RefusedBusy, refusal)
	} else if errors.Is(cause, errServerError) && r.current != nil { // So must those of other paths.
		refusal.Code = exchange.Starting
	} else if errors.Is(cause, app.ErrEndless) {
		refusal.Code = exchange.Endless
		return r.refuse(RefusedStream, refusal)
	}
	return r.refuse(RefusedFailed, refusal)
}

func (r *Reader) refuse(reason string, refusal *exchange.Refused) error {
	r.stats.Refused++
	r.stats.Refusals[reason]++
	return refusal
}

// absence tells a gateway whether to come back soon. If it stayed away, a reader
// with a short life could begin and end without being sent a read.
func (r *Reader) absence() exchange.Code {
	if r.current == nil && r.newest != nil && (r.starting != nil || time.Until(r.schedule.restUntil) < soon) {
		return exchange.Starting
	}
	return exchange.NoReader
}
