// Package fusetrial makes a FUSE mount that is attached nowhere and that nobody serves,
// to find out what the kernel can do with one. It starts no goroutines.
package fusetrial

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// ErrLacking says that the kernel has FUSE, but not all the capabilities that were asked for.
var ErrLacking = errors.New("the kernel's FUSE lacks capabilities")

// With calls try with the root of a mount that has some of go-fuse's capabilities, such as [fuse.CAP_WRITEBACK_CACHE].
// A call on that root that needs an answer from the server would wait for ever.
func With(capabilities uint64, try func(root int) error) error {
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return &os.PathError{Op: "open", Path: "/dev/fuse", Err: err}
	}
	defer func() { _ = unix.Close(device) }()
	root, err := mount(device)
	if err != nil {
		return fmt.Errorf("make a FUSE mount: %w", err)
	}
	defer func() { _ = unix.Close(root) }()
	if err := greet(device, capabilities); err != nil {
		return err
	}
	return try(root)
}

func mount(device int) (root int, err error) {
	setup, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(setup) }()
	options := map[string]string{"fd": strconv.Itoa(device), "rootmode": "40000", "user_id": "0", "group_id": "0"}
	for name, value := range options {
		err = errors.Join(err, unix.FsconfigSetString(setup, name, value))
	}
	if err = errors.Join(err, unix.FsconfigSetFlag(setup, "default_permissions")); err != nil {
		return 0, err
	}
	if err := unix.FsconfigCreate(setup); err != nil {
		return 0, err
	}
	return unix.Fsmount(setup, unix.FSMOUNT_CLOEXEC, 0)
}

// greet answers the kernel's first request, which it has queued by now.
func greet(device int, capabilities uint64) error {
	request := make([]byte, 64<<10)
	if _, err := unix.Read(device, request); err != nil {
		return os.NewSyscallError("read /dev/fuse", err)
	}
	var offer fuse.InitIn
	if _, err := binary.Decode(request, binary.NativeEndian, &offer); err != nil {
		return err
	}
	if lacking := capabilities &^ offer.Flags64(); lacking != 0 {
		return fmt.Errorf("%w (%#x)", ErrLacking, lacking)
	}
	choice := fuse.InitOut{
		Major: offer.Major, Minor: offer.Minor,
		Flags: uint32(capabilities) | offer.Flags&fuse.CAP_INIT_EXT, Flags2: uint32(capabilities >> 32),
	}
	header := fuse.OutHeader{Unique: offer.Unique, Length: uint32(unsafe.Sizeof(fuse.OutHeader{}) + unsafe.Sizeof(choice))}
	var answer bytes.Buffer
	if err := errors.Join(
		binary.Write(&answer, binary.NativeEndian, header), binary.Write(&answer, binary.NativeEndian, choice),
	); err != nil {
		return err
	}
	_, err := unix.Write(device, answer.Bytes())
	return os.NewSyscallError("write /dev/fuse", err)
}
