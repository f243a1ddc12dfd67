//go:build linux

package cli

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/doctor"
)

func newDoctorCommand() *cobra.Command {
	var config doctor.Config
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check that this machine can run a node",
		Long:  "Check this machine's kernel, disk, ports and credentials, and its way to the catalog.\nIt changes nothing, and exits 1 if a node would not run.",
		Args:  exactArgs(),
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", defaultNodeDir, "the node's `directory`")
	flags.StringVar(&config.CredentialsDir, "credentials", defaultCredentialsDir, credentialsUsage)
	flags.StringSliceVar(&config.Listen, "listen", []string{":" + gatewayPort, ":" + peerPort, ":" + adminPort}, "the `addresses` on which the node is to listen")
	flags.StringSliceVar(&config.Catalog, "catalog", nil, "the catalog's `addresses` (default: those that `driftwell join` saved)")
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		joined, err := credentials.LoadSettings(config.CredentialsDir)
		if err != nil {
			note(cmd, "%v", err)
		}
		if len(config.Catalog) == 0 {
			config.Catalog = joined.Catalog
		}
		for i, address := range config.Catalog {
			config.Catalog[i] = withPort(address, catalogPort)
		}
		config.Dir, err = filepath.Abs(config.Dir)
		if err != nil {
			return err
		}
		findings := doctor.Examine(cmd.Context(), config)
		if err := printResult(cmd, findings, printFindings); err != nil {
			return err
		}
		if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Failure }) {
			return errors.New("this machine is not fit to run a node")
		}
		return nil
	}
	return cmd
}

func printFindings(cmd *cobra.Command, findings []doctor.Finding) error {
	var rows [][]string
	for _, f := range findings {
		if rows = append(rows, []string{string(f.Verdict), f.Check, f.Detail}); f.Remedy != "" {
			rows = append(rows, []string{"", "", "-> " + f.Remedy})
		}
	}
	return printTable(cmd, nil, rows)
}
