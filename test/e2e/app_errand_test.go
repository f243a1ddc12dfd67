package e2e_test

import (
	"bufio"
	"bytes"
	"io"
	"os/exec"

	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

func errandSpec() rig.Spec {
	return rig.Spec{
		"name": "errand", "image": images.App{Name: "errand", Package: "./test/apps/errand", Args: []string{"serve"}},
		"port": 8080, "state": "/data", "health": "/", "reads": []any{"GET /"}, "placement": "manual",
	}
}

func errandStart(c *rig.Cluster, args ...string) (*exec.Cmd, io.WriteCloser, *bufio.Reader) {
	cmd := c.Command(c.T.Context(), append([]string{"exec", "errand", "--", "/errand"}, args...)...)
	in, err := cmd.StdinPipe()
	c.Must(err)
	out, err := cmd.StdoutPipe()
	c.Must(err)
	cmd.Stderr = new(bytes.Buffer)
	c.Must(cmd.Start())
	return cmd, in, bufio.NewReader(out)
}
