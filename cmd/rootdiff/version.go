package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// version is set by the release build.
var version string

func init() { addCommand(newVersionCommand) }

func getRelease() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

func newVersionCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  rootdiff version -o json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if global.isJSON() {
				return writeJSON(command.OutOrStdout(), map[string]string{"version": getRelease()})
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "rootdiff", getRelease())
			return err
		},
	}
}
