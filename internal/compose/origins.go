package compose

// Two places hold the same password if the file fills both from one variable, such as ${DB_PASSWORD}. The library does
// not say where it has put a variable. So the project is loaded a second time, with marks around those values.

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/template"
	"github.com/compose-spec/compose-go/v2/types"
)

// A marked value is markBegin, its variable's name, markValue, the value and markEnd.
const markBegin, markValue, markEnd = "\uE000", "\uE001", "\uE002"

var (
	// expression matches an escaped dollar, or a variable with any default.
	expression  = regexp.MustCompile(`\$(?:\$|\{(\w+)(?:[^{}]|\{[^{}]*\})*\}|(\w+))`)
	markedValue = regexp.MustCompile(markBegin + `(\w+)` + markValue + `([^` + markEnd + `]*)` + markEnd)
	// notAText matches the names of variables, such as AUTH_PORT, whose places would not take a mark.
	notAText = regexp.MustCompile(`(?i)_(PORTS?|IMAGE|TAG|VERSION|TIMEOUT|URL)$`)
)

// loadMarked returns no services if a mark makes the file invalid. Each password is then a secret of its own.
func loadMarked(ctx context.Context, files, environ []string) types.Services {
	project, _, err := load(ctx, files, environ, substituteMarked)
	if err != nil {
		return nil
	}
	return project.Services
}

func substituteMarked(text string, variables template.Mapping) (string, error) {
	return template.Substitute(expression.ReplaceAllStringFunc(text, func(found string) string {
		name := strings.Join(expression.FindStringSubmatch(found)[1:], "")
		if !isPasswordsName(name) || notAText.MatchString(name) {
			return found
		}
		if value, err := template.Substitute(found, variables); err != nil || !isPassword(name, value) {
			return found
		}
		return markBegin + name + markValue + found + markEnd
	}), variables)
}

// origins returns the places in a word that were filled from variables, given the same word with marks.
func origins(word, marked string) (found []span) {
	if markedValue.ReplaceAllString(marked, "$2") != word {
		return nil
	}
	markBytes := 0
	for _, match := range markedValue.FindAllStringSubmatchIndex(marked, -1) {
		start, valueBytes := match[0]-markBytes, match[5]-match[4]
		found = append(found, span{start, start + valueBytes, marked[match[2]:match[3]]})
		markBytes += match[1] - match[0] - valueBytes
	}
	return found
}

// alignedWith returns a marked word for each of a command's. Any that the image or a shell adds come first.
func alignedWith(command, marked []string) []string {
	padded := slices.Concat(make([]string, len(command)), marked)
	return padded[len(padded)-len(command):]
}
