package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

func addJSONFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("json", false, "print JSON")
}

// printResult shows a command's result, or with --json prints it as JSON.
func printResult[T any](cmd *cobra.Command, result T, show func(*cobra.Command, T) error) error {
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON {
		return printJSON(cmd, result)
	}
	return show(cmd, result)
}

func printJSON(cmd *cobra.Command, value any) error {
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printTable aligns rows, under a header unless that is nil.
func printTable(cmd *cobra.Command, header []string, rows [][]string) error {
	if header != nil {
		rows = append([][]string{header}, rows...)
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	for _, row := range rows {
		if _, err := fmt.Fprintln(table, printable(strings.Join(row, "\t"))); err != nil {
			return err
		}
	}
	return table.Flush()
}

// printLine prints one line of data.
func printLine(cmd *cobra.Command, format string, args ...any) error {
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	return err
}

// note tells the operator something that is not data.
func note(cmd *cobra.Command, format string, args ...any) {
	cmd.PrintErrln(printableLines(fmt.Sprintf(format, args...)))
}

// printable keeps what a tenant's app wrote from steering the operator's terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\t' {
			return ' '
		}
		return r
	}, text)
}

// printableLines is printable for a text of several lines.
func printableLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = printable(line)
	}
	return strings.Join(lines, "\n")
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// confirm asks for a service's name to be typed. The caller has made sure that
// there is a terminal.
func confirm(cmd *cobra.Command, name string) error {
	cmd.PrintErrf("Type %q to go on: ", name)
	typed := make(chan string, 1)
	go func() { // a read of the terminal cannot be interrupted, and ends with the process
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		typed <- strings.TrimSpace(line)
	}()
	select {
	case <-cmd.Context().Done():
		return cmd.Context().Err()
	case line := <-typed:
		if line != name {
			return fmt.Errorf("that is not %q, so nothing was changed", name)
		}
		return nil
	}
}

// addFinalityFlag adds --yes to a command that cannot be undone. Without that flag, and on a terminal,
// confirmed shows the warning and asks for the name to be typed.
func addFinalityFlag(cmd *cobra.Command, warning string) (confirmed func(name string) error) {
	yes := cmd.Flags().BoolP("yes", "y", false, "do not ask, even on a terminal")
	return func(name string) error {
		if *yes || !isTerminal(cmd.InOrStdin()) {
			return nil
		}
		note(cmd, warning, name)
		return confirm(cmd, name)
	}
}

// withResult gives cmd a body that gets one value from the cluster, for [printResult].
func withResult[T any](cmd *cobra.Command, show func(*cobra.Command, T) error, get func(context.Context, *admin.Client, []string) (T, error)) *cobra.Command {
	addJSONFlag(cmd)
	cmd.RunE = withCluster(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		result, err := get(cmd.Context(), client, args)
		if err != nil {
			return err
		}
		return printResult(cmd, result, show)
	})
	return cmd
}

// tableOf returns a function that prints a list, with one row for each item.
func tableOf[T any](header []string, row func(T) []string) func(*cobra.Command, []T) error {
	return func(cmd *cobra.Command, items []T) error {
		var rows [][]string
		for _, item := range items {
			rows = append(rows, row(item))
		}
		return printTable(cmd, header, rows)
	}
}
