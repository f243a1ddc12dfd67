package apps

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
)

// EnvLitter lists paths, as PATH does, at which any of the apps rewrites a file for each request.
const EnvLitter = "LITTER"

func litter() (err error) {
	for _, path := range filepath.SplitList(os.Getenv(EnvLitter)) {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(rand.Text()), 0o644))
	}
	return err
}
