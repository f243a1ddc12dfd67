package compose

// Docker runs a job when somebody types `up`. A spec's job runs at every start, also after a failover, where a
// seed would erase what users have saved. Nothing in a file says that a service exits, or that it is safe to repeat.
// So one that may be such a job is refused, unless the file gives a sign that it is harmless.

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/spec"
)

const loaderWords = `seed(s|er)?|fixtures?|loaddata|populate|restore|reset|flush|createsuperuser`

var (
	namesLoader = anyWord(loaderWords)
	namesJob    = anyWord(loaderWords + `|migrat(e|ions?|or)|init|setup|bootstrap`)
	namesWorker = anyWord(`workers?|jobs:work|celery|sidekiq|resque|rqworker|horizon|queue|consumer?|crond?|` +
		`supercronic|scheduler|beat|daemon|watch(er)?|listen(er)?|server?|while true|sleep infinity`)
	// namesRepeatable matches migrations, which keep a record of what they have done, and steps that touch no data.
	namesRepeatable = anyWord(`migrat(e|ions?|or)|db:prepare|db[ _-]?(upgrade|sync)|alembic|flyway|liquibase|goose|` +
		`dbmate|sqitch|collectstatic|assets:precompile|wait(-for(-it)?)?|pg_isready`)
	// undoes matches what turns a migration into the opposite.
	undoes = anyWord(`fresh|refresh|rollback|redo|down|downgrade|drop|clean|wipe|zero|undo|revert`)
	// harmlessCommand changes no file's content, unless its output is sent to one.
	harmlessCommand = regexp.MustCompile(`^(\S*/)?(chown|chgrp|chmod|mkdir|touch|sleep|echo|cd|set|true|exit|test|\[|` +
		`nc|done|fi)(\s[^>]*)?$`)
	// commandPrefix matches what stands before a command in a script.
	commandPrefix = regexp.MustCompile(`^(\s*((\S*/)?(ba|a|da)?sh|exec|until|while|if|then|else|do|!)(\s+|$))*\s*`)
	// dataPath matches folders and SQL files. A client that is given migrations/001.sql runs it every time.
	dataPath     = regexp.MustCompile(`\S*\.sql\b|\S*/`)
	stepBreak    = regexp.MustCompile(`&&| -- |[;|\n]`)
	commandBreak = regexp.MustCompile(`&&|;|\n`)
	camelHump    = regexp.MustCompile(`([a-z])([A-Z])`)
	seedFlag     = regexp.MustCompile(`\s--seed(\s|;|$)`)
	// incidental matches what says nothing of a command's purpose: flags such as --init-file, and init programs.
	incidental = regexp.MustCompile(`(^|\s)-\S*|\S*(dumb-|docker-|my_|sbin/)init(\s|$)|^/init(\s|$)`)
)

func anyWord(words string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(^|[^a-z])(` + words + `)($|[^a-z])`)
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

// seemsLoader reports whether s is named like something that fills or empties a store.
func (s *service) seemsLoader() bool {
	words := camelHump.ReplaceAllString(s.Name+" "+s.commandLine(), "$1 $2")
	return namesLoader.MatchString(s.Name+" "+s.commandLine()+" "+words) ||
		seedFlag.MatchString(strings.Join(slices.Concat(s.Entrypoint, s.Command), " "))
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

func (s *service) seemsWorker() bool {
	words := s.Name + " " + dataPath.ReplaceAllString(s.commandLine(), " ")
	return !s.seemsJob() && (s.hasHealthCheck() || namesWorker.MatchString(words))
}

// seemsRepeatable reports whether each step of its command is of a kind that does no harm twice. An image's own
// command is known only by the names of the service and of the image.
func (s *service) seemsRepeatable() bool {
	names := s.Name + " " + path.Base(s.Image)
	steps := stepBreak.Split(strings.Join(slices.Concat(s.Entrypoint, s.Command), " "), -1)
	if s.commandLine() == "" {
		steps = []string{names}
	} else if s.Entrypoint == nil && len(steps) == 1 { // It may be arguments for a tool such as Flyway.
		steps[0] += " " + path.Base(s.Image)
	}
	return !slices.ContainsFunc(steps, func(step string) bool {
		step = strings.TrimSpace(commandPrefix.ReplaceAllString(incidental.ReplaceAllString(step, " "), ""))
		words := camelHump.ReplaceAllString(dataPath.ReplaceAllString(step, " "), "$1 $2")
		migrates := namesRepeatable.MatchString(words) && !undoes.MatchString(words)
		return step != "" && !migrates && !harmlessCommand.MatchString(step)
	})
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
	var isOneOff bool
	switch s.converted.Run {
	case spec.RunAlways:
		return
	case spec.RunOnce:
		// Any container can reach the others' ports, and its image may well hold their names.
		isOneOff = s.seemsLoader() || !s.seemsRepeatable()
	case spec.RunUntilDone:
		mayDoHarm := c.reachesOthersData(s)
		isOneOff = !s.seemsWorker() && (s.neverRestarts() || s.seemsJob() || mayDoHarm) ||
			s.neverRestarts() && s.seemsLoader()
	}
	if !isOneOff {
		c.notef(s, "It runs at every start of the service, also after a failover or sleep, so it must be safe to repeat.")
		return
	}
	c.refusef(s, "restart", "It may be meant to run only once, and a spec would run it again at every start, also "+
		"after a failover or sleep. Remove it, and run its command with `driftwell exec`. If it never exits, "+
		"give it `restart: always`. If it is safe to repeat, --force keeps it.")
}
