package gateway

import (
	"maps"
	"time"
)

const (
	// desertedSeconds is longer than a failover's backlog lasts.
	desertedSeconds = 4
	// leastDeserters is how many clients must leave in a second before their retries can amount to a load.
	leastDeserters = 16
	// A client that has waited for longer than longestImpatience was not impatient, and is likely to have been polling.
	longestImpatience = 10 * time.Second
	// waryFor is how long after clients have been leaving a late answer still counts as a sign of overload.
	waryFor = 15 * time.Second
	// crowdOfDeserters is how many different clients must have left within waryFor before others are refused too.
	crowdOfDeserters = 64
)

// desertion notices an overload that only its clients' retries keep going.
//
// Requests can wait where no member's queue sees them: for a processor, or on a link. Their clients leave and send them
// again, and the work that is done for those who have left makes the others wait longer. Nobody refuses anything.
type desertion struct {
	began time.Time
	// These count the present second's requests.
	left, late, prompt int
	// seconds counts those in a row in which clients left, and most of the answers that there were came late.
	seconds int
	// noticedAt is when clients were last leaving in numbers.
	noticedAt     time.Time
	lastWasPrompt bool
}

// deserters has the time at which each client last left, for up to a crowd of them.
//
// A few clients that leave say nothing of the service, since they may be polling. And if it is their retries that
// overload it, then it is enough to refuse those.
type deserters struct {
	leftAt map[string]time.Time
	// crowdedAt is when one more left beside a crowd.
	crowdedAt time.Time
}

func (d *deserters) add(now time.Time, client string) {
	if d.leftAt == nil {
		d.leftAt = map[string]time.Time{}
	}
	maps.DeleteFunc(d.leftAt, func(other string, at time.Time) bool { return other == client || now.Sub(at) >= waryFor })
	if len(d.leftAt) < crowdOfDeserters {
		d.leftAt[client] = now
	} else {
		d.crowdedAt = now
	}
}

// implicate reports whether a client may be refused because of those that have left.
func (d *deserters) implicate(now time.Time, client string) bool {
	return now.Sub(d.leftAt[client]) < waryFor || now.Sub(d.crowdedAt) < waryFor
}

// fate is what became of a request, as its client saw it.
type fate int

const (
	otherFate fate = iota
	clientLeft
	// answeredLate is for a delay that neither the app, its commit nor the distance explains.
	answeredLate
	answeredPromptly
)

// note counts a request, and reports whether its fate is a sign of such an overload. Once one has been noticed, late
// answers are signs too. Otherwise the retries that are still to come would bring it back as soon as it had eased.
func (d *desertion) note(now time.Time, f fate) bool {
	if elapsed := now.Sub(d.began); elapsed >= time.Second {
		seconds := 0
		if elapsed < 2*time.Second && d.wasDeserted() {
			seconds = d.seconds + 1
		}
		d.began, d.seconds, d.left, d.late, d.prompt = now, seconds, 0, 0, 0
	}
	isWary := now.Sub(d.noticedAt) < waryFor
	switch f {
	case clientLeft:
		// Some clients leave any service, so a few must not prolong the wariness that makes signs of them.
		d.left++
		if d.seconds >= desertedSeconds || isWary && d.seconds > 0 {
			d.noticedAt = now
		}
		if d.seconds >= desertedSeconds || isWary && !d.lastWasPrompt {
			d.lastWasPrompt = false
			return true
		}
	case answeredLate:
		d.late, d.lastWasPrompt = d.late+1, false
		return isWary
	case answeredPromptly:
		d.prompt, d.lastWasPrompt = d.prompt+1, true
	case otherFate:
	}
	return false
}

func (d *desertion) wasDeserted() bool {
	return d.left >= max(leastDeserters, (d.late+d.prompt)/2) && d.prompt <= d.late
}
