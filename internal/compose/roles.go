package compose

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// Docker's defaults for a health check.
	checkInterval, checkRetries = 30 * time.Second, 3
	// jobTime is allowed for each job that a start waits for, and maxStartTimeout for the whole start.
	jobTime, maxStartTimeout = 4 * time.Minute, 10 * time.Minute
)

var (
	// storePorts are those of databases, caches and brokers, and otherPorts those of other protocols than HTTP.
	storePorts = []int{1433, 3306, 5432, 5672, 6379, 11211, 27017}
	otherPorts = []int{21, 22, 25, 53, 110, 143, 443, 465, 587, 993, 995, 1883, 1935, 2222, 8443}

	portFlag = regexp.MustCompile(`--port[= ](\d{1,5})\b`)
	// plainRequest matches a health check that only makes a request, and fails at an error's status.
	plainRequest = regexp.MustCompile(`^(curl( -[sSL]+| --silent)* (-[sSL]*f[sSL]*|--fail)( -[sSL]+| --silent)*|` +
		`wget( -q| -nv| --quiet| --no-verbose| --spider| --tries=1| -q?O ?-)*) [^\s$'"]+( \|\| exit 1)?$`)
)

func isStorePort(port int) bool { return slices.Contains(storePorts, port) }

func mayBeHTTP(port int) bool {
	return !spec.IsUsuallyRaw(port) && !slices.Contains(otherPorts, port)
}

func (s *service) replacesCommand() bool { return s.Command != nil || s.Entrypoint != nil }

func (c *conversion) anyOther(s *service, is func(*service) bool) bool {
	return slices.ContainsFunc(c.services, func(other *service) bool { return other != s && is(other) })
}

// used reports whether any other service depends on s or refers to it.
func (c *conversion) used(s *service) bool {
	return c.anyOther(s, func(other *service) bool { return slices.Contains(other.needs, s) })
}

func (c *conversion) awaited(s *service, condition string) bool {
	return c.anyOther(s, func(other *service) bool { return other.DependsOn[s.Name].Condition == condition })
}

func (c *conversion) runsOnce(s *service) bool {
	return c.awaited(s, types.ServiceConditionCompletedSuccessfully)
}

// listeningPort returns the port on which a sidecar serves, or zero. What its image exposes is true only of the
// image's own command, and a worker from a web server's image listens on nothing.
func (c *conversion) listeningPort(s *service) int {
	var ports []int
	if flag := portFlag.FindStringSubmatch(strings.Join(s.Command, " ")); flag != nil && len(s.addresses) > 0 {
		port, _ := strconv.Atoi(flag[1]) // it has only digits
		ports = append(ports, port)
	}
	for _, found := range s.addresses {
		ports = append(ports, found.port)
	}
	if port := cmp.Or(ports...); port != 0 || len(s.ports()) == 0 {
		return port
	}
	exposed := best(s.ports(), isStorePort, mayBeHTTP)
	if len(s.namedPorts()) > 0 {
		return exposed
	}
	sharesImage := c.anyOther(s, func(other *service) bool { return other.Image == s.Image && !c.runsOnce(other) })
	isStore := !s.replacesCommand() && isStorePort(exposed)
	repurposed := sharesImage && !isStore || s.replacesCommand() && !c.used(s)
	if len(s.addresses) == 0 && repurposed || s.seemsJob() {
		c.notef(s, "It is taken not to listen on its image's port %d. Only one container can have each port.", exposed)
		return 0
	}
	return exposed
}

// assignRole decides when a sidecar starts, and whether it may exit. Listeners has the services by their ports.
func (c *conversion) assignRole(s *service, listeners map[int]*service) {
	if c.runsOnce(s) {
		c.makeJob(s, spec.RunOnce)
		return
	}
	port := c.listeningPort(s)
	if other, taken := listeners[port]; taken {
		c.refusef(s, "ports", "%s listens on port %d too, and all the containers share one network. "+
			"Give one of them another port.", other.Name, port)
		return
	} else if port != 0 {
		listeners[port] = s
	}
	mayHavePort := s.declared == nil && c.used(s) && !s.seemsJob()
	mayServe := port != 0 || len(s.addresses) > 0 || mayHavePort
	// Without a port to wait for, a job and a server look alike. The latter never exits, and so is not affected.
	if !s.alwaysRestarts() && port == 0 && len(s.addresses) == 0 {
		c.judgeJob(s)
	}
	if !slices.Contains(otherPorts, port) { // Those are often for a feature that is turned off.
		s.converted.Port = port
	}
	mayBeWorker := !mayServe && s.converted.Run != spec.RunOnce
	c.Sleepless = c.Sleepless || mayBeWorker
}

// mayLackPort is false for a service that [conversion.listeningPort] is sure to find a port for.
func (c *conversion) mayLackPort(s *service) bool {
	return len(s.ports()) == 0 || len(s.namedPorts()) == 0 && s.replacesCommand() || c.seemsToEnd(s)
}

// followers returns the services that depend on the web service, directly or not, and the jobs that call it.
func (c *conversion) followers() map[*service]bool {
	found := map[*service]bool{}
	var visit func(*service)
	visit = func(first *service) {
		for _, s := range c.services {
			if _, depends := s.DependsOn[first.Name]; depends && !found[s] && s != c.web {
				found[s] = true
				visit(s)
			}
		}
	}
	visit(c.web)
	for _, s := range c.services {
		found[s] = found[s] || slices.Contains(s.needs, c.web) && !c.used(s) && c.mayBeJob(s) && c.mayLackPort(s)
	}
	return found
}

// chooseHealth keeps one of the app's two forms of a check: the path, unless it has a password. Only a command can
// refer to a secret.
func (c *conversion) chooseHealth(hasPassword func(text string) bool) {
	if hasPassword(c.Health) {
		c.Health = ""
	} else if c.Health != "" {
		c.web.converted.HealthCheck = spec.HealthCheck{}
	}
}

// convertHealthCheck makes the start wait for a check. Compose too does nothing else with one.
func (c *conversion) convertHealthCheck(s *service) {
	check := *cmp.Or(s.HealthCheck, &types.HealthCheckConfig{})
	if len(check.Test) == 0 && s.declared != nil && (s.HealthCheck != nil || c.awaited(s, types.ServiceConditionHealthy)) {
		check.Test = s.declared.HealthCheck
	}
	if check.Disable || len(check.Test) < 2 {
		return
	}
	if s != c.web && !c.used(s) || s.converted.Run == spec.RunOnce {
		c.notef(s, "Its healthcheck is left out, because no container waits for it.")
		return
	}
	or := func(given *types.Duration, usual time.Duration) time.Duration {
		return min(cmp.Or(time.Duration(*cmp.Or(given, new(types.Duration))), usual), maxStartTimeout)
	}
	tries := time.Duration(min(*cmp.Or(check.Retries, new(uint64(checkRetries))), 1000))
	c.StartTimeout += or(check.StartPeriod, 0) + tries*or(check.Interval, checkInterval)
	c.hasChecks = true

	command := check.Test[1:]
	port, path := s.healthURL()
	if s == c.web && port == s.converted.Port && plainRequest.MatchString(strings.Join(command, " ")) {
		c.Health = path
	}
	if check.Test[0] == "CMD-SHELL" {
		command = []string{"/bin/sh", "-c", command[0]}
	}
	s.converted.HealthCheck = spec.HealthCheck{Command: command, Timeout: or(check.Timeout, spec.DefaultCheckTimeout)}
}
