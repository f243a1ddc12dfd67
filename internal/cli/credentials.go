package cli

import (
	"errors"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// The default ports.
const (
	gatewayPort     = credentials.GatewayPort
	peerPort        = credentials.PeerPort
	adminPort       = credentials.AdminPort
	catalogPort     = credentials.CatalogPort
	catalogPeerPort = credentials.CatalogPeerPort
)

const dirUsage = "the `directory` of the cluster's credentials"

// withPort gives an address its default port if it has none.
func withPort(addr, port string) string {
	if _, _, err := net.SplitHostPort(addr); err == nil || strings.Contains(addr, "://") {
		return addr
	}
	return net.JoinHostPort(strings.Trim(addr, "[]"), port)
}

const defaultCredentialsDir = credentials.DefaultDir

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
		return issueCredentials(cmd, credentials.OperatorDir(*dir), added, *signer)
	}
	cmd.AddCommand(newChangeTokenCommand())
	return cmd
}

func newChangeTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "change-token --dir DIR", Short: "Replace the admin token", Args: exactArgs()}
	dir := cmd.Flags().String("dir", "", dirUsage)
	requireFlags(cmd, "dir")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		configPath := credentials.OperatorDir(*dir).ConfigPath()
		config, err := credentials.LoadClientConfig(configPath)
		if err != nil {
			return usageError{err}
		}
		authority, err := credentials.LoadAuthority(credentials.OperatorDir(*dir).AuthorityDir())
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

func issueCredentials(cmd *cobra.Command, dir credentials.OperatorDir, added []credentials.Endpoint, sign bool) error {
	signers := 0
	if sign {
		signers = len(added)
	}
	err := dir.Issue(added, signers)
	if _, isRevoked := errors.AsType[credentials.RevokedError](err); isRevoked {
		return usageError{err}
	} else if err != nil {
		return err
	}
	for _, endpoint := range added {
		note(cmd, "Copy %s to the machine of %s.", dir.NodeDir(endpoint.Node), endpoint.Node)
	}
	note(cmd, "To use the cluster: export %s=%s", configEnv, dir.ConfigPath())
	return nil
}
