// Mkimage builds images of the repository's apps and prints their paths. Each
// app's static binary is left beside its image, in build/.
//
//	mkimage quaystall|hostile...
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
	usage := errors.New("usage: mkimage quaystall|hostile [more]")
	if len(names) == 0 {
		return usage
	}
	apps := map[string]images.App{images.Quaystall.Name: images.Quaystall, images.Hostile.Name: images.Hostile}
	for _, name := range names {
		app, ok := apps[name]
		if !ok {
			return usage
		}
		path, err := app.Archive(context.Background())
		if err != nil {
			return err
		}
		fmt.Println(path)
	}
	return nil
}
