package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const maxTokenBytes = 1 << 20

const revocationWarning = "This cannot be undone: no machine will ever be %s again."

// issuer is a cluster's configuration together with its authority.
type issuer struct {
	path      string
	config    credentials.ClientConfig
	authority *credentials.Authority
}

// asIssuer makes a command's body out of one that signs something about a node.
func asIssuer(cmd *cobra.Command, run func(*cobra.Command, issuer, id.Node) error) {
	dir := cmd.Flags().String("authority", "", "the `directory` of the cluster's authority (default: the one beside --config, or named in it)")
	cmd.Args = exactArgs("NODE")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := spec.CheckName(args[0]); err != nil {
			return usageError{err}
		}
		var o issuer
		o.path, o.config, err = loadConfig(cmd)
		if err != nil {
			return err
		}
		o.authority, err = credentials.LoadAuthority(cmp.Or(*dir, o.config.AuthorityDir(o.path)))
		if err != nil {
			return usagef("this needs the directory that `driftwell credentials` made as DIR/authority; pass --authority (%v)", err)
		}
		if o.authority.ClientConfig(nil).CA != o.config.CA {
			return usagef("that authority is not the one of the cluster in %s", o.path)
		}
		return run(cmd, o, id.Node(args[0]))
	}
}

func newInviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite NODE --site SITE",
		Short: "Print the line with which a machine joins the cluster",
		Long: "Print the line with which one machine joins the cluster under that name.\n" +
			"Its token is a secret until it is used or expires.",
		Example: "  driftwell node invite oslo-1 --site oslo",
	}
	site := cmd.Flags().String("site", "", "the `name` of the machine's site")
	ttl := cmd.Flags().Duration("ttl", time.Hour, "for how long the token can be used")
	via := cmd.Flags().StringSlice("via", nil, "`addresses` at which the machine reaches some nodes' admin API (default: those in --config)")
	asJSON := addJSONFlag(cmd)
	requireFlags(cmd, "site")
	asIssuer(cmd, func(cmd *cobra.Command, o issuer, node id.Node) error {
		client, err := connect(cmd)
		if err != nil {
			return err
		}
		defer client.Close()
		expires := time.Now().Add(*ttl).Truncate(time.Second)
		invitation := admin.Invitation{Node: node, Site: id.Site(*site), Expires: expires}
		for _, address := range *via {
			invitation.Via = append(invitation.Via, withPort(address, adminPort))
		}
		token, err := client.Invite(cmd.Context(), o.authority, invitation)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, map[string]any{"node": node, "site": *site, "expires": expires, "token": token.String()})
		}
		note(cmd, "Run this on the machine, as root, within %v:", *ttl)
		return printLine(cmd, "driftwell join %s", token)
	})
	return cmd
}

func newJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join TOKEN",
		Short: "Join this machine to a cluster",
		Long: "Make this machine's key, have the cluster certify it, and save all that `driftwell node` needs.\n" +
			"TOKEN is from `driftwell node invite`. If it is -, it is read from stdin.",
		Args: exactArgs("TOKEN"),
	}
	dir := cmd.Flags().String("credentials", defaultCredentialsDir, "the `directory` to keep the credentials in")
	advertise := cmd.Flags().String("advertise", "", "the `address` at which other nodes reach this one (default: the one from which it reaches them)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		text := args[0]
		if text == "-" {
			typed, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), maxTokenBytes))
			if err != nil {
				return err
			}
			text = string(typed)
		}
		token, err := enrol.ParseToken(text)
		if err != nil {
			return usageError{err}
		}
		if held, err := credentials.LoadNode(*dir); err == nil && !token.IsFor(held.Credentials) {
			return usagef("%s holds the credentials of %s already; to join anew, remove it and the node's --dir", *dir, held.Identity())
		}
		settings, err := enrol.Join(cmd.Context(), token, *dir, credentials.Settings{Advertise: *advertise})
		if err != nil {
			return err
		}
		note(cmd, "This machine is now %s, at the site %s, and other nodes will look for it at %s.", token.Node, settings.Site, settings.Advertise)
		note(cmd, "Start it with `systemctl enable --now driftwell-node`, or with `driftwell node`.")
		return nil
	}
	return cmd
}

func newRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NODE",
		Short: "Drain a node, and then put it out of the cluster for good",
		Long:  "Drain a node, and then revoke it. No service loses redundancy on the way. The name cannot be used again.",
	}
	confirmed := addFinalityFlag(cmd, revocationWarning)
	asIssuer(cmd, func(cmd *cobra.Command, o issuer, node id.Node) error {
		client := admin.NewClient(o.config)
		defer client.Close()
		members, err := client.CatalogMembers(cmd.Context())
		if err != nil {
			return err
		}
		if slices.Contains(members, string(node)) {
			return fmt.Errorf("%s is also a member of the catalog, which would lose it: first replace it there, with `catalog --enter-through`", node)
		}
		if err := confirmed(string(node)); err != nil {
			return err
		}
		drained, err := drain(cmd, client, node)
		switch {
		case err != nil:
			return err
		case drained.Unread != "":
			return unreadQueueError(node, drained)
		case drained.SetAside != "":
			return fmt.Errorf("%s has no members left, but has set aside data of %s, which `driftwell status` or `driftwell events` describes, and nothing can be recovered from a node that has been removed; "+
				"if that data is not needed, go on with `driftwell node revoke %[1]s`", node, drained.SetAside)
		case drained.Images != "":
			return fmt.Errorf("%s has no members left, but no other node is known to have the images of some releases of %s; "+
				"finish any upgrade, or make room and try again in an hour, or go on with `driftwell node revoke %[1]s` if you will not roll back", node, drained.Images)
		case drained.Unerased != "":
			return fmt.Errorf("%s has no members left, but may not have erased its data of %s; "+
				"leave it running and try again, or go on with `driftwell node revoke %[1]s` and erase its disk yourself", node, drained.Unerased)
		case drained.Unasked != "":
			note(cmd, "%s cannot say whether it holds queued writes of %s. Any that it has now depend on their other holders.", node, drained.Unasked)
		}
		return o.revoke(cmd, node)
	})
	return cmd
}

func newRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NODE",
		Short: "Cut a machine off at once and for good",
		Long: "Close a machine's connections to all nodes and to the catalog, and refuse its name from now on.\n" +
			"To its services that is a crash, which they repair. It works with the catalog down.",
	}
	confirmed := addFinalityFlag(cmd, revocationWarning)
	asIssuer(cmd, func(cmd *cobra.Command, o issuer, node id.Node) error {
		if err := confirmed(string(node)); err != nil {
			return err
		}
		return o.revoke(cmd, node)
	})
	return cmd
}

func (o issuer) revoke(cmd *cobra.Command, node id.Node) error {
	revocation, err := o.authority.Issuer.Revoke(string(node))
	if err != nil {
		return err
	}
	// The node must not be shown the admin token again, not even for this.
	config := o.config.Without(node)
	if len(config.Endpoints) == 0 {
		return usagef("%s is the only endpoint in %s: add another node's first", node, o.path)
	}
	if len(config.Endpoints) == 1 { // There is no second node to ask, and this is the machine that revokes.
		config.KnowsRevocations = true
	}
	client := admin.NewClient(config)
	defer client.Close()
	reach, err := client.Revoke(cmd.Context(), revocation)
	if err != nil {
		return err
	}
	note(cmd, "%s is revoked.", node)
	if len(reach.Untold) > 0 {
		note(cmd, "These nodes could not be told, and will hear it from the first peer that they meet: %v", reach.Untold)
	}
	if !reach.Catalog {
		note(cmd, "The catalog could not be told, and will hear it from the first node that reaches it.")
	}
	err = errors.Join(o.authority.NoteRevoked(node), credentials.RecordRevoked(o.path, []id.Node{node}))
	if err != nil {
		return errors.Join(fmt.Errorf("list %s under `revoked` in %s and its copies", node, o.path), err)
	}
	return nil
}
