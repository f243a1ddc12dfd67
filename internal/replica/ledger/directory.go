package ledger

import (
	"errors"
	"syscall"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// directory is the volume's system root. Its files carry no times, which would
// only add bytes to every cut.
type directory struct{ view *volume.View }

func (d directory) create(name string, size int64) (volume.Inode, error) {
	attr, err := d.view.Create(volume.SystemInode, name, volume.NewFile{Mode: 0o600}, 0)
	if err != nil {
		return 0, err
	}
	return attr.Inode, d.view.Truncate(attr.Inode, size, 0)
}

func (d directory) remove(name string) error { return d.view.Unlink(volume.SystemInode, name, 0) }

func (d directory) stat(name string) (volume.Inode, int64, error) {
	attr, err := d.view.Lookup(volume.SystemInode, name)
	return attr.Inode, attr.Size, err
}

func (d directory) read(inode volume.Inode, p []byte, offset int64) error {
	n, err := d.view.ReadAt(inode, p, offset)
	if err == nil && n < len(p) {
		return ErrCorrupt
	}
	return err
}

func (d directory) write(inode volume.Inode, p []byte, offset int64) error {
	_, err := d.view.WriteAt(inode, p, offset, 0)
	return err
}

func (d directory) readAll(name string, maxBytes int64) ([]byte, error) {
	inode, size, err := d.stat(name)
	if err != nil {
		return nil, err
	} else if size > maxBytes {
		return nil, ErrCorrupt
	}
	data := make([]byte, size)
	return data, d.read(inode, data, 0)
}

func (d directory) replace(name string, data []byte) error {
	inode, _, err := d.stat(name)
	if errors.Is(err, syscall.ENOENT) {
		inode, err = d.create(name, 0)
	}
	if err == nil {
		err = d.write(inode, data, 0)
	}
	if err != nil {
		return err
	}
	return d.view.Truncate(inode, int64(len(data)), 0)
}
