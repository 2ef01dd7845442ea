package main

import (
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryCommandHasExamplesAndReference(t *testing.T) {
	reference, err := os.ReadFile("../../docs/cli.md")
	require.NoError(t, err)
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if command.Name() == "completion" {
			return // Cobra writes its help.
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
		if !command.HasSubCommands() && !command.Hidden {
			path := command.CommandPath()
			assert.Contains(t, command.Example, path, "%s has no example", path)
			assert.True(t, strings.Contains(string(reference), "`"+strings.TrimPrefix(path, "rootdiff ")), "docs/cli.md lacks %s", path)
		}
	}
	checkCommand(newRootCommand())
}
