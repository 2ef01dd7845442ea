package main

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var plainShellWordPattern = regexp.MustCompile(`^[\w./:,@+=-]+$`)

func quoteShellWord(word string) string {
	if plainShellWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// formatCommandLine returns the shell command that repeats command, with overrides in place of the flags of those names.
func formatCommandLine(command *cobra.Command, overrides map[string]string) string {
	words := []string{command.CommandPath()}
	addFlag := func(name, value string) { words = append(words, "--"+name+"="+quoteShellWord(value)) }
	command.Flags().Visit(func(flag *pflag.Flag) {
		if _, isOverridden := overrides[flag.Name]; isOverridden {
			return
		}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			for _, value := range list.GetSlice() {
				addFlag(flag.Name, value)
			}
		} else if flag.NoOptDefVal != "" && flag.Value.String() == flag.NoOptDefVal {
			words = append(words, "--"+flag.Name)
		} else {
			addFlag(flag.Name, flag.Value.String())
		}
	})
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		addFlag(name, overrides[name])
	}
	if command.ArgsLenAtDash() >= 0 {
		words = append(words, "--")
	}
	for _, argument := range command.Flags().Args() {
		words = append(words, quoteShellWord(argument))
	}
	return strings.Join(words, " ")
}
