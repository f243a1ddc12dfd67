// Mkimage builds images in build/ and prints their paths. The static binaries
// of quaystall and hostile are left beside theirs.
//
//	mkimage hostile|churn|EXAMPLE...
package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/driftwell/driftwell/test/images"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "mkimage:", err)
		os.Exit(1)
	}
}

func run(names []string) error {
	if len(names) == 0 {
		return errors.New("usage: mkimage NAME..., where NAME is hostile, churn or a directory in examples")
	}
	apps := map[string]images.App{
		images.Quaystall.Name: images.Quaystall, images.Hostile.Name: images.Hostile,
		"churn": {Name: "churn", Package: "./test/apps/churn"},
	}
	for _, name := range names {
		archive := images.Example(name).Archive
		if app, ok := apps[name]; ok {
			archive = app.Archive
		}
		path, err := archive(context.Background())
		if err != nil {
			return err
		}
		fmt.Println(path)
	}
	return nil
}
