package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func executeCommand(arguments ...string) error {
	root := newRootCommand()
	root.SetArgs(arguments)
	return root.Execute()
}

func TestURLInPlaceOfAPathIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, commandLine := range []string{
		"export URL", "import URL", "import --undo-file=URL",
		"undo URL", "undo before.json --until=URL", "del --prefix=a --undo-file=URL", "verify a.jsonl URL", "verify --roots=URL",
		"serve --data-dir=URL", "serve --marker-dir=URL", "dev --data-dir=URL", "cert create-ca --dir=URL", "cert revoke URL",
		"get a --cacert=URL", "get a --cert=URL", "get a --key=URL", "get a --token-file=URL",
	} {
		for _, url := range []string{"s3://user:secret@backups/monday", "file:///backups", "file:/backups", "HTTPS://example.com/a", "s3:https://example.com/a"} {
			err := executeCommand(strings.Fields(strings.Replace(commandLine, "URL", url, 1))...)
			require.ErrorContains(t, err, "is a URL with the unsupported scheme", commandLine)
			require.NotContains(t, err.Error(), "secret")
			require.Equal(t, 2, getExitCode(err))
		}
	}
	t.Setenv("ROOTDIFF_DIR", "gs://certificates")
	require.ErrorContains(t, executeCommand("cert", "create-ca"), `--dir is a URL with the unsupported scheme "gs"`)
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestMalformedBackupURLIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, verb := range []string{"create", "verify", "restore"} {
		for _, url := range []string{
			"s3://user:secret@backups/monday", "s3://backups/monday?key=secret", "s3:///monday", "s3://127.0.0.1:9000/backups", "file://backups/monday",
			"HTTPS://secret@127.0.0.1/a", "s3:https://127.0.0.1/a", "",
		} {
			err := executeCommand("backup", verb, url)
			require.ErrorContains(t, err, "the backup's location", url)
			require.NotContains(t, err.Error(), "secret")
			require.Equal(t, 2, getExitCode(err))
		}
	}
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestPathWithAColonIsAccepted(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, path := range []string{"./s3://local", "2027-01-10T01:00:00", "monday:full"} {
		require.NoError(t, executeCommand("cert", "create-ca", "--dir", path))
		require.DirExists(t, path)
	}
}

func TestEveryPathFlagIsValidated(t *testing.T) {
	pathDescription := regexp.MustCompile(`\b(file|directory|executable|path)\b`)
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() == "string" && flag.Name != "encoding" && pathDescription.MatchString(flag.Usage) {
				assert.Regexp(t, pathFlagPattern, flag.Name, "%s --%s seems to take a path", command.CommandPath(), flag.Name)
			}
		})
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}
