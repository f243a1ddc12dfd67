package reader

// With `outbound: true` a reader has the primary's network, but nothing that it sends gets anywhere. Until it tries
// to call out, it answers as the primary would. From then on it may not answer at all, since it may remember the
// failure.

import (
	"errors"
	"fmt"
	"hash/maphash"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/capture"
)

const (
	// A read that calls out gets no reply, so it is still running after blameAfter. Most reads beside it are not.
	blameAfter = 100 * time.Millisecond
	// avoidFor is how long reads like it are then left to the primary.
	avoidFor   = 10 * time.Minute
	maxAvoided = 1024
)

// ErrCalledOut is why such a reader is stopped.
var ErrCalledOut = errors.New("it tried to reach the outside network")

var routeSeed = maphash.MakeSeed()

// avoidedRoutes has the routes whose reads have called out, with the time until which each is avoided.
type avoidedRoutes map[uint64]time.Time

// routeOf leaves out the query, and the segments that have a digit, which are mostly the IDs of things.
func routeOf(uri string) uint64 {
	var hash maphash.Hash
	hash.SetSeed(routeSeed)
	path, _, _ := strings.Cut(uri, "?")
	for segment := range strings.SplitSeq(path, "/") {
		if strings.ContainsAny(segment, "0123456789") {
			segment = "0"
		}
		maphash.WriteComparable(&hash, segment)
	}
	return hash.Sum64()
}

// check returns why an instance may not give the answers that it has finished, given a look at its files.
func (in *instance) check(files error) error {
	// A reader that has called out is stopped, so its mount may be closed before the read is checked.
	filesSayNothing := files == nil || errors.Is(files, capture.ErrClosed)
	if filesSayNothing && in.app.Trap().IsSprung() {
		return ErrCalledOut
	}
	return files
}

// watchTrap ends an instance soon after it has called out, so that the read which did so goes to the primary.
func (r *Reader) watchTrap(in *instance) {
	select {
	case <-in.ctx.Done():
		return
	case <-in.app.Trap().Sprung():
	}
	defer in.stop()
	r.mu.Lock()
	r.retireFaulty(time.Now(), in, ErrCalledOut)
	r.mu.Unlock()
	notify.Sleep(in.ctx, blameAfter)
	r.mu.Lock()
	defer r.mu.Unlock()
	for rd := range in.reads {
		r.avoid(rd.uri)
	}
}

func (r *Reader) noteURI(rd *read, req *exchange.Request) {
	if rd.in.app.Trap() != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		rd.uri = req.URI
	}
}

// suspect takes a read that may have called out and not waited. A job may as well have, so once is not enough.
func (r *Reader) suspect(uri string) {
	if route := routeOf(uri); route == r.suspected {
		r.avoid(uri)
	} else {
		r.suspected = route
	}
}

func (r *Reader) avoid(uri string) {
	if r.avoided == nil || len(r.avoided) >= maxAvoided {
		r.avoided = avoidedRoutes{}
	}
	r.avoided[routeOf(uri)] = time.Now().Add(avoidFor)
	r.avoidsAny.Store(true)
}

// refuseIfAvoided returns nil for a read that a container may be given.
func (r *Reader) refuseIfAvoided(req *exchange.Request) error {
	if !r.avoidsAny.Load() {
		return nil
	}
	route := routeOf(req.URI)
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Now().After(r.avoided[route]) {
		return nil
	}
	code := exchange.Endless // The gateway then sends this path to the primary, and other reads keep coming.
	if exchange.SkipsReader.In(req.Header) {
		code = exchange.Starting // It has tried that, and there is no primary.
	}
	return r.refuse(RefusedCalledOut, &exchange.Refused{
		Code: code, Reason: fmt.Sprintf("when a reader was last given such a read, %v", ErrCalledOut),
	})
}
