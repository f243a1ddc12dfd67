package app

import (
	"io"
	"path"
	"slices"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/layers"
)

// containers describes the app's container and its sidecars, and returns what their output goes through.
func (l Launcher) containers(stateDir string) (app container.Config, outputs []*lineWriter, err error) {
	secrets := newMasker(l.Secrets)
	due, err := l.dueJobs()
	if err != nil {
		return app, nil, err
	}
	for _, c := range l.Spec.Containers() {
		if c.AtDeploy && !slices.Contains(due, c.Name) {
			continue
		}
		config, err := l.describe(c)
		if err != nil {
			return app, nil, err
		}
		newOutput := func() io.Writer {
			outputs = append(outputs, secrets.linesTo(labelled(l.Output, c.Name)))
			return outputs[len(outputs)-1]
		}
		config.Output, config.Stderr, config.Notices = newOutput(), newOutput(), newOutput()
		if c.Name == "" {
			app = config
			continue
		}
		role := container.Role{
			Port: c.Port, Job: c.Run != spec.RunAlways, AwaitExit: c.Run == spec.RunOnce, AfterApp: c.AfterApp,
		}
		if c.AtDeploy {
			role.OnSuccess = func() error { return l.DeployJobs.Finish(c.Name) }
		}
		app.Sidecars = append(app.Sidecars, container.Sidecar{Config: config, Role: role})
	}
	limits := l.Spec.Resources
	app.Name, app.StateSource, app.Outbound = l.Spec.Name, stateDir, (l.Primary || l.Reader) && l.Spec.Outbound
	app.Trapped, app.HoldSyncs, app.GivesWay = l.Reader, l.HoldSyncs, l.GivesWay
	app.HostName, app.Internal.Hosts = l.HostName, l.Spec.InternalHosts()
	if l.Primary || l.Reader {
		app.Internal.Carry, app.FindGate = l.Carry, l.FindGate
	}
	app.PrivateProxy = l.Spec.ProxyAddress.IsPrivate()
	app.Tenant, app.RetryUntilReady = string(l.Tenant), true
	app.Resources = container.Resources{
		CPUs: limits.CPUs, MemoryBytes: limits.MemoryBytes, ScratchBytes: limits.DiskBytes,
		Processes: int64(limits.Processes), Files: int64(limits.Files),
		Preferred: l.Primary, // a read can go to another copy, and a write cannot
	}
	return app, outputs, nil
}

// describe returns what is particular to one container.
func (l Launcher) describe(c spec.Sidecar) (container.Config, error) {
	c, err := l.Spec.WithSecrets(c, l.Secrets)
	if err != nil {
		return container.Config{}, err
	}
	img, user, err := l.Image.For(l.Spec, c.Name)
	config := container.Config{
		Name: c.Name, Aliases: c.Aliases, Image: img, FileSource: l.Image.Files(),
		Command: c.Command, User: &user, WorkingDir: c.WorkingDir, Init: c.Init, Env: c.Env,
		StopSignal: c.StopSignal, HealthCheck: container.HealthCheck(c.HealthCheck), MadeDirs: l.Spec.MadeInRoot(c),
		NamedAtEth0: l.Spec.IsNamedAtEth0(c), NamedAtDetour: l.Spec.IsNamedAtDetour(c), MeteredAs: l.Service,
	}
	if !c.IsScratch("/") {
		config.RootScratch = c.RootScratch
	}
	if err == nil && l.Spec.HasLayer(c) {
		dir := layers.Path(c.Name, img.Digest)
		config.Layer = container.Layer{Dir: dir, ReadOnly: l.ReadOnlyLayers, Guard: l.GuardLayer}
	}
	for _, file := range c.Files {
		source := spec.NestedPath(c.Name, file.Path)
		config.Files = append(config.Files, container.Directory{Source: source, Target: file.Path})
	}
	for _, dir := range l.Spec.Directories() {
		for _, share := range c.Shares {
			if share.Shows(dir) {
				shown := container.Directory{Source: dir.InVolume, Target: share.Path, ReadOnly: share.ReadOnly}
				config.State = append(config.State, shown)
			}
		}
		if dir.Sidecar != c.Name {
			continue
		}
		config.State = append(config.State, container.Directory{Source: dir.InVolume, Target: dir.Path})
		for _, scratch := range l.Spec.ScratchIn(dir) {
			config.Scratch = append(config.Scratch, path.Join(dir.Path, scratch))
		}
	}
	if l.Spec.Layered && l.Spec.SingleDirectory() { // That directory is the volume's root.
		for _, dir := range config.State {
			config.Hidden = append(config.Hidden, path.Join(dir.Target, layers.Dir))
		}
	}
	return config, err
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

// ForLayers completes the options of a mount on which a spec's containers are to run.
func ForLayers(s spec.Spec, options capture.Options) capture.Options {
	if s.Layered {
		options.LayersDir, options.Litter = layers.Dir, layout.LitterOf(s)
	}
	for _, dir := range s.Directories() {
		if !s.SingleDirectory() && !options.Follow {
			options.StateDirs = append(options.StateDirs, dir.InVolume)
		}
	}
	return options
}
