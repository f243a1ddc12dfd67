package compose

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftwell/driftwell/internal/spec"
)

// maxScannedBytes is the size above which a mounted file is taken to hold no settings.
const maxScannedBytes = 1 << 20

// usualScratch returns the directories of logs and caches that nothing in the file points the service's data at.
// An image that has not been read may keep its data in any.
func (s *service) usualScratch(mounts []string) []string {
	if s.declared == nil {
		return nil
	}
	settings := []string{s.settingsText(), s.WorkingDir}
	for _, file := range s.converted.Files {
		mounts, settings = append(mounts, file.Path), append(settings, file.Text)
		if file.Source != "" {
			settings = append(settings, textsUnder(file.Source)...)
		}
	}
	return spec.UsualScratch(mounts, slices.Concat(settings, s.declared.Settings()))
}

// textsUnder reads a small file, or each in a directory. One that cannot be read is left for the deploy to report.
func textsUnder(source string) (texts []string) {
	source, _ = filepath.EvalSymlinks(source)
	_ = filepath.WalkDir(source, func(name string, _ fs.DirEntry, _ error) error {
		info, err := os.Stat(name)
		if err == nil && info.Mode().IsRegular() && info.Size() <= maxScannedBytes {
			text, _ := os.ReadFile(name)
			texts = append(texts, string(text))
		}
		return nil
	})
	return texts
}
