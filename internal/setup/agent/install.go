package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/setup/plan"
)

// previousSuffix marks the program or unit that an upgrade has replaced, which is the way back.
const previousSuffix = ".previous"

// install marks the units that a change concerns before it makes the change, so that no run can miss their restart.
func (m *Machine) install(found plan.Found, files plan.Files) error {
	lacksProgram := found.Program.SHA256 != m.Program.SHA256
	isNew := lacksProgram || !found.HasUnits
	if isNew || files.Catalog != found.Files.Catalog {
		if err := m.markStale(catalogUnit); err != nil {
			return err
		}
	}
	if err := m.markStale(nodeUnit); err != nil {
		return err
	}
	if lacksProgram {
		if err := m.installProgram(); err != nil {
			return err
		}
	}
	if !found.HasUnits {
		if err := m.installUnits(); err != nil {
			return err
		}
	}
	// A flag may name the roots, so they come first.
	for _, file := range [][2]string{
		{plan.RootsPath, files.Roots}, {catalogEnvPath, string(files.Catalog)}, {nodeEnvPath, string(files.Node)},
	} {
		if err := m.write(file[0], file[1]); err != nil {
			return err
		}
	}
	return nil
}

// write gives a private file that content, and removes it if that is empty.
func (m *Machine) write(path, content string) error {
	switch old, err := m.read(path); {
	case err != nil || old == content:
		return err
	case content == "":
		return os.Remove(m.path(path))
	}
	return pki.WriteSecret(m.path(path), []byte(content))
}

func (m *Machine) installProgram() error {
	program, err := os.Open(m.ProgramPath)
	if err != nil {
		return err
	}
	defer program.Close()
	return m.replace(programPath, 0o755, func(file *os.File) error { _, err := io.Copy(file, program); return err })
}

// replace writes a public file, and keeps the one that was there.
func (m *Machine) replace(path string, mode fs.FileMode, write func(*os.File) error) error {
	// What a killed run had begun to write is of no use, and may be large.
	partial, _ := filepath.Glob(m.path(filepath.Dir(path), "."+filepath.Base(path)+"-[0-9]*")) // the pattern is sound
	var err error
	for _, name := range partial {
		err = errors.Join(err, os.Remove(name))
	}
	if previous := m.path(path + previousSuffix); m.exists(path) {
		err = errors.Join(err, os.RemoveAll(previous), os.Link(m.path(path), previous))
	}
	if err != nil {
		return err
	}
	return disk.Replace(m.path(path), func(file *os.File) error { return errors.Join(file.Chmod(mode), write(file)) })
}

// entrust writes the authority's certificate first, which claims the machine, and the node's own last, which says that
// the credentials are whole.
func (m *Machine) entrust(found plan.Found, request Request) error {
	if found.Node != "" || found.HasData {
		return errors.New("the machine has credentials or data already")
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(request.Credentials)), func(name string) bool {
		return name == pki.AuthorityFile || name == pki.CertFile
	})
	write := func(name string) error {
		content, ok := request.Credentials[name]
		if !ok || name != filepath.Base(name) {
			return fmt.Errorf("the credentials have no file %q", name)
		}
		return pki.WriteSecret(m.path(credentialsDir, name), content)
	}
	for _, name := range slices.Insert(names, 0, pki.AuthorityFile) {
		if err := write(name); err != nil {
			return err
		}
	}
	settings := request.Settings
	settings.Site = request.Site
	settings.Advertise = request.Address.String()
	if err := settings.Save(m.path(credentialsDir)); err != nil {
		return err
	}
	return write(pki.CertFile)
}

func (m *Machine) join(ctx context.Context, request Request) error {
	token, err := enrol.ParseToken(request.Token)
	if err != nil {
		return err
	}
	_, err = enrol.Join(ctx, token, m.path(credentialsDir), credentials.Settings{Advertise: request.Address.String()})
	return err
}
