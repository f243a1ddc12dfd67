package cli

// `restore --at` and `fork`, which begin a service at a moment of a history.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	atUsage     = "the `time`: RFC 3339, such as 2027-01-08T14:30:00Z, or a duration ago, such as 10m, or now"
	unquietTime = "A write or a command was running then, so the state may hold part of it, as kill -9 would have left it."
)

// parseMoment reads the value of --at.
func parseMoment(text string) (admin.MomentRequest, error) { return parseTimeFlag("at", text) }

func parseTimeFlag(flag, text string) (request admin.MomentRequest, err error) {
	if ago, err := time.ParseDuration(text); text == "now" || err == nil && ago == 0 {
		request.Ago = new(time.Duration)
	} else if ago, err := spec.ParseDuration(text); err == nil {
		request.Ago = &ago
	} else {
		request.At, err = time.Parse(time.RFC3339, text)
		if err != nil || request.At.Unix() <= 0 {
			return request, usagef("--%s: %q is neither a time with its zone, such as 2027-01-08T14:30:00Z, "+
				"nor a duration ago, such as 10m", flag, text)
		}
	}
	return request, nil
}

// describeMoment says which state a command has chosen.
func describeMoment(cmd *cobra.Command, name string, m admin.Moment) {
	note(cmd, "At %s, %s was at version %d and release %d. That state is from %s.",
		archive.FormatTime(m.Asked), name, m.Version, m.Release, archive.FormatTime(m.Time))
	for _, text := range caveatsOf(m) {
		note(cmd, "%s", printable(text))
	}
}

// caveatsOf returns a sentence for each way in which a state may differ from that of the time that was asked for.
func caveatsOf(m admin.Moment) (caveats []string) {
	add := func(applies bool, text string) {
		if applies {
			caveats = append(caveats, text)
		}
	}
	add(m.Unproven != "", "Warning: "+m.Unproven+".")
	add(m.Unproven == "" && m.MayBeShort,
		"It is the last that its cluster stored. Any writes that were acknowledged after it may be missing.")
	add(m.Undated > 0,
		fmt.Sprintf("The next %d versions have no time in the archive, and may be from before then too.", m.Undated))
	add(m.MayBeOutdated, "Warning: "+restore.Outdated+".")
	add(!m.Quiet, unquietTime)
	return caveats
}

// fromArchive is `restore NAME --at TIME`.
func (r *restoration) fromArchive(cmd *cobra.Command, client *admin.Client, args []string) (err error) {
	name := args[0]
	request := admin.Restoration{Force: r.force}
	request.Deployment = admin.Deployment{Primary: id.Site(r.primary), Tenant: *r.tenant}
	request.Deployment.Unrehearsed = r.unrehearsed
	if err := spec.CheckTarget(name); err != nil {
		return usagef("with --at, give the name of a service, and not a backup: %v", err)
	}
	request.Moment, err = parseMoment(r.at)
	if err != nil {
		return err
	}
	request.Moment.Unproven = r.force
	request.Deployment.Secrets, err = r.secrets()
	if err != nil {
		return err
	}
	request.Moment.ArchiveSource, err = r.source(request.Deployment.Secrets)
	if err != nil {
		return err
	}
	chosen, err := client.ChooseMoment(cmd.Context(), name, request.Moment)
	if err != nil {
		return err
	}
	describeMoment(cmd, name, chosen)
	if r.checkOnly {
		return rehearse(cmd, client, name, request.Moment.ArchiveSource, chosen)
	}
	r.Spec, r.isQuiet = chosen.Spec, (chosen.Existing != nil || chosen.InService) && r.makesCopyOf(name)
	file, target, err := r.chooseGuarded(cmd, client, name, &request.Deployment)
	if err != nil {
		return err
	}
	isInPlace := target == name && chosen.Existing != nil
	if r.isQuiet {
		request.Fork, request.WithSecrets = true, r.keeps.secrets
		r.noteQuiet(cmd, name)
		r.keeps.noteSecrets(cmd, r.name, chosen, request)
	} else if chosen.MayBeOutdated && !isInPlace && !r.force {
		if err := r.confirm(cmd, name); err != nil {
			return err
		}
	}
	switch isWhole := file.HasInstances() && target == name && !id.IsInstance(name); {
	case isWhole && (chosen.Existing == nil || r.missing):
		return r.withInstances(cmd, client, name, chosen, request)
	case r.missing:
		return usagef("--missing is for a service that has instances, under its own name")
	case isWhole && !r.force:
		return usagef("%s keeps its data in its instances. Restore one as %[1]s/KEY, or all that have been deleted "+
			"since with --missing. --force restores only the list of them and the release, and none of their data", name)
	case isWhole:
		note(cmd, "The instances of %s keep their data. Only their list and their release go back.", name)
	}
	if isInPlace {
		request.Replaces = chosen.Existing.Incarnation
		if chosen.Silent && !r.force {
			return &admin.Error{Code: admin.Unavailable, Message: "nothing was changed: " + name + " has no primary that " +
				"could confirm that it has stopped; bring its members back, or use --force if they are gone for good"}
		}
		if err := r.confirmReplacing(cmd, name); err != nil {
			return err
		}
	}
	return runRestoration(cmd, client, name, chosen, request)
}

func rehearse(cmd *cobra.Command, client *admin.Client, name string, source admin.ArchiveSource, m admin.Moment) error {
	progress := newDisplay(cmd)
	rebuilt, err := client.Rehearse(cmd.Context(), name, source, m, progress.show)
	progress.close()
	if err != nil {
		return err
	}
	return printResult(cmd, m, func(cmd *cobra.Command, _ admin.Moment) error {
		note(cmd, "It was rebuilt, and can be restored. Nothing was changed.")
		if len(rebuilt.Keys) > 0 {
			note(cmd, "The data of its %d instances was not read. Check one as %s/KEY.", len(rebuilt.Keys), name)
		}
		return nil
	})
}

func (r *restoration) confirmReplacing(cmd *cobra.Command, name string) error {
	note(cmd, "This undoes every write and deploy of %s since then. Its present state is set aside, and not erased.", name)
	return r.confirm(cmd, name)
}

func (r *restoration) confirm(cmd *cobra.Command, name string) error {
	switch {
	case r.yes:
		return nil
	case isTerminal(cmd.InOrStdin()):
		return confirm(cmd, name)
	}
	return usageError{errors.New("nothing was changed: there is no terminal to ask on, so pass --yes to go on")}
}

func restoreShown(
	cmd *cobra.Command, client *admin.Client, name string, m admin.Moment, r admin.Restoration,
) (admin.Restored, error) {
	progress := newDisplay(cmd)
	defer progress.close()
	return client.Restore(cmd.Context(), name, m, r, progress.show)
}

func runRestoration(cmd *cobra.Command, client *admin.Client, name string, m admin.Moment, r admin.Restoration) error {
	restored, err := restoreShown(cmd, client, name, m, r)
	if err != nil {
		return err
	}
	if restored.Warning != "" {
		note(cmd, "%s", printable(restored.Warning))
	}
	if restored.Unarchived {
		defer note(cmd, "The archive lacks the end of the replaced state, so only its quarantined copies have that. "+
			"`driftwell purge %s` erases them.", name)
	} else if !restored.StoppedAt.IsZero() {
		defer note(cmd, "`driftwell restore %s --at %s` undoes this. The replaced copies take disk until "+
			"`driftwell purge %[1]s`.", name, archive.FormatTime(restored.StoppedAt))
	}
	if m.Quiet && !restored.From.Quiet { // Only now is that known of the present.
		note(cmd, unquietTime)
	}
	return printResult(cmd, restored, printRestored)
}

func printRestored(cmd *cobra.Command, r admin.Restored) error { return printDeployed(cmd, r.Deployed) }

// forkOptions say which of a service's ties to the world its fork keeps.
// All are off by default, since a fork holds real data, and must neither show it nor act on it unasked. Turn them on
// for a staging service that is meant to be used. They cost nothing. See journal/archive.md.
type forkOptions struct{ public, outbound, secrets, schedule bool }

func (o *forkOptions) addFlags(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&o.public, "public", false, "let the gateways serve the copy, at NEW.domain")
	cmd.Flags().BoolVar(&o.outbound, "with-outbound", false, "keep the spec's outbound connections")
	cmd.Flags().BoolVar(&o.secrets, "with-secrets", false, "give the copy the service's secrets")
	cmd.Flags().BoolVar(&o.schedule, "with-schedule", false, "keep the spec's scheduled jobs")
}

func newForkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fork NAME NEW",
		Short: "Make a private copy of a service, as it is or as it was",
		Long: "Deploy a copy of a service's image, spec and state under a new name, while it goes on serving.\n" +
			"The copy is private, so only `proxy`, `exec`, `export` and services that list it under `uses` reach it.\n" +
			"It has no hosts, secrets, outbound connections, queued writes, schedule or archive.\n" +
			"A deploy gives it any of those.",
		Example: "  driftwell fork shop shop-before --at 2h\n  driftwell fork shop staging --public --secrets staging.env",
		Args:    exactArgs("NAME", "NEW"),
	}
	var keeps forkOptions
	at := cmd.Flags().String("at", "", atUsage+" (default: the present, which needs no archive)")
	primary := cmd.Flags().String("primary", "", "the `site` of the first primary")
	keeps.addFlags(cmd)
	secrets := addSecretsFlag(cmd)
	addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) (err error) {
		request := admin.Restoration{Fork: true, WithSecrets: keeps.secrets}
		if err := spec.CheckName(args[1]); err != nil {
			return usageError{err}
		}
		if cmd.Flags().Changed("at") {
			request.Moment, err = parseMoment(*at)
			if err != nil {
				return err
			}
		}
		request.Deployment.Secrets, err = secrets()
		if err != nil {
			return err
		}
		request.Deployment.Primary = id.Site(*primary)
		return keeps.fork(cmd, client, args[0], args[1], request)
	})
	return cmd
}

func (o forkOptions) fork(cmd *cobra.Command, client *admin.Client, name, newName string, r admin.Restoration) error {
	chosen, err := client.ChooseMoment(cmd.Context(), name, r.Moment)
	if err != nil {
		return err
	}
	if !chosen.Asked.IsZero() {
		describeMoment(cmd, name, chosen)
	}
	file := specFile{path: "the spec of " + name}
	file.text, err = o.cutTies(chosen.Spec)
	if err != nil {
		return err
	}
	if err := file.rename(newName); err != nil {
		return err
	}
	r.Deployment.Spec = file.text
	o.noteSecrets(cmd, newName, chosen, r)
	return runRestoration(cmd, client, name, chosen, r)
}

func (o forkOptions) noteSecrets(cmd *cobra.Command, newName string, chosen admin.Moment, r admin.Restoration) {
	lacking := slices.DeleteFunc(chosen.Secrets, func(name string) bool { return r.Deployment.Secrets[name] != "" })
	if len(lacking) > 0 && !o.secrets {
		note(cmd, "%s does not get these secrets, unless you give --with-secrets or --secrets: %s.",
			newName, printable(strings.Join(lacking, ", ")))
	}
}

// cutTies turns a valid spec into that of a fork, but for its name and hosts.
func (o forkOptions) cutTies(text string) (string, error) {
	root, err := spec.Mapping(text)
	if err != nil {
		return "", err
	}
	root.Style = 0 // Keys are added below, as lines.
	spec.DropKeys(root, "archive", "private", "uses")
	if !o.outbound {
		spec.DropKeys(root, "outbound")
	}
	if !o.schedule {
		spec.DropKeys(root, "schedule")
	}
	spec.DropQueues(root)
	out, err := yaml.Marshal(root)
	return fmt.Sprintf("%sarchive: none\nprivate: %t\n", out, !o.public), err
}
