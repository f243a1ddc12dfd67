package remote

import (
	"bytes"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/driftwell/driftwell/internal/setup/agent"
)

// Program is the one that machines are to run.
type Program struct {
	SHA256 string
	// CPU is as `uname -m` has it.
	CPU string
	// packed compresses it, once for all machines, and only if one needs it.
	packed func() ([]byte, error)
}

var cpuNames = map[elf.Machine]string{elf.EM_X86_64: "x86_64", elf.EM_AARCH64: "aarch64"}

// OpenProgram fails unless the file is a program for Linux.
func OpenProgram(path string) (*Program, error) {
	hash, err := agent.HashOfFile(path)
	if err != nil {
		return nil, err
	}
	file, err := elf.Open(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not a program for Linux", path)
	}
	defer file.Close()
	if cpuNames[file.Machine] == "" {
		return nil, fmt.Errorf("%s is for a CPU on which Driftwell does not run, %v", path, file.Machine)
	}
	return &Program{hash, cpuNames[file.Machine], sync.OnceValues(func() ([]byte, error) { return pack(path) })}, nil
}

func pack(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, err = io.Copy(packer, file)
	err = errors.Join(err, packer.Close())
	return packed.Bytes(), err
}
