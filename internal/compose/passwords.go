package compose

// This file finds passwords by their places: a variable with such a name, a URL's password, or a flag's value.
// That a text equals a password shows nothing, since "postgres" is also a user, a scheme and a part of a path.

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const (
	// secretWord ends the name of a flag or a setting that takes a password.
	secretWord = `(?:pass(?:w(?:or)?d|phrase)?|pwd|secret|token|key|auth|credentials?|sig(?:nature)?)`
	switchWord = `(?i:true|false|yes|no|on|off|none|null|0|1)`
	// shellWord is a value, with or without quotes.
	shellWord = `(?:"([^"\n]+)"|'([^'\n]+)'|([^\s"'\x00]+))`
	// gap lies between two words of a command, which are joined by zero bytes.
	gap = `(?:[ \t]+|\x00)`
	// A password of fewer bytes is not looked for in other texts. One of at least distinctBytes is found within words.
	minKnownBytes, distinctBytes = 4, 8
	// No name has longBytes and is a password too, by chance.
	longBytes = 16
)

var (
	secretName = regexp.MustCompile(`(?i)PASS|SECRET|TOKEN|CREDENTIAL|WEBHOOK|(KEYS?|PWD?|SALT|COOKIE)$|` +
		`(^|[_.-])(KEY|PWD?|SALT|PEPPER|AUTH|DSN|PIN|PSK)($|[_.-])`)
	// aboutSecret matches the names of settings that say where a password is, or how it is used.
	aboutSecret = regexp.MustCompile(`(?i)_(FILE|PATH|DIR|METHOD|TYPE|MODE|TTL|EXPIRY|LENGTH|ENABLED?|HOST|USER(NAME)?)$`)
	// publicName matches those whose values are no secret, even if a password happens to be the same.
	publicName = regexp.MustCompile(`(?i)(USER|NAME|DB|DATABASE|HOST)$`)
	isSwitch   = regexp.MustCompile(`^(` + switchWord + `)$`)
	// noPassword matches a switch, and a variable that a shell will look up.
	noPassword = regexp.MustCompile(`^(` + switchWord + `|\$\w+|\$\{\w+\})$`)
	randomText = regexp.MustCompile(`^[\w+=-][\w+/=.-]{23,}$`)
	// inAuthority matches a text that ends with a URL's user or host, such as "http://auth:".
	inAuthority   = regexp.MustCompile(`(//|@)[\w.-]+:$`)
	nextParameter = regexp.MustCompile(`&[\w.-]+=`)

	setting = regexp.MustCompile(`(?i)` + secretWord + `["']?: *` + shellWord) // JSON, YAML and headers

	// Each group that matches in one of these is a password.
	passwordPatterns = []*regexp.Regexp{
		regexp.MustCompile(`://[^\s:/\x00]*:([^\s\x00]+)@`),            // postgres://shop:sesame@db
		regexp.MustCompile(`://([^\s:/@\x00]{16,})@`),                  // https://TOKEN@host
		regexp.MustCompile(`(?:^|[\s=\x00])[\w.-]+:([^\s/]\S*)@\w+\(`), // shop:sesame@tcp(db)
		regexp.MustCompile(`^[\w.-]+:([^\s/][^\s\x00]*)@[\w.-]`),       // shop:sesame@db
		regexp.MustCompile(`(?i);\s*[\w ]*` + secretWord + `=([^;\x00]+)`),
		regexp.MustCompile(`(?i)` + secretWord + `=` + shellWord),
		setting,
		regexp.MustCompile(`(?i)(?:-[\w.-]*` + secretWord + `|requirepass|masterauth)\x00([^\x00-][^\x00]*)`),
		regexp.MustCompile(`(?i)(?:-[\w.-]*` + secretWord + `|requirepass|masterauth|\bbearer|\bpassword|identified by)` +
			`[ \t]+` + shellWord),
		regexp.MustCompile(`(?:mysql|mariadb)[^;&|]*?[\s\x00]-p` + shellWord),
		regexp.MustCompile(`(?:(?:redis|valkey)-cli[^;&|]*?[\s\x00]-a|(?:mongo|sqlcmd)[^;&|]*?[\s\x00]-[pP])` +
			gap + shellWord),
		regexp.MustCompile(`[\s\x00](?:-u|--user)` + gap + `["']?[^\s:\x00]*[^\s\d:\x00][^\s:\x00]*:([^\s"'\x00]+)`),
	}
)

// span is the place of a password in a text.
type span struct {
	start, end int
	// variable is the one of Compose's that the file put there, if any.
	variable string
}

func isPasswordsName(name string) bool {
	return secretName.MatchString(name) && !aboutSecret.MatchString(name) && name != "PWD"
}

// isPassword reports whether the whole of a variable's value should be a secret.
func isPassword(name, value string) bool {
	if value == "" || isSwitch.MatchString(value) {
		return false
	}
	looksRandom := randomText.MatchString(value) && strings.ContainsFunc(value, unicode.IsLetter) &&
		len(strings.FieldsFunc(value, func(r rune) bool { return !unicode.IsDigit(r) })) > 2
	return secretName.MatchString(name) && !aboutSecret.MatchString(name) || looksRandom ||
		strings.Contains(value, "PRIVATE KEY")
}

// isDistinct reports whether a word that equals a password can hardly be anything else.
func isDistinct(password string) bool {
	isMixed := strings.ContainsFunc(password, unicode.IsDigit) && strings.ContainsFunc(password, unicode.IsLetter)
	return len(password) >= longBytes || isMixed && len(password) >= distinctBytes
}

// findPasswords returns the places that the patterns find, in order and apart.
func findPasswords(text string) (found []span) {
	for _, pattern := range passwordPatterns {
		for _, match := range pattern.FindAllStringSubmatchIndex(text, -1) {
			for group := range slices.Chunk(match[2:], 2) {
				start, end := group[0], group[1]
				if start < 0 || noPassword.MatchString(text[start:end]) {
					continue
				}
				const maxURLBytes = 1024
				before := text[max(0, start-maxURLBytes):start]
				before = before[strings.LastIndexAny(before, " \t\n\x00")+1:]
				if pattern == setting && inAuthority.MatchString(before) {
					continue
				}
				isInQuery := strings.Contains(before, "://") && strings.Contains(before, "?")
				if next := nextParameter.FindStringIndex(text[start+1 : end]); isInQuery && next != nil {
					end = start + 1 + next[0]
				}
				found = append(found, span{start: start, end: end})
			}
		}
	}
	return merged(found)
}

func merged(spans []span) (apart []span) {
	slices.SortFunc(spans, byStart)
	for _, s := range spans {
		if last := len(apart) - 1; last >= 0 && s.start < apart[last].end {
			apart[last].end = max(apart[last].end, s.end)
		} else {
			apart = append(apart, s)
		}
	}
	return apart
}

func byStart(a, b span) int { return cmp.Compare(a.start, b.start) }

// mentions reports whether a text has a password's bytes. A short one must stand apart from other letters and digits.
func mentions(text, password string) bool {
	inWord := func(i int) bool {
		return i >= 0 && i < len(text) && (unicode.IsLetter(rune(text[i])) || unicode.IsDigit(rune(text[i])))
	}
	for from := 0; ; {
		at := strings.Index(text[from:], password)
		if at < 0 {
			return false
		}
		start := from + at
		if from = start + len(password); len(password) >= distinctBytes || !inWord(start-1) && !inWord(from) {
			return true
		}
	}
}
