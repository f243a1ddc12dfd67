package container

import (
	"testing"

	"golang.org/x/sys/unix"
)

// Libcontainer enters that directory between vfork and exec, when the node's collector cannot stop the world.
func TestLibcontainerIsGivenNoDirectoryThatTheNodeMayServe(t *testing.T) {
	c := start(t, probe("wait", ""))
	c.bundle = bundle(t.TempDir() + "/bundle")
	check(t, c.assemble(c.config))
	defer func() { check(t, c.bundle.remove()) }()
	isolation, err := c.isolation(c.config)
	check(t, err)
	var entered unix.Statfs_t
	check(t, unix.Statfs(isolation.Rootfs, &entered))
	if entered.Type != unix.TMPFS_MAGIC {
		t.Errorf("%s is on a filesystem of type %#x", isolation.Rootfs, entered.Type)
	}
}
