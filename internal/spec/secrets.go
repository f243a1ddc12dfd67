package spec

// A spec with `secrets` may write ${secret:NAME} in a container's variables, command and health check. The spec is
// stored in the clear on every node, so the value is put in only as the container starts.

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// SecretRefPrefix begins a reference to a secret.
const SecretRefPrefix = "${secret:"

var secretRef = regexp.MustCompile(regexp.QuoteMeta(SecretRefPrefix) + `([^}]*)\}`)

// SecretRef returns the text that stands for a secret's value.
func SecretRef(name string) string { return SecretRefPrefix + name + "}" }

// ReplaceTexts returns the container with each text that may refer to a secret replaced.
func (c Sidecar) ReplaceTexts(replace func(text string) string) Sidecar {
	c.Env = maps.Clone(c.Env)
	for _, name := range slices.Sorted(maps.Keys(c.Env)) {
		c.Env[name] = replace(c.Env[name])
	}
	for _, command := range []*[]string{&c.Command, &c.HealthCheck.Command} {
		*command = slices.Clone(*command)
		for i, word := range *command {
			(*command)[i] = replace(word)
		}
	}
	return c
}

// ReferredSecrets returns the sorted names of the secrets that the spec refers to.
func (s Spec) ReferredSecrets() (names []string) {
	if s.SecretsFile == "" { // The text means nothing special then.
		return nil
	}
	for _, c := range s.Containers() {
		c.ReplaceTexts(func(text string) string {
			for _, ref := range secretRef.FindAllStringSubmatch(text, -1) {
				names = append(names, ref[1])
			}
			return text
		})
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// SecretsInPlaceOf returns the secrets from which the spec makes a variable, if a secret of the variable's own name
// would have no part in it. It also reports whether that is so in every container.
func (s Spec) SecretsInPlaceOf(variable string) (names []string, everywhere bool) {
	if referred := s.ReferredSecrets(); len(referred) == 0 || slices.Contains(referred, variable) {
		return nil, false
	}
	everywhere = true
	for _, c := range s.Containers() {
		refs := secretRef.FindAllStringSubmatch(c.Env[variable], -1)
		everywhere = everywhere && len(refs) > 0
		for _, ref := range refs {
			names = append(names, ref[1])
		}
	}
	return names, everywhere
}

// filledKeys matches the keys whose values [Sidecar.ReplaceTexts] covers.
var filledKeys = regexp.MustCompile(`(?s)^(sidecars\.[^.]+\.)?(env\..*|command|health_check\.command)$`)

// checkSecretRefs refuses each reference that would reach its container as text, where it would serve as a password.
func (s Spec) checkSecretRefs(v value) {
	switch v.node.Kind {
	case yaml.SequenceNode:
		for _, item := range v.node.Content {
			s.checkSecretRefs(v.at(item, v.key))
		}
	case yaml.MappingNode:
		for pair := range slices.Chunk(v.node.Content, 2) {
			s.checkSecretRefs(v.at(pair[1], strings.TrimPrefix(v.key+"."+pair[0].Value, ".")))
		}
	default:
		s.checkSecretRefsIn(v)
	}
}

func (s Spec) checkSecretRefsIn(text value) {
	switch {
	case !strings.Contains(text.node.Value, SecretRefPrefix):
	case !filledKeys.MatchString(text.key):
		text.failf("a secret is filled in only in a container's `env`, `command` and `health_check`; " +
			"refer to it in `env`, and read that variable")
	case s.SecretsFile == "":
		text.failf("a spec that refers to secrets must name their .env file, as in `secrets: ./.env`")
	case strings.Contains(secretRef.ReplaceAllString(text.node.Value, "}"), SecretRefPrefix):
		text.failf("a reference to a secret must end with }")
	}
}

// checkPrograms refuses a secret in the name of a program. If that is not found, events and releases quote it.
func (s Spec) checkPrograms(secrets value) {
	for _, c := range s.Containers() {
		for _, command := range [][]string{c.Command, c.HealthCheck.Command} {
			if len(command) > 0 && secretRef.MatchString(command[0]) {
				secrets.failf("the first word of a command names its program, and may not refer to a secret: %q",
					command[0])
			}
		}
	}
}

// CheckSecrets returns an error if the spec refers to a secret that is not among those given.
func (s Spec) CheckSecrets(given []string) error {
	missing := slices.DeleteFunc(s.ReferredSecrets(), func(name string) bool { return slices.Contains(given, name) })
	if len(missing) > 0 {
		return fmt.Errorf("the spec refers to secrets that %s would not have: %s; put them in %s, or give --secrets",
			s.Name, strings.Join(missing, ", "), s.SecretsFile)
	}
	return nil
}

// WithSecrets returns one of the spec's containers as it runs. A secret that the spec refers to goes only to those
// places. Any other is a variable in every container, unless the spec has that variable refer to a secret.
func (s Spec) WithSecrets(c Sidecar, secrets map[string]string) (Sidecar, error) {
	referred, declared := s.ReferredSecrets(), c.Env
	c = c.ReplaceTexts(func(text string) string {
		if len(referred) == 0 {
			return text
		}
		return secretRef.ReplaceAllStringFunc(text, func(ref string) string {
			return secrets[secretRef.FindStringSubmatch(ref)[1]]
		})
	})
	if c.Env == nil {
		c.Env = map[string]string{}
	}
	for name, value := range secrets {
		refersToOne := len(referred) > 0 && secretRef.MatchString(declared[name])
		if !slices.Contains(referred, name) && !refersToOne {
			c.Env[name] = value
		}
	}
	return c, s.CheckSecrets(slices.Collect(maps.Keys(secrets)))
}
