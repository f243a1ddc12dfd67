package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// guardRepeats keeps any flag of cmd and its subcommands from dropping a value in silence when it is given another.
// That is a mistake, except for a daemon, whose unit's flags are overridden by those that an operator adds.
func guardRepeats(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); isList {
			return
		}
		if flag.DefValue == "0s" || flag.DefValue == "[]" {
			flag.DefValue = "" // The help hides these only for values whose type it knows.
		}
		flag.Value = &guardedValue{Value: flag.Value, given: map[string]string{}, onRepeat: func(earlier string) error {
			if isDaemon(cmd) {
				note(cmd, "--%s is given twice, and the last one counts.", flag.Name)
				return nil
			}
			return fmt.Errorf("it was already given as %q, and takes only one value", earlier)
		}}
	})
	for _, sub := range cmd.Commands() {
		guardRepeats(sub)
	}
}

func isDaemon(cmd *cobra.Command) bool {
	return cmd.Parent() == cmd.Root() && (cmd.Name() == "node" || cmd.Name() == "catalog")
}

// guardedValue holds one value, or one for each key if the flag takes KEY=VALUE pairs.
type guardedValue struct {
	pflag.Value
	given    map[string]string
	onRepeat func(earlier string) error
}

func (v *guardedValue) Set(text string) error {
	items, hasKeys := []string{text}, v.Type() == "stringToString"
	if hasKeys {
		items = strings.Split(text, ",")
	}
	for _, item := range items {
		key := ""
		if hasKeys {
			key, _, _ = strings.Cut(item, "=")
		}
		if earlier, repeated := v.given[key]; repeated && earlier != item {
			if err := v.onRepeat(earlier); err != nil {
				return err
			}
		}
		v.given[key] = item
	}
	return v.Value.Set(text)
}
