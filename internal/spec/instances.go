package spec

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// InstanceVariable gives an instance's containers its key. Those of the service itself, on which each release is
	// tried first, get TrialKey, which no client can name.
	InstanceVariable, TrialKey = "DRIFTWELL_INSTANCE", "_trial"
	// mostInstances is what one directory is meant to hold.
	mostInstances = 2_000_000
	// instancesSleep is shorter than a service's, since most instances are used briefly and there are many.
	instancesSleep = 30 * time.Second
)

// Instances gives each key its own container, state and group. It is zero for an ordinary service.
type Instances struct {
	// A request's key is the value of Header, or the segment of its path after PathPrefix. With neither, it is the
	// first label of its host.
	Header     string   `json:"header,omitempty"`
	PathPrefix string   `json:"path_prefix,omitempty"`
	Create     Creation `json:"create"`
	Max        int      `json:"max"`
	// Rate is how many keys without an instance one client may try in a second, at one gateway.
	Rate int `json:"rate"`
}

// Creation says what makes the instance of a new key.
type Creation string

// The ways in which instances are made.
const (
	CreateAlways   Creation = "always"
	CreateOnWrite  Creation = "on-write"
	CreateExplicit Creation = "explicit"
)

// HasInstances reports whether requests go to instances, and none to the service itself.
func (s *Spec) HasInstances() bool { return s.Instances != Instances{} }

// ByHost reports whether there are instances, each with a host of its own.
func (i Instances) ByHost() bool { return i != Instances{} && i.Header == "" && i.PathPrefix == "" }

// AreMadeBy reports whether a request on that route makes its key's instance.
func (i Instances) AreMadeBy(route Route) bool {
	return i.Create == CreateAlways || i.Create == CreateOnWrite && route.Write
}

// findsAs reports whether gateways would find and make the same instances by both.
func (i Instances) findsAs(other Instances) bool {
	return i.Header == other.Header && i.PathPrefix == other.PathPrefix && i.Create == other.Create
}

// KeyOf returns a request's key. underService says that its host is one label below a host of the service.
func (i Instances) KeyOf(r *http.Request, underService bool) (key string, err error) {
	switch {
	case i.Header != "":
		key, err = i.keyInHeader(r.Header)
	case i.PathPrefix != "":
		key, err = i.keyInPath(r)
	case underService:
		key, _, _ = strings.Cut(CanonicalHost(r.Host), ".")
	default:
		err = fmt.Errorf("the host must begin with a key, as in KEY.%.255s", CanonicalHost(r.Host))
	}
	return key, cmp.Or(err, CheckKey(key))
}

// CheckKey returns an error unless a text may be an instance's key.
func CheckKey(key string) error {
	if CheckName(key) != nil {
		return fmt.Errorf("%.80q is not a key: use up to 63 lower-case letters, digits and inner hyphens", key)
	}
	return nil
}

// keyInHeader also counts the names that CGI does not tell apart, or the app could see another key than its own.
func (i Instances) keyInHeader(header http.Header) (string, error) {
	count := 0
	for name, values := range header {
		if len(name) == len(i.Header) && strings.EqualFold(notAlphanumeric.ReplaceAllString(name, "-"), i.Header) {
			count += len(values)
		}
	}
	if count != 1 || len(header[i.Header]) != 1 {
		return "", fmt.Errorf("the request must have one %s header, with its key", i.Header)
	}
	return header[i.Header][0], nil
}

func (i Instances) keyInPath(r *http.Request) (string, error) {
	keyIn := func(path string) (key string) {
		if rest, found := strings.CutPrefix(path, i.PathPrefix); found {
			key, _, _ = strings.Cut(rest, "/")
		}
		return key
	}
	key := keyIn(r.URL.EscapedPath())
	if key == "" {
		return "", fmt.Errorf("the path must begin with %s and a key", i.PathPrefix)
	}
	for reading := range otherReadings(r.URL.Path) {
		// Servers differ in which escapes part segments, and so in how far ".." climbs.
		if keyIn(reading) != key || slices.Contains(strings.Split(reading, "/"), "..") {
			return "", errors.New("the path can be read as naming another key")
		}
	}
	return key, nil
}

var (
	notAlphanumeric = regexp.MustCompile(`[^A-Za-z0-9]`)
	keyByHeader     = regexp.MustCompile(`^header +([A-Za-z][A-Za-z0-9-]{0,63})$`)
	keyByPath       = regexp.MustCompile(`^path +(/(?:[A-Za-z0-9_~-][A-Za-z0-9._~-]{0,63}/){0,8})\{key\}/?$`)
)

func (i *Instances) parseKey(text string) (string, error) {
	if found := keyByHeader.FindStringSubmatch(text); found != nil && !strings.EqualFold(found[1], "host") {
		i.Header = http.CanonicalHeaderKey(found[1])
	} else if found := keyByPath.FindStringSubmatch(text); found != nil {
		i.PathPrefix = found[1]
	} else if text != "host" {
		return "", fmt.Errorf("%q does not say where the key is; write `host`, `header X-Room` or `path /rooms/{key}/`",
			text)
	}
	return text, nil
}

// readInstances needs all other keys to have been read.
func (s *Spec) readInstances(v value, given map[string]value) {
	const usualMax, usualRate = 10_000, 10
	s.Instances = Instances{Create: CreateOnWrite, Max: usualMax, Rate: usualRate}
	v.mapping(fields{
		"key": scalar(new(string), s.Instances.parseKey),
		"create": scalar(&s.Instances.Create, func(text string) (Creation, error) {
			return oneOf(text, "a way to make instances", CreateAlways, CreateOnWrite, CreateExplicit)
		}),
		"max":  scalar(&s.Instances.Max, between(1, mostInstances)),
		"rate": scalar(&s.Instances.Rate, between(1, mostInstances)),
	}, "key")
	if _, ok := given["sleep"]; !ok {
		s.Sleep = instancesSleep
	}
	switch {
	case v.isNull():
		v.failf("say where the key is, as in {key: host}")
	case len(s.Queues) > 0:
		v.failf("the writes of instances cannot be queued; remove `queue` from `writes`")
	case len(s.Ports) > 0:
		v.failf("a connection to one of `ports` names no key, so instances cannot have those")
	}
}

// CheckTarget returns an error unless a text is the name of a service, or NAME/KEY.
func CheckTarget(name string) error {
	if service, key, isInstance := strings.Cut(name, "/"); isInstance {
		return cmp.Or(CheckName(service), CheckKey(key))
	}
	return CheckName(name)
}

// IsAbove reports whether a canonical host is one label below a host of the service, and is not one itself.
func (s *Spec) IsAbove(host, domain string) bool {
	_, above, _ := strings.Cut(host, ".")
	isOwn := above == s.Name+InternalSuffix || above != s.Name && s.AnswersTo(above, domain)
	return isOwn && !s.AnswersTo(host, domain)
}

// withoutKey returns the service's host that a canonical one lies under, for a service whose keys are in the host.
func withoutKey(host string, hosts []string) string {
	if _, above, found := strings.Cut(host, "."); found && !slices.Contains(hosts, host) {
		return above
	}
	return host
}

// OnlyListsInstances reports whether the group of that name is the service's own, which takes no requests.
func (s *Spec) OnlyListsInstances(name string) bool { return s.HasInstances() && name == s.Name }
