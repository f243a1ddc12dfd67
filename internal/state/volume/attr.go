package volume

import "syscall"

// Field is a set of a file's attributes.
type Field uint32

// The attributes that an [Update] can set.
const (
	SetMode Field = 1 << iota
	SetUID
	SetGID
	SetSize
	SetAtime
	SetMtime
	SetCtime
)

// Update holds new values for the attributes named in Fields. No other changes,
// not even a time.
type Update struct {
	Fields                    Field
	Mode, UID, GID            uint32 // of Mode, only the permissions count
	Size, Atime, Mtime, Ctime int64
}

func (u Update) applyTo(m *meta) {
	setIf(u.Fields&SetMode, &m.mode, m.mode&syscall.S_IFMT|u.Mode&permissionBits)
	setIf(u.Fields&SetUID, &m.uid, u.UID)
	setIf(u.Fields&SetGID, &m.gid, u.GID)
	setIf(u.Fields&SetSize, &m.size, u.Size)
	setIf(u.Fields&SetAtime, &m.atime, u.Atime)
	setIf(u.Fields&SetMtime, &m.mtime, u.Mtime)
	setIf(u.Fields&SetCtime, &m.ctime, u.Ctime)
}

func setIf[T any](wanted Field, field *T, value T) {
	if wanted != 0 {
		*field = value
	}
}

// GetAttr describes a file.
func (w *View) GetAttr(ino Inode) (Attr, error) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	f, err := w.existing(ino)
	if err != nil {
		return Attr{}, err
	}
	return f.attr(ino), nil
}

// LastChange returns the latest ctime of any file in [View.Version]. An app cannot choose those.
func (w *View) LastChange() (ctime int64) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	for _, f := range w.base.files.from(0) {
		ctime = max(ctime, f.ctime)
	}
	return ctime
}

// SetAttr changes a file's attributes, and returns them all.
func (w *View) SetAttr(ino Inode, u Update) (Attr, error) {
	w.writing.Lock()
	defer w.writing.Unlock()
	if _, err := w.existing(ino); err != nil {
		return Attr{}, err
	}
	if u.Fields&SetSize != 0 {
		if err := w.prepareSize(ino, u.Size); err != nil {
			return Attr{}, err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.amend(ino, 0, u.applyTo)
	return w.draft.file(ino).attr(ino), nil
}

// prepareSize checks a file's new size, and clears what the new last block would
// keep past it. The caller holds writing.
func (w *View) prepareSize(ino Inode, size int64) error {
	f, err := w.regular(ino, size, 0)
	if err != nil || size >= f.size {
		return err
	}
	return w.clearWithinBlock(ino, size, blocksFor(size)*BlockSize)
}

// Truncate sets a file's size. Bytes that it adds read as zeros.
func (w *View) Truncate(ino Inode, size, now int64) error {
	u := Update{Fields: SetSize, Size: size, Mtime: now, Ctime: now}
	if now != 0 {
		u.Fields |= SetMtime | SetCtime
	}
	_, err := w.SetAttr(ino, u)
	return err
}
