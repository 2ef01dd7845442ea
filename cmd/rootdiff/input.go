package main

import (
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

// choiceFlag is a flag with a fixed set of values.
type choiceFlag[Value ~string] struct {
	value   *Value
	choices []string
}

func (f choiceFlag[Value]) String() string { return string(*f.value) }
func (f choiceFlag[Value]) Type() string   { return "string" }

func (f choiceFlag[Value]) Set(text string) error {
	if !slices.Contains(f.choices, text) {
		return fmt.Errorf("expected one of %q", f.choices)
	}
	*f.value = Value(text)
	return nil
}

func addChoiceFlag[Value ~string](command *cobra.Command, value *Value, name, usage string, choices ...string) {
	command.Flags().Var(choiceFlag[Value]{value, choices}, name, usage)
	_ = command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp))
}

func addInputFlags(command *cobra.Command, options *recordfile.Options) {
	options.Spaces, options.Quotes = recordfile.SpacesAuto, recordfile.QuotesAuto
	reported := map[string]bool{} // An import reads its file twice.
	options.OnNotice = func(message string) {
		if !reported[message] {
			reported[message] = true
			fmt.Fprintln(command.ErrOrStderr(), "rootdiff:", message)
		}
	}
	command.Flags().StringVar(&options.Encoding, "encoding", "utf-8", "encoding of a file without a byte-order mark, such as windows-1252")
	command.Flags().StringVar(&options.KeyTemplate, "key-template", "", "store each row as a JSON object under this key, such as 'parcels/${tracking_number}'")
	command.Flags().UintVar(&options.HeaderLine, "header-line", 0, "line of the CSV header (default: the first that has the required columns)")
	addChoiceFlag(command, &options.Format, "format", "jsonl or csv (default: by the first character)", "jsonl", "csv")
	addChoiceFlag(command, &options.Spaces, "spaces",
		"spaces around an unquoted CSV field: keep, trim, or auto (trim if the header has them, else refuse)", "auto", "keep", "trim")
	addChoiceFlag(command, &options.Quotes, "quotes",
		"quotes around a CSV field: csv (they enclose it), none (they are text), or auto (csv, but refuse if they may enclose rows)", "auto", "csv", "none")
}

// chooseArgument returns the optional argument, or else the flag that is its other spelling.
func chooseArgument(command *cobra.Command, arguments []string, flagName string) (string, error) {
	flag := command.Flags().Lookup(flagName)
	if len(arguments) == 0 {
		return flag.Value.String(), nil
	}
	if flag.Changed && flag.Value.String() != arguments[0] {
		return "", newUsageError("the argument is %q and --%s is %q, expected only one of them", arguments[0], flagName, flag.Value)
	}
	return arguments[0], nil
}

// openInput opens path, or standard input for "-".
func openInput(path string) (*os.File, error) {
	if path == "-" {
		if isTerminal(os.Stdin) {
			return nil, newUsageError("expected a FILE argument, or a pipe on standard input")
		}
		return os.Stdin, nil
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil, newUsageError("%s is a directory, expected a file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, newUsageError("%v", err)
	}
	return file, nil
}
