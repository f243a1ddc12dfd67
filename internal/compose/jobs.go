package compose

// Docker runs a job when somebody types `up`, and not when the machine restarts. So a service that may exit gets
// `at_deploy`, whatever it runs: after a failover, a seed would erase what users have saved. One that never exits
// never counts as done, and so is started every time.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/spec"
)

var (
	namesJob     = regexp.MustCompile(`(?i)(^|[^a-z])(seed(s|er)?|migrat(e|ions?|or)|init|setup|bootstrap)($|[^a-z])`)
	commandBreak = regexp.MustCompile(`&&|;|\n`)
	// incidental matches what says nothing of a command's purpose: flags such as --init-file, and init programs.
	incidental = regexp.MustCompile(`(^|\s)-\S*|\S*(dumb-|docker-|my_|sbin/)init(\s|$)|^/init(\s|$)`)
)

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

// seemsJob decides only whether to wait for the port that the service's image exposes. A wrong guess fails the deploy.
// It goes by the name and by the last command of a script, since many servers begin with a migration.
func (s *service) seemsJob() bool {
	line := incidental.ReplaceAllString(strings.Join(slices.Concat(s.Entrypoint, s.Command), " "), " ")
	commands := commandBreak.Split(strings.TrimSpace(line), -1)
	last := commands[len(commands)-1]
	serves := s.alwaysRestarts() || s.hasHealthCheck() || len(s.addresses)+len(s.namedPorts()) > 0
	return !serves && (namesJob.MatchString(s.Name) || namesJob.MatchString(last) && !s.passesOnlyFlags())
}

// passesOnlyFlags reports whether the command is arguments for the image's own program.
func (s *service) passesOnlyFlags() bool {
	return s.Entrypoint == nil && len(s.Command) > 0 && strings.HasPrefix(s.Command[0], "-")
}

// makeJob takes a service that may exit.
func (c *conversion) makeJob(s *service, run spec.Run) {
	s.converted.Run, s.converted.AtDeploy = run, true
	if run == spec.RunOnce {
		c.notef(s, "It runs once for each image and command, at their deploy. "+
			"Remove `at_deploy` if it must run at every start, and is safe to repeat.")
		return
	}
	c.notef(s, "Once it has exited with status 0, only a new image or command runs it again. "+
		"If it is meant to stay up, give it `restart: always`.")
}
