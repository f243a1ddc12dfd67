package faults

// An operator's commands, for the site of the node that is struck. They may be
// refused or abandoned. Mending interrupts the command, but not the change that
// it asked for, which must come to an end by itself.
var (
	Move       = operation("move", "move", "--primary")
	AddCopy    = operation("add-copy", "copy", "add", "--site")
	RemoveCopy = operation("remove-copy", "copy", "remove", "--site")
)

func operation(name string, args ...string) Fault {
	return Fault{Name: name, Operation: true, sign: `(an operator asked|no longer wanted)`, strike: func(b *Blow) func() {
		cmd := b.cluster.Command(b.context(), append(args[:len(args):len(args)], b.machine(b.node).Site, b.service.Name)...)
		b.cluster.Must(cmd.Start())
		return func() {
			_ = cmd.Process.Kill() // it may have ended
			_ = cmd.Wait()
		}
	}}
}
