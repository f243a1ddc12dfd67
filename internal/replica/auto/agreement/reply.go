package agreement

import (
	"crypto/sha256"
	"iter"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"
)

const (
	// clockSlack is how far from the time of its reply a time may be, and still be taken for the app's clock.
	clockSlack = 2 * time.Second
	// maxClockBytes is the longest word in which a time is looked for.
	maxClockBytes = 64
)

// Key is a digest. It is the start of a SHA-256, so no client can make two things share one.
type Key [16]byte

// KeyOf returns the digest of a text.
func KeyOf(text []byte) Key {
	sum := sha256.Sum256(text)
	return Key(sum[:len(Key{})])
}

// A Reply is a response in the form in which two are compared.
type Reply struct {
	Status int
	// Fixed stands for the status, and whatever else must never differ.
	Fixed Key
	// Text is the rest of the header, and the decoded body.
	Text []byte
	// The app made it between these times of day.
	From, To time.Time
	// MayLogOut says that it redirects, or removes a cookie.
	MayLogOut bool
}

func (r *Reply) isSuccess() bool {
	return r.Status == http.StatusOK || r.Status == http.StatusNoContent ||
		r.Status == http.StatusPartialContent || r.Status == http.StatusNotModified
}

// exact is equal for two replies that are the same.
func (r *Reply) exact() Key {
	text := KeyOf(r.Text)
	return KeyOf(append(r.Fixed[:], text[:]...))
}

var endsWord = func() (table [256]bool) {
	for _, c := range []byte(" \t\r\n\"'`<>()[]{},;&?\\") {
		table[c] = true
	}
	return table
}()

// words yields the text in pieces, which are by turns a word and what lies between two. Either may be empty.
func words(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i, rest := 0, text; len(rest) > 0; i++ {
			end, isGap := 0, i%2 == 1
			for end < len(rest) && endsWord[rest[end]] == isGap {
				end++
			}
			if !yield(rest[:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// masked is equal for two replies that differ only in their clocks.
func (r *Reply) masked() Key {
	text := append(make([]byte, 0, len(r.Fixed)+len(r.Text)), r.Fixed[:]...)
	for word := range words(r.Text) {
		text = append(text, r.withoutClock(word)...)
	}
	return KeyOf(text)
}

// timeInWord finds a time of day, one with a date and no punctuation, or one counted from 1970.
var timeInWord = regexp.MustCompile(`(?:\d?\d:(\d\d):(\d\d)|20\d{8}(\d\d)(\d\d)\b|(\d{10})(?:\d{3}){0,3})(?:\.\d+)?`)

// withoutClock returns a word without the time that it holds, if that is the time of the reply.
func (r *Reply) withoutClock(word []byte) []byte {
	const leastDigits, zoneStep = 5, int64(15 * 60) // Time zones differ by multiples of 15 minutes.
	if len(word) < leastDigits || len(word) > maxClockBytes || countDigits(word) < leastDigits {
		return word
	}
	at := timeInWord.FindSubmatchIndex(word)
	if at == nil {
		return word
	}
	number := func(group int) int64 {
		n, _ := strconv.ParseInt(string(word[max(at[2*group], 0):max(at[2*group+1], 0)]), 10, 64) // zero if absent
		return n
	}
	first, last := r.From.Add(-clockSlack).Unix(), r.To.Add(clockSlack).Unix()
	shown := number(5)
	if shown == 0 {
		inHour := 60*(number(1)+number(3)) + number(2) + number(4)
		shown = first + ((inHour-first)%zoneStep+zoneStep)%zoneStep
	}
	if shown < first || shown > last {
		return word
	}
	return slices.Concat(word[:at[0]], []byte{1}, word[at[1]:])
}

func countDigits(word []byte) (count int) {
	for _, c := range word {
		if '0' <= c && c <= '9' {
			count++
		}
	}
	return count
}
