package appcheck

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/exchange"
)

// excerptWords is how much of an answer is quoted on each side of a difference.
const excerptWords = 6

// incidentalHeader matches the names of headers that tell of one exchange, and not of the data. Their values can
// agree a few times by chance, so they would not always be learnt as noise.
var incidentalHeader = regexp.MustCompile(`(?i)^(age|connection|content-length|keep-alive|transfer-encoding)$|` +
	`^(date|expires|last-modified|retry-after|set-cookie)$|^driftwell-|` +
	`cache|duration|elapsed|latency|rate-?limit|tim(e|er|ing)(-|$)|took`)

// answer is what an app said to a sample. Its status is zero if it said nothing.
type answer struct {
	status int
	words  []string
	header http.Header
	body   string
	// ofCommand says that the status only stands for a command's success or failure.
	ofCommand bool
}

func newAnswer(s Sample, a *exchange.Answer, err error) *answer {
	var body []byte
	if err == nil {
		body, err = a.Body.Bytes()
		a.Body.Close()
	}
	switch {
	case err != nil:
		return &answer{words: []string{err.Error()}}
	case s.health:
		return &answer{status: a.Status}
	}
	words := partPatterns[byWord].FindAllString(string(body), -1)
	return &answer{status: a.Status, words: words, header: a.Header, body: string(body), ofCommand: s.isCommand()}
}

func (a *answer) broken() bool { return a.status == 0 || a.status >= 500 }

func (a *answer) quote(around int) string {
	if a.status == 0 {
		return "nothing (" + a.words[0] + ")"
	}
	to := min(around+excerptWords, len(a.words))
	from := min(max(around-excerptWords, 0), to)
	text := strings.Join(strings.Fields(strings.Join(a.words[from:to], "")), " ")
	switch {
	case a.ofCommand && a.broken():
		return fmt.Sprintf("the failure `%.120s`", strings.Join(strings.Fields(a.body), " "))
	case a.ofCommand:
		return fmt.Sprintf("`%.120s`", text)
	case text == "":
		return fmt.Sprint(a.status)
	}
	return fmt.Sprintf("%d `%.120s`", a.status, text)
}

// difference is the first word at which two answers differ, other than by noise.
type difference struct {
	a, b *answer
	at   int
	// header is set if only that differs.
	header string
}

// differ returns nil if a and b show the same data.
func (n noise) differ(a, b *answer) *difference {
	if d := n.differInContent(a, b); d != nil {
		return d
	}
	if names := n.differingHeaders(a, b); len(names) > 0 {
		return &difference{a: a, b: b, header: names[0]}
	}
	return nil
}

func (n noise) differingHeaders(a, b *answer) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(a.header)), maps.Keys(b.header))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		isNoise := slices.Contains(n.headers, name) || incidentalHeader.MatchString(name)
		return isNoise || slices.Equal(a.header[name], b.header[name])
	})
}

// differInContent looks only at the status and the body.
func (n noise) differInContent(a, b *answer) *difference {
	if a.status != b.status {
		return &difference{a: a, b: b, at: excerptWords}
	}
	these, those := a.parts(n.grain), b.parts(n.grain)
	at, common := 0, min(len(these), len(those))
	for at < common && (these[at] == those[at] || n.covers(at, len(these))) {
		at++
	}
	if at == len(these) && at == len(those) {
		return nil
	}
	wordsBefore := partPatterns[byWord].FindAllString(strings.Join(these[:at], ""), -1)
	return &difference{a: a, b: b, at: len(wordsBefore)}
}

func (d *difference) describe(read Sample, first, second string) string {
	if d.header != "" {
		value := func(a *answer) string { return strings.Join(a.header[d.header], ", ") }
		return fmt.Sprintf("%s gave the %s `%.120s` from %s, but `%.120s` from %s",
			read.Request, d.header, value(d.a), first, value(d.b), second)
	}
	return fmt.Sprintf("%s gave %s from %s, but %s from %s", read.Request, d.a.quote(d.at), first, d.b.quote(d.at), second)
}
