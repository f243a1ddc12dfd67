package app

import (
	"regexp"
	"slices"
	"strings"
)

const (
	// minMaskedBytes spares a log the masking of every "1" or "}" that is part of a secret.
	minMaskedBytes = 4
	// minEndBytes is how much of a secret's beginning or end is masked by itself. Processes that share a pipe flush
	// their buffers in mid-line, so one's output can cut another's secret in two. Less would mask ordinary words.
	minEndBytes = 8
	mask        = "[secret]"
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
		if m.beginnings = append(m.beginnings, int32(m.longestOf(i-1, secret))); len(secret) > minEndBytes {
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
// their length keeps the cut-off end of the line from moving into view.
func (m *masker) masked(line []byte) []byte {
	text := string(line)
	blank(line, text, m.longestSecretAt)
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

// longestBeginning returns how much of one of the sorted secrets text begins with, or zero if that gives little away.
func longestBeginning(sorted []string, text string) (length int) {
	i, _ := slices.BinarySearch(sorted, text)
	for _, neighbour := range sorted[max(0, i-1):min(i+1, len(sorted))] {
		if shared := sharedBytes(neighbour, text); shared >= minEndBytes && shared > len(scheme.FindString(neighbour)) {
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
