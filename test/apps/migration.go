package apps

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// The variables with which a spec makes any of the apps a release that migrates
// its state at start-up, if that was last migrated to another schema.
const (
	EnvSchema = "SCHEMA"
	// EnvMigrationTime is how long a migration takes, and EnvMigrationBytes how much it writes.
	EnvMigrationTime  = "MIGRATION_TIME"
	EnvMigrationBytes = "MIGRATION_BYTES"
	// EnvMigrationFails makes a migration destroy every file, and then crash.
	EnvMigrationFails = "MIGRATION_FAILS"
	// EnvStartsOnce makes the app crash at every start but the one that migrates.
	EnvStartsOnce = "STARTS_ONCE"
	// EnvPassword is printed at start-up, as careless apps do, and shown by GET /release.
	EnvPassword = "PASSWORD"
)

// Release is the answer to GET /release.
type Release struct {
	// Code is the schema that the running app wants, and State the one that its files have.
	Code, State string
	// Migration differs between any two runs of a migration. An app that was
	// started on another release's state gives itself away by a new one.
	Migration string
	Password  string
}

func readRelease(dir string) (r Release, err error) {
	text, err := os.ReadFile(filepath.Join(dir, "schema"))
	if err == nil {
		err = json.Unmarshal(text, &r)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	r.Code, r.Password = os.Getenv(EnvSchema), os.Getenv(EnvPassword)
	return r, err
}

func (h *handler) release(http.ResponseWriter, *http.Request) (any, error) { return readRelease(h.dir) }

func migrate(dir string) error {
	r, err := readRelease(dir)
	if r.Password != "" {
		slog.Info("connecting", "password", r.Password)
	}
	if r.Code == r.State && os.Getenv(EnvStartsOnce) != "" {
		return errors.New("starting only once, as asked")
	}
	if err != nil || r.Code == r.State {
		return err
	}
	slog.Info("migrating", "from", r.State, "to", r.Code)
	fails := os.Getenv(EnvMigrationFails) != ""
	if fails {
		entries, _ := os.ReadDir(dir) // the less it finds, the less it destroys
		for _, entry := range entries {
			_ = os.RemoveAll(filepath.Join(dir, entry.Name()))
		}
	}
	if err := writeBallast(filepath.Join(dir, "migrated")); err != nil {
		return err
	}
	took, err := time.ParseDuration(cmp.Or(os.Getenv(EnvMigrationTime), "0s"))
	time.Sleep(took)
	if fails || err != nil {
		return cmp.Or(err, errors.New("the migration failed, as asked"))
	}
	text, _ := json.Marshal(Release{State: r.Code, Migration: rand.Text()}) // a struct of strings
	draft := filepath.Join(dir, "schema.new")
	return errors.Join(os.WriteFile(draft, text, 0o644), os.Rename(draft, filepath.Join(dir, "schema")))
}

func writeBallast(path string) error {
	size, err := number(cmp.Or(os.Getenv(EnvMigrationBytes), "0"))
	if err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.CopyN(f, rand.Reader, size)
	return errors.Join(err, f.Close())
}
