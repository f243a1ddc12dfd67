package container

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

// Libcontainer enters that directory between vfork and exec, when the node's collector cannot stop the world.
func TestLibcontainerIsGivenNoDirectoryThatTheNodeMayServe(t *testing.T) {
	like := start(t, probe("wait", ""))
	c := &Container{
		runtime: like.runtime, config: like.config, users: like.users, name: like.name, ownGroup: like.ownGroup,
		bundle: bundle(t.TempDir() + "/bundle"),
	}
	check(t, c.assemble(c.config))
	defer func() { check(t, errors.Join(c.upper.Close(), c.bundle.remove())) }()
	isolation, err := c.isolation(c.config)
	check(t, err)
	var entered unix.Statfs_t
	check(t, unix.Statfs(isolation.Rootfs, &entered))
	if entered.Type != unix.TMPFS_MAGIC {
		t.Errorf("%s is on a filesystem of type %#x", isolation.Rootfs, entered.Type)
	}
}
