package pipeline

import "os"

var eager = os.Getenv("DRIFTWELL_EAGER") != ""
