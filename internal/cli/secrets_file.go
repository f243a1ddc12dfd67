package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/dotenv"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// maxSecretsFileBytes leaves room for names, quotes and comments.
	maxSecretsFileBytes = 2 * release.MaxSecrets * release.MaxSecretBytes
	// standIn is in no file that is accepted, so it can take the place of text that the library must not see.
	standIn = "\x00"

	dollarAdvice = "Put the value in single quotes, as in PASSWORD='a$b', and write out any variable that it refers to"
)

var (
	blockStart = regexp.MustCompile(`^[ \t]*(\w+)<<(.*?)\r?$`)
	// missedComment matches a value without quotes, up to a # that follows a tab or has only blanks before it.
	missedComment = regexp.MustCompile(`(?m)^[ \t]*(?:export[ \t]+)?(\w+)[ \t]*[=:]([ \t]+#|[ \t]*[^\s'"].*?\t#)`)
	// dotenvMistake leaves out the rest of the library's message, which quotes the file.
	dotenvMistake = regexp.MustCompile(`^line \d+: (unexpected character|unterminated quoted|key cannot \w+ a space)`)
)

// readText drops a byte order mark, and converts UTF-16 that has one, as Windows PowerShell writes it.
func readText(r io.Reader, maxBytes int64) (string, error) {
	raw, err := io.ReadAll(io.LimitReader(r, maxBytes+1))
	if err != nil {
		return "", err
	} else if int64(len(raw)) > maxBytes {
		return "", fmt.Errorf("the input is longer than %s", spec.FormatSize(maxBytes))
	}
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(raw))
	return text, err
}

// readSecret drops the one line ending that `echo` or an editor puts at the end.
func readSecret(r io.Reader, name string) (map[string]string, error) {
	value, err := readText(r, maxSecretsFileBytes)
	if line, ended := strings.CutSuffix(value, "\n"); ended {
		value = strings.TrimSuffix(line, "\r")
	}
	return map[string]string{name: value}, cmp.Or(err, release.CheckSecret(name, value))
}

// parseSecrets reads a .env file as Compose does, but refuses one in which Compose would change a dollar sign.
// It also returns the names whose values are empty, which a secret cannot be. No error shows a value.
func parseSecrets(r io.Reader) (secrets map[string]string, empty []string, err error) {
	text, err := readText(r, maxSecretsFileBytes)
	if err != nil {
		return nil, nil, err
	} else if strings.Contains(text, standIn) {
		return nil, nil, errors.New("the secrets hold zero bytes, as UTF-16 does; save the file as UTF-8")
	}
	text, blocks, err := cutBlocks(text)
	if err != nil {
		return nil, nil, err
	}
	if secrets, err = parseDotenv(text); err != nil {
		return nil, nil, err
	}
	for name, value := range blocks {
		if secrets[name] != "<<" {
			return nil, nil, errors.New("a VARIABLE<<END is inside quotes, or its variable is set again")
		}
		secrets[name] = value
	}
	for _, name := range slices.Sorted(maps.Keys(secrets)) {
		if value := secrets[name]; value == "" {
			empty = append(empty, name)
			delete(secrets, name)
		} else if value == "=" { // The padding of a bare base64 value has made a name of it.
			return nil, nil, errors.New("a line of the secrets is not VARIABLE=value")
		} else if err := release.CheckSecret(name, value); err != nil {
			return nil, nil, err
		}
	}
	if len(secrets) == 0 || len(secrets) > release.MaxSecrets {
		return nil, nil, fmt.Errorf("give from 1 to %d secrets, as lines of VARIABLE=value", release.MaxSecrets)
	}
	return secrets, empty, nil
}

// cutBlocks takes out each value that follows VARIABLE<<END, up to a line that is just END. It is kept to the letter.
// The rest has VARIABLE=<< in its place, and as many lines as before.
func cutBlocks(text string) (rest string, blocks map[string]string, err error) {
	lines, blocks := strings.Split(text, "\n"), map[string]string{}
	for i, line := range lines {
		start := blockStart.FindStringSubmatch(line)
		if start == nil {
			continue
		}
		name, end, after := start[1], start[2], lines[i+1:]
		length := slices.IndexFunc(after, func(line string) bool { return strings.TrimSuffix(line, "\r") == end })
		if end == "" || length < 0 {
			return "", nil, fmt.Errorf("the secret that begins at line %d has no end", i+1)
		}
		blocks[name], lines[i] = strings.TrimSuffix(strings.Join(after[:length], "\n"), "\r"), name+"=<<"
		clear(after[:length+1])
	}
	return strings.Join(lines, "\n"), blocks, nil
}

// parseDotenv has the library read the text twice, once with its dollar signs hidden. The two readings must agree.
func parseDotenv(text string) (map[string]string, error) {
	if text = strings.ReplaceAll(text+"\n", "\r\n", "\n"); strings.Contains(text, "\r") {
		return nil, errors.New("a line of the secrets ends with a carriage return alone; save the file with LF or CRLF")
	}
	lookedUp := false
	lookUp := func(string) (string, bool) { lookedUp = true; return "", true }
	literal, err := dotenv.UnmarshalWithLookup(strings.ReplaceAll(text, "$", standIn), lookUp)
	if err != nil {
		return nil, fmt.Errorf("the secrets are not lines of VARIABLE=value (%s)",
			cmp.Or(dotenvMistake.FindString(err.Error()), "a line is incomplete"))
	} else if lookedUp {
		return nil, errors.New("the secrets have a word with no = after it, alone on a line or after a closing quote")
	}
	values, err := dotenv.UnmarshalWithLookup(text, lookUp)
	if err != nil {
		return nil, errors.New("a secret has a $ that Compose would take for a variable. " + dollarAdvice)
	}
	for _, name := range slices.Sorted(maps.Keys(literal)) {
		if values[name] != strings.ReplaceAll(literal[name], standIn, "$") {
			return nil, fmt.Errorf("the secret %s has a $ that Compose would replace. %s", printable(name), dollarAdvice)
		}
	}
	return values, checkComments(text, values)
}

// checkComments refuses what people mean as a comment, if the library has put it into a value.
func checkComments(text string, values map[string]string) error {
	for _, line := range missedComment.FindAllStringSubmatch(text, -1) {
		if name, rest := line[1], line[2]; strings.HasPrefix(values[name], strings.TrimSpace(rest)) {
			return fmt.Errorf("the secret %s has a comment that Compose would take for a part of its value. "+
				"Move the comment to a line of its own, or put the value in single quotes", printable(name))
		}
	}
	return nil
}
