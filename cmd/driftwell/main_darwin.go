package main

import (
	"os"

	"github.com/driftwell/driftwell/internal/cli"
)

func main() { os.Exit(cli.Main()) }
