package container

// An app may run before it is needed. It must then have no effect outside its container.

import (
	"errors"
	"fmt"
	"os"
)

// RunEarly is [Container.Run], but the app's outbound connections and queries wait for [Container.GoOn].
func (c *Container) RunEarly() error {
	c.early = true
	return c.Run()
}

// AwaitsOutbound reports whether the app has tried to use the outbound network since RunEarly.
func (c *Container) AwaitsOutbound() bool { return c.relay != nil && c.relay.Used() }

// Park freezes the container until [Container.GoOn], however long that takes. It does not
// wait, since a thread whose call on a file is being held stops only when that is answered.
func (c *Container) Park() error { return c.cgroup.BeginFreeze() }

// GoOn undoes Park, and opens the outbound network. RunEarly must have returned.
func (c *Container) GoOn() error {
	if c.relay != nil {
		c.relay.Release()
	}
	return errors.Join(c.cgroup.Thaw(), c.Err())
}

// MayOwnThread reports whether a thread of the machine is in the container, or is not known to be elsewhere.
func (c *Container) MayOwnThread(thread int) bool {
	own, ownErr := c.network.Stat()
	its, err := os.Stat(fmt.Sprintf("/proc/%d/ns/net", thread))
	return ownErr != nil || err != nil || os.SameFile(own, its)
}
