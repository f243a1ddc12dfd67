package credentials

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v4"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

const settingsFile = "node.yaml"

// Settings are what a machine learns as it joins. Each is the default of the
// node's flag of the same name.
type Settings struct {
	Site      id.Site  `yaml:"site" json:"-"`
	Advertise string   `yaml:"advertise" json:"-"`
	Catalog   []string `yaml:"catalog" json:"catalog"`
	Domain    string   `yaml:"domain" json:"domain"`
}

// Save writes the settings into a directory of credentials.
func (s Settings) Save(dir string) error {
	data, err := yaml.Marshal(s)
	if err != nil {
		return err
	}
	return pki.WriteSecret(filepath.Join(dir, settingsFile), data)
}

// LoadSettings returns none for a machine whose credentials were issued by hand.
func LoadSettings(dir string) (s Settings, err error) {
	path := filepath.Join(dir, settingsFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	if err := yaml.Unmarshal(data, &s); err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}
