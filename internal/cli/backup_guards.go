package cli

// What a restore keeps of the present, whether it is from a backup or from an archive.

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// keepLastArchive gives a backup's spec the `archive` that its service had last, as a restore to a time does.
// A namesake in another cluster has no say in that.
func (r *restoration) keepLastArchive(cmd *cobra.Command, client *admin.Client) error {
	latest, err := client.Safeguards(cmd.Context(), id.ParentOf(r.Service.Name))
	if err != nil || r.specPath != "" || r.isQuiet || !slices.Contains(latest.Follows, r.Service.Incarnation) {
		return err
	}
	if text := latest.ArchivedAlike(r.Spec); text != r.Spec {
		note(cmd, "%s has changed its `archive` since this backup, so the restored spec has the last one.",
			printable(r.Service.Name))
		r.Spec = text
		if latest.Archive.To != "" {
			note(cmd, "%s", spec.OwnStoreSecrets)
		}
	}
	return nil
}

// chooseGuarded is [restoration.chooseTarget] with the safeguards that the source and the target last had. It adds
// them to the restored spec, and asks before it uses a --spec that lacks them, or a backup if they are not known.
// It gives request its spec.
func (r *restoration) chooseGuarded(
	cmd *cobra.Command, client *admin.Client, source string, request *admin.Deployment,
) (file specFile, target string, err error) {
	unknown := map[string]bool{}
	safeguardsOf := func(name string) (admin.Safeguards, error) {
		latest, err := client.Safeguards(cmd.Context(), name)
		if latest.Unknown && request.Restore && !unknown[name] { // An archive has its own account of them.
			note(cmd, "Warning: %s was deleted before the upgrade was finished, so nothing says whether it had gained "+
				"`private` or `sites` since this backup. If it had, give them with --spec.", printable(name))
			unknown[name], request.Loosens = true, true
		}
		return latest, err
	}
	names := slices.Compact([]string{id.ParentOf(cmp.Or(r.name, source)), id.ParentOf(source)})
	for _, name := range names {
		latest, err := safeguardsOf(name)
		if err != nil {
			return file, "", err
		}
		then, _ := spec.Parse("", []byte(r.Spec)) // chooseTarget says what is wrong with it.
		if missing := latest.MissingIn(then); missing != "" && r.specPath == "" {
			note(cmd, "%s last had %s, so the restored spec does too.", printable(name), printable(missing))
			r.Spec = latest.AddTo(r.Spec)
		}
	}
	if file, target, err = r.chooseTarget(source); err != nil {
		return file, "", err
	}
	request.Spec, request.Key = file.text, id.KeyOf(target)
	if r.specPath == "" {
		if request.Loosens {
			return file, target, r.confirm(cmd, target)
		}
		request.Loosens = r.isQuiet && r.keeps.public
		return file, target, nil
	}
	request.FileSums, err = image.SumFiles(file.Spec, filepath.Dir(r.specPath))
	if err != nil {
		return file, "", err
	}
	if names = []string{file.Name, id.ParentOf(source)}; r.isQuiet { // Its flags say what it keeps of the source's.
		names = names[:1]
	}
	for _, name := range slices.Compact(names) {
		latest, err := safeguardsOf(name)
		if err != nil {
			return file, "", err
		}
		if missing := latest.MissingIn(file.Spec); missing != "" {
			note(cmd, "Warning: %s last had %s, and %s does not.", printable(name), printable(missing), file.path)
			request.Loosens = true
		}
	}
	if request.Loosens {
		err = r.confirm(cmd, target)
	}
	return file, target, err
}
