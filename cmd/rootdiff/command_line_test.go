package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestCommandLineIsQuotedForTheShell(t *testing.T) {
	command := &cobra.Command{Use: "undo"}
	command.Flags().StringArray("prefix", nil, "")
	command.Flags().String("since", "", "")
	command.Flags().Bool("force", false, "")
	require.NoError(t, command.ParseFlags([]string{"--prefix", "{a,b}/", "--prefix=it's", "--since=5m", "--force", "--", "-file name"}))
	require.Equal(t, `undo --force --prefix='{a,b}/' --prefix='it'\''s' --since=2027-01-10T14:02:00Z -- '-file name'`,
		formatCommandLine(command, map[string]string{"since": "2027-01-10T14:02:00Z"}))
}
