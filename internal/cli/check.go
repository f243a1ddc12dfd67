//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/appcheck"
	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/state/tarball"
)

const reportColumns = 100

type checkFlags struct {
	requests, importDir   string
	strict, write, asJSON bool
	earlyWait, killTime   time.Duration
	secrets               func() (map[string]string, error)
}

func newCheckCommand() *cobra.Command {
	var f checkFlags
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Try an image on this machine: is it safe to replicate, and for which readers?",
		Long: "Run the app that a spec declares against sample requests, and say whether it keeps its data in files,\n" +
			"writes before it answers, survives kill -9, changes files on reads, and which kind of reader it can have.\n" +
			"It needs root, but no cluster. It exits 1 if anything that the spec relies on fails or is untested.\n" +
			"It recommends snapshot readers, static routes and keep_alive, and --write puts those in the spec.\n" +
			"It can refute live readers, but only somebody who knows the app's code can vouch for them.\n\n" +
			"The samples are a YAML list, with some writes and some reads that show them. {n} is a new number each time:\n\n" +
			"  - {request: POST /notes, headers: {Content-Type: text/plain}, body: \"note {n}\"}\n" +
			"  - {request: GET /notes}\n\n" +
			"Cookies that the writes get are sent back, and {NAME} is the field NAME of an earlier write's JSON answer.\n" +
			"So to test sessions, begin with a login. `form` names the page whose hidden fields a write needs:\n\n" +
			"  - {request: POST /login, form: /login, body: user=ada&password=secret, once: true}\n\n" +
			"For `ports`, a sample is a command that runs the app's own client in its container, or in a `sidecar`.\n" +
			"With `hold: sync`, these also test that the app syncs a change before it shows it:\n\n" +
			"  - write: [redis-cli, RPUSH, notes, \"note {n}\"]\n" +
			"  - read: [redis-cli, LLEN, notes]\n\n" +
			"Without samples, it guesses from the spec's patterns, and most questions stay untested.",
		Args: exactArgs("FILE"),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	cmd.Flags().StringVar(&f.requests, "requests", "", "the `file` of sample requests (default: NAME.requests.yaml beside NAME.yaml)")
	cmd.Flags().StringVar(&f.importDir, "import", "", "start from a copy of the files in this `directory`")
	cmd.Flags().DurationVar(&f.earlyWait, "early-wait", appcheck.DefaultEarlyWait,
		"with early_start, how long the app must wait for its state")
	cmd.Flags().DurationVar(&f.killTime, "kill-time", appcheck.DefaultKillTime,
		"how long to go on restarting the app, after each file operation of the sample writes")
	f.secrets = addSecretsFlag(cmd)
	cmd.Flags().BoolVar(&f.strict, "strict", false, "also fail if anything that the spec relies on has a warning")
	cmd.Flags().BoolVar(&f.write, "write", false, "put what is recommended into the spec's file")
	cmd.Flags().BoolVar(&f.asJSON, "json", false, "print JSON")
	return cmd
}

func (f *checkFlags) run(cmd *cobra.Command, path string) error {
	file, err := readSpec(path)
	if err != nil {
		return err
	}
	samples, advice, err := f.samples(file)
	if err != nil {
		return usageError{err}
	}
	if f.earlyWait <= 0 || f.killTime <= 0 {
		return usagef("--early-wait and --kill-time must be more than zero")
	}
	if err := checkImportDir(f.importDir); err != nil {
		return err
	}
	given, err := f.secrets()
	if err != nil {
		return err
	}
	if err := requireHost("check"); err != nil {
		return err
	}
	if err := container.Isolate(); err != nil {
		return err
	}
	secrets, err := file.secrets(cmd, given)
	if err != nil {
		return err
	}
	note(cmd, "Trying %s with %d sample requests...", file.Name, len(samples))
	report, err := f.try(cmd.Context(), file, samples, secrets)
	if err != nil {
		return err
	}
	report.Notes, report.Reads = append(report.Notes, advice...), unstatedReads(file, report.Reads)
	offered := newOffer(file, report)
	verdict := f.conclude(cmd, file.Name, report, offered)
	if !f.write || len(offered.Content) == 0 {
		return verdict
	}
	if err := offered.writeInto(file); err != nil {
		return err
	}
	note(cmd, "Wrote that into %s. Check it again to try the new spec.", file.path)
	return verdict
}

func (f *checkFlags) samples(file specFile) (samples []appcheck.Sample, advice []string, err error) {
	path := f.requests
	if path == "" {
		path = strings.TrimSuffix(file.path, filepath.Ext(file.path)) + ".requests.yaml"
	}
	text, err := os.ReadFile(path)
	if f.requests == "" && errors.Is(err, fs.ErrNotExist) {
		return appcheck.Derive(file.Spec), []string{fmt.Sprintf(
			"The requests were guessed from the spec. List real ones in %s, as `driftwell check --help` shows.", path)}, nil
	} else if err != nil {
		return nil, nil, err
	}
	if samples, err = appcheck.ParseSamples(text); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return samples, nil, nil
}

func (f *checkFlags) try(
	ctx context.Context, file specFile, samples []appcheck.Sample, secrets map[string]string,
) (_ *appcheck.Report, err error) {
	dir, err := os.MkdirTemp("", "driftwell-check-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	config := appcheck.Config{
		Spec: file.Spec, Secrets: secrets, Samples: samples,
		EarlyWait: f.earlyWait, KillTime: f.killTime, Dir: filepath.Join(dir, "trial"),
	}
	config.Image, err = unpackImage(ctx, file, dir)
	if err != nil {
		return nil, file.unusableImage(err)
	}
	if f.importDir != "" {
		config.State = func() (io.Reader, func()) { return tarball.PackedExport(ctx, f.importDir, file.Scratch...) }
	}
	return appcheck.Run(ctx, config)
}

func unpackImage(ctx context.Context, file specFile, dir string) (*image.Image, error) {
	store, err := image.OpenStore(filepath.Join(dir, "images"), image.Limits{})
	if err != nil {
		return nil, err
	}
	digest, packed, discard, err := file.packImage(ctx, runtime.GOARCH, io.Discard)
	if err != nil {
		return nil, err
	}
	defer discard()
	if err := store.Put(digest, packed); err != nil {
		return nil, err
	}
	return store.Get(digest)
}

func (f *checkFlags) conclude(cmd *cobra.Command, name string, report *appcheck.Report, offered offer) (verdict error) {
	summary := name + " is safe to replicate as its spec says, as far as the samples reach."
	switch {
	case report.Any(appcheck.Failed):
		verdict = fmt.Errorf("%s is not safe to replicate as its spec says", name)
	case !report.Any(appcheck.Untested) && !report.Any(appcheck.Warned):
	case f.strict, report.Any(appcheck.Untested):
		verdict = fmt.Errorf("%s has not passed all that its spec relies on", name)
	default:
		summary = "Nothing failed, but " + name + " has not passed all that its spec relies on."
	}
	if f.asJSON {
		return errors.Join(printJSON(cmd, struct {
			OK bool `json:"ok"`
			*appcheck.Report
		}{verdict == nil, report}), verdict)
	}
	var text strings.Builder
	for _, finding := range report.Findings {
		fmt.Fprintf(&text, "%s %s", finding.Title, shortAnswer(finding))
		if !finding.Required {
			text.WriteString(" The spec does not ask for that.")
		}
		text.WriteString("\n" + wrap(finding.Detail, "    ") + "\n")
	}
	for _, remark := range report.Notes {
		text.WriteString(wrap(remark, "") + "\n")
	}
	fmt.Fprintf(&text, "Recommended: `readers: %s`.\n", report.Readers)
	if report.LiveMayStay && report.Finding(appcheck.LiveReaders).Required {
		text.WriteString("The spec's live readers rest on your own word, so --write leaves them.\n")
	}
	if len(offered.Content) > 0 {
		lines, err := yamlOf(offered.Node)
		if err != nil {
			return err
		}
		text.WriteString("With --write, these lines go into the spec:\n\n")
		for line := range strings.Lines(lines) {
			text.WriteString("    " + printable(strings.TrimSuffix(line, "\n")) + "\n")
		}
		text.WriteString("\n")
	}
	if verdict == nil {
		text.WriteString(summary + "\n")
	}
	_, err := io.WriteString(cmd.OutOrStdout(), text.String())
	return errors.Join(err, verdict)
}

func shortAnswer(f appcheck.Finding) string {
	if f.Question == appcheck.LiveReaders && f.Outcome == appcheck.Passed {
		return "Not refuted."
	}
	return map[appcheck.Outcome]string{
		appcheck.Passed: "Yes.", appcheck.Failed: "NO.", appcheck.Warned: "Not quite.", appcheck.Untested: "Untested.",
	}[f.Outcome]
}

// wrap returns text as whole lines, each with that indent.
func wrap(text, indent string) (lines string) {
	line := indent
	for word := range strings.FieldsSeq(printable(text)) {
		if line != indent && len(line)+len(word) > reportColumns {
			lines, line = lines+strings.TrimRight(line, " ")+"\n", indent
		}
		line += word + " "
	}
	return lines + strings.TrimRight(line, " ") + "\n"
}
