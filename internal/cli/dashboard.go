package cli

import (
	"context"
	"errors"
	"fmt"
	"html"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/dashboard"
)

func newDashboardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dashboard [NAME]",
		Short: "Watch demand, copies and moves in a browser",
		Long: "Serve a dashboard to this machine alone, print the link that signs a browser in, and open it.\n" +
			"It shows what your token may see and changes nothing. The link works until this command ends.",
		Example: "  driftwell dashboard quaystall\n  ssh -t -L 7000:127.0.0.1:7000 HOST driftwell dashboard --port 7000",
		Args:    cobra.MaximumNArgs(1),
	}
	port := cmd.Flags().Uint16("port", 0, "the `port` on 127.0.0.1 to listen on (default: any that is free)")
	noOpen := cmd.Flags().Bool("no-open", false, "only print the link")
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		var first admin.Selection
		if len(args) > 0 {
			first.Service = args[0]
		}
		// A wrong name, token or cluster is best explained here, with its exit code.
		if _, err := client.Overview(cmd.Context(), first); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(*port))))
		if err != nil {
			return err
		}
		pages := dashboard.New(client)
		link := pages.Link(listener.Addr().String(), first.Service)
		if err := printLine(cmd, "%s", link); err != nil {
			return errors.Join(err, listener.Close())
		}
		note(cmd, "Anyone on this machine who has that link sees what you see. Ctrl-C ends it.")
		if !*noOpen && os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") != "" {
			if tidy, err := openBrowser(link); err != nil {
				note(cmd, "No browser could be started (%v), so open the link yourself.", err)
			} else {
				defer tidy()
			}
		}
		server := &http.Server{Handler: pages, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
		defer context.AfterFunc(cmd.Context(), func() { _ = server.Close() })()
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return cmd
}

// openBrowser hands the link over in a private file, since every user of the
// machine can read a process's arguments.
func openBrowser(link string) (tidy func(), err error) {
	dir, err := os.MkdirTemp("", "driftwell-dashboard-")
	if err != nil {
		return nil, err
	}
	tidy = func() { _ = os.RemoveAll(dir) } // what it holds is worthless by then
	page := filepath.Join(dir, "open.html")
	err = os.WriteFile(page, fmt.Appendf(nil, `<!doctype html><meta http-equiv="refresh" content="0;url=%s">`, html.EscapeString(link)), 0o600)
	opener := exec.Command("xdg-open", page)
	if err == nil {
		err = opener.Start()
	}
	if err != nil {
		tidy()
		return nil, err
	}
	go func() { _ = opener.Wait() }() // it may be the browser itself, which outlives this command
	return tidy, nil
}
