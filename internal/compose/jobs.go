package compose

// Docker runs a job when somebody types `up`. A spec's job runs at every start, also after a failover, where a
// seed would erase what users have saved. Nothing in a file says that a service exits, or that it is safe to repeat.
// So one that may be such a job is refused, unless all that it runs is known. A service's name never vouches for it.

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/spec"
)

const loaderWords = `seed(s|er)?|fixtures?|loaddata|populate|restore|reset|flush|createsuperuser`

var (
	namesLoader  = anyWord(loaderWords)
	namesJob     = anyWord(loaderWords + `|migrat(e|ions?|or)|init|setup|bootstrap`)
	camelHump    = regexp.MustCompile(`([a-z])([A-Z])`)
	commandBreak = regexp.MustCompile(`&&|;|\n`)
	// incidental matches what says nothing of a command's purpose: flags such as --init-file, and init programs.
	incidental = regexp.MustCompile(`(^|\s)-\S*|\S*(dumb-|docker-|my_|sbin/)init(\s|$)|^/init(\s|$)`)
	hostLike   = regexp.MustCompile(`[\w.-]+`)
)

func anyWord(words string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(^|[^a-z])(` + words + `)($|[^a-z])`)
}

// seemsLoader reports whether text names something that fills or empties a store.
func seemsLoader(text string) bool {
	return namesLoader.MatchString(text + " " + camelHump.ReplaceAllString(text, "$1 $2"))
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

func (s *service) commandLine() string {
	line := strings.Join(slices.Concat(s.Entrypoint, s.Command), " ")
	return strings.TrimSpace(incidental.ReplaceAllString(line, " "))
}

// seemsJob goes by the name and by the last command of a script, since many servers begin with a migration.
func (s *service) seemsJob() bool {
	commands := commandBreak.Split(s.commandLine(), -1)
	last := commands[len(commands)-1]
	serves := s.alwaysRestarts() || s.hasHealthCheck() || len(s.addresses)+len(s.namedPorts()) > 0
	return !serves && (namesJob.MatchString(s.Name) || namesJob.MatchString(last) && !s.passesOnlyFlags())
}

// passesOnlyFlags reports whether the command is arguments for the image's own program.
func (s *service) passesOnlyFlags() bool {
	return s.Entrypoint == nil && len(s.Command) > 0 && strings.HasPrefix(s.Command[0], "-")
}

// program returns what the container runs, as far as the file and the image tell.
func (s *service) program() []string {
	switch {
	case s.Entrypoint != nil || s.declared == nil:
		return slices.Concat(s.Entrypoint, s.Command)
	case s.Command == nil:
		return s.declared.Command
	}
	return slices.Concat(s.declared.Entrypoint, s.Command)
}

// runsOnlyWhatIsKnown allows for an image such as Liquibase's, whose entrypoint gives the command to its tool.
func (s *service) runsOnlyWhatIsKnown() bool {
	tool, _, _ := strings.Cut(path.Base(s.Image), ":")
	isTool := slices.Contains([]string{"flyway", "liquibase", "migrate", "dbmate", "sqitch"}, tool)
	return isRepeatable(s.program()) ||
		isTool && s.Entrypoint == nil && len(s.Command) > 0 && isRepeatable(append([]string{tool}, s.Command...))
}

// staysUp reports whether the file checks the health of the one program that s runs. A check that another service
// has too may only have come with an anchor.
func (c *conversion) staysUp(s *service) bool {
	return s.hasHealthCheck() && len(steps(s.program())) <= 1 && !c.anyOther(s, func(other *service) bool {
		return other.hasHealthCheck() && slices.Equal(other.HealthCheck.Test, s.HealthCheck.Test)
	})
}

// standsApart reports whether the file only runs an image of its own as it is, with no sign that it exits and
// nothing that leads it to another service.
func (c *conversion) standsApart(s *service) bool {
	words := hostLike.FindAllString(s.settingsText()+" "+strings.Join(s.program(), " "), -1)
	isRelated := func(other *service) bool {
		return other.Image == s.Image || slices.ContainsFunc(append(c.aliases(other), other.Name),
			func(name string) bool { return slices.Contains(words, name) })
	}
	mayExit := s.restartPolicy() != "" || len(s.Profiles) > 0 || s.seemsJob()
	return !mayExit && !s.replacesCommand() && !c.anyOther(s, isRelated) && !c.reachesOthersData(s)
}

// reachesOthersData reports whether s calls another service, or can write to a directory that another has.
func (c *conversion) reachesOthersData(s *service) bool {
	writes := func(theirs mount) bool {
		return slices.ContainsFunc(s.kept, func(own mount) bool {
			return !own.readOnly && theirs.source != "" && overlap(own.source, theirs.source)
		})
	}
	return len(s.needs) > 0 || c.anyOther(s, func(other *service) bool { return slices.ContainsFunc(other.kept, writes) })
}

// judgeJob needs every service's role and mounts.
func (c *conversion) judgeJob(s *service) {
	// A service whose image is unread is taken for a server if another depends on it, but that is only a guess.
	hasPort := s.converted.Port != 0 || len(s.addresses)+len(s.ports()) > 0
	if s.converted.Run == spec.RunAlways && (hasPort || !s.neverRestarts()) {
		return
	}
	// An entrypoint can load data before it runs a known command, and a health check can report that a seed has ended.
	seemsServer := s.converted.Run != spec.RunOnce && !seemsLoader(s.commandLine()) && (c.staysUp(s) || c.standsApart(s))
	if !seemsLoader(s.Name) && (s.runsOnlyWhatIsKnown() || seemsServer) {
		c.notef(s, "It runs at every start of the service, also after a failover or sleep, so it must be safe to repeat.")
		return
	}
	c.refusef(s, "restart", "It may be meant to run only once, and a spec would run it again at every start, also "+
		"after a failover or sleep. Remove it, and run its command with `driftwell exec`. If it never exits, "+
		"give it `restart: always`. If it is safe to repeat, --force keeps it.")
}
