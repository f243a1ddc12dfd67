package app

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/net/http2"
)

// ErrNoHTTP2 says that a port took a connection, and did not answer as a server of HTTP/2 without TLS must.
var ErrNoHTTP2 = errors.New("it does not speak HTTP/2 without TLS, which gRPC needs")

// CheckHTTP2 returns nil if a port speaks HTTP/2 without TLS. No other may be sent a client's frames, in which a
// lenient HTTP/1.1 server could find a request that has passed the ledger by.
func (a *App) CheckHTTP2(ctx context.Context, port int) error {
	if _, known := a.http2Ports.Load(port); known {
		return nil
	}
	conn, err := a.Dial(ctx, port)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(probeTimeout)) // It fails only if the write will.
	_, err = io.WriteString(conn, http2.ClientPreface)
	err = errors.Join(err, http2.NewFramer(conn, nil).WriteSettings())
	first, readErr := http2.ReadFrameHeader(conn)
	if err != nil || readErr != nil || first.Type != http2.FrameSettings {
		return fmt.Errorf("port %d: %w", port, ErrNoHTTP2)
	}
	a.http2Ports.Store(port, true)
	return nil
}
