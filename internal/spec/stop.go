package spec

import (
	"cmp"
	"fmt"
	"time"

	"github.com/moby/sys/signal"
)

const (
	// DefaultStopGrace is Docker's.
	DefaultStopGrace = 10 * time.Second
	// MaxStopGrace and maxStopTime bound how long a container, and a whole service, can delay a node's drain.
	MaxStopGrace = time.Minute
	maxStopTime  = 2 * MaxStopGrace
	// NoStopGrace is how `stop_grace: 0s` is stored, since stored specs have zero for a key that was left out.
	NoStopGrace time.Duration = -1

	lastSignal = 64
)

// MayCall reports whether the app can reach the outside or another service.
func (s Spec) MayCall() bool { return s.Outbound || len(s.Uses) > 0 }

// Grace returns how long each container has to exit at a planned stop. With zero they are killed at once.
// The default is applied here, and not by [Parse], so that it also protects the services that are deployed already.
func (s Spec) Grace() time.Duration { return max(0, cmp.Or(s.StopGrace, DefaultStopGrace)) }

// StopTime bounds the stop of all containers, one after another. With the default grace each has all of its own.
// One grace is added for the time that they take to die.
func (s Spec) StopTime() time.Duration {
	return min(time.Duration(2+len(s.Sidecars))*s.Grace(), maxStopTime)
}

func parseStopGrace(text string) (time.Duration, error) {
	if grace, err := time.ParseDuration(text); err == nil && grace == 0 {
		return NoStopGrace, nil
	}
	grace, err := parseDuration(text)
	if err == nil && grace > MaxStopGrace {
		err = fmt.Errorf("it may be at most %v", MaxStopGrace)
	}
	return grace, err
}

func parseSignal(text string) (string, error) {
	if number, err := signal.ParseSignal(text); err != nil || number < 1 || number > lastSignal {
		return "", fmt.Errorf("%q is not a signal, such as SIGINT", text)
	}
	return text, nil
}
