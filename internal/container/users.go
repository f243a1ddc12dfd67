package container

/*
#define _GNU_SOURCE
#include <errno.h>
#include <linux/securebits.h>
#include <sched.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

struct request { uid_t owner; int error; };

// A namespace belongs to whoever made it. The C library's setresuid would change the node's threads too.
static int make_namespace(void *arg) {
	struct request *r = arg;
	int failed = r->owner != 0 && (prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP) || syscall(SYS_setresuid, -1, r->owner, -1));
	r->error = failed || unshare(CLONE_NEWUSER) ? errno : 0;
	return 0;
}

// Returns a child that has ended in a new user namespace. It shares our memory,
// whereas Go would copy the node's whole address space for it.
static int zombie_in_new_namespace(uid_t owner) {
	char stack[32768] __attribute__((aligned(16)));
	struct request r = {owner, ESRCH};
	sigset_t all, usual;
	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &usual);
	int pid = clone(make_namespace, stack + sizeof stack, CLONE_VM | CLONE_VFORK | CLONE_FILES | SIGCHLD, &r);
	int result = pid < 0 ? -errno : pid;
	if (pid > 0 && r.error != 0) {
		waitpid(pid, 0, 0);
		result = -r.error;
	}
	pthread_sigmask(SIG_SETMASK, &usual, 0);
	return result;
}
*/
import "C"

import (
	"errors"
	"fmt"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/opencontainers/runc/libcontainer/configs"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/fusetrial"
)

// Each container has a slot of the host's IDs to itself, for the accounts that
// nearly all images keep to. Larger IDs, as from a company's directory, map into
// one range that all containers share and no account of the host has.
const (
	slotIDs     = 1 << 16
	firstSlotID = 1 << 30
	firstWideID = 1 << 31
	slots       = (firstWideID - firstSlotID) / slotIDs
)

// users is the host's ID of a container's root, which decides all its other IDs.
// Zero means that it has no user namespace, and its IDs are the host's.
type users uint32

func usersOfSlot(slot uint32) users { return users(firstSlotID + slot%slots*slotIDs) }

// mappings serve for both users and groups.
func (u users) mappings() []configs.IDMap {
	return []configs.IDMap{
		{ContainerID: 0, HostID: int64(u), Size: slotIDs},
		{ContainerID: slotIDs, HostID: firstWideID, Size: firstWideID - slotIDs},
	}
}

// onHost returns the host's ID for one of the container's.
func (u users) onHost(id int) int {
	if u != 0 && id >= slotIDs {
		return firstWideID + id - slotIDs
	}
	return int(u) + id
}

// give makes a file that was made for the container belong to one of its accounts.
func (u users) give(path string, uid, gid int) error {
	return os.Lchown(path, u.onHost(uid), u.onHost(gid))
}

// namespace returns an empty user namespace with the container's mappings. Its owner, an ID of the
// host's, is charged for all inotify instances, message queues and pending signals within it.
func (u users) namespace(owner int) (*os.File, error) {
	pid := int(C.zombie_in_new_namespace(C.uid_t(owner)))
	if pid < 0 {
		return nil, fmt.Errorf("make a user namespace: %w", unix.Errno(-pid))
	}
	defer func() {
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			_, err = unix.Wait4(pid, nil, 0, nil)
		}
	}()
	var table []byte
	for _, m := range u.mappings() {
		table = fmt.Appendf(table, "%d %d %d\n", m.ContainerID, m.HostID, m.Size)
	}
	for _, name := range []string{"uid_map", "gid_map"} {
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/%s", pid, name), table, 0); err != nil {
			return nil, err
		}
	}
	return os.Open(fmt.Sprintf("/proc/%d/ns/user", pid))
}

// shifted returns a mount of dir, attached nowhere, through which the container
// sees each file's owner as it is stored. So neither an image nor a state ever
// holds the IDs of a host, and neither is copied or changed for a container.
func (u users) shifted(dir string, flags uint64) (*os.File, error) {
	fd, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return nil, &os.PathError{Op: "open_tree", Path: dir, Err: err}
	}
	tree := os.NewFile(uintptr(fd), dir)
	if err := u.shift(fd, flags); err != nil {
		return nil, errors.Join(fmt.Errorf("map the owners of %s: %w", dir, err), tree.Close())
	}
	return tree, nil
}

// shift changes a mount that is attached nowhere. Without a user namespace it only sets the flags.
func (u users) shift(root int, flags uint64) error {
	if u == 0 {
		return unix.MountSetattr(root, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: flags})
	}
	namespace, err := u.namespace(0)
	if err != nil {
		return err
	}
	defer func() { _ = namespace.Close() }()
	attr := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_IDMAP | flags, Userns_fd: uint64(namespace.Fd())}
	return unix.MountSetattr(root, "", unix.AT_EMPTY_PATH, &attr)
}

// mountShifted attaches [users.shifted] at target, which it makes.
func (u users) mountShifted(dir, target string, flags uint64) error {
	tree, err := u.shifted(dir, flags)
	if err != nil {
		return err
	}
	defer func() { _ = tree.Close() }()
	if err := os.Mkdir(target, 0o700); err != nil {
		return err
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(int(tree.Fd()), "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

var errNoMappedFUSE = errors.New("this kernel cannot map the owners of a FUSE mount, which needs Linux 6.12")

// CheckUserNamespaces returns why this machine cannot give containers user
// namespaces, with their images on the filesystem of dir, or nil if it can.
func CheckUserNamespaces(dir string) error {
	err := fusetrial.With(fuse.CAP_ALLOW_IDMAP, func(root int) error { return usersOfSlot(0).shift(root, 0) })
	if errors.Is(err, fusetrial.ErrLacking) {
		return errNoMappedFUSE
	} else if err != nil {
		return fmt.Errorf("map the owners of a FUSE mount: %w", err)
	}
	tree, err := usersOfSlot(0).shifted(dir, 0)
	if err != nil {
		return err
	}
	return tree.Close()
}
