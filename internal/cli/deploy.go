package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/tarball"
)

// streamBufferBytes batches the small reads and writes of a tar.
const streamBufferBytes = 1 << 20

// specFile is a valid spec, and where it came from.
type specFile struct {
	spec.Spec
	path, text string
}

func readSpec(path string) (specFile, error) { return readSpecBy(spec.ParseNew, path) }

func readSpecBy(parse func(string, []byte) (spec.Spec, error), path string) (specFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return specFile{}, usageError{err}
	}
	text, err := io.ReadAll(io.LimitReader(file, spec.MaxFileBytes+1))
	if err = errors.Join(err, file.Close()); err != nil {
		return specFile{}, usageError{err}
	}
	declared, err := parse(path, text)
	return specFile{declared, path, string(text)}, err
}

// packImage packs the images of all containers into a temporary file, and also writes their bytes to meter. The file is
// needed because the digest is known only once everything has been read, and must be sent before the images.
func (f specFile) packImage(
	ctx context.Context, arch string, meter io.Writer,
) (digest string, packed *io.SectionReader, discard func(), err error) {
	packed, discard, err = setAside(func(w io.Writer) (err error) {
		digest, err = image.PackSpec(ctx, f.Spec, filepath.Dir(f.path), arch, io.MultiWriter(w, meter))
		return err
	})
	return digest, packed, discard, err
}

// unusableImage reports why the images could not be packed or unpacked.
func (f specFile) unusableImage(err error) error {
	if len(f.Sidecars)+len(f.Files) > 0 {
		return fmt.Errorf("the images of %s cannot be used: %w", f.path, err)
	}
	return fmt.Errorf("the image %s cannot be used: %w", f.Image, err)
}

func newValidateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "validate FILE", Short: "Report all mistakes in a spec, without a cluster", Args: exactArgs("FILE")}
	asJSON := addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		_, err := readSpec(args[0])
		found := []spec.Mistake{}
		if mistakes, ok := errors.AsType[*spec.Mistakes](err); ok {
			found = mistakes.List
		} else if err != nil {
			return err
		}
		if *asJSON {
			return errors.Join(printJSON(cmd, map[string]any{"valid": err == nil, "mistakes": found}), err)
		}
		if err == nil {
			note(cmd, "%s is valid.", args[0])
		}
		return err
	}
	return cmd
}

func newDeployCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deploy FILE",
		Short: "Deploy a service, or a new release of one",
		Long: "Deploy the service that a spec declares, and wait until it answers with full redundancy.\n" +
			"A first deploy that fails or is interrupted leaves nothing behind. Repeating one changes nothing.\n\n" +
			"If the service exists, a new image or spec becomes its next release. Should that not become healthy,\n" +
			"the old one goes on, with the data as it was. Once recorded, a release goes on if this command is interrupted.",
		Example: "  driftwell deploy driftwell.yaml --import ./data --primary london",
		Args:    exactArgs("FILE"),
	}
	importDir := cmd.Flags().String("import", "", "start from the files in this `directory`, which must not change meanwhile")
	primary := cmd.Flags().String("primary", "", "the `site` of the first primary")
	owner, jobs := addTenantFlag(cmd), addJobFlags(cmd)
	secrets, rollout := addSecretsFlag(cmd), addRolloutFlags(cmd)
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := readSpec(args[0])
		if err != nil {
			return err
		}
		if err := checkImportDir(*importDir); err != nil {
			return err
		}
		if err := jobs.check(file.Spec, *importDir != ""); err != nil {
			return err
		}
		client, err := connect(cmd)
		if err != nil {
			return err
		}
		defer client.Close()
		request := admin.Deployment{Spec: file.text, Primary: id.Site(*primary), Tenant: *owner, Rollout: *rollout}
		request.SkippedJobs = jobs.skip
		given, err := secrets()
		if err != nil {
			return err
		}
		request.Secrets, err = file.secrets(cmd, given)
		if err != nil {
			return err
		}
		progress := newDisplay(cmd)
		noteLayers(cmd, *importDir)
		deployed, err := deploy(cmd.Context(), client, file, request, *importDir, progress)
		progress.close()
		if err != nil {
			return explainOlderNode(err)
		}
		if err := printResult(cmd, deployed, printDeployed); err != nil {
			return err
		}
		if request.Primary != "" && request.Primary != deployed.Primary.Site {
			note(cmd, "--primary places only the first primary; `driftwell move %s --primary %s` moves this one.", file.Name, request.Primary)
		}
		if len(deployed.Unlimited) > 0 {
			note(cmd, "The app has no limits on memory, CPU or processes at the nodes %v; `driftwell doctor` there says why.",
				deployed.Unlimited)
		}
		if advice := file.advice(deployed); advice != "" {
			note(cmd, "%s", advice)
		}
		return nil
	}
	return cmd
}

// checkImportDir checks the value of --import, which is empty if the flag was not given.
func checkImportDir(dir string) error {
	if info, err := os.Stat(dir); dir != "" && (err != nil || !info.IsDir()) {
		return usagef("--import: %s is not a directory", dir)
	}
	return nil
}

// noteLayers says which layers an import takes, since those may lie outside its directory.
func noteLayers(cmd *cobra.Command, importDir string) {
	if importDir == "" {
		return
	}
	tops, _ := tarball.LayersFor(importDir) // Packing reports what is wrong.
	for _, top := range tops {
		note(cmd, "The import has the layers in %s.", top)
	}
}

// advice returns one line about what a deploy cannot tell the tenant but `check` can, or nothing.
func (f specFile) advice(deployed admin.Deployed) string {
	switch {
	case f.ReadersNotice() != "":
		return f.ReadersNotice()
	case f.HasWeakReads() && f.Readers == spec.ReadersNone:
		return fmt.Sprintf("With `readers: none` the primary answers every read, whatever its level; `driftwell check %s` says which readers the app can have.", f.path)
	case deployed.Release == 1 && !deployed.Unchanged:
		return fmt.Sprintf("A new image keeps only what is under `state`; `driftwell check %s` shows what the app "+
			"writes elsewhere.", f.path)
	}
	return ""
}

func deploy(ctx context.Context, client *admin.Client, file specFile, request admin.Deployment, importDir string, progress *display) (admin.Deployed, error) {
	arch, err := client.Arch(ctx)
	if err != nil {
		return admin.Deployed{}, err
	}
	digest, packed, discard, err := file.packImage(ctx, arch, progress.meter("reading the image", 0))
	if err != nil {
		return admin.Deployed{}, file.unusableImage(err)
	}
	defer discard()
	request.ImageDigest = digest

	var state io.Reader
	if importDir != "" {
		total, err := tarball.ExportBytes(importDir, file.Scratch...)
		if err != nil {
			return admin.Deployed{}, fmt.Errorf("read %s: %w", importDir, err)
		}
		tar, stop := tarball.PackedExport(ctx, importDir, file.Scratch...)
		defer stop()
		state = io.TeeReader(tar, progress.meter("sending the state", total))
	}
	return client.Deploy(ctx, file.Name, request, packed, state, progress.show)
}

// setAside keeps what write writes in a file that has no name.
func setAside(write func(io.Writer) error) (content *io.SectionReader, discard func(), err error) {
	file, err := os.CreateTemp("", "driftwell-")
	if err != nil {
		return nil, nil, err
	}
	discard = func() { _ = file.Close() } // it has been read back by then
	var size int64
	if err = os.Remove(file.Name()); err == nil {
		err = write(file)
	}
	if err == nil {
		size, err = file.Seek(0, io.SeekCurrent)
	}
	if err != nil {
		discard()
		return nil, nil, err
	}
	return io.NewSectionReader(file, 0, size), discard, nil
}
