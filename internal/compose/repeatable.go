package compose

// These lists hold the commands that may run at every start. Each pattern must match a whole command, from its
// program to its last argument, so that no word in a host's name, a path or a flag can vouch for one.

import (
	"regexp"
	"slices"
	"strings"
)

const (
	anyArguments = `( \S+)*`
	// anyOptions have at most one value each.
	anyOptions = `( -\S+( [^\s-]\S*)?)*`
	// quietOptions change how a migration talks, or where it finds its settings, and not what it does.
	quietOptions = `( (--no-?input|--no-interaction|--verbose|--quiet|-[nqv]+|` +
		`(--(env|config|settings|schema|database|url|knexfile|dataSource)|-[cd])[ =]\S+))*`
	// ownTask and ownEnding surround the whole name of one of a project's own scripts.
	ownTask, ownEnding = `((npm|yarn|pnpm|bun) run )?`, `(\.(sh|py|rb|php|[cm]?js|ts))?`
)

var (
	// launchers run the rest of their line.
	launchers = []string{
		`(ba|a|da)?sh( -[celux]+)*`, `exec|until|while|if|then|else|do|!|env`, `(tini|dumb-init)( -[gs])*( --)?`,
		`(gosu|su-exec) \S+`, `(docker-(php-)?)?entrypoint(\.sh)?`,
		`python[\d.]*( -u)?( -m)?|ruby|php|node|npx|bundle exec|(poetry|uv|pipenv) run`,
		`wait-for(-it)?(\.sh)?( \S+:\d+| -t \d+| --timeout=\d+| -[sq]| --strict| --quiet)*( --)?`,
		`dockerize( -(wait|timeout) \S+)+`,
	}
	// inertCommands change no file's content.
	inertCommands = []string{
		`(chown|chgrp|chmod|mkdir|touch|sleep|echo|printf|date|ls|cd|exit|\[|tail)` + anyArguments,
		`((set|test) -\w+|export \w+=\S*)` + anyArguments,
		`true|:|done|fi|wait`, `(pg_isready|nc -v?zv?)` + anyArguments, `(mysqladmin|redis-cli)` + anyOptions + ` ping`,
	}
	// migrations keep a record of what they have done, or only build files from the release.
	migrations = []string{
		`(manage\.py|django-admin) (migrate|makemigrations|collectstatic|compilemessages|createcachetable|wait_for_db)`,
		`(rails|rake)( (db:(create|migrate|prepare)|assets:precompile))+`,
		`artisan (migrate( --force| --isolated)*|storage:link|optimize|(config|route|view):cache)`,
		`console (doctrine:migrations:migrate|cache:warmup)`,
		`alembic` + quietOptions + ` upgrade heads?`, `(flask|superset|airflow) db upgrade`, `airflow db migrate`,
		`((yarn|pnpm) )?(prisma (migrate deploy|generate)|knex migrate:latest|sequelize(-cli)? db:migrate)`,
		`((yarn|pnpm) )?(drizzle-kit migrate|typeorm` + quietOptions + ` migration:run|(db:)?migrate)`,
		`mix ecto\.(create|migrate)`, `dotnet ef database update`, `(diesel migration|sqlx migrate) run`,
		`flyway( -\S+)* migrate`, `liquibase( -\S+)* update`, `sqitch deploy`, `atlas migrate apply`,
		`(migrate|goose|dbmate)( --?(path|database|source|dir|url) \S+| -\S+)* up`,
		ownTask + `(db[:_-]|run[_-]?)?[mM]igrat(e|ions?)(:(run|up|latest|deploy))?` + ownEnding,
	}
	// workers do not exit.
	workers = []string{
		`celery` + anyOptions + ` (worker|beat)`, `sidekiq|good_job start|rq ?worker|dramatiq|huey_consumer(\.py)?|arq`,
		`(rails|rake) (jobs:work|resque:work|solid_queue:start)`, `manage\.py (rqworker|qcluster|run_huey|process_tasks)`,
		`artisan (queue:(work|listen)|horizon|schedule:work)`, `console messenger:consume`,
		`airflow (scheduler|triggerer|celery worker)`, `crond?|cron\.sh|supercronic`,
		`((yarn|pnpm) )?` + ownTask + `(worker|scheduler)` + ownEnding,
	}

	launcher     = regexp.MustCompile(`^` + oneOf(launchers) + `( |$)`)
	knownCommand = regexp.MustCompile(
		`^(` + oneOf(inertCommands) + `|` + oneOf(migrations) + quietOptions + `|` + oneOf(workers) + anyArguments + `)$`)
	waitsOnly = regexp.MustCompile(`^(wait-for|dockerize|do$|then$|else$)`)
	// beforeProgram matches the variables that are set for a program, and its directory.
	beforeProgram = regexp.MustCompile(`^(\w+=\S* )*([^\s=]*/)?`)
	// stepBreak takes no account of quotes. Too many breaks can only leave a piece that is on no list.
	stepBreak = regexp.MustCompile(`[;&|\n]`)
	// unseenWork matches redirections and substitutions, by which any command can change data.
	unseenWork = regexp.MustCompile("[<>`]|\\$\\(")
	// decoration matches quotes, continued lines and the redirections that only discard output.
	decoration = regexp.MustCompile(`["']|\\\n|[\d&]?> ?/dev/null|\d?>&\d`)
)

func oneOf(patterns []string) string { return "(" + strings.Join(patterns, "|") + ")" }

// steps returns the commands in a command line, which may hold a shell's script.
func steps(line []string) (found []string) {
	for _, step := range stepBreak.Split(decoration.ReplaceAllString(strings.Join(line, " "), ""), -1) {
		if words := strings.Fields(step); len(words) > 0 {
			found = append(found, strings.Join(words, " "))
		}
	}
	return found
}

// isRepeatable reports whether a command line runs something, and only what is on the lists.
func isRepeatable(line []string) bool {
	all := steps(line)
	return len(all) > 0 && !slices.ContainsFunc(all, func(step string) bool { return !isKnown(step) })
}

func isKnown(step string) bool {
	const maxLaunchers = 16
	if unseenWork.MatchString(step) {
		return false
	}
	for range maxLaunchers {
		step = beforeProgram.ReplaceAllString(step, "")
		prefix := launcher.FindString(step)
		switch prefix {
		case "":
			return knownCommand.MatchString(step)
		case step: // Alone, a shell runs its input, and an entrypoint whatever it likes.
			return waitsOnly.MatchString(step) || strings.HasSuffix(step, "sh -c")
		}
		step = step[len(prefix):]
	}
	return false
}
