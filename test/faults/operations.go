package faults

import "slices"

// An operator's commands, for the node that is struck or its site. They may be
// refused or abandoned. Mending interrupts the command, but not the change that
// it asked for, which must come to an end by itself.
var (
	Move       = change("move", "move", "--primary")
	AddCopy    = change("add-copy", "copy", "add", "--site")
	RemoveCopy = change("remove-copy", "copy", "remove", "--site")
	// Drain is undone when the cluster settles, for that needs the catalog.
	Drain = Fault{Name: "drain", Operation: true, harm: disables, sign: `is being drained|NODE is giving up`, strike: func(b *Blow) func() {
		b.finally = func() {
			b.cluster.Eventually("the drain to be undone", func() error {
				_, err := b.cluster.Try("node", "drain", b.node, "--undo")
				return err
			})
		}
		return b.command("node", "drain", b.node)
	}}
)

func change(name string, args ...string) Fault {
	return Fault{Name: name, Operation: true, sign: `an operator asked|no longer wanted`, strike: func(b *Blow) func() {
		return b.command(slices.Concat(args, []string{b.machine(b.node).Site, b.service.Name})...)
	}}
}

func (b *Blow) command(args ...string) (interrupt func()) {
	cmd := b.cluster.Command(b.context(), args...)
	b.cluster.Must(cmd.Start())
	return func() {
		_ = cmd.Process.Kill() // it may have ended
		_ = cmd.Wait()
	}
}
