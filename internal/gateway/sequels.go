package gateway

// A browser finds a page's files in waves: six at a time over HTTP/1, and then those that the first ones name. This
// file guesses the later waves from the first. A wrong guess costs the app a read, and no client ever sees it.
// Nothing here does I/O, reads a clock, or is safe for concurrent use.

import (
	"net/http"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// A visit is one browser's requests for files, with no pause of visitPause. It counts up to maxVisitFiles.
	visitPause, maxVisitFiles = 1500 * time.Millisecond, 160
	// Each time that its token rises, what was fetched for a visit is too old. After maxRounds it is left alone.
	maxRounds = 2

	// A service's files that nobody then asks for may cost its app creditPerSecond, or maxCredit at once.
	// A file costs one, and one more for each bytesPerCredit. So that bounds those that are held too.
	maxCredit, creditPerSecond, bytesPerCredit = 512, 4, 128 << 10
)

// A pageFile is what all browsers' requests for one file have in common.
type pageFile struct {
	uri    string
	header http.Header
	bytes  int64
	// next is the file that a browser last got after it. isUnwanted is set if it was last fetched in vain.
	next       uint64
	isUnwanted bool
	// browser got it last. isCommon says that another has too, and that the app does not call it private.
	// To ask for one user's picture with another's cookies would look like prying, and could get that one barred.
	browser             uint64
	isPrivate, isCommon bool
}

func (f pageFile) isLikelyFor(browser uint64) bool {
	return f.uri != "" && !f.isUnwanted && (f.isCommon || f.browser == browser)
}

func (f pageFile) cost() float64 { return float64(1 + f.bytes/bytesPerCredit) }

type visit struct {
	endsAt time.Duration
	// asked has the files that the browser has asked for, and fetched those that were fetched for it at version.
	asked, fetched []uint64
	version        id.Version
	rounds         int
	last           uint64
}

// sequels has the files and the visits of all services, by hashes that include the service.
type sequels struct {
	files  latest[pageFile]
	visits latest[*visit]
}

func (s *sequels) visitOf(now time.Duration, browser uint64) *visit {
	v := s.visits.get(browser)
	if v == nil || now >= v.endsAt {
		v = &visit{}
	}
	v.endsAt = now + visitPause
	s.visits.set(browser, v)
	return v
}

// A guess is a file that a browser is about to ask for.
type guess struct {
	key uint64
	pageFile
}

// guess takes a request that the primary must answer, with the version of its token.
// It returns the files that have followed that one before, and that the visit has neither asked for nor been guessed.
func (s *sequels) guess(now time.Duration, browser, file uint64, seen id.Version) (guesses []guess) {
	v := s.visitOf(now, browser)
	if len(v.asked) == maxVisitFiles {
		return nil
	}
	v.asked = append(v.asked, file)
	if v.rounds == 0 || seen > v.version {
		v.rounds, v.version, v.fetched = v.rounds+1, seen, nil
	}
	if v.rounds > maxRounds || seen < v.version {
		return nil
	}
	walked := []uint64{file}
	for key := s.files.get(file).next; key != 0 && !slices.Contains(walked, key); {
		if len(walked) == maxVisitFiles || len(v.fetched) == maxVisitFiles {
			break
		}
		f := s.files.get(key)
		if f.isLikelyFor(browser) && !slices.Contains(v.asked, key) && !slices.Contains(v.fetched, key) {
			guesses, v.fetched = append(guesses, guess{key, f}), append(v.fetched, key)
		}
		walked, key = append(walked, key), f.next
	}
	return guesses
}

// learn takes a file that a browser has been given.
func (s *sequels) learn(now time.Duration, browser, key uint64, f pageFile) {
	v := s.visitOf(now, browser)
	if before := s.files.get(v.last); before.uri != "" && v.last != key {
		before.next = key
		s.files.set(v.last, before)
	}
	old := s.files.get(key)
	isShared := old.uri != "" && !old.isUnwanted && (old.isCommon || old.browser != browser)
	f.next, f.browser, f.isCommon, v.last = old.next, browser, isShared && !f.isPrivate, key
	s.files.set(key, f)
}

// withdraw keeps a file from being guessed, until a browser is given it again.
func (s *sequels) withdraw(key uint64) {
	if f := s.files.get(key); f.uri != "" {
		f.isUnwanted = true
		s.files.set(key, f)
	}
}

// credit is what one service's guesses may still cost. The zero value is full.
type credit struct {
	spent float64
	at    time.Duration
}

func (c *credit) take(now time.Duration, cost float64) bool {
	c.spent, c.at = max(0, c.spent-creditPerSecond*(now-c.at).Seconds()), now
	if c.spent+cost > maxCredit {
		return false
	}
	c.spent += cost
	return true
}

func (c *credit) refund(cost float64) { c.spent = max(0, c.spent-cost) }
