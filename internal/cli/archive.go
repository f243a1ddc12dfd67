package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/spec"
)

// sourceOf returns where the flags say that an archive is, given the command's secrets.
type sourceOf func(secrets map[string]string) (admin.ArchiveSource, error)

func addSourceFlags(cmd *cobra.Command) sourceOf {
	var source admin.ArchiveSource
	flags := cmd.Flags()
	flags.StringVar(&source.From.To, "from", "", "the archive's `store`, if that is not the service's or the cluster's")
	flags.Func("endpoint", "the `URL` of that store's server", func(text string) (err error) {
		source.From.Endpoint, err = spec.ParseEndpoint(text)
		return err
	})
	keyFile := flags.String("key", "", "for another cluster's archive, a `file` with its \"driftwell archive key\"")
	return func(secrets map[string]string) (admin.ArchiveSource, error) {
		if source.From.To == "" && source.From.Endpoint != "" {
			return source, usagef("--endpoint needs --from")
		}
		source.StoreSecrets = maps.Clone(secrets)
		maps.DeleteFunc(source.StoreSecrets, func(name, _ string) bool {
			return name != spec.ArchiveKeyIDSecret && name != spec.ArchiveKeySecret
		})
		if *keyFile == "" {
			return source, nil
		}
		text, unread := os.ReadFile(*keyFile)
		key, err := archive.ParseKey(string(text))
		if err != nil {
			return source, usagef("--key: %v", cmp.Or(unread, err))
		}
		source.Key = key.Text()
		return source, nil
	}
}

// archiveBody is that of a command about one name's archive.
type archiveBody func(cmd *cobra.Command, client *admin.Client, name string, source admin.ArchiveSource) error

func onArchive(cmd *cobra.Command, run archiveBody) *cobra.Command {
	readSource, readSecrets := addSourceFlags(cmd), addSecretsFlag(cmd)
	cmd.Flag("secrets").Usage = "a .env `file` with the secrets by which the store is entered"
	cmd.Args = exactArgs("NAME")
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		secrets, err := readSecrets()
		if err != nil {
			return err
		}
		source, err := readSource(secrets)
		if err != nil {
			return err
		}
		return run(cmd, client, args[0], source)
	})
	return cmd
}

func newArchiveCommand() *cobra.Command {
	list := &cobra.Command{Use: "list NAME", Short: "Show the times to which a service can be restored"}
	check := &cobra.Command{
		Use: "check NAME", Short: "Prove that a service's archive can be restored",
		Long: "Have a node read every object of a service's archive, and rebuild its last moment as a restore would.\n" +
			"It changes nothing, and exits with 1 if an object is damaged or missing, or there is a gap within `keep`.",
	}
	addJSONFlag(list)
	addJSONFlag(check)
	renew := &cobra.Command{
		Use: "renew NAME", Short: "Store a new base, so that later moments need no earlier object", Args: exactArgs("NAME"),
		RunE: withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			if err := client.RenewArchive(cmd.Context(), args[0]); err != nil {
				return err
			}
			note(cmd, "The archive of %s has a new base.", args[0])
			return nil
		}),
	}
	return withSubcommands(&cobra.Command{Use: "archive", Short: "Look after the history that `restore --at` reads"},
		onArchive(list, listArchive), onArchive(check, checkArchive), renew, newEraseCommand(), newArchiveKeyCommand())
}

func newArchiveKeyCommand() *cobra.Command {
	type result struct {
		Key string `json:"key"`
	}
	cmd := &cobra.Command{
		Use: "key", Short: "Print the key with which another cluster can read this one's archives", Args: exactArgs(),
	}
	show := func(cmd *cobra.Command, r result) error { return printLine(cmd, "%s", r.Key) }
	return withResult(cmd, show, func(ctx context.Context, client *admin.Client, _ []string) (r result, err error) {
		r.Key, err = client.ArchiveKey(ctx)
		return r, err
	})
}

func newEraseCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "erase NAME", Short: "Erase the archive of a deleted or unarchived service"}
	confirmed := addFinalityFlag(cmd, "After this, %s can never be restored.")
	return onArchive(cmd, func(cmd *cobra.Command, client *admin.Client, name string, source admin.ArchiveSource) error {
		if err := confirmed(name); err != nil {
			return err
		}
		if err := client.EraseArchive(cmd.Context(), name, source); err != nil {
			return err
		}
		note(cmd, "Erased the archive of %s.", name)
		return nil
	})
}

func listArchive(cmd *cobra.Command, client *admin.Client, name string, source admin.ArchiveSource) error {
	survey, err := client.SurveyArchive(cmd.Context(), name, source)
	if err != nil {
		return err
	}
	return printResult(cmd, survey, printSurvey)
}

func printSurvey(cmd *cobra.Command, survey archive.Survey) error {
	note(cmd, "%s has %s of it, in %d objects.", printable(survey.Store), spec.FormatSize(survey.Bytes), survey.Objects)
	for _, damage := range survey.Damage {
		note(cmd, "Warning: %s.", printable(damage))
	}
	for _, gap := range survey.Gaps {
		note(cmd, "Warning: the archive has a gap from %s to %s, since %s.",
			archive.FormatTime(gap.From), archive.FormatTime(gap.To), printable(gap.Why))
	}
	return tableOf([]string{"FROM", "LAST CHANGE", "INCARNATION"}, func(s archive.Span) []string {
		return []string{archive.FormatTime(s.From), archive.FormatTime(s.To), fmt.Sprint(s.Incarnation)}
	})(cmd, survey.Spans)
}

func checkArchive(cmd *cobra.Command, client *admin.Client, name string, source admin.ArchiveSource) error {
	progress := newDisplay(cmd)
	defer progress.close()
	survey, err := client.VerifyArchive(cmd.Context(), name, source, progress.show)
	if err != nil {
		return err
	}
	now := admin.MomentRequest{ArchiveSource: source, Ago: new(time.Duration)}
	last, err := client.ChooseMoment(cmd.Context(), name, now)
	if len(survey.Damage) > 0 {
		err = fmt.Errorf("some moments cannot be restored; `driftwell archive renew %s` protects those to come", name)
	} else if err == nil {
		_, err = client.Rehearse(cmd.Context(), name, source, last, progress.show)
	}
	if err == nil && !survey.IsWhole() {
		err = errors.New("the moments in a gap cannot be restored; every object is sound, and the last moment was rebuilt")
	}
	progress.close()
	if err = errors.Join(printResult(cmd, survey, printSurvey), err); err == nil {
		note(cmd, "The archive of %s is sound. Every object was read, and version %d was rebuilt.", name, last.Version)
	}
	return err
}

// describeArchive is a line of `status`.
func describeArchive(a status.Archive) string {
	if a.Keep == 0 && a.Problem != "" {
		return "halted, since " + a.Problem
	}
	text := fmt.Sprintf("%s, kept for %s, %.0f s behind", a.Store, spec.FormatDuration(a.Keep), a.LagSeconds)
	if a.Incomplete {
		text += "; the present cannot be restored until a base and the image are stored"
	}
	if !a.GapUntil.IsZero() {
		text += "; it has a gap before " + archive.FormatTime(a.GapUntil)
	}
	return text
}

// describeFate says what has become of a deleted service's archive.
func describeFate(cmd *cobra.Command, name string, fate admin.ArchiveFate) {
	if store := printable(fate.Store); fate.Own {
		flags := "--from " + store
		if fate.Endpoint != "" {
			flags += " --endpoint " + printable(fate.Endpoint)
		}
		note(cmd, "Its archive stays in %s, and is no longer pruned. `driftwell restore %s --at now %s` brings the "+
			"service back, and `driftwell archive erase %[2]s %[3]s` erases the archive. "+
			"Give either command the store's credentials with --secrets, if the service had those.", store, name, flags)
	} else if store != "" {
		note(cmd, "Its archive is kept for %s, and then erased. `driftwell restore %s --at now` brings the service back, "+
			"and `driftwell archive erase %[2]s` erases the archive at once.", spec.FormatDuration(fate.Keep), name)
	}
}
