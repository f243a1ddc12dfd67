package compose

// A spec is stored in the clear on every node, so its passwords become secrets. A later change of one must change just
// what its owner means. So equal values tie nothing. Places share a secret only if they are variables of one name, if
// the file fills them from one variable, or if one is a server's password and the other calls that server.

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/spec"
)

var (
	notInName = regexp.MustCompile(`[^A-Z0-9_]+`)
	// calledHost matches what follows the password in a URL or a data source's name.
	calledHost = regexp.MustCompile(`^@(?:\w+\()?([\w.-]+)`)
)

// vault gathers a draft's secrets.
type vault struct {
	*conversion
	// names has each secret's name by what it was made for.
	names map[password]string
	// users has the places that refer to each secret, by its name.
	users map[string][]string
	// accepted has the secrets with which each service may be entered, by its name and their value.
	accepted map[password][]string
	// known has the values of the variables that hold passwords.
	known map[string]bool
}

// password is a value, with the name of the variable or the service that has it.
type password struct{ owner, value string }

// site is a variable, a command or a health check.
type site struct {
	service *service
	// title is for the user, and stem begins the names of its secrets.
	title, stem string
	isCommand   bool
}

// extractSecrets needs every service's variables, command and health check. Servers' passwords come before their uses.
func (c *conversion) extractSecrets() {
	v := vault{
		conversion: c, names: map[password]string{}, users: map[string][]string{},
		accepted: map[password][]string{}, known: c.knownPasswords(),
	}
	c.Secrets = map[string]string{}
	c.chooseHealth(v.hasPassword)
	for _, step := range []func(*service){v.hideVariables, v.hideCommand, v.hideUses} {
		for _, s := range c.services {
			step(s)
		}
	}
	for _, s := range c.services {
		v.noteMentions(s)
		for _, file := range s.converted.Files {
			isPrivate := strings.Contains(file.Text, "PRIVATE KEY") || strings.Contains(file.Text, spec.SecretRefPrefix)
			if isPrivate || v.hasPassword(file.Text) {
				c.PrivateTexts = append(c.PrivateTexts, file.Text)
			}
		}
	}
	v.noteSecrets()
}

// knownPasswords leaves out those that are also the name of a service, a user or a database.
func (c *conversion) knownPasswords() map[string]bool {
	known, public := map[string]bool{}, map[string]bool{c.project.Name: true}
	fromVariables := func(variables map[string]string) {
		for name, value := range variables {
			if isPasswordsName(name) && isPassword(name, value) {
				known[value] = true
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
	maps.DeleteFunc(known, func(value string, _ bool) bool { return public[value] || len(value) < minKnownBytes })
	return known
}

func (v vault) hasPassword(text string) bool {
	return len(findPasswords(text)) > 0 || v.mentionsOne(text)
}

func (v vault) mentionsOne(text string) bool {
	for value := range v.known {
		if mentions(text, value) {
			return true
		}
	}
	return false
}

func (v vault) markedVariable(s *service, name string) string {
	return *cmp.Or(v.marked[s.Name].Environment[name], new(""))
}

// hideVariables takes those whose whole value is a password.
func (v vault) hideVariables(s *service) {
	for _, name := range slices.Sorted(maps.Keys(s.converted.Env)) {
		value := s.converted.Env[name]
		if !isPassword(name, value) {
			continue
		}
		owner, fed := name, origins(value, v.markedVariable(s, name))
		if len(fed) == 1 && fed[0].end-fed[0].start == len(value) {
			owner = fed[0].variable
		} else if len(fed) > 0 && strings.Contains(value, "://") { // Such a URL is to follow its password.
			continue
		}
		secret := v.secretFor(s, password{owner, value})
		if strings.Contains(strings.ToUpper(name), "PASS") {
			v.accept(s, secret)
		}
		s.converted.Env[name] = v.refer(site{service: s, title: name}, secret)
	}
}

func (v vault) hideCommand(s *service) {
	marked, at := v.marked[s.Name], site{s, "command", s.Name + "_PASSWORD", true}
	command, secrets := v.hide(at, s.converted.Command, slices.Concat(marked.Entrypoint, marked.Command), nil)
	s.converted.Command = command
	for _, secret := range secrets {
		v.accept(s, secret)
	}
}

// hideUses takes the passwords within variables, and those of the health check, which calls its own service.
func (v vault) hideUses(s *service) {
	env := s.converted.Env
	for _, name := range slices.Sorted(maps.Keys(env)) {
		if isHidden := env[name] != *s.Environment[name]; !isHidden {
			at := site{s, name, name + "_PASSWORD", false}
			hidden, _ := v.hide(at, []string{env[name]}, []string{v.markedVariable(s, name)}, nil)
			env[name] = hidden[0]
		}
	}
	check, marked := &s.converted.HealthCheck, cmp.Or(v.marked[s.Name].HealthCheck, &types.HealthCheckConfig{})
	check.Command, _ = v.hide(site{s, "healthcheck", s.Name + "_CHECK_PASSWORD", true}, check.Command, marked.Test, s)
}

func (v vault) accept(s *service, secret string) {
	if key := (password{s.Name, v.Secrets[secret]}); !slices.Contains(v.accepted[key], secret) {
		v.accepted[key] = append(v.accepted[key], secret)
	}
}

// hide returns words with references in place of their passwords, and the secrets that are for no other service.
// A password that names no server is for called, if that is set.
func (v vault) hide(at site, words, marked []string, called *service) (hidden, own []string) {
	count := 0
	for i, places := range v.locate(at, words, alignedWith(words, marked)) {
		var text strings.Builder
		word, done := words[i], 0
		for _, place := range places {
			value, server := word[place.start:place.end], called
			host := calledHost.FindStringSubmatch(word[place.end:])
			if host != nil {
				server = v.serviceAt(host[1])
			}
			var secret string
			if accepted := v.acceptedBy(server, value); place.variable != "" {
				secret = v.secretFor(at.service, password{place.variable, value})
			} else if len(accepted) == 1 {
				secret = accepted[0]
			} else {
				count++
				secret = v.secretFor(at.service, password{numbered(at.stem, count), value})
			}
			if host == nil {
				own = append(own, secret)
			}
			text.WriteString(word[done:place.start] + v.refer(at, secret))
			done = place.end
		}
		hidden = append(hidden, text.String()+word[done:])
	}
	return hidden, own
}

func (v vault) serviceAt(host string) *service {
	for _, s := range v.services {
		if s.Name == host || slices.Contains(s.converted.Aliases, host) {
			return s
		}
	}
	return nil
}

func (v vault) acceptedBy(server *service, value string) []string {
	if server == nil {
		return nil
	}
	return v.accepted[password{server.Name, value}]
}

// locate returns the places of the passwords in each word. It leaves a program's name.
func (v vault) locate(at site, words, marked []string) [][]span {
	located, offset := make([][]span, len(words)), 0
	byPattern := findPasswords(strings.Join(words, "\x00"))
	for i, word := range words {
		start, end := offset, offset+len(word)
		offset = end + 1
		if at.isCommand && i == 0 && !strings.Contains(word, "=") {
			continue
		}
		// Text that looks like a reference would be taken for one, but not inside a secret.
		whole := []span{{end: len(word)}}
		if strings.Contains(word, spec.SecretRefPrefix) {
			located[i] = whole
			continue
		}
		places := origins(word, marked[i])
		for _, found := range byPattern {
			place := span{start: max(found.start, start) - start, end: min(found.end, end) - start}
			overlaps := func(other span) bool { return other.start < place.end && place.start < other.end }
			if place.start < place.end && !slices.ContainsFunc(places, overlaps) {
				places = append(places, place)
			}
		}
		if len(places) == 0 && v.known[word] && isDistinct(word) {
			places = whole
		}
		slices.SortFunc(places, byStart)
		located[i] = places
	}
	return located
}

// secretFor returns the name of a password's secret, which it makes if there is none.
func (v vault) secretFor(s *service, p password) string {
	if v.names[p] != "" {
		return v.names[p]
	}
	name := validName(p.owner)
	for n := 1; v.Secrets[name] != ""; n++ {
		name = numbered(validName(s.Name+"_"+p.owner), n)
	}
	v.names[p], v.Secrets[name] = name, p.value
	return name
}

func validName(hint string) string {
	const maxBytes = 100
	name := notInName.ReplaceAllString(strings.ToUpper(hint), "_")
	if name == "" || unicode.IsDigit(rune(name[0])) || strings.HasPrefix(name, "DRIFTWELL_") {
		name = "APP_" + name
	}
	return name[:min(len(name), maxBytes)]
}

func numbered(name string, n int) string {
	if n == 1 {
		return name
	}
	return fmt.Sprint(name, "_", n)
}

func (v vault) refer(at site, secret string) string {
	if user := at.service.Name + "'s " + at.title; !slices.Contains(v.users[secret], user) {
		v.users[secret] = append(v.users[secret], user)
	}
	return spec.SecretRef(secret)
}

var reference = regexp.MustCompile(regexp.QuoteMeta(spec.SecretRefPrefix) + `\w+\}`)

// noteMentions lists the texts that have a password's bytes outside a password's place.
func (v vault) noteMentions(s *service) {
	texts := map[string]string{
		"command":     strings.Join(s.converted.Command, " "),
		"healthcheck": strings.Join(s.converted.HealthCheck.Command, " "),
	}
	maps.Copy(texts, s.converted.Env)
	maps.DeleteFunc(texts, func(_, text string) bool { return !v.mentionsOne(reference.ReplaceAllString(text, " ")) })
	if len(texts) > 0 {
		v.notef(s, "These may hold a password, and are left as they are: %s. "+
			"If one does, put a reference in its place.", strings.Join(slices.Sorted(maps.Keys(texts)), ", "))
	}
}

func (v vault) noteSecrets() {
	names := slices.Sorted(maps.Keys(v.Secrets))
	if len(names) == 0 {
		return
	}
	v.Notes = append(v.Notes, "These have become secrets: "+strings.Join(names, ", ")+
		". A cluster stores the rest of the spec unencrypted, so look for any password that is left in it.")
	for _, name := range names {
		if users := v.users[name]; len(users) > 1 {
			v.Notes = append(v.Notes, "A change of "+name+" changes all of these: "+strings.Join(users, ", ")+".")
		}
	}
	if len(names) > release.MaxSecrets {
		v.Refusals = append(v.Refusals, fmt.Sprintf("The file has %d passwords, and a service may have %d secrets.",
			len(names), release.MaxSecrets))
	}
}
