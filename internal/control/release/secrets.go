package release

// A secret that no spec refers to is a variable in every container. But secrets outlive the spec that brought them.
// So one whose last reference goes is withheld: the service keeps it for a later reference, and no container gets it.

import (
	"bytes"
	"maps"
	"slices"
)

// Confined returns the names of the secrets that go only where a spec refers to them.
func (r Release) Confined() []string { return slices.Concat(r.Withheld, r.Spec.ReferredSecrets()) }

// ConfinedWith is Confined for a release that is restored with the secrets of a later one, which had those confined.
func (r Release) ConfinedWith(later []string) []string {
	return slices.Concat(r.Confined(), without(later, r.variables()))
}

// Needed returns the names of the secrets that are not withheld, in order.
func (r Release) Needed() []string { return without(r.SecretNames(), r.Withheld) }

// variables returns the names of the secrets that every container has.
func (r Release) variables() []string { return without(r.SecretNames(), r.Confined()) }

// withholding returns those of the release's secrets that are confined, and to which its spec does not refer.
func (r Release) withholding(confined []string) (names []string) {
	for _, name := range without(r.SecretNames(), r.Spec.ReferredSecrets()) {
		if slices.Contains(confined, name) {
			names = append(names, name)
		}
	}
	return names
}

// confinedAfter returns the secrets that the request must not make variables of.
func (r Request) confinedAfter(current Release) []string {
	switch {
	case r.Inherited != 0:
		return r.Confined
	case !r.MayWithhold:
		return current.Withheld
	}
	return without(slices.Concat(current.Confined(), r.Confined), r.Variables)
}

// checkReach refuses a change of secrets whose new value would not arrive where its name says.
func checkReach(current, next Release) error {
	for _, name := range slices.Sorted(maps.Keys(next.Secrets)) {
		old, existed := current.Secrets[name]
		if bytes.Equal(old, next.Secrets[name]) {
			continue
		}
		if slices.Contains(next.Withheld, name) {
			return Refusef("no container would get %s, since only an earlier spec refers to it. To make it a variable "+
				"of every container, first run `driftwell secrets unset %s %[1]s`", name, next.Spec.Name)
		}
		others, everywhere := next.Spec.SecretsInPlaceOf(name)
		if len(others) > 0 && (everywhere || !existed) {
			return Refusef("the variable %s would not change, since the spec makes it from the secret %s; "+
				"set that one, or deploy a spec that refers to %[1]s", name, others[0])
		}
	}
	return nil
}

func without(names, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(removed, name) })
}
