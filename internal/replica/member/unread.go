package member

// What becomes of a log that was set aside for a sector that could not be read. Nobody knows whose entries that
// sector has. So the log is kept for each service of which the node has files and no sound log, and for no longer.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/tail"
)

// TendUnread erases the logs that were set aside once no service needs them, and reports whether any are left. If read is set it
// also looks whether they have come back. It then gives an operator what a recovery went without, and erases what nobody needs.
func (n *Node) TendUnread(read bool) (left bool, _ error) {
	dirs, err := wal.SetAside(n.Disk, n.Logs.dir)
	if len(dirs) == 0 {
		n.unreadFor.Store(nil)
		return err != nil, err
	}
	current, err := n.Logs.Get()
	// Files move from the first of these to the second, so they are listed in that order.
	members, membersErr := n.lacking(n.ServicesDir(), current)
	ended, endedErr := n.lacking(n.SetAside.Dir(), current)
	ended = slices.DeleteFunc(ended, n.keepsAllOf)
	if err == nil {
		err = current.Sync() // What has taken their place must last.
	} else {
		err = nil // Every service counts as lacking then.
	}
	if err := errors.Join(err, membersErr, endedErr); err != nil {
		return true, err
	}
	n.unreadFor.Store(&unreadFor{filepath.Dir(dirs[0]), slices.Concat(members, ended)})
	needed := len(members)+len(ended) > 0
	if needed && !read || !n.Logs.aside.TryLock() { // A recovery is reading them.
		return true, nil
	}
	defer n.Logs.aside.Unlock()
	for _, dir := range dirs {
		if needed {
			err = errors.Join(err, n.takeBack(dir, members, ended))
		} else {
			err = errors.Join(err, wal.Discard(n.Disk, dir))
		}
	}
	return true, err
}

// unreadFor is where logs are set aside, and for which incarnations.
type unreadFor struct {
	dir      string
	services []string
}

// UnreadNotices says if the node keeps such a log for a name. It does not touch the disk.
func (n *Node) UnreadNotices(name string) []string {
	u := n.unreadFor.Load()
	if u == nil || !slices.ContainsFunc(u.services, func(s string) bool { service, _ := id.ParseService(s); return service.Name == name }) {
		return nil
	}
	return []string{fmt.Sprintf("%s could not read all of its log, and keeps that in %s. It may have acknowledged writes that no other node has. "+
		"Bring that part of its disk back if you can, and before any `driftwell recover`.", n.Self, u.dir)}
}

// lacking returns the services in a directory that have no sound log in current, which may be nil.
func (n *Node) lacking(dir string, current *wal.WAL) ([]string, error) {
	names, err := n.Disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool {
		_, err := id.ParseService(name)
		return err != nil || current != nil && isSound(current, name)
	}), err
}

// keepsAllOf reports whether what the node has set aside of an incarnation is known to lack nothing for a bad sector.
func (n *Node) keepsAllOf(name string) bool {
	dir := filepath.Join(n.SetAside.Dir(), name)
	kept, err := n.Disk.List(dir)
	return err == nil && !slices.ContainsFunc(kept, func(one string) bool { return tail.MayBeShort(n.Disk, filepath.Join(dir, one)) })
}

// takeBack does nothing unless all of the directory can be read. It then leaves there only the logs of members.
func (n *Node) takeBack(dir string, members, ended []string) error {
	old, err := wal.Inspect(n.Disk, dir)
	if err != nil {
		return err
	}
	defer func() { _ = old.Close() }() // it has only been read
	if old.UnreadPages() > 0 {
		return nil
	}
	names := old.Names()
	for _, name := range names {
		if slices.Contains(ended, name) && !slices.Contains(members, name) {
			if err := n.keepLate(old.Log(name), name, filepath.Join(filepath.Dir(dir), "late")); err != nil {
				return err
			}
		}
	}
	if !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(members, name) }) {
		return wal.Discard(n.Disk, dir)
	} else if !old.HoldsOthersThan(members) {
		return nil
	}
	return wal.Prune(n.Disk, dir, members)
}

// keepLate sets aside, for `driftwell salvage`, the log of an incarnation that had ended by the time that it could be read.
func (n *Node) keepLate(log *wal.Log, name, scratch string) error {
	service, _ := id.ParseService(name) // [Node.lacking] has
	r := operator.Remains{Node: n.Self, Source: service}
	if unsure, err := describeLog(&r, log); err != nil {
		return err
	} else if unsure {
		return wal.ErrUnreadable
	}
	read := func(leg operator.Leg, visit func(driver.Entry) error) error {
		return driver.Replay(log, leg.After.Mark(), leg.Through.Index, visit)
	}
	if err := n.Disk.RemoveAll(scratch); err != nil {
		return err
	}
	err := n.keep(r, read, scratch, "a log that could not be read during a recovery has come back")
	return errors.Join(err, n.Disk.RemoveAll(scratch))
}

// duplicateCopy saves a copy as it is before a recovery, since a log that comes back later fits nothing else.
// On a disk that has no room for that it saves nothing, as the recovery's plan has said.
func (n *Node) duplicateCopy(service id.Service, to string) error {
	from := n.Files(service).VolumeDir()
	if n.FreeBytes()-disk.UsedBytes(from) < n.WantedFreeBytes() {
		return nil
	}
	names, err := n.Disk.List(from)
	if err == nil {
		err = n.Disk.MkdirAll(to)
	}
	for _, name := range names {
		if err == nil {
			err = copyFile(n.Disk, filepath.Join(from, name), filepath.Join(to, name))
		}
	}
	if err == nil {
		return n.Disk.SyncDir(to)
	} else if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EIO) { // The service must not stay down for it.
		n.Events.Record(service.Name, "set-aside", fmt.Sprintf("%s could not keep its copy as it was before the recovery: %v", n.Self, err))
		err = nil
	}
	return errors.Join(err, n.Disk.RemoveAll(to))
}

// copyFile leaves holes where there are only zeros.
func copyFile(fsys disk.FS, from, to string) error {
	const stepBytes = 256 << 10
	source, err := fsys.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }() // it has only been read
	target, err := fsys.Create(to)
	if err != nil {
		return err
	}
	part, zeros, at := make([]byte, stepBytes), make([]byte, stepBytes), int64(0)
	for n := stepBytes; n == stepBytes && err == nil; at += int64(n) {
		if n, err = source.ReadOnceAt(part, at); errors.Is(err, io.EOF) {
			err = nil
		}
		if err == nil && !bytes.Equal(part[:n], zeros[:n]) {
			_, err = target.WriteAt(part[:n], at)
		}
	}
	if err == nil {
		err = errors.Join(target.Truncate(at), target.Sync())
	}
	return errors.Join(err, target.Close())
}
