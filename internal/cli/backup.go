package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/backup"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const placeHelp = "A path names a file, and s3://BUCKET/KEY an object. The store is found by AWS_ENDPOINT_URL and\n" +
	"AWS_REGION, and entered with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or ~/.aws/credentials."

const unquietNote = "A write, a command or a job was running throughout, or the app has left a write unanswered since it last started. So it may hold part of one, as kill -9 would have left it."

// maxManifestBytes allows for a spec of which every byte needs escaping.
const maxManifestBytes = 8 * spec.MaxFileBytes

// backupSummary is what the commands say of a backup.
type backupSummary struct {
	Location string `json:"location"`
	Bytes    int64  `json:"bytes"`
	operator.Manifest
}

func (b backupSummary) print(cmd *cobra.Command, verdict string, asJSON bool) error {
	if asJSON {
		b.Sources = catalog.Sources{} // which has keys
		return printJSON(cmd, b)
	}
	note(cmd, "%s %s: %s, of %s at version %d and release %d, taken %s.",
		b.Location, verdict, spec.FormatSize(b.Bytes), printable(b.Service.Name), b.Version, b.Release, b.Time.Local().Format(time.DateTime))
	if len(b.Secrets) > 0 {
		note(cmd, "It does not hold these secrets, which a restore needs in --secrets: %s.",
			printable(strings.Join(b.Secrets, ", ")))
	}
	if b.LeftWrites {
		note(cmd, "Warning: it has writes of a later release than its own, so a restore will not start the app.")
	}
	if b.Unquiet {
		note(cmd, unquietNote)
	}
	return nil
}

// readManifest returns what a snapshot begins with, and the rest of it.
func readManifest(snapshot io.Reader) (manifest operator.Manifest, rest io.Reader, err error) {
	decoder := json.NewDecoder(io.LimitReader(snapshot, maxManifestBytes))
	err = decoder.Decode(&manifest)
	return manifest, io.MultiReader(decoder.Buffered(), snapshot), err
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup NAME DESTINATION",
		Short: "Save a service's image, spec and state, at one version, to a file or to S3",
		Long: "Save a service's image, spec and state, at one version, while it goes on serving.\n" +
			"The backup appears whole or not at all. A destination that ends in / gets a name with the time in it.\n\n" + placeHelp,
		Example: "  driftwell backup shop shop.backup\n  driftwell backup shop s3://backups/shop/",
		Args:    exactArgs("NAME", "DESTINATION"),
	}
	asJSON := addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		name, summary := args[0], backupSummary{Location: args[1]}
		if strings.HasSuffix(summary.Location, "/") {
			summary.Location += backupName(name, time.Now())
		}
		place, err := backup.Locate(summary.Location)
		if err != nil {
			return usageError{err}
		}
		defer outliveBrokenPipes()()
		progress := newDisplay(cmd)
		err = place.Save(cmd.Context(), func(out io.Writer) error { return summary.take(cmd.Context(), client, name, out, progress) })
		progress.close()
		if err != nil {
			return err
		}
		return summary.print(cmd, "is saved", *asJSON)
	})
	return cmd
}

// backupName returns a name that sorts by time, and that no other backup gets, even on another machine.
func backupName(service string, now time.Time) string {
	const randomLetters = 8
	return fmt.Sprintf("%s-%s-%03d%s.backup", id.FileName(service), now.UTC().Format("20060102T150405Z"),
		now.Nanosecond()/int(time.Millisecond), strings.ToLower(rand.Text()[:randomLetters]))
}

// take writes a backup of a service, and describes it in b.
func (b *backupSummary) take(ctx context.Context, client *admin.Client, name string, out io.Writer, progress *display) error {
	w := backup.NewWriter(io.MultiWriter(out, &operator.Meter{Report: func(p operator.Progress) { b.Bytes = p.Done }}))
	if err := client.Snapshot(ctx, name, func(snapshot io.Reader) (err error) {
		var rest io.Reader
		b.Manifest, rest, err = readManifest(io.TeeReader(snapshot, w))
		if err == nil {
			_, err = io.Copy(progress.meter("saving the snapshot", b.ImageBytes+b.StateBytes), rest)
		}
		return err
	}); err != nil {
		return err
	}
	return w.Finish()
}

// restoration is a backup that is being read, and what is to be made of it.
type restoration struct {
	backupSummary
	// rest is the snapshot after its manifest.
	rest io.Reader

	name, specPath, primary string
	tenant                  *id.Tenant
	secrets                 func() (map[string]string, error)
	checkOnly               bool

	// A copy beside its original isQuiet, as a fork is, unless it is to be live.
	keeps         forkOptions
	live, isQuiet bool

	// These are for a restore from an archive.
	at                   string
	source               sourceOf
	yes, force           bool
	missing, unrehearsed bool
}

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore SOURCE",
		Short: "Take a service back to any moment, or deploy one from a backup",
		Long: "With --at, SOURCE is a service's name. It goes back to the state, image and spec of that time, from its\n" +
			"archive, and keeps its secrets. It serves until that state is rebuilt, and what is replaced is set aside.\n\n" +
			"Without --at, SOURCE is a backup, which is deployed as a new service, whose name must be free.\n" +
			"A damaged backup or archive is found before any of it is served, and leaves nothing behind.\n\n" + placeHelp,
		Example: "  driftwell restore shop --at 10m\n  driftwell restore shop.backup --check\n" +
			"  driftwell restore s3://backups/shop/monday --name shop-monday --secrets .env",
		Args: exactArgs("SOURCE"),
	}
	r := restoration{secrets: addSecretsFlag(cmd), tenant: addTenantFlag(cmd)}
	cmd.Flags().StringVar(&r.name, "name", "", "restore under this `name`, as a fork while the original exists")
	cmd.Flags().StringVar(&r.specPath, "spec", "", "use the spec in this `file`; the image is still the backup's")
	cmd.Flags().StringVar(&r.primary, "primary", "", "the `site` of the first primary")
	cmd.Flags().BoolVar(&r.checkOnly, "check", false, "only rebuild the state, and keep nothing")
	cmd.Flags().StringVar(&r.at, "at", "", atUsage)
	cmd.Flags().BoolVarP(&r.yes, "yes", "y", false, "go on without being asked")
	// Off by default, since members that are only cut off go on taking writes, whose retries could then run again. Use it
	// for a service whose members are gone for good. See journal/archive.md.
	cmd.Flags().BoolVar(&r.force, "force", false,
		"go on without the service's members, its later request IDs, or proof that the state has every write")
	cmd.Flags().BoolVar(&r.missing, "missing", false, "restore only the instances that the service had then, and lacks")
	cmd.Flags().BoolVar(&r.unrehearsed, "skip-rehearsal", false,
		"stop the service without first starting the restored app on a private copy, where it has no network")
	// Off by default, since both services would then show the data, run the jobs and call others. Use it to rename one.
	// See journal/bugs/a-renamed-restore-acted-for-its-original.md.
	cmd.Flags().BoolVar(&r.live, "live", false, "with --name, keep all of the spec and the secrets, unlike a fork")
	r.keeps.addFlags(cmd)
	r.source = addSourceFlags(cmd)
	asJSON := addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("at") {
			return withCluster(r.fromArchive)(cmd, args)
		}
		_, missing := os.Lstat(args[0])
		isName := missing != nil && spec.CheckName(args[0]) == nil
		if isName || slices.ContainsFunc([]string{"missing", "from", "endpoint", "key"}, cmd.Flags().Changed) {
			return usagef("give a backup that exists, or a service's name with --at, such as --at 10m or --at now")
		}
		progress := newDisplay(cmd)
		defer progress.close()
		source, err := r.open(cmd.Context(), args[0], progress)
		if err != nil {
			return err
		}
		defer func() { _ = source.Close() }() // it was only read
		if r.force && !id.IsInstance(cmp.Or(r.name, r.Service.Name)) {
			return usagef("--force goes with --at, or with the restore of an instance")
		}
		if r.checkOnly {
			err = r.check(cmd.Context())
			progress.close()
			if err != nil {
				return err
			}
			return r.print(cmd, "is sound", *asJSON)
		}
		deployed, err := r.deploy(cmd, progress)
		progress.close()
		if err != nil {
			return err
		}
		return printResult(cmd, deployed, printDeployed)
	}
	return cmd
}

func (r *restoration) open(ctx context.Context, location string, progress *display) (io.Closer, error) {
	place, err := backup.Locate(location)
	if err != nil {
		return nil, usageError{err}
	}
	source, size, err := place.Open(ctx)
	if err != nil {
		return nil, err
	}
	r.Location, r.Bytes = location, size
	meter := &operator.Meter{Progress: operator.Progress{Phase: "reading the backup", Total: size}}
	meter.Report = func(operator.Progress) {} // No bar may be drawn over a question.
	defer func() { meter.Report = progress.show }()
	snapshot, err := backup.NewReader(io.TeeReader(source, meter))
	if err == nil {
		r.Manifest, r.rest, err = readManifest(snapshot)
	}
	if err != nil {
		_ = source.Close() // it was only read
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	return source, nil
}

func (r *restoration) deploy(cmd *cobra.Command, progress *display) (deployed admin.Deployed, err error) {
	client, err := connect(cmd)
	if err != nil {
		return deployed, err
	}
	defer client.Close()
	if r.makesCopyOf(r.Service.Name) {
		_, err := client.Status(cmd.Context(), id.ParentOf(r.Service.Name))
		refusal, _ := errors.AsType[*admin.Error](err)
		r.isQuiet = refusal == nil || refusal.Code != admin.NotFound
		if r.isQuiet {
			defer func() {
				progress.close()
				if r.isQuiet {
					r.noteQuiet(cmd, r.Service.Name)
				}
			}()
		}
	}
	request := admin.Deployment{
		ImageDigest: r.ImageDigest, Primary: id.Site(r.primary), Tenant: *r.tenant, Restore: true, Sources: r.RestoredFrom(),
		Marks: &r.Marks,
	}
	request.Force, r.Key = r.force, cmp.Or(r.Key, id.KeyOf(r.Service.Name))
	if err := r.keepLastArchive(cmd, client); err != nil {
		return deployed, err
	}
	_, target, err := r.chooseGuarded(cmd, client, r.Service.Name, &request)
	if err != nil {
		return deployed, err
	}
	if target != r.Service.Name {
		request.Sources = request.Sources.Parting(r.Service.Incarnation, r.Version)
	}
	if original, err := spec.Parse("", []byte(r.Spec)); err == nil {
		request.Callers = append([][]string{original.Idempotency.Caller}, r.Callers...)
		request.Hosts = slices.Concat([]string{original.Name}, original.Hosts, r.FormerHosts)
		request.ConfinedSecrets = slices.Concat(original.ReferredSecrets(), r.Withheld)
	}
	request.Secrets, err = r.secrets()
	if err != nil {
		return deployed, err
	}
	if missing := slices.DeleteFunc(slices.Clone(r.Secrets), func(name string) bool { return request.Secrets[name] != "" }); len(missing) > 0 {
		return deployed, usagef("a backup holds no secrets, so give these with --secrets (as VARIABLE=value, or as VARIABLE<<END for one of several lines): %s", printable(strings.Join(missing, ", ")))
	}
	image, discard, err := setAside(func(w io.Writer) error { _, err := io.CopyN(w, r.rest, r.ImageBytes); return err })
	if err != nil {
		return deployed, err
	}
	defer discard()
	return client.Deploy(cmd.Context(), target, request, image, r.rest, progress.show)
}

// makesCopyOf reports whether the result is another service, which was not asked to be live.
func (r *restoration) makesCopyOf(source string) bool {
	isRenamed := r.name != "" && r.name != source && !id.IsInstance(r.name)
	return isRenamed && !r.live
}

func (r *restoration) noteQuiet(cmd *cobra.Command, source string) {
	note(cmd, "%s still exists, so %s is like a fork: by default it is private, and has no schedule, `outbound`, `uses` "+
		"or archive. A deploy gives it any of those, and --live keeps them all.", printable(id.ParentOf(source)), r.name)
}

// chooseTarget returns the spec and the name of what is to be made from the data of source.
func (r *restoration) chooseTarget(source string) (file specFile, target string, err error) {
	if err := spec.CheckTarget(r.name); err != nil && id.IsInstance(r.name) {
		return file, "", usagef("--name: %v", err)
	}
	file, err = r.chooseSpec()
	if key := id.KeyOf(cmp.Or(r.name, source)); key != "" && (file.HasInstances() || r.name != "") {
		return file, id.InstanceOf(file.Name, key), err
	}
	return file, file.Name, err
}

func (r *restoration) chooseSpec() (file specFile, err error) {
	name := id.ParentOf(r.name)
	file = specFile{path: "the backup's spec", text: r.Spec}
	if r.specPath != "" {
		if file, err = readSpecBy(spec.Parse, r.specPath); err != nil {
			return file, err
		}
	}
	// A spec that has the new name was written for the copy, and says what that may do.
	r.isQuiet = r.isQuiet && file.Name != name
	if r.isQuiet {
		file.text, err = r.keeps.cutTies(file.text)
		if err != nil {
			return file, err
		}
	}
	file.Spec, err = spec.Parse(file.path, []byte(file.text))
	if err == nil && name != "" && name != file.Name {
		err = file.rename(name)
	}
	if err != nil {
		return file, err
	}
	if original, err := spec.Parse("", []byte(r.Spec)); err == nil {
		if original.NestedState {
			file.Spec, file.text = file.InVolumeOf(original, file.text)
		}
		if !file.MountsAs(original) {
			return file, usagef("the backup has its data in %s, and the `state` of %s would not find all of it there; "+
				"restore it with those directories, and then deploy the new spec", original.Replicated(), file.path)
		}
		if err := file.CheckPackedBy(original); err != nil {
			return file, usagef("a restore brings back the images and `files` as they were, but in %s %v; restore it "+
				"without that change, and then deploy the new spec", file.path, err)
		}
	}
	return file, nil
}

// rename refuses a spec whose patterns would no longer match, since a write that one of them names could then run as a read.
func (f *specFile) rename(name string) (err error) {
	f.text, err = renameSpec(f.text, name)
	if err != nil {
		return err
	}
	f.Spec, err = spec.Parse(f.path, []byte(f.text))
	if err != nil {
		return err
	}
	router, err := f.Router()
	if err == nil && router.ForeignHost() != "" {
		return usagef("%s has a route for the host %s, which a service named %s would not answer to; "+
			"give --spec a file that has the new name, and the routes for its hosts", f.path, router.ForeignHost(), name)
	}
	return err
}

// renameSpec gives a valid spec another name, and drops its hosts, its home and its public port numbers.
// It keeps the order of all else, since that of sidecars matters.
func renameSpec(text, name string) (string, error) {
	renamed, err := spec.Mapping(text)
	if err != nil {
		return "", err
	}
	spec.DropClaims(renamed)
	spec.DropKeys(renamed, "instances") // The copy of an instance is an ordinary service.
	for pair := range slices.Chunk(renamed.Content, 2) {
		if pair[0].Value == "name" {
			pair[1].SetString(name)
		}
	}
	out, err := yaml.Marshal(renamed)
	return string(out), err
}
