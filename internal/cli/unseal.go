package cli

import (
	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/admin"
)

const unsealWarning = "A service that only the missing nodes know will get 404, and another may be given its name " +
	"or its hosts, until one of them returns. To go on, name the %s."

func newUnsealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unseal",
		Short: "Open a rebuilt or restored catalog without the nodes that it waits for",
		Long: "A catalog that was rebuilt or restored is sealed until every node has told it what it knows.\n" +
			"This command is your word that the missing nodes know nothing more. If one returns and does,\n" +
			"it seals the catalog again. Prefer to start those nodes, or to revoke them.",
		Args: exactArgs(),
	}
	confirmed := addFinalityFlag(cmd, unsealWarning)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if err := confirmed("catalog"); err != nil {
			return err
		}
		lifted, err := client.UnsealCatalog(cmd.Context())
		switch {
		case err != nil:
			return err
		case !lifted.Sealed:
			note(cmd, "The catalog was not sealed.")
		case len(lifted.Awaited) > 0:
			note(cmd, "The catalog is open, without having heard from %v.", lifted.Awaited)
		default:
			note(cmd, "The catalog is open.")
		}
		return nil
	})
	return cmd
}
