// Package consistency decides how fresh a copy must be to answer a request.
//
// All of a service's writes have one order, so all that a client has seen is
// summed up by one committed version, which it carries as a signed [Token].
// [Policy.Need] turns a level, a request and that version into a [Need], and
// [Need.MetBy] says whether a copy may answer.
//
// The package is pure: no I/O, no clock and no goroutines.
package consistency

import (
	"fmt"
	"slices"
	"strings"
)

// Level is a guarantee about what a read may show.
type Level string

// The levels, by the names that specs use.
const (
	Linearizable      Level = "linearizable"
	Sequential        Level = "sequential"
	Causal            Level = "causal"
	Session           Level = "session"
	ReadYourWrites    Level = "read-your-writes"
	MonotonicReads    Level = "monotonic-reads"
	MonotonicWrites   Level = "monotonic-writes"
	WritesFollowReads Level = "writes-follow-reads"
	BoundedStaleness  Level = "bounded-staleness"
	Eventual          Level = "eventual"
)

// Static is for single routes whose responses depend on the release alone, so that any gateway may keep them.
const Static Level = "static"

// RouteLevels returns every level that a route may have.
func RouteLevels() []Level { return append(Levels(), Static) }

// Levels returns every level of reads that show the state, the strongest first.
func Levels() []Level {
	return []Level{
		Linearizable, Sequential, Causal, Session, ReadYourWrites, MonotonicReads,
		MonotonicWrites, WritesFollowReads, BoundedStaleness, Eventual,
	}
}

// Valid reports whether l is one of [RouteLevels].
func (l Level) Valid() bool { return slices.Contains(RouteLevels(), l) }

// HasSession reports whether l is a session level, at which a client's token decides which copies may answer it.
func (l Level) HasSession() bool {
	switch l {
	case Sequential, Causal, Session, ReadYourWrites, MonotonicReads, MonotonicWrites, WritesFollowReads:
		return true
	}
	return false
}

// ParseLevel returns the level of that name. Its error lists the choices.
func ParseLevel(name string) (Level, error) {
	if l := Level(name); l.Valid() {
		return l, nil
	}
	var names []string
	for _, l := range RouteLevels() {
		names = append(names, string(l))
	}
	return "", fmt.Errorf("%q is not a consistency level; choose one of %s", name, strings.Join(names, ", "))
}

// MarshalText implements [encoding.TextMarshaler].
func (l Level) MarshalText() ([]byte, error) { return []byte(l), nil }

// UnmarshalText is [ParseLevel], except that empty text leaves the level unset.
func (l *Level) UnmarshalText(text []byte) (err error) {
	*l = ""
	if len(text) > 0 {
		*l, err = ParseLevel(string(text))
	}
	return err
}
