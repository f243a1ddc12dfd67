package primary

import (
	"context"

	"github.com/driftwell/driftwell/internal/stream"
)

type direct struct {
	stream.Conn
	g stream.Gate
}

func (d direct) Read(p []byte) (int, error) {
	n, err := d.Conn.Read(p)
	if err := d.g.Hold().Wait(context.Background()); err != nil {
		return 0, err
	}
	return n, err
}
