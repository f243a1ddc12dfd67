package appcheck

import (
	"regexp"
	"strings"
	"unicode"
)

// grain is how finely a body is split into parts. A part that changes by itself is left out whole.
type grain int

const (
	// byWord keeps a time or a random ID in one part.
	byWord grain = iota
	// byPhrase does so for a JSON string, or the text between two HTML tags.
	byPhrase
	byLine
	byBody
	grains
)

var partPatterns = [byBody]*regexp.Regexp{
	byWord:   regexp.MustCompile(`[^\s"',;<>{}\[\]()]+|(?s:.)`),
	byPhrase: regexp.MustCompile(`["<>{}\[\]\n][^"<>{}\[\]\n]*|[^"<>{}\[\]\n]+`),
	byLine:   regexp.MustCompile(`.*\n|.+`),
}

func (a *answer) parts(g grain) []string {
	switch g {
	case byWord:
		return a.words
	case byBody:
		return []string{a.body}
	default:
		return partPatterns[g].FindAllString(a.body, -1)
	}
}

// noise is the part of an answer that changes although the data does not, such as
// a clock, a counter or a random ID.
type noise struct {
	// grain is the finest at which the number of parts does not change.
	grain grain
	// varies has the places of the parts that change, counted from the start and, below zero, from the end.
	varies  [grains]map[int]bool
	headers []string
	// fromEitherEnd is set for noise that was learnt on other data, whose growth may have moved it.
	fromEitherEnd bool
}

// learn takes two answers to one read of the same data.
func (n *noise) learn(a, b *answer) {
	n.headers = append(n.headers, n.differingHeaders(a, b)...)
	if a.body == b.body {
		return
	}
	for g := n.grain; g < grains; g++ {
		these, those := a.parts(g), b.parts(g)
		if len(these) != len(those) && g == n.grain {
			n.grain++
			continue
		}
		if n.varies[g] == nil {
			n.varies[g] = map[int]bool{}
		}
		for i := range these {
			if i >= len(those) || these[i] != those[i] {
				n.varies[g][i], n.varies[g][i-len(these)] = true, true
			}
		}
	}
}

// covers reports whether it includes part i of so many.
func (n noise) covers(i, of int) bool {
	return n.varies[n.grain][i] || n.fromEitherEnd && n.varies[n.grain][i-of]
}

// steadyParts returns what is left of a body without the noise.
func (n noise) steadyParts(a *answer) (steady []string) {
	all := a.parts(n.grain)
	for i, part := range all {
		if !n.covers(i, len(all)) {
			steady = append(steady, part)
		}
	}
	return steady
}

// drowns reports whether it leaves nothing of a body but punctuation.
func (n noise) drowns(a *answer) bool {
	hasText := func(s string) bool {
		return strings.ContainsFunc(s, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) })
	}
	return hasText(a.body) && !hasText(strings.Join(n.steadyParts(a), ""))
}
