package volume

import (
	"cmp"
	"strings"
	"syscall"
)

// Flags of [View.Rename], with the values of renameat2(2).
const (
	RenameNoReplace = 1 << iota
	RenameExchange
)

// NewFile describes a file to be made.
type NewFile struct {
	// Mode has the permissions and a type: a regular file (also if there is no
	// type), directory, symbolic link, named pipe, socket or whiteout.
	Mode     uint32
	UID, GID uint32
	Target   string // of a symbolic link
	// Born, if set, is the file's birth and its other times. Only its directory then gets the time of the call.
	Born int64
}

// directory returns a directory. The caller holds either lock.
func (w *View) directory(ino Inode) (*file, error) {
	f, err := w.existing(ino)
	if err == nil && !f.isDir() {
		return nil, syscall.ENOTDIR
	}
	return f, err
}

// child returns what a name leads to, or 0. The caller holds either lock.
func (w *View) child(dir Inode, name string) (Inode, error) {
	f, err := w.directory(dir)
	if err != nil {
		return 0, err
	}
	if f.nlink == 0 {
		return 0, syscall.ENOENT
	}
	return f.entries.get(name), checkName(name)
}

// existingChild is child for a name that must be there.
func (w *View) existingChild(dir Inode, name string) (Inode, *file, error) {
	ino, err := w.child(dir, name)
	if err != nil {
		return 0, nil, err
	}
	f, err := w.existing(ino)
	return ino, f, err
}

// checkVacant returns whether a name may be added to a directory.
func (w *View) checkVacant(dir Inode, name string) error {
	ino, err := w.child(dir, name)
	if err == nil && ino != 0 {
		return syscall.EEXIST
	}
	return err
}

// Lookup returns the file that a name leads to.
func (w *View) Lookup(dir Inode, name string) (Attr, error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	ino, f, err := w.existingChild(dir, name)
	if err != nil {
		return Attr{}, err
	}
	return f.attr(ino), nil
}

// ReadDir returns, in order, up to limit entries whose names are greater than
// after; all of them if limit is not positive. There is no "." or "..".
func (w *View) ReadDir(dir Inode, after string, limit int) ([]Entry, error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	f, err := w.directory(dir)
	if err != nil {
		return nil, err
	}
	var list []Entry
	f.entries.walk(after, func(name string, ino Inode) bool {
		list = append(list, Entry{Name: name, Inode: ino, Mode: w.draft.file(ino).mode})
		return len(list) != limit
	})
	return list, nil
}

// Readlink returns a symbolic link's target.
func (w *View) Readlink(ino Inode) (string, error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	f, err := w.existing(ino)
	if err != nil {
		return "", err
	}
	if !f.is(syscall.S_IFLNK) {
		return "", syscall.EINVAL
	}
	return f.target, nil
}

// Create makes a file of any type. In a set-group-ID directory the file takes
// the directory's group, and a new directory takes that bit too.
func (w *View) Create(dir Inode, name string, spec NewFile, now int64) (Attr, error) {
	w.lock()
	defer w.unlock()
	if err := w.checkVacant(dir, name); err != nil {
		return Attr{}, err
	}
	m, err := newMeta(spec, dir, w.draft.file(dir), now)
	if err != nil {
		return Attr{}, err
	}
	if err := w.checkMetaQuota(dir, m.cost()+entryCost(name, dir)); err != nil {
		return Attr{}, err
	}
	ino := w.add(dir, m)
	w.bind(dir, name, ino, now)
	return w.draft.file(ino).attr(ino), nil
}

// CreateUnnamed makes a regular file that has no name, as O_TMPFILE does. The caller gets one [View.Hold] of it,
// and may name it with [View.LinkUnnamed].
func (w *View) CreateUnnamed(dir Inode, spec NewFile, now int64) (Attr, error) {
	w.lock()
	defer w.unlock()
	parent, err := w.directory(dir)
	if err != nil {
		return Attr{}, err
	}
	m, err := newMeta(spec, dir, parent, now)
	if err != nil {
		return Attr{}, err
	}
	if !m.is(syscall.S_IFREG) {
		return Attr{}, syscall.EINVAL
	}
	if err := w.checkMetaQuota(dir, m.cost()); err != nil {
		return Attr{}, err
	}
	m.nlink = 0
	ino := w.add(dir, m)
	w.hold(ino)
	w.withholdIfNameless(ino)
	return w.draft.file(ino).attr(ino), nil
}

// add gives a new file its number, in the tree that holds dir.
func (w *View) add(dir Inode, m meta) Inode {
	serial := &w.privateSerial
	if w.isWriter {
		serial = &w.draft.lastSerial
	}
	*serial++
	ino := Inode(2*(*serial+1)) + Inode(dir.tree())
	w.draft.setMeta(ino, m)
	return ino
}

func newMeta(spec NewFile, dir Inode, parent *file, now int64) (meta, error) {
	now = cmp.Or(spec.Born, now)
	m := meta{mode: spec.Mode, uid: spec.UID, gid: spec.GID, nlink: 1, atime: now, mtime: now, ctime: now}
	m.btime = spec.Born
	if m.is(0) {
		m.mode |= syscall.S_IFREG
	}
	inherited := parent.mode & syscall.S_ISGID
	if inherited != 0 {
		m.gid = parent.gid
	}
	switch {
	case !validMode(m.mode):
		return m, syscall.EPERM
	case m.isDir():
		m.mode, m.nlink, m.parent = m.mode|inherited, 2, dir
	case !m.is(syscall.S_IFLNK):
	case len(spec.Target) > maxTargetBytes:
		return m, syscall.ENAMETOOLONG
	case spec.Target == "" || strings.Contains(spec.Target, "\x00"):
		return m, syscall.EINVAL
	default:
		m.target, m.size = spec.Target, int64(len(spec.Target))
	}
	return m, nil
}

// bind makes a name lead to ino, or to nothing, and updates the directory.
func (w *View) bind(dir Inode, name string, ino Inode, now int64) {
	f := w.draft.file(dir)
	m := f.meta
	// Each subdirectory's ".." is a link to this one.
	if w.draft.file(f.entries.get(name)).isDir() {
		m.nlink--
	}
	if w.draft.file(ino).isDir() {
		m.nlink++
	}
	m.touch(now)
	w.draft.setMeta(dir, m)
	w.draft.setEntry(dir, name, ino)
}

// touch records a change of contents.
func (m *meta) touch(now int64) {
	if now != 0 {
		m.mtime, m.ctime = now, now
	}
}

// amend changes a file's metadata, and records when.
func (w *View) amend(ino Inode, now int64, change func(*meta)) {
	m := w.draft.file(ino).meta
	change(&m)
	if now != 0 {
		m.ctime = now
	}
	w.draft.setMeta(ino, m)
}

// unlinked accounts for a file's loss of a name.
func (w *View) unlinked(ino Inode, now int64) {
	w.amend(ino, now, func(m *meta) {
		m.nlink--
		if m.isDir() {
			m.nlink = 0
		}
	})
	w.dropIfUnused(ino)
	w.withholdIfNameless(ino)
}

// Link gives a file another name.
func (w *View) Link(ino, dir Inode, name string, now int64) (Attr, error) {
	return w.link(ino, dir, name, 1, now)
}

// LinkUnnamed is [View.Link] for a file from [View.CreateUnnamed], which need not have a name yet.
func (w *View) LinkUnnamed(ino, dir Inode, name string, now int64) (Attr, error) {
	return w.link(ino, dir, name, 0, now)
}

func (w *View) link(ino, dir Inode, name string, minLinks uint32, now int64) (Attr, error) {
	w.lock()
	defer w.unlock()
	f, err := w.existing(ino)
	if err == nil {
		err = w.checkVacant(dir, name)
	}
	switch {
	case err != nil:
		return Attr{}, err
	case ino.tree() != dir.tree():
		return Attr{}, syscall.EXDEV
	case f.isDir():
		return Attr{}, syscall.EPERM
	case f.nlink < minLinks:
		return Attr{}, syscall.ENOENT
	case f.nlink >= maxLinks:
		return Attr{}, syscall.EMLINK
	}
	if err := w.checkMetaQuota(dir, entryCost(name, ino)); err != nil {
		return Attr{}, err
	}
	w.draft.publish(ino)
	w.amend(ino, now, func(m *meta) { m.nlink++ })
	w.bind(dir, name, ino, now)
	return w.draft.file(ino).attr(ino), nil
}

// maxLinks is ext4's limit, which apps already live with.
const maxLinks = 65000

// Unlink removes the name of anything but a directory.
func (w *View) Unlink(dir Inode, name string, now int64) error {
	return w.removeName(dir, name, false, now)
}

// Rmdir removes an empty directory.
func (w *View) Rmdir(dir Inode, name string, now int64) error {
	return w.removeName(dir, name, true, now)
}

func (w *View) removeName(dir Inode, name string, wantDir bool, now int64) error {
	w.lock()
	defer w.unlock()
	ino, f, err := w.existingChild(dir, name)
	if err == nil {
		err = checkRemovable(f, wantDir)
	}
	if err != nil {
		return err
	}
	w.bind(dir, name, 0, now)
	w.unlinked(ino, now)
	return nil
}

func checkRemovable(f *file, wantDir bool) error {
	switch {
	case wantDir && !f.isDir():
		return syscall.ENOTDIR
	case !wantDir && f.isDir():
		return syscall.EISDIR
	case f.entries != nil:
		return syscall.ENOTEMPTY
	}
	return nil
}

// Rename moves a name, as renameat2(2) does.
func (w *View) Rename(fromDir Inode, from string, toDir Inode, to string, flags uint32, now int64) error {
	w.lock()
	defer w.unlock()
	return w.rename(fromDir, from, toDir, to, flags, now)
}

// RenameLeaving is [View.Rename] with RENAME_WHITEOUT: in the same step, the old name goes to a new whiteout.
func (w *View) RenameLeaving(
	whiteout NewFile, fromDir Inode, from string, toDir Inode, to string, flags uint32, now int64,
) error {
	w.lock()
	defer w.unlock()
	parent, err := w.directory(fromDir)
	if err != nil {
		return err
	}
	m, err := newMeta(whiteout, fromDir, parent, now)
	if err != nil || !m.is(WhiteoutMode) || flags&RenameExchange != 0 {
		return syscall.EINVAL
	}
	if err := w.checkMetaQuota(fromDir, m.cost()+entryCost(to, fromDir)); err != nil {
		return err
	}
	if err := w.rename(fromDir, from, toDir, to, flags, now); err != nil {
		return err
	}
	// A rename between two names of one file does nothing.
	if w.draft.file(fromDir).entries.get(from) == 0 {
		w.bind(fromDir, from, w.add(fromDir, m), now)
	}
	return nil
}

func (w *View) rename(fromDir Inode, from string, toDir Inode, to string, flags uint32, now int64) error {
	source, _, err := w.existingChild(fromDir, from)
	if err != nil {
		return err
	}
	target, err := w.child(toDir, to)
	if err != nil {
		return err
	}
	if err := w.checkRename(fromDir, source, toDir, target, flags); err != nil || source == target {
		return err
	}
	if target == 0 {
		if err := w.checkLongerNames(toDir, int64(len(to)-len(from))); err != nil {
			return err
		}
	}
	w.move(source, toDir, to, now)
	if flags == RenameExchange {
		w.move(target, fromDir, from, now)
		return nil
	}
	w.bind(fromDir, from, 0, now)
	if target != 0 {
		w.unlinked(target, now)
	}
	return nil
}

func (w *View) checkRename(fromDir, source, toDir, target Inode, flags uint32) error {
	switch {
	case flags > RenameExchange:
		return syscall.EINVAL
	case fromDir.tree() != toDir.tree():
		return syscall.EXDEV
	case flags == RenameNoReplace && target != 0:
		return syscall.EEXIST
	case flags == RenameExchange && target == 0:
		return syscall.ENOENT
	case w.isWithin(toDir, source), flags == RenameExchange && w.isWithin(fromDir, target):
		return syscall.EINVAL
	case flags == RenameExchange || target == 0 || target == source:
		return nil
	case w.isWithin(fromDir, target):
		return syscall.ENOTEMPTY
	}
	return checkRemovable(w.draft.file(target), w.draft.file(source).isDir())
}

// IsWithin reports whether a directory is ancestor or lies below it.
func (w *View) IsWithin(dir, ancestor Inode) bool {
	w.mu.RLock()
	defer w.mu.RUnlock()
	return w.draft.file(dir).isDir() && w.isWithin(dir, ancestor)
}

// isWithin reports whether dir is ancestor or lies below it.
func (w *View) isWithin(dir, ancestor Inode) bool {
	for range w.draft.fileCount[dir.tree()] {
		parent := w.draft.file(dir).parent
		if dir == ancestor || dir == parent {
			break
		}
		dir = parent
	}
	return dir == ancestor
}

func (w *View) move(ino, dir Inode, name string, now int64) {
	w.bind(dir, name, ino, now)
	w.amend(ino, now, func(m *meta) {
		if m.isDir() {
			m.parent = dir
		}
	})
}
