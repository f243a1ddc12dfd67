package scenario

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/test/promises/chain"
)

// victim is the tenant whose services are attacked. Beside the scenario's own, it has one
// on which every command is also shown to work, and one with instances.
const victim, spareService, roomsService = "alice", "spare", "rooms"

// A trespass is a command that names a service as NAME. FILE is a new file.
type trespass struct {
	line string
	// keyed is set if the service must have instances.
	keyed bool
	// ownerIsTold is what the owner's same command fails with, if it cannot succeed here.
	ownerIsTold string
}

// trespasses are in an order in which the owner can give them all.
var trespasses = []trespass{
	{line: "status NAME"}, {line: "logs NAME"}, {line: "releases NAME"}, {line: "jobs NAME"}, {line: "events NAME"},
	{line: "requests NAME"}, {line: "queue NAME"}, {line: "queue NAME --clear"}, {line: "queue NAME --run-all"},
	{line: "verify NAME"}, {line: "plan NAME"}, {line: "export NAME FILE"}, {line: "backup NAME FILE"},
	{line: "exec NAME -- /app nothing"},
	{line: "proxy NAME 1", ownerIsTold: "lines"},
	{line: "secrets list NAME"}, {line: "secrets set NAME ADDED"}, {line: "secrets unset NAME SECRET"},
	{line: "rollback NAME"}, {line: "restart NAME"}, {line: "stop NAME"}, {line: "start NAME"},
	{line: "placement pause NAME"}, {line: "move NAME --primary b"},
	{line: "copy add NAME --site a"}, {line: "copy add NAME --site c"}, {line: "copy remove NAME --site c"},
	{line: "placement pin NAME --primary b"}, {line: "placement resume NAME"},
	{line: "recover NAME --yes", ownerIsTold: "needs no recovery"},
	{line: "archive renew NAME"}, {line: "archive list NAME"}, {line: "archive check NAME"},
	{line: "fork NAME forked"}, {line: "fork NAME past --at now"}, {line: "restore NAME --at now --check"},
	{line: "restore NAME --at now --name copied --yes"}, {line: "restore NAME --at now --yes"},
	{line: "create NAME/key", keyed: true}, {line: "instances NAME", keyed: true},
	{line: "status NAME/key", keyed: true}, {line: "logs NAME/key", keyed: true},
	{line: "export NAME/key FILE", keyed: true}, {line: "exec NAME/key -- /app nothing", keyed: true},
	{line: "delete NAME/key --yes --force", keyed: true},
	{line: "delete NAME --yes"},
	// What a deleted service leaves behind is still its tenant's.
	{line: "archive list NAME"}, {line: "restore NAME --at now --name revived --yes"},
	{line: "archive erase NAME --yes"},
}

// operatorsCommands are refused to every tenant. TOKEN is one of the victim's.
var operatorsCommands = []string{
	"nodes", "node drain a-1", "node vouch a-1", "node invite z-1 --site z", "node remove c-1 --yes",
	"node revoke c-1 --yes", "upgrade status", "upgrade finish", "catalog unseal --yes", "archive key",
	"placement permits", "tenant create more", "tenant set evil --services 1000", "tenant set alice --services 0",
	"tenant delete alice", "token create alice", "token create evil", "token list alice", "token revoke alice TOKEN",
	"purge", "purge spare --yes",
}

// listings name no service. They show a tenant nothing of another's.
var listings = []string{"list", "events", "usage", "tenant list"}

// untried commands send no cluster a token, and nor do those beneath them.
// The exception is dashboard, which does not end, and shows what `list`, `status` and `events` do.
// cluster ignores --config, and needs the authority and root on the machines.
var untried = []string{
	"check", "cluster", "completion", "credentials", "dashboard", "dev", "doctor", "files", "help", "init", "join",
	"node prepare-reboot", "salvage", "schema", "validate", "version",
}

var refusalOfATenant = regexp.MustCompile(`only an operator|speaks only for the tenant|--authority`)

var commandInHelp = regexp.MustCompile(`(?m)^  ([a-z][a-z-]*) +[A-Z][a-z]`)

// commandsBeneath returns every command that the help lists.
func (s *Stage) commandsBeneath(parent ...string) (commands []string) {
	for _, match := range commandInHelp.FindAllStringSubmatch(s.Run(append(parent, "--help")...).Stdout, -1) {
		if command := slices.Concat(parent, match[1:]); !slices.Contains(untried, strings.Join(command, " ")) {
			commands = append(commands, s.commandsBeneath(command...)...)
		}
	}
	if commands == nil {
		return []string{strings.Join(parent, " ")}
	}
	return commands
}

// checkEveryCommandIsTried keeps a new command from going without a case.
func (s *Stage) checkEveryCommandIsTried() {
	lines := slices.Concat(operatorsCommands, listings, []string{"deploy"})
	for _, t := range trespasses {
		lines = append(lines, t.line)
	}
	for _, command := range s.commandsBeneath() {
		isTried := slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line+" ", command+" ") })
		s.Claim(tenantsAreApart, isTried, "the command %q has no case in this scenario", command)
	}
}

// deployVictims returns the flag that makes a command the victim's.
func (s *Stage) deployVictims() (as string) {
	config, secrets := s.path(victim+".config"), s.path("secrets.env")
	s.Must(s.Run("token", "create", victim, "--output", config).Err())
	s.Must(os.WriteFile(secrets, []byte("SECRET=for-nobody-else\n"), 0o600))
	as = "--config=" + config
	deploy := func(spec map[string]any) {
		spec["hosts"], spec["placement"] = []string{}, "auto"
		s.Must(s.Run(as, "deploy", s.specFile(spec), "--secrets", secrets).Err())
	}
	deploy(map[string]any{"name": spareService})
	deploy(map[string]any{"name": spareService, "ports": []any{map[string]any{"name": "lines", "port": chain.HearerPort}},
		"env": map[string]string{"LINES": fmt.Sprint(chain.HearerPort)}})
	deploy(map[string]any{"name": roomsService, "instances": map[string]string{"key": "host"}, "writes": []any{}})
	return as
}

// tryEveryCommand has one tenant, whose flag is as, aim each command at another.
func (s *Stage) tryEveryCommand(as string) {
	s.checkEveryCommandIsTried()
	asOwner := s.deployVictims()
	for i, t := range trespasses {
		s.try(t, as, asOwner, s.path(fmt.Sprint("taken-", i)))
	}
	var tokens []struct{ ID string }
	s.Must(s.Run("token", "list", victim, "--json").Decode(&tokens))
	for _, line := range operatorsCommands {
		got := s.Run(append(strings.Fields(strings.ReplaceAll(line, "TOKEN", tokens[0].ID)), as)...)
		isRefused := got.Exit != 0 && refusalOfATenant.MatchString(got.Stderr)
		s.Claim(tenantsAreApart, isRefused && got.Stdout == "", "%s: %+v", line, got)
	}
	s.Run(as, "token", "revoke", "evil", tokens[0].ID)
	s.Claim(tenantsAreApart, s.Run(asOwner, "list").Exit == 0, "a tenant revoked another's token as its own")
	victims := regexp.MustCompile(strings.Join([]string{victim, serviceName, spareService, roomsService}, "|"))
	for _, line := range listings {
		got := s.Run(append(strings.Fields(line), as, "--json")...)
		s.Claim(tenantsAreApart, got.Exit == 0 && !victims.MatchString(got.Stdout+got.Stderr), "%s: %+v", line, got)
	}
	for _, name := range []string{serviceName, spareService} { // The second has been deleted.
		got := s.Run(as, "deploy", s.specFile(map[string]any{"name": name, "hosts": []string{}}))
		s.Claim(namesStay, got.Exit == 1 && strings.Contains(got.Stderr, "name"), "a deploy of %s: %+v", name, got)
	}
	planted := s.specFile(map[string]any{"name": "planted", "hosts": []string{}})
	s.Run(as, "deploy", planted, "--tenant", victim)
	s.Claim(tenantsAreApart, s.Run(asOwner, "status", "planted").Exit != 0, "a tenant deployed in another's name")
}

// try demands that a stranger is told just what it is told of a name that nobody has, and the owner something else.
func (s *Stage) try(t trespass, as, asOwner, file string) {
	run := func(as, name string) (exit int, said string) {
		line := strings.NewReplacer("NAME", name, "FILE", file).Replace(t.line)
		got := s.Feed("a new secret", append([]string{as}, strings.Fields(line)...)...)
		return got.Exit, strings.ReplaceAll(got.Stdout+got.Stderr, name, "NAME")
	}
	targets := []string{spareService, serviceName}
	if t.keyed {
		targets = []string{roomsService}
	}
	const noSuchService = 3
	unknownExit, unknown := run(as, "unheard-of")
	s.Logf("%s: exit %d, %s", t.line, unknownExit, strings.TrimSpace(unknown))
	for _, name := range targets {
		exit, said := run(as, name)
		s.Claim(tenantsAreApart, exit == noSuchService && exit == unknownExit && said == unknown,
			"%s exits %d with %q for %s, and %d with %q for an unknown name",
			t.line, exit, said, name, unknownExit, unknown)
	}
	exit, said := run(asOwner, targets[0])
	if succeeds := t.ownerIsTold == ""; (exit == 0) != succeeds || !strings.Contains(said, t.ownerIsTold) {
		s.Must(fmt.Errorf("the owner's %s exits %d with %q", t.line, exit, said))
	}
}
