// Package loop makes a file into an ext4 disk. It starts no goroutines.
package loop

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// BlockBytes is the size of a block, of both the device and the filesystem.
	BlockBytes    = 4096
	controlDevice = "/dev/loop-control"
	attachTimeout = 30 * time.Second
)

// Check returns why this machine cannot make such disks, or nil.
func Check() error {
	_, noProgram := os.Stat(mkfs())
	_, noDevices := os.Stat(controlDevice)
	return cmp.Or(noProgram, noDevices)
}

func mkfs() string {
	path, _ := exec.LookPath("mkfs.ext4") // PATH often lacks the sbin directories
	return cmp.Or(path, "/sbin/mkfs.ext4")
}

// Format makes a filesystem in an empty file, which stays sparse. options are
// further arguments for mkfs.ext4.
func Format(image *os.File, sizeBytes int64, options ...string) error {
	if err := image.Truncate(sizeBytes); err != nil {
		return err
	}
	// The image reads as zeros, so nothing needs clearing, now or after mounting.
	// No blocks are kept back for root.
	cmd := exec.Command(mkfs(), slices.Concat([]string{
		"-q", "-F", "-b", fmt.Sprint(BlockBytes), "-m", "0", "-O", "sparse_super2,^resize_inode",
		"-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard,num_backup_sb=0",
	}, options, []string{"/proc/self/fd/3"})...)
	cmd.ExtraFiles = []*os.File{image} // it need not have a name
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("make a filesystem with mkfs.ext4, from e2fsprogs: %w: %s", err, output)
	}
	return nil
}

// Mount mounts an image at dir through a loop device, which frees itself when
// the filesystem is let go. Space that the filesystem frees is freed in the image.
func Mount(image *os.File, dir string, flags uintptr) error {
	device, err := attach(image)
	if err != nil {
		return fmt.Errorf("attach a loop device: %w", err)
	}
	defer func() { _ = device.Close() }()
	if err := unix.Mount(device.Name(), dir, "ext4", flags|unix.MS_NOATIME, "discard,noinit_itable,errors=remount-ro"); err != nil {
		return fmt.Errorf("mount a disk at %s: %w", dir, err)
	}
	return nil
}

func attach(image *os.File) (*os.File, error) {
	control, err := os.OpenFile(controlDevice, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = control.Close() }()
	for deadline := time.Now().Add(attachTimeout); ; time.Sleep(2 * time.Millisecond) {
		device, err := attachFree(control, image)
		taken := errors.Is(err, unix.EBUSY) || errors.Is(err, unix.ENXIO) // someone else was offered the same one
		if !taken || time.Now().After(deadline) {
			return device, err
		}
	}
}

func attachFree(control, image *os.File) (*os.File, error) {
	number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
	if err != nil {
		return nil, err
	}
	device, err := os.OpenFile(fmt.Sprintf("/dev/loop%d", number), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	// Direct I/O keeps each block from being cached twice. The kernel drops the flag where it cannot be had.
	config := unix.LoopConfig{Fd: uint32(image.Fd()), Size: BlockBytes}
	config.Info.Flags = unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO
	if err := unix.IoctlLoopConfigure(int(device.Fd()), &config); err != nil {
		return nil, errors.Join(err, device.Close())
	}
	return device, nil
}
