package app

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const (
	// minMaskedBytes spares a log the masking of every "1" or "}" that is part of a secret.
	minMaskedBytes = 4
	// minEndBytes is how much of a secret's beginning or end is masked by itself. Processes that share a pipe flush
	// their buffers in mid-line, so one's output can cut another's secret in two. Less would mask ordinary words.
	minEndBytes = 8
	// minRandomEndBytes takes its place for an end that looks like no word or number.
	minRandomEndBytes = 5
	// After a beginning of minPieceBytes, the rest of its secret is looked out for, if that has as many. So are the
	// last maxRests such rests.
	minPieceBytes, maxRests = 3, 16
	mask                    = "[secret]"
)

var (
	// blanks matches what is left of a secret that has been overwritten.
	blanks = regexp.MustCompile(`\x00+`)
	// scheme matches the part of a secret URL that other URLs have too.
	scheme = regexp.MustCompile(`^[a-z][a-z0-9+]{0,24}://`)
)

// A masker finds a service's secrets in lines of output. It never changes.
// A [strings.Replacer] would be quicker, but can take 2 KiB of the node's memory for each line of a secret.
type masker struct {
	secrets []string // their lines, sorted
	// beginnings has, for each of those, the longest other with which it begins, or -1.
	beginnings []int32
	// backwards has the longer ones reversed, and sorted.
	backwards []string
	// keepBytes allows for a secret that begins just before a line is cut off.
	keepBytes int
}

func newMasker(secrets map[string]string) *masker {
	m := &masker{keepBytes: maxLineBytes}
	for _, value := range secrets {
		for piece := range strings.Lines(value) {
			if piece = strings.TrimSpace(piece); len(piece) >= minMaskedBytes {
				m.secrets = append(m.secrets, piece)
				m.keepBytes = max(m.keepBytes, maxLineBytes+len(piece))
			}
		}
	}
	slices.Sort(m.secrets)
	m.secrets = slices.Compact(m.secrets)
	for i, secret := range m.secrets {
		m.beginnings = append(m.beginnings, int32(m.longestOf(i-1, secret)))
		if len(secret) > minRandomEndBytes {
			m.backwards = append(m.backwards, reversed(secret))
		}
	}
	slices.Sort(m.backwards)
	return m
}

func reversed(text string) string {
	backwards := []byte(text)
	slices.Reverse(backwards)
	return string(backwards)
}

// masked returns a line without its secrets, and cut to length. It first overwrites them with zeros, since keeping
// their length keeps the cut-off end of the line from moving into view. rests belongs to the line's stream.
func (m *masker) masked(line []byte, rests *[]string) []byte {
	text := string(line)
	blank(line, text, m.longestSecretAt)
	*rests = m.blankRests(line, text, *rests)
	if len(m.backwards) > 0 {
		blank(line, text, func(rest string) int { return longestBeginning(m.secrets, rest) })
		slices.Reverse(line)
		blank(line, reversed(text), func(rest string) int { return longestBeginning(m.backwards, rest) })
		slices.Reverse(line)
	}
	return blanks.ReplaceAllLiteral(line[:min(len(line), maxLineBytes)], []byte(mask))
}

// blank overwrites in line what it finds in text, which is the line as it was printed.
func blank(line []byte, text string, lengthAt func(rest string) int) {
	for at := 0; at < len(text); {
		length := lengthAt(text[at:])
		clear(line[at : at+length])
		at += max(length-minEndBytes, 1) // Another secret may begin in the last bytes of this one.
	}
}

// blankRests overwrites the rest of each secret whose beginning has been printed without it, in this line or an
// earlier one. It returns those that are still to come. Whole secrets have been overwritten already.
func (m *masker) blankRests(line []byte, text string, rests []string) []string {
	for at := 0; at < len(text); at++ {
		if line[at] == 0 {
			continue
		}
		if i := slices.IndexFunc(rests, func(rest string) bool { return strings.HasPrefix(text[at:], rest) }); i >= 0 {
			clear(line[at : at+len(rests[i])])
			rests = slices.Delete(rests, i, i+1)
			continue
		}
		longest := 0
		for _, secret := range neighbours(m.secrets, text[at:]) {
			shared := sharedBytes(secret, text[at:])
			rest := secret[shared:]
			needsLookout := min(shared, len(rest)) >= minPieceBytes && len(rest) < minEndBytes
			if longest = max(longest, shared); needsLookout && !slices.Contains(rests, rest) {
				rests = append(rests[max(0, len(rests)+1-maxRests):], rest)
			}
		}
		at += max(longest-minEndBytes, 0)
	}
	return rests
}

// neighbours returns those of the sorted secrets that can share the longest beginning with text.
func neighbours(sorted []string, text string) []string {
	i, _ := slices.BinarySearch(sorted, text)
	return sorted[max(0, i-1):min(i+1, len(sorted))]
}

// isTelling reports whether a secret's beginning, or its end backwards, is unlikely to be printed for another reason.
func isTelling(end string) bool {
	if len(end) < minRandomEndBytes || len(end) >= minEndBytes {
		return len(end) >= minEndBytes
	}
	isMixed := strings.ContainsFunc(end, unicode.IsDigit) && strings.ContainsFunc(end, unicode.IsLetter) ||
		strings.ContainsFunc(end[1:len(end)-1], unicode.IsUpper) && strings.ContainsFunc(end, unicode.IsLower)
	return isMixed && !strings.ContainsAny(end, " .:/") // as in an address
}

// longestBeginning returns how much of one of the sorted secrets text begins with, or zero if that gives little away.
func longestBeginning(sorted []string, text string) (length int) {
	for _, neighbour := range neighbours(sorted, text) {
		shared := sharedBytes(neighbour, text)
		if isTelling(text[:shared]) && shared > len(scheme.FindString(neighbour)) {
			length = max(length, shared)
		}
	}
	return length
}

func sharedBytes(a, b string) (shared int) {
	for shared < min(len(a), len(b)) && a[shared] == b[shared] {
		shared++
	}
	return shared
}

// longestSecretAt returns the length of the longest secret with which text begins, or zero.
func (m *masker) longestSecretAt(text string) int {
	i, found := slices.BinarySearch(m.secrets, text)
	if found {
		return len(text)
	}
	// Any secret with which text begins is also the beginning of the one that sorts just before text.
	if i = m.longestOf(i-1, text); i < 0 {
		return 0
	}
	return len(m.secrets[i])
}

// longestOf returns the longest with which text begins, of secret i and those that begin it, or -1.
func (m *masker) longestOf(i int, text string) int {
	if i < 0 || strings.HasPrefix(text, m.secrets[i]) {
		return i
	}
	shared := sharedBytes(m.secrets[i], text)
	for i >= 0 && len(m.secrets[i]) > shared {
		i = int(m.beginnings[i])
	}
	return i
}
