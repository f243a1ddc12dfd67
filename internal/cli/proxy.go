package cli

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
)

func newProxyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "proxy NAME PORT",
		Short: "Give one of a service's ports an address on this machine",
		Long: `Listen on this machine, print the address, and lead each connection to a port of the service's primary.

PORT is the name of one of the spec's ports, or "http" for its HTTP port. The service may be private.
The command runs until it is stopped. If a node is lost, the connections through it are reset, and new ones
go through another. Whoever can connect to the address reaches the port with no token of their own.`,
		Example: "  driftwell proxy billing db --listen 127.0.0.1:5432\n  driftwell proxy staging http",
		Args:    exactArgs("NAME", "PORT"),
	}
	listen := cmd.Flags().String("listen", "127.0.0.1:0", "the `address` to listen on; port 0 means any that is free")
	addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		address, err := net.ResolveTCPAddr("tcp", *listen)
		if err != nil || *listen == "" {
			return usagef("--listen needs an address such as 127.0.0.1:5432, and %q is none", *listen)
		}
		ctx, end := context.WithCancelCause(cmd.Context())
		defer end(nil)
		proxy, err := client.Proxy(ctx, args[0], args[1])
		if err != nil {
			return err
		}
		listener, err := net.ListenTCP("tcp", address)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		if err := printResult(cmd, listening{listener.Addr().String()}, printListening); err != nil {
			return err
		}
		note(cmd, "That address leads to the port %s of %s. Ctrl-C ends it.", args[1], args[0])
		serveProxy(ctx, end, cmd, listener, proxy)
		if cmd.Context().Err() != nil {
			return nil // Being stopped is how it ends.
		}
		return context.Cause(ctx)
	})
	return cmd
}

type listening struct {
	Address string `json:"address"`
}

func printListening(cmd *cobra.Command, at listening) error { return printLine(cmd, "%s", at.Address) }

// serveProxy returns once ctx has ended. It ends that itself if the listener or the token is of no more use.
func serveProxy(
	ctx context.Context, end context.CancelCauseFunc, cmd *cobra.Command, listener *net.TCPListener, proxy *admin.Proxy,
) {
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		accepted, err := listener.AcceptTCP()
		if err != nil {
			end(err)
			return
		}
		connections.Go(func() {
			near := stream.Socket(socket.New(accepted))
			far, err := proxy.Open()
			if err == nil {
				_ = stream.Join(ctx, near, far) // Both ends have been told.
				return
			}
			if _ = near.Close(); admin.IsRefusal(err) {
				end(err)
			} else if ctx.Err() == nil {
				note(cmd, "A connection was refused: %v.", err)
			}
		})
	}
}

// describePort says how to connect to one of a service's ports.
func describePort(service string, port status.Port) string {
	switch {
	case len(port.Addresses) == 0:
		return fmt.Sprintf("%s is reached by `driftwell proxy %s %[1]s`, or at %[2]s%s:%d",
			port.Name, service, spec.InternalSuffix, port.Port)
	case port.Expose == spec.ExposeTLS:
		return fmt.Sprintf("%s is public at %s, with TLS", port.Name, port.Addresses[0])
	}
	return fmt.Sprintf("%s is public at %s", port.Name, port.Addresses[0])
}
