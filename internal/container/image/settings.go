package image

import (
	"archive/tar"
	"context"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

// maxSettingsBytes is the size above which a file is taken to hold no settings.
const maxSettingsBytes = 1 << 20

var (
	settingsFile = regexp.MustCompile(`^/etc/|\.(cfg|cnf|conf|config|env|ini|json|properties|sh|toml|xml|ya?ml)$`)
	// systemFile matches those of a base image that name its logs and caches, but configure no app.
	systemFile = regexp.MustCompile(
		`^/(etc/(apt|cron\.\w+|fonts|logrotate\.d|selinux)|(usr/)?lib/(systemd|tmpfiles\.d)|usr/share/(doc|man))/`)
	commentLine = regexp.MustCompile(`(?m)^\s*(#|;|//).*`)
	pathInVar   = regexp.MustCompile(`/var/[^\s"',;<]+`)
)

// pathsInSettings returns the paths under /var that the image's files of settings name, or any file that its command
// names. A file counts even if a later layer replaces it.
func pathsInSettings(ctx context.Context, img v1.Image, command []string) (paths []string, err error) {
	all, err := img.Layers()
	if err != nil {
		return nil, err
	}
	words := strings.Join(command, " ")
	read := func(entry *tar.Header, content io.Reader) (bool, error) {
		name := path.Join("/", entry.Name)
		isSmallFile := entry.Typeflag == tar.TypeReg && entry.Size <= maxSettingsBytes
		isSettings := settingsFile.MatchString(name) && !systemFile.MatchString(name) || strings.Contains(words, name)
		if !isSmallFile || !isSettings {
			return false, nil
		}
		text, err := io.ReadAll(content)
		if strings.Contains(string(text), "/var/") {
			paths = append(paths, pathInVar.FindAllString(commentLine.ReplaceAllString(string(text), ""), -1)...)
		}
		return false, err
	}
	for _, layer := range all {
		_, err = layerHas(ctx, layer, read)
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}
