package compose

// Docker runs a job when somebody types `up`, and not when the machine restarts. So a service that may exit gets
// `at_deploy`, whatever it runs: after a failover, a seed would erase what users have saved. One that never exits
// never counts as done, and so is started every time.
//
// So is one that a failover interrupts. A service is therefore awaited before any request, unless the file says that
// it stays up. If it does not exit after all, the deploy fails and names it.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/spec"
)

const loaderWords = `seed(s|er)?|fixtures?|loaddata|populate|restore|reset|flush|createsuperuser`

var (
	namesLoader  = anyWord(loaderWords)
	namesJob     = anyWord(loaderWords + `|migrat(e|ions?|or)|init|setup|bootstrap`)
	namesWorker  = anyWord(`work(ers?)?|consumer?|scheduler|daemon|crond?|celery|sidekiq|horizon`)
	camelHump    = regexp.MustCompile(`([a-z])([A-Z])`)
	commandBreak = regexp.MustCompile(`&&|;|\n`)
	// incidental matches what says nothing of a command's purpose: flags such as --init-file, and init programs.
	incidental = regexp.MustCompile(`(^|\s)-\S*|\S*(dumb-|docker-|my_|sbin/)init(\s|$)|^/init(\s|$)`)
	// idles matches a step, without its flags, that only keeps a container up.
	idles = regexp.MustCompile(`^\s*(exec\s+)?(sleep\s+(inf|infinity|\d+[hd]|\d{4,})|tail\s+/dev/null)\s*$`)
)

// anyWord returns a test for those words, which may be part of a name such as db-seed or dbSeed.
func anyWord(words string) func(texts ...string) bool {
	pattern := regexp.MustCompile(`(?i)(^|[^a-z])(` + words + `)($|[^a-z])`)
	return func(texts ...string) bool {
		return slices.ContainsFunc(texts, func(text string) bool {
			return pattern.MatchString(text) || pattern.MatchString(camelHump.ReplaceAllString(text, "$1 $2"))
		})
	}
}

// restartPolicy is empty if the file gives none.
func (s *service) restartPolicy() string {
	if s.Deploy != nil && s.Deploy.RestartPolicy != nil && s.Deploy.RestartPolicy.Condition != "" {
		return s.Deploy.RestartPolicy.Condition
	}
	return s.Restart
}

func (s *service) alwaysRestarts() bool {
	return slices.Contains([]string{"always", "unless-stopped", "any"}, s.restartPolicy())
}

func (s *service) neverRestarts() bool {
	return slices.Contains([]string{"no", "none", "false"}, s.restartPolicy())
}

// steps divides a command that may be a script.
func steps(command []string) (earlier []string, last string) {
	line := incidental.ReplaceAllString(strings.Join(command, " "), " ")
	all := commandBreak.Split(strings.TrimSpace(line), -1)
	return all[:len(all)-1], all[len(all)-1]
}

// program returns what the file has s run, or else what its image does.
func (s *service) program() []string {
	if s.replacesCommand() || s.declared == nil {
		return slices.Concat(s.Entrypoint, s.Command)
	}
	return s.declared.Command
}

// seemsJob goes by the name and by the last command of a script, since many servers begin with a migration.
func (s *service) seemsJob() bool {
	_, last := steps(slices.Concat(s.Entrypoint, s.Command))
	serves := s.alwaysRestarts() || s.hasHealthCheck() || len(s.addresses)+len(s.namedPorts()) > 0
	return !serves && (namesJob(s.Name) || namesJob(last) && !s.passesOnlyFlags())
}

// passesOnlyFlags reports whether the command is arguments for the image's own program.
func (s *service) passesOnlyFlags() bool {
	return s.Entrypoint == nil && len(s.Command) > 0 && strings.HasPrefix(s.Command[0], "-")
}

// seemsToEnd reports whether a service with no port is more likely a job than a worker.
func (c *conversion) seemsToEnd(s *service) bool {
	earlier, last := steps(s.program())
	if s.alwaysRestarts() || namesWorker(s.Name, last) || idles.MatchString(last) {
		return false
	}
	isSingledOut := s.neverRestarts() && !c.web.neverRestarts() && !s.hasHealthCheck()
	return isSingledOut || s.seemsJob() || namesLoader(append(earlier, s.Name, last)...)
}

// mayBeJob reports whether a service with no port could be one. A wrong no could repeat a seed on clients' data.
func (c *conversion) mayBeJob(s *service) bool {
	_, last := steps(s.program())
	saysItStays := s.alwaysRestarts() || namesWorker(s.Name, last) || idles.MatchString(last) || s.hasHealthCheck()
	return !saysItStays && !s.runsItsStore() || c.seemsToEnd(s)
}

// runsItsStore reports whether s only gives other settings to the database, cache or broker that its image runs.
func (s *service) runsItsStore() bool {
	if s.declared == nil || s.Entrypoint != nil || !slices.ContainsFunc(s.declared.Ports, isStorePort) {
		return false
	}
	usual := s.declared.Command[len(s.declared.Entrypoint):]
	isSameProgram := len(usual) > 0 && len(s.Command) > 0 && s.Command[0] == usual[0]
	return s.passesOnlyFlags() || isSameProgram && !strings.HasSuffix(usual[0], "sh")
}

// outlastsItsJob reports whether a service with no port seems to do a job and then stay up.
func (c *conversion) outlastsItsJob(s *service) bool {
	earlier, last := steps(s.program())
	if idles.MatchString(last) {
		return len(earlier) > 0 || namesLoader(s.Name)
	}
	isChecked := s.hasHealthCheck() && c.used(s)
	return namesLoader(earlier...) && namesWorker(last) || isChecked && c.seemsToEnd(s)
}

// judgeJob takes a service that has no port and may exit, and whose end no other awaits.
func (c *conversion) judgeJob(s *service) {
	switch {
	case c.outlastsItsJob(s):
		c.refusef(s, "command", "It seems to do a job, and then does not exit, so each failover would repeat that. "+
			"Have it exit, or give it `restart: always` if it is safe to repeat.")
		c.makeJob(s, spec.RunUntilDone)
	case c.mayBeJob(s) && !c.seemsToEnd(s) && s.declared == nil && s.Build == nil:
		c.refusef(s, "restart", "Its image could not be read, so nothing shows whether it is a server or a job. "+
			"Give it `restart: always` if it stays up, or `restart: \"no\"` if it exits.")
		c.makeJob(s, spec.RunUntilDone)
	case c.mayBeJob(s):
		c.notef(s, "It is taken for a job, which must end before any request. If it stays up, give it `restart: always`.")
		c.makeJob(s, spec.RunOnce)
	default:
		c.makeJob(s, spec.RunUntilDone)
	}
}

// makeJob takes a service that may exit.
func (c *conversion) makeJob(s *service, run spec.Run) {
	s.converted.Run, s.converted.AtDeploy = run, true
	if run == spec.RunOnce {
		c.StartTimeout += jobTime
		c.notef(s, "It runs once for each image and command, at their deploy. "+
			"Remove `at_deploy` if it must run at every start, and is safe to repeat.")
		return
	}
	c.notef(s, "It starts at each failover too, until it has once exited with status 0. If it is meant to stay up, "+
		"give it `restart: always`. If it is a job that could erase data, give it `run: once` in the spec.")
}
