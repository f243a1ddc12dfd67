package plan

import (
	"maps"
	"slices"
	"strings"
	"unicode"
)

// Env is the text of a unit's EnvironmentFile, whose variable FLAGS has the process's flags. An operator may have
// edited it, so each change leaves the other lines and flags as they are.
type Env string

// Flag is a flag without its dashes. A switch has no value.
type Flag struct{ Name, Value string }

const (
	flagsVariable = "FLAGS"
	storePrefix   = "AWS_"
)

// IsPlain reports whether text can stand as a value in an [Env], where systemd would take it literally.
func IsPlain(text string) bool {
	isSpecial := func(r rune) bool {
		return unicode.IsSpace(r) || unicode.IsControl(r) || strings.ContainsRune(`"'\$`, r)
	}
	return text != "" && text[0] != '-' && !strings.ContainsFunc(text, isSpecial)
}

// IsStoreVariable reports whether a variable is one of those by which a node enters the archive's store.
func IsStoreVariable(name string) bool { return strings.HasPrefix(name, storePrefix) }

// entries returns each line with those that continue it.
func (e Env) entries() (entries []string) {
	for line := range strings.Lines(string(e)) {
		if last := len(entries) - 1; last >= 0 && strings.HasSuffix(entries[last], "\\\n") {
			entries[last] += line
		} else {
			entries = append(entries, line)
		}
	}
	return entries
}

// split returns the words of text, in which quotes may hold spaces, and whether every quote ends.
func split(text string) (words []string, isClosed bool) {
	var quote rune
	start := 0
	for i, r := range text + " " {
		switch {
		case quote == 0 && (r == '"' || r == '\''):
			quote = r
		case quote != 0 && r == quote:
			quote = 0
		case quote == 0 && strings.ContainsRune(" \t\r\n", r):
			if i > start {
				words = append(words, text[start:i])
			}
			start = i + 1
		}
	}
	return words, quote == 0
}

// isEditable is false if a line that is added could become part of an earlier one.
func (e Env) isEditable() bool {
	isOpen := func(entry string) bool {
		_, isClosed := split(entry)
		isComment := strings.HasPrefix(strings.TrimSpace(entry), "#")
		return !isComment && !isClosed || strings.HasSuffix(strings.TrimSuffix(entry, "\n"), `\`)
	}
	return !slices.ContainsFunc(e.entries(), isOpen)
}

// assignment returns the name and value that an entry sets, and the quote around that value if it has one.
func assignment(entry string) (name, value, quote string) {
	name, value, _ = strings.Cut(strings.ReplaceAll(entry, "\\\n", ""), "=")
	value = strings.TrimSpace(value)
	for _, mark := range []string{`"`, `'`} {
		if len(value) > 1 && strings.HasPrefix(value, mark) && strings.HasSuffix(value, mark) {
			return strings.TrimSpace(name), value[1 : len(value)-1], mark
		}
	}
	return strings.TrimSpace(name), value, ""
}

// phrases returns the words of each flag, and the quote around them all.
func (e Env) phrases() (phrases [][]string, quote string) {
	var text string
	for _, entry := range e.entries() {
		if name, value, mark := assignment(entry); name == flagsVariable {
			text, quote = value, mark
		}
	}
	words, _ := split(text)
	for _, w := range words {
		if len(phrases) == 0 || strings.HasPrefix(w, "--") {
			phrases = append(phrases, nil)
		}
		phrases[len(phrases)-1] = append(phrases[len(phrases)-1], w)
	}
	return phrases, quote
}

func flagOf(phrase []string) Flag {
	name, value, joined := strings.Cut(strings.TrimPrefix(phrase[0], "--"), "=")
	if !joined {
		value = strings.Join(phrase[1:], " ")
	}
	return Flag{name, value}
}

func (f Flag) phrase() []string {
	switch f.Value {
	case "":
		return []string{"--" + f.Name}
	case "true", "false": // A switch takes a value only so.
		return []string{"--" + f.Name + "=" + f.Value}
	}
	return []string{"--" + f.Name, f.Value}
}

// Flags returns the flags, in order.
func (e Env) Flags() (flags []Flag) {
	phrases, _ := e.phrases()
	for _, phrase := range phrases {
		flags = append(flags, flagOf(phrase))
	}
	return flags
}

// Flag returns the value of a flag, or fallback if it is not given.
func (e Env) Flag(name, fallback string) string {
	if value, ok := lookUp(e.Flags(), name); ok {
		return value
	}
	return fallback
}

// lookUp lets the last flag of a name count, as a node does.
func lookUp(flags []Flag, name string) (value string, found bool) {
	for _, flag := range slices.Backward(flags) {
		if flag.Name == name {
			return flag.Value, true
		}
	}
	return "", false
}

// withFlags sets flags. If they all have those values already, it changes nothing.
func (e Env) withFlags(flags ...Flag) Env {
	for _, flag := range flags {
		if value, ok := lookUp(e.Flags(), flag.Name); !ok || value != flag.Value {
			e = e.replaceFlags(func(old Flag) bool { return old.Name == flag.Name }, flag)
		}
	}
	return e
}

// replaceFlags removes the flags that match, and appends others.
func (e Env) replaceFlags(matches func(Flag) bool, added ...Flag) Env {
	phrases, quote := e.phrases()
	phrases = slices.DeleteFunc(phrases, func(phrase []string) bool { return matches(flagOf(phrase)) })
	for _, flag := range added {
		phrases = append(phrases, flag.phrase())
	}
	text := quote + strings.Join(slices.Concat(phrases...), " ") + quote
	return e.without(func(name string) bool { return name == flagsVariable }) + Env(flagsVariable+"="+text+"\n")
}

// without drops the variables that match, and ends the last line.
func (e Env) without(matches func(name string) bool) (rest Env) {
	for _, entry := range e.entries() {
		if name, _, _ := assignment(entry); !matches(name) {
			rest += Env(strings.TrimSuffix(entry, "\n") + "\n")
		}
	}
	return rest
}

// StoreVariables returns those by which the node enters the archive's store.
func (e Env) StoreVariables() map[string]string {
	variables := map[string]string{}
	for _, entry := range e.entries() {
		if name, value, _ := assignment(entry); IsStoreVariable(name) {
			variables[name] = value
		}
	}
	return variables
}

// withStoreVariables replaces them all, unless variables is nil.
func (e Env) withStoreVariables(variables map[string]string) Env {
	if variables == nil || maps.Equal(variables, e.StoreVariables()) {
		return e
	}
	e = e.without(IsStoreVariable)
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		e += Env(name + "=" + variables[name] + "\n")
	}
	return e
}
