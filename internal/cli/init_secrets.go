package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/compose"
	"github.com/driftwell/driftwell/internal/disk"
)

// quotable matches a value that means itself between single quotes.
var quotable = regexp.MustCompile(`^[^'\\\r\n]*$`)

// privateFiles has the texts of the files that go with a spec and hold its passwords, by their absolute paths.
type privateFiles map[string]string

// setPasswordsApart makes a draft refer to files whose absolute paths begin with stem, and returns those.
func setPasswordsApart(d *compose.Draft, stem string) (secretsFile string, files privateFiles) {
	files = privateFiles{}
	for _, c := range append([]compose.Container{d.App}, d.Sidecars...) {
		for i, file := range c.Files {
			if file.Source == "" && slices.Contains(d.PrivateTexts, file.Text) {
				source := fmt.Sprintf("%s.secret-%d", stem, slices.Index(d.PrivateTexts, file.Text)+1)
				files[source], c.Files[i].Source, c.Files[i].Text = file.Text, source, ""
			}
		}
	}
	if len(d.Secrets) > 0 {
		secretsFile = stem + ".secrets.env"
		files[secretsFile] = formatSecrets(d.Secrets)
	}
	return secretsFile, files
}

// formatSecrets writes what [parseSecrets] reads.
func formatSecrets(secrets map[string]string) string {
	var text strings.Builder
	text.WriteString("# \"driftwell deploy\" sets these secrets. Keep this file out of version control.\n")
	for _, name := range slices.Sorted(maps.Keys(secrets)) {
		value := secrets[name]
		if quotable.MatchString(value) {
			fmt.Fprintf(&text, "%s='%s'\n", name, value)
			continue
		}
		end := "END"
		for strings.Contains(value, end) {
			end += "_"
		}
		if strings.HasSuffix(value, "\r") { // One is taken for part of the line's ending.
			value += "\r"
		}
		fmt.Fprintf(&text, "%s<<%s\n%s\n%[2]s\n", name, end, value)
	}
	return text.String()
}

// write replaces no file, since it may hold the only copy of a running service's passwords.
func (files privateFiles) write(cmd *cobra.Command) error {
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if old, err := os.ReadFile(path); err == nil && string(old) == files[path] {
			continue
		}
		err := disk.WriteNew(path, 0o600, []byte(files[path]))
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s exists already, with other passwords: move it away, or name another spec with --output", path)
		} else if err != nil {
			return err
		}
		note(cmd, "Wrote %s, which holds passwords. Keep it out of version control.", path)
	}
	return nil
}

// secrets returns those in the file that the spec names, overridden by those given. A file that is missing gives
// none, so that a machine without it can deploy to a service that has its secrets.
func (f specFile) secrets(cmd *cobra.Command, given map[string]string) (map[string]string, error) {
	path := f.SecretsFile
	if path == "" {
		return given, nil
	} else if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(f.path), path)
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		note(cmd, "There is no %s, so no secrets are taken from it.", printable(path))
		return given, nil
	} else if err != nil {
		return nil, usageError{err}
	}
	secrets, err := readSecrets(cmd, file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, usagef("%s: %w", printable(path), err)
	}
	maps.Copy(secrets, given)
	return secrets, nil
}
