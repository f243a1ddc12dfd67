package appcheck

// Driftwell knows no protocol but HTTP. So for any other, a sample is a command that runs the app's own client in
// one of its containers. Commands have a trial of their own, in which nothing is asked about readers.

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/spec"
)

const commandTimeout = time.Minute

const needCommands = "No sample command showed what another had changed. " +
	"List some under `write` and `read` in the requests file."

func (s Sample) command() []string { return slices.Concat(s.Write, s.Read) }

func (s Sample) isCommand() bool { return len(s.command()) > 0 }

func (s Sample) checkCommand() error {
	if len(s.Write) > 0 && len(s.Read) > 0 {
		return fmt.Errorf("%q is both a `write` and a `read`; give each an item of its own", s.Write[0])
	}
	if s.Request+s.Body+s.Form != "" || len(s.Headers) > 0 {
		return fmt.Errorf("the command %q cannot have the keys of an HTTP request", s.command()[0])
	}
	return nil
}

// run gives what a command prints as the body of an answer, whose status says whether it succeeded.
func (s Sample) run(a *app.App, n int) (*exchange.Answer, error) {
	args := s.command()
	for i := range args {
		args[i] = strings.ReplaceAll(args[i], "{"+counterName+"}", strconv.Itoa(n))
	}
	var printed, complaints bytes.Buffer
	process, err := a.Exec(container.Command{Sidecar: s.Sidecar, Args: args, Stdout: &printed, Stderr: &complaints})
	if err != nil {
		return nil, err
	}
	process.CloseInput()
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	switch status, err := process.Wait(ctx); {
	case err != nil:
		return nil, err
	case status != 0:
		body := exchange.NewBody(slices.Concat(complaints.Bytes(), printed.Bytes()))
		return &exchange.Answer{Status: http.StatusInternalServerError, Body: body}, nil
	}
	return &exchange.Answer{Status: http.StatusOK, Body: exchange.NewBody(printed.Bytes())}, nil
}

// Run tries the app. An error means that the trial could not be held.
func Run(ctx context.Context, cfg Config) (*Report, error) {
	cfg.Spec, cfg.Samples = cfg.Spec.WithLayers(), slices.Clone(cfg.Samples)
	for i, s := range cfg.Samples {
		if s.isCommand() {
			cfg.Samples[i].Request = "`" + strings.Join(s.command(), " ") + "`"
		}
	}
	report, err := trySamples(ctx, cfg)
	if err != nil {
		return nil, err
	}
	report.addUntried(cfg.Spec)
	if cfg.Spec.WantsEarlyStart() {
		err = report.tryEarlyStart(ctx, cfg)
	}
	return report, err
}

func trySamples(ctx context.Context, cfg Config) (*Report, error) {
	all, byCommands := cfg.Samples, cfg
	byCommands.Samples, byCommands.Dir, cfg.Samples = nil, filepath.Join(cfg.Dir, "commands"), nil
	for _, s := range all {
		if s.isCommand() {
			byCommands.Samples = append(byCommands.Samples, s)
		} else {
			cfg.Samples = append(cfg.Samples, s)
		}
	}
	hasRequests, hasCommands := len(cfg.Samples) > 0, len(byCommands.Samples) > 0
	switch {
	case hasRequests && !cfg.Spec.ServesHTTP():
		return nil, fmt.Errorf("the spec has no `port` for the sample %s", cfg.Samples[0].Request)
	case !hasCommands && len(cfg.Spec.Ports) == 0:
		return tryRequests(ctx, cfg)
	}
	report, err := tryCommands(ctx, byCommands)
	if err != nil || !hasRequests {
		return report, err
	}
	whole, err := tryRequests(ctx, cfg)
	if err == nil {
		whole.add(report)
	}
	return whole, err
}

// add takes in what the commands showed. The worse outcome stands.
func (r *Report) add(byCommands *Report) {
	for _, f := range byCommands.Findings {
		switch f.Question {
		case StateInside, WritesFirst, Recovers:
			r.find(f.Question, f.Outcome, f.Detail)
		case SyncsFirst:
			r.Findings = append(r.Findings, f)
		case PureReads, SnapshotReaders, LiveReaders:
		}
	}
	for _, text := range byCommands.Notes {
		r.note(text)
	}
}

func (t *trial) classifyCommand(s Sample) {
	if len(s.Read) > 0 {
		t.reads = append(t.reads, s)
	} else if !s.Once {
		t.writes = append(t.writes, s)
	}
}

func tryCommands(ctx context.Context, cfg Config) (*Report, error) {
	t := &trial{Report: newReport(cfg.Spec), needSamples: needCommands}
	for _, s := range cfg.Samples {
		t.classifyCommand(s)
	}
	steps := []func(context.Context) error{t.tryWrites, t.tryCrashes}
	if cfg.Spec.HoldsSyncs() {
		t.syncs, steps = newSyncTrap(), slices.Insert(steps, 1, t.trySyncs)
		t.Findings = append(t.Findings, Finding{Question: SyncsFirst, Title: "Is it fit for `hold: sync`?", Required: true})
	}
	t.find(LiveReaders, Failed, "") // so that none is asked
	if err := t.hold(ctx, cfg, steps); err != nil {
		return nil, err
	}
	for _, q := range []Question{PureReads, SnapshotReaders, LiveReaders} {
		f := t.Finding(q)
		f.Outcome, f.Detail = Untested, "Readers serve only HTTP requests, and the samples have none."
		f.Required = f.Required && len(cfg.Spec.Reads) > 0
	}
	t.Readers = spec.ReadersNone
	return &t.Report, nil
}
