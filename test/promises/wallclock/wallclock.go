// Package wallclock steps the wall clock of one process.
package wallclock

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"
)

// Skew makes the wall clock of a running Go program differ from the machine's.
//
// Linux has no namespace for the wall clock. But Go reads the time through a
// pointer to the vDSO's clock_gettime, so this does what a debugger could: it puts
// a replacement in the padding of the process's own copy of the vDSO, and turns
// the pointer to it.
func Skew(pid int, skew time.Duration) (err error) {
	if runtime.GOARCH != "amd64" {
		return errors.New("stepping a process's clock is implemented for amd64 only")
	}
	code := slices.Concat(
		[]byte{0xb8, 228, 0, 0, 0}, // mov eax, SYS_clock_gettime
		[]byte{0x0f, 0x05},         // syscall
		[]byte{0x85, 0xff},         // test edi, edi: is it CLOCK_REALTIME?
		[]byte{0x75, 0x07},         // jnz to the ret
		binary.LittleEndian.AppendUint32([]byte{0x48, 0x81, 0x06}, uint32(int32(skew.Seconds()))), // add [rsi], seconds
		[]byte{0xc3}, // ret
	)
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, memory.Close()) }()
	original, end, err := findClockGettime(pid, memory)
	if err != nil {
		return err
	}
	replacement := end - 32
	pointer, err := findPointer(pid, memory, original, replacement)
	if err != nil {
		return err
	}
	if _, err := memory.WriteAt(code, int64(replacement)); err != nil {
		return err
	}
	_, err = memory.WriteAt(binary.LittleEndian.AppendUint64(nil, replacement), int64(pointer))
	return err
}

// findClockGettime returns the function's address, and where the vDSO ends.
func findClockGettime(pid int, memory *os.File) (function, end uint64, err error) {
	regions, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return 0, 0, err
	}
	var start uint64
	for line := range strings.Lines(string(regions)) {
		if strings.HasSuffix(line, "[vdso]\n") {
			_, _ = fmt.Sscanf(line, "%x-%x", &start, &end) // a failure leaves an empty image
		}
	}
	image := make([]byte, end-start)
	if _, err := memory.ReadAt(image, int64(start)); err != nil {
		return 0, 0, err
	}
	vdso, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return 0, 0, fmt.Errorf("read the vDSO: %w", err)
	}
	symbols, err := vdso.DynamicSymbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })
	if i < 0 {
		return 0, 0, errors.Join(errors.New("the vDSO has no clock_gettime"), err)
	}
	return start + symbols[i].Value, end, nil
}

// findPointer returns the address of the Go variable that holds one of the
// values. It searches, because the program may have no symbols.
func findPointer(pid int, memory *os.File, values ...uint64) (uint64, error) {
	program, err := elf.Open(fmt.Sprintf("/proc/%d/exe", pid))
	if err != nil {
		return 0, err
	}
	defer func() { _ = program.Close() }()
	section := program.Section(".noptrbss")
	if section == nil {
		return 0, errors.New("the process is not a Go program")
	}
	variables := make([]byte, section.Size)
	if _, err := memory.ReadAt(variables, int64(section.Addr)); err != nil {
		return 0, err
	}
	for at := 0; at+8 <= len(variables); at += 8 {
		if slices.Contains(values, binary.LittleEndian.Uint64(variables[at:])) {
			return section.Addr + uint64(at), nil
		}
	}
	return 0, errors.New("the process does not read the time through the vDSO")
}
