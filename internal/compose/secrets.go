package compose

// A spec is stored in the clear on every node, so its passwords become secrets. The secret's value goes back into the
// very place that it was cut from. So to take something else for a password changes nothing for the app, and the
// patterns here err that way.

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/spec"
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
	notInName  = regexp.MustCompile(`[^A-Z0-9_]+`)
	randomText = regexp.MustCompile(`^[\w+=-][\w+/=.-]{23,}$`)

	// Each group that matches in one of these is a password.
	passwordPatterns = []*regexp.Regexp{
		regexp.MustCompile(`://[^\s:/\x00]*:([^\s\x00]+)@`),            // postgres://shop:sesame@db
		regexp.MustCompile(`://([^\s:/@\x00]{16,})@`),                  // https://TOKEN@host
		regexp.MustCompile(`(?:^|[\s=\x00])[\w.-]+:([^\s/]\S*)@\w+\(`), // shop:sesame@tcp(db)
		regexp.MustCompile(`^[\w.-]+:([^\s/][^\s\x00]*)@[\w.-]`),       // shop:sesame@db
		regexp.MustCompile(`(?i);\s*[\w ]*` + secretWord + `=([^;\x00]+)`),
		regexp.MustCompile(`(?i)` + secretWord + `=` + shellWord),
		regexp.MustCompile(`(?i)` + secretWord + `["']?: *` + shellWord), // JSON, YAML and headers
		regexp.MustCompile(`(?i)(?:-[\w.-]*` + secretWord + `|requirepass|masterauth)\x00([^\x00-][^\x00]*)`),
		regexp.MustCompile(`(?i)(?:-[\w.-]*` + secretWord + `|requirepass|masterauth|\bbearer|\bpassword|identified by)` +
			`[ \t]+` + shellWord),
		regexp.MustCompile(`(?:mysql|mariadb)[^;&|]*?[\s\x00]-p` + shellWord),
		regexp.MustCompile(`(?:(?:redis|valkey)-cli[^;&|]*?[\s\x00]-a|(?:mongo|sqlcmd)[^;&|]*?[\s\x00]-[pP])` +
			gap + shellWord),
		regexp.MustCompile(`[\s\x00](?:-u|--user)` + gap + `["']?[^\s:\x00]*[^\s\d:\x00][^\s:\x00]*:([^\s"'\x00]+)`),
	}
)

// vault gathers a draft's secrets.
type vault struct {
	// names has each secret's name by its value, so that a password which two containers share is one secret.
	names map[string]string
	// known has the passwords to look for in any text, with the names that they would get.
	known map[string]string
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

// extractSecrets needs every service's variables, command and health check.
func (c *conversion) extractSecrets() {
	v := vault{names: map[string]string{}, known: map[string]string{}}
	v.learn(c)
	c.chooseHealth(v.hasPassword)
	for _, s := range c.services {
		converted := &s.converted
		for _, name := range slices.Sorted(maps.Keys(converted.Env)) {
			if value := converted.Env[name]; isPassword(name, value) {
				converted.Env[name] = v.refer(name, value)
			} else {
				converted.Env[name] = v.hide(name+"_PASSWORD", []string{value}, 0)[0]
			}
		}
		converted.Command = v.hideInCommand(s.Name+"_PASSWORD", converted.Command)
		converted.HealthCheck.Command = v.hideInCommand(s.Name+"_PASSWORD", converted.HealthCheck.Command)
		for _, file := range converted.Files {
			if v.hasPassword(file.Text) || strings.Contains(file.Text, "PRIVATE KEY") {
				c.PrivateTexts = append(c.PrivateTexts, file.Text)
			}
		}
	}
	if len(v.names) == 0 {
		return
	}
	c.Secrets = map[string]string{}
	for value, name := range v.names {
		c.Secrets[name] = value
	}
	names := slices.Sorted(maps.Keys(c.Secrets))
	c.Notes = append(c.Notes, "These have become secrets: "+strings.Join(names, ", ")+
		". A cluster stores the rest of the spec unencrypted, so look for any password that is left in it.")
	if len(names) > release.MaxSecrets {
		c.Refusals = append(c.Refusals, fmt.Sprintf("The file has %d passwords, and a service may have %d secrets.",
			len(names), release.MaxSecrets))
	}
}

// learn collects the passwords that are recognisable in one place, since they may not be in another.
func (v vault) learn(c *conversion) {
	public := map[string]bool{c.project.Name: true}
	fromVariables := func(variables map[string]string) {
		for _, name := range slices.Sorted(maps.Keys(variables)) {
			if value := variables[name]; isPassword(name, value) && secretName.MatchString(name) && name != "PWD" {
				v.known[value] = cmp.Or(v.known[value], name)
			}
		}
	}
	fromVariables(c.project.Environment)
	for _, s := range c.services {
		fromVariables(s.converted.Env)
		public[s.Name] = true
		for name, value := range s.converted.Env {
			public[value] = public[value] || publicName.MatchString(name) && !isPassword(name, value)
		}
	}
	maps.DeleteFunc(v.known, func(value, _ string) bool { return public[value] || len(value) < minKnownBytes })
}

// refer returns a reference to the secret with that value. If there is none, it makes one with a name like hint.
func (v vault) refer(hint, value string) string {
	if v.names[value] == "" {
		const maxStemBytes = 100
		stem := notInName.ReplaceAllString(strings.ToUpper(cmp.Or(v.known[value], hint)), "_")
		if stem == "" || unicode.IsDigit(rune(stem[0])) || strings.HasPrefix(stem, "DRIFTWELL_") {
			stem = "APP_" + stem
		}
		stem = stem[:min(len(stem), maxStemBytes)]
		name, taken := stem, slices.Collect(maps.Values(v.names))
		for n := 2; slices.Contains(taken, name); n++ {
			name = fmt.Sprint(stem, "_", n)
		}
		v.names[value] = name
	}
	return spec.SecretRef(v.names[value])
}

func (v vault) hasPassword(text string) bool { return len(v.find(text)) > 0 }

// find returns the bytes of text that belong to a password, as a flag for each, or nil if there are none.
func (v vault) find(text string) (isSecret []bool) {
	mark := func(start, end int) {
		if isSecret == nil {
			isSecret = make([]bool, len(text))
		}
		for i := start; i < end; i++ {
			isSecret[i] = true
		}
	}
	for _, pattern := range passwordPatterns {
		for _, match := range pattern.FindAllStringSubmatchIndex(text, -1) {
			for group := range slices.Chunk(match[2:], 2) {
				if group[0] >= 0 && !noPassword.MatchString(text[group[0]:group[1]]) {
					mark(group[0], group[1])
				}
			}
		}
	}
	inWord := func(i int) bool {
		return i >= 0 && i < len(text) && (unicode.IsLetter(rune(text[i])) || unicode.IsDigit(rune(text[i])))
	}
	for value := range v.known {
		for from := 0; ; {
			at := strings.Index(text[from:], value)
			if at < 0 {
				break
			}
			start := from + at
			if from = start + len(value); len(value) >= distinctBytes || !inWord(start-1) && !inWord(from) {
				mark(start, from)
			}
		}
	}
	return isSecret
}

// hideInCommand leaves the program's name, though a password such as "redis" may be a part of it.
func (v vault) hideInCommand(hint string, command []string) []string {
	if len(command) > 0 && !strings.Contains(command[0], "=") {
		return v.hide(hint, command, 1)
	}
	return v.hide(hint, command, 0)
}

// hide returns words with references in place of the passwords, in those from the index first on.
func (v vault) hide(hint string, words []string, first int) []string {
	isSecret, hidden := v.find(strings.Join(words, "\x00")), slices.Clone(words)
	offset := 0
	for i, word := range words {
		if strings.Contains(word, spec.SecretRefPrefix) { // It would be taken for a reference, but not inside a secret.
			hidden[i] = v.refer(hint, word)
		} else if isSecret != nil && i >= first {
			hidden[i] = v.hideMarked(hint, word, isSecret[offset:offset+len(word)])
		}
		offset += len(word) + 1
	}
	return hidden
}

func (v vault) hideMarked(hint, word string, isSecret []bool) string {
	var hidden strings.Builder
	for word != "" {
		length := slices.Index(isSecret, !isSecret[0])
		if length < 0 {
			length = len(word)
		}
		if isSecret[0] {
			hidden.WriteString(v.refer(hint, word[:length]))
		} else {
			hidden.WriteString(word[:length])
		}
		word, isSecret = word[length:], isSecret[length:]
	}
	return hidden.String()
}
