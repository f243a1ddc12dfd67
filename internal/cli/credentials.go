package cli

import (
	"errors"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// The default ports.
const (
	gatewayPort     = "8080"
	peerPort        = "7400"
	adminPort       = "7401"
	catalogPort     = "7402"
	catalogPeerPort = "7403"
)

// What is in the operator's directory of credentials.
const (
	configFile   = "config.yaml"
	authorityDir = credentials.AuthorityDirName
	dirUsage     = "the `directory` of the cluster's credentials"
)

// withPort gives an address its default port if it has none.
func withPort(addr, port string) string {
	if _, _, err := net.SplitHostPort(addr); err == nil || strings.Contains(addr, "://") {
		return addr
	}
	return net.JoinHostPort(strings.Trim(addr, "[]"), port)
}

const defaultCredentialsDir = "/etc/driftwell"

func newCredentialsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "credentials --dir DIR NODE=HOST[:PORT]...",
		Short: "Create a cluster's credentials, or add nodes to them",
		Long: "Issue credentials for the named nodes, and first create the cluster's authority if DIR has none.\n" +
			"HOST is where this machine reaches the node's admin API. Copy DIR/nodes/NODE to that node alone.\n" +
			"DIR/config.yaml is for --config. Keep it and DIR/authority secret.",
		Example: "  driftwell credentials --dir cluster --signer london=10.0.1.5 paris=10.0.2.5 tokyo=10.0.3.5",
		Args:    cobra.MinimumNArgs(1),
	}
	dir := cmd.Flags().String("dir", "", dirUsage)
	// Off by default, since whoever takes such a node has the authority's key. Machines can then join and renew while the operator's
	// is off, so turn it on for two nodes, at the most trusted sites. No gain was measured. See journal/enrolment.md.
	signer := cmd.Flags().Bool("signer", false, "also give these nodes the authority's key, so that others can join and renew through them")
	requireFlags(cmd, "dir")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var added []credentials.Endpoint
		for _, arg := range args {
			name, host, _ := strings.Cut(arg, "=")
			if err := spec.CheckName(name); err != nil {
				return usageError{err}
			}
			if host == "" {
				return usagef("%q is not of the form NODE=HOST", arg)
			}
			added = append(added, credentials.Endpoint{Node: id.Node(name), Address: withPort(host, adminPort)})
		}
		return issueCredentials(cmd, *dir, added, *signer)
	}
	cmd.AddCommand(newChangeTokenCommand())
	return cmd
}

func newChangeTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "change-token --dir DIR", Short: "Replace the admin token", Args: exactArgs()}
	dir := cmd.Flags().String("dir", "", dirUsage)
	requireFlags(cmd, "dir")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		configPath := filepath.Join(*dir, configFile)
		config, err := credentials.LoadClientConfig(configPath)
		if err != nil {
			return usageError{err}
		}
		authority, err := credentials.LoadAuthority(filepath.Join(*dir, authorityDir))
		if err != nil {
			return usageError{err}
		}
		hashPath, err := authority.ChangeToken()
		if err != nil {
			return err
		}
		config.Token = authority.ClientConfig(nil).Token
		note(cmd, "Copy %s into each node's directory of credentials. "+
			"It then takes only the new token, without a restart.", hashPath)
		return config.Save(configPath)
	}
	return cmd
}

func issueCredentials(cmd *cobra.Command, dir string, added []credentials.Endpoint, signer bool) error {
	configPath := filepath.Join(dir, configFile)
	config, err := credentials.LoadClientConfig(configPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	authority, err := credentials.OpenAuthority(filepath.Join(dir, authorityDir))
	if err != nil {
		return err
	}
	endpoints := config.Endpoints
	for _, endpoint := range added {
		if err := checkUnrevoked(config, endpoint.Node); err != nil {
			return err
		}
		nodeDir := filepath.Join(dir, "nodes", string(endpoint.Node))
		if err := authority.Issue(endpoint.Node, nodeDir); err != nil {
			return err
		}
		if signer {
			if err := authority.MakeSigner(nodeDir); err != nil {
				return err
			}
		}
		note(cmd, "Copy %s to the machine of %s.", nodeDir, endpoint.Node)
		endpoints = slices.DeleteFunc(endpoints, func(old credentials.Endpoint) bool { return old.Node == endpoint.Node })
		endpoints = append(endpoints, endpoint)
	}
	updated := authority.ClientConfig(endpoints)
	updated.Revoked, updated.Development = config.Revoked, config.Development
	if err := updated.Save(configPath); err != nil {
		return err
	}
	note(cmd, "To use the cluster: export %s=%s", configEnv, configPath)
	return nil
}
