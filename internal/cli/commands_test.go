package cli

import (
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/driftwell/driftwell/internal/testkit"
)

// eachCommand visits every command that the help shows, with the words that call it.
func eachCommand(parent *cobra.Command, visit func(cmd *cobra.Command, words []string)) {
	for _, cmd := range parent.Commands() {
		if cmd.IsAvailableCommand() {
			visit(cmd, strings.Fields(cmd.CommandPath())[1:])
			eachCommand(cmd, visit)
		}
	}
}

func TestEveryCommandIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../docs/reference/cli.md")
	testkit.Check(t, err)
	eachCommand(newRootCommand(), func(_ *cobra.Command, words []string) {
		if name := strings.Join(words, " "); !regexp.MustCompile("`" + name + "[ `]").Match(page) {
			t.Errorf("docs/reference/cli.md lacks %s", name)
		}
	})
}

func TestAMisspeltSubcommandIsAMistake(t *testing.T) {
	eachCommand(newRootCommand(), func(cmd *cobra.Command, words []string) {
		if !cmd.HasSubCommands() {
			return
		}
		root := newRootCommand()
		root.SetArgs(append(words, "misspelt"))
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		if err := root.ExecuteContext(t.Context()); err == nil {
			t.Errorf("%s succeeded with a subcommand that it does not have", cmd.CommandPath())
		}
	})
}
