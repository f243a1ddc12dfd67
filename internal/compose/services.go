package compose

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/driftwell/driftwell/internal/spec"
)

// These bound the work of relating each service, and each mount, to every other. A spec can have far fewer.
const maxServices, maxMounts = 64, 256

// address is a host and perhaps a port, as found in a service's variables or command.
type address struct {
	host string
	port int
}

var (
	// addressPatterns find a host, and any port: in a URL, after a name such as DB_HOST, and wherever a port follows it.
	addressPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(?://(?:[^@/\s]*@)?|@)([\w.-]+)(?::(\d{1,5}))?`),
		regexp.MustCompile(`(?i:host(?:name)?|server|addr(?:ess)?)=([\w.-]+)(?::(\d{1,5}))?`),
		regexp.MustCompile(`(?:^|[\s=,(])([\w.-]+):(\d{1,5})(?:$|[\s,/)])`),
	}
	// localURL finds the port and the path that a health check requests.
	localURL  = regexp.MustCompile(`(?:^|\s|["']|http://)(?:localhost|127\.0\.0\.1|0\.0\.0\.0|\[::1\])(?::(\d+))?(/[^\s"'|;&)]*)?`)
	notInHost = regexp.MustCompile(`[^a-z0-9_-]+`)
)

// findServices lists the services, and finds out which needs which. Many files have no depends_on,
// and only give one service the address of another.
func (c *conversion) findServices() error {
	if n := len(c.project.Services); n == 0 || n > maxServices {
		return fmt.Errorf("the file has %d services, and must have from 1 to %d", n, maxServices)
	}
	mounts := 0
	byHost := map[string]*service{}
	for _, name := range c.project.ServiceNames() {
		s := &service{ServiceConfig: c.project.Services[name]}
		s.Name = name
		if s.GetScale() == 0 {
			c.notef(s, "It is left out, because it is scaled to no containers.")
			continue
		}
		c.unwrapBinds(s)
		c.services = append(c.services, s)
		mounts += len(s.Volumes) + len(s.VolumesFrom) + len(s.Tmpfs)
		for _, alias := range c.aliases(s) {
			byHost[alias] = s
		}
	}
	if len(c.services) == 0 || mounts > maxMounts {
		return fmt.Errorf("the file must run a service, and may have at most %d mounts", maxMounts)
	}
	for _, s := range c.services {
		byHost[s.Name] = s
	}
	for name := range c.options.Images {
		if _, err := c.named(name); err != nil {
			return err
		}
	}
	for _, s := range c.services {
		referred := map[*service]bool{}
		for _, found := range s.findAddresses() {
			if other := byHost[found.host]; other != nil && other != s {
				other.addresses, referred[other] = append(other.addresses, found), true
			}
		}
		for _, other := range c.services {
			if _, depends := s.DependsOn[other.Name]; other != s && (depends || referred[other]) {
				s.needs = append(s.needs, other)
			}
		}
	}
	return nil
}

func (c *conversion) named(name string) (*service, error) {
	if i := slices.IndexFunc(c.services, func(s *service) bool { return s.Name == name }); i >= 0 {
		return c.services[i], nil
	}
	return nil, fmt.Errorf("the file has no service %s, only %s", name, strings.Join(c.project.ServiceNames(), ", "))
}

func (c *conversion) aliases(s *service) []string {
	names := []string{s.ContainerName, s.Hostname}
	for _, network := range s.Networks {
		if network != nil {
			names = append(names, network.Aliases...)
		}
	}
	for _, other := range c.project.Services {
		for _, link := range other.Links {
			if linked, alias, _ := strings.Cut(link, ":"); linked == s.Name {
				names = append(names, alias)
			}
		}
	}
	slices.Sort(names)
	return names
}

// settingsText joins the command and the variables that the file gives s.
func (s *service) settingsText() string {
	texts := slices.Concat(s.Entrypoint, s.Command)
	for _, key := range slices.Sorted(maps.Keys(s.Environment)) {
		if value := s.Environment[key]; value != nil {
			texts = append(texts, key+"="+*value)
		}
	}
	return strings.Join(texts, " ")
}

func (s *service) findAddresses() (found []address) {
	text := s.settingsText()
	for _, pattern := range addressPatterns {
		for _, match := range pattern.FindAllStringSubmatch(text, -1) {
			port, _ := strconv.Atoi(match[2]) // zero if there is none
			found = append(found, address{match[1], port})
		}
	}
	return found
}

// chooseWeb prefers a service that publishes a port, and that no other needs: a database may publish one too.
func (c *conversion) chooseWeb() (err error) {
	if c.options.Web != "" {
		c.web, err = c.named(c.options.Web)
		return err
	}
	servesHTTP := func(s *service) bool { return slices.ContainsFunc(s.published(), s.opensForHTTP) }
	c.web = best(c.services,
		func(s *service) bool { return !c.runsOnce(s) },
		servesHTTP,
		func(s *service) bool { return servesHTTP(s) || s.opens(otherHTTPSPort) },
		func(s *service) bool { return slices.ContainsFunc(s.published(), mayBeHTTP) },
		func(s *service) bool { return len(s.ports()) == 0 || slices.ContainsFunc(s.ports(), mayBeHTTP) },
		func(s *service) bool { return len(s.published()) > 0 },
		func(s *service) bool {
			runsImageAsItIs := func(other *service) bool { return other.Image == s.Image && !other.replacesCommand() }
			return len(s.published()) > 0 || !s.replacesCommand() || !c.anyOther(s, runsImageAsItIs)
		},
		func(s *service) bool { return !c.needed(s) },
		func(s *service) bool { return len(s.needs) > 0 },
		func(s *service) bool { return s.Name == c.project.Name },
		func(s *service) bool { return len(s.Volumes) > 0 })
	return nil
}

// best narrows the candidates by each preference that any of them meets, and returns the first that is left.
func best[T any](candidates []T, preferences ...func(T) bool) T {
	for _, preferred := range preferences {
		if left := slices.DeleteFunc(slices.Clone(candidates), func(c T) bool { return !preferred(c) }); len(left) > 0 {
			candidates = left
		}
	}
	return candidates[0]
}

// needed reports whether another service needs s. If s publishes a port, only others that publish one count.
// So a worker that calls the web service does not keep that from being chosen.
func (c *conversion) needed(s *service) bool {
	return slices.ContainsFunc(c.services, func(other *service) bool {
		return slices.Contains(other.needs, s) && (len(other.published()) > 0 || len(s.published()) == 0)
	})
}

// precedence holds the services that each starts after.
type precedence map[*service][]*service

// suggest has s start after another, unless that must already start after s.
func (p precedence) suggest(s, other *service) {
	seen := map[*service]bool{}
	var awaits func(*service) bool
	awaits = func(from *service) bool {
		if seen[from] {
			return false
		}
		seen[from] = true
		return from == s || slices.ContainsFunc(p[from], awaits)
	}
	if !slices.Contains(p[s], other) && !awaits(other) {
		p[s] = append(p[s], other)
	}
}

// firmPrecedence follows depends_on, and then puts stores before their clients. Any other address is weak
// evidence, since services that share an env_file all seem to refer to each other.
func (c *conversion) firmPrecedence() precedence {
	after := precedence{}
	for _, s := range c.services {
		after[s], _ = partition(s.needs, func(other *service) bool {
			_, depends := s.DependsOn[other.Name]
			return depends
		})
	}
	for _, s := range c.services {
		for _, other := range s.needs {
			if slices.ContainsFunc(other.ports(), isStorePort) {
				after.suggest(s, other)
			}
		}
	}
	return after
}

// startOrder returns all but the web service, each after those that it needs.
func (c *conversion) startOrder() (order []*service) {
	seen, after := map[*service]bool{}, c.firmPrecedence()
	var visit func(*service)
	visit = func(s *service) {
		if seen[s] {
			return
		}
		seen[s] = true
		for _, other := range s.needs {
			after.suggest(s, other)
			if slices.Contains(after[s], other) {
				visit(other)
			}
		}
		if s != c.web {
			order = append(order, s)
		}
	}
	visit(c.web)
	for _, s := range c.services {
		visit(s)
	}
	followers := c.followers()
	late, early := partition(order, func(s *service) bool { return followers[s] })
	for _, s := range late {
		s.converted.AfterApp = true
	}
	return append(early, late...)
}

// healthURL returns the port and path that the service's health check requests, if it requests any.
func (s *service) healthURL() (port int, path string) {
	if !s.hasHealthCheck() {
		return 0, ""
	}
	match := localURL.FindStringSubmatch(strings.Join(s.HealthCheck.Test, " "))
	if match == nil || match[1]+match[2] == "" && !strings.HasPrefix(match[0], "http") {
		return 0, ""
	}
	port, _ = strconv.Atoi(cmp.Or(match[1], "80"))
	return port, cmp.Or(match[2], "/")
}

func (s *service) hasHealthCheck() bool {
	check := s.HealthCheck
	return check != nil && !check.Disable && len(check.Test) > 0 && check.Test[0] != "NONE"
}

// name gives a sidecar the name that the others use, and any container the other names that it had.
func (c *conversion) name(s *service) {
	if s != c.web {
		name := s.Name
		if len(s.addresses) > 0 {
			name = s.addresses[0].host
		}
		s.converted.Name = cmp.Or(strings.Trim(notInHost.ReplaceAllString(strings.ToLower(name), "-"), "-_"), "sidecar")
	}
	for _, alias := range append(c.aliases(s), s.Name) {
		if spec.IsAlias(alias) && alias != s.converted.Name && !slices.Contains(s.converted.Aliases, alias) {
			s.converted.Aliases = append(s.converted.Aliases, alias)
		}
	}
	if s.Hostname != "" && s.Hostname != s.converted.Name {
		c.notef(s, "Its host name is no longer %s, but its name in the spec. "+
			"That matters to a store that names its files after the host.", s.Hostname)
	}
}
