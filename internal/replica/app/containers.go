package app

import (
	"io"
	"maps"
	"path"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/spec"
)

// containers describes the app's container and its sidecars, and returns what their output goes through.
func (l Launcher) containers(stateDir string) (app container.Config, outputs []*lineWriter, err error) {
	describe := func(c spec.Sidecar) (config container.Config, err error) {
		config = container.Config{Name: c.Name, Command: c.Command, StopSignal: c.StopSignal, Env: map[string]string{}}
		maps.Copy(config.Env, c.Env)
		maps.Copy(config.Env, l.Secrets)
		for _, dir := range l.Spec.Directories() {
			if dir.Sidecar != c.Name {
				continue
			}
			config.State = append(config.State, container.Directory{Source: dir.InVolume, Target: dir.Path})
			for _, scratch := range l.Spec.ScratchIn(dir) {
				config.Scratch = append(config.Scratch, path.Join(dir.Path, scratch))
			}
		}
		outputs = append(outputs, newLineWriter(labelled(l.Output, c.Name), l.Secrets))
		config.Output = outputs[len(outputs)-1]
		config.Image, err = l.Image.Of(c.Name)
		return config, err
	}
	app, err = describe(spec.Sidecar{Command: l.Spec.Command, Env: l.Spec.Env, StopSignal: l.Spec.StopSignal})
	if err != nil {
		return app, nil, err
	}
	for _, declared := range l.Spec.Sidecars {
		config, err := describe(declared)
		if err != nil {
			return app, nil, err
		}
		app.Sidecars = append(app.Sidecars, container.Sidecar{Config: config, Port: declared.Port})
	}
	limits := l.Spec.Resources
	app.Name, app.StateSource, app.Outbound = l.Spec.Name, stateDir, (l.Primary || l.Reader) && l.Spec.Outbound
	app.Trapped = l.Reader
	app.Tenant, app.RetryUntilReady = string(l.Tenant), true
	app.Resources = container.Resources{
		CPUs: limits.CPUs, MemoryBytes: limits.MemoryBytes, ScratchBytes: limits.DiskBytes,
		Processes: int64(limits.Processes), Files: int64(limits.Files),
		Preferred: l.Primary, // a read can go to another copy, and a write cannot
	}
	return app, outputs, nil
}

// labelled returns a writer of lines that begins each with the name of a sidecar, if there is one.
func labelled(to io.Writer, sidecar string) io.Writer {
	if to == nil || sidecar == "" {
		return to
	}
	return labelWriter{to, "[" + sidecar + "] "}
}

type labelWriter struct {
	to    io.Writer
	label string
}

func (w labelWriter) Write(line []byte) (int, error) {
	_, err := w.to.Write(append([]byte(w.label), line...))
	return len(line), err
}
