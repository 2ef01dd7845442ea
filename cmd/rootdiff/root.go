package main

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
)

// globalFlags holds the flags that every command takes.
type globalFlags struct {
	endpoints []string
	// clusterID is zero until --cluster-id or the first Admin call sets it.
	clusterID client.ClusterID
	timeout   time.Duration
	output    string
	tlsFiles  certificate.Files
	tokenPath string
	zone      string
}

// ownClusterAnnotation marks a command that loads a temporary cluster unless --endpoints is on its command
// line. An exported ROOTDIFF_ENDPOINTS would otherwise point that load at a production cluster.
const ownClusterAnnotation = "own-cluster"

// explicitPrefixAnnotation marks a command whose --prefix selects keys to delete. A ROOTDIFF_PREFIX that was
// exported for reading must not do that.
const explicitPrefixAnnotation = "explicit-prefix"

var commandConstructors []func(*globalFlags) *cobra.Command

// addCommand registers a top-level command.
func addCommand(constructor func(*globalFlags) *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

func newRootCommand() *cobra.Command {
	global := &globalFlags{}
	root := &cobra.Command{
		Use:   "rootdiff",
		Short: "A sharded, replicated key-value store whose consumers catch up by diffing roots",
		Long: "A sharded, replicated key-value store whose consumers catch up by diffing roots.\n\n" +
			"Every flag can also be set in the environment: --data-dir as ROOTDIFF_DATA_DIR.",
		Example:       "  rootdiff demo\n  rootdiff dev --data-dir ./data\n  rootdiff put parcels/FW1 received",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, arguments []string) error {
			if command.Annotations[ownClusterAnnotation] != "" {
				_ = os.Unsetenv("ROOTDIFF_ENDPOINTS")
				_ = os.Unsetenv("ROOTDIFF_CLUSTER_ID")
			}
			if command.Annotations[explicitPrefixAnnotation] != "" {
				_ = os.Unsetenv("ROOTDIFF_PREFIX")
			}
			if err := applyEnvironment(command.Flags()); err != nil {
				return err
			}
			if global.output != "text" && global.output != "json" {
				return newUsageError("--output is %q, expected text or json", global.output)
			}
			if err := command.ValidateFlagGroups(); err != nil {
				return newUsageError("%v", err)
			}
			if global.timeout <= 0 {
				return newUsageError("--timeout is %s, expected above 0", global.timeout)
			}
			return validatePaths(command, arguments)
		},
	}
	root.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && unknown.GetSpecifiedShortnames() != "" {
			return newUsageError(`%v; write "--" before a key or value that starts with "-"`, err)
		}
		return newUsageError("%v", err)
	})
	flags := root.PersistentFlags()
	flags.StringSliceVar(&global.endpoints, "endpoints", []string{"127.0.0.1:7400"}, "gRPC addresses of nodes")
	flags.Func("cluster-id", "the `ID` of the only cluster to use or join (default: the one at more than half of --endpoints or --join)", func(text string) (err error) {
		global.clusterID, err = client.ParseClusterID(text)
		return err
	})
	flags.DurationVar(&global.timeout, "timeout", 5*time.Second, "timeout of one request")
	flags.StringVar(&global.zone, "zone", "", "failure zone of this node or client; replicas are spread over zones, and a client reads changes from its own")
	global.addOutputFlag(flags)
	flags.StringVar(&global.tlsFiles.Authority, "cacert", "", "CA certificate file; enables TLS")
	flags.StringVar(&global.tlsFiles.Certificate, "cert", "", "certificate file of this node or administrator")
	flags.StringVar(&global.tlsFiles.Key, "key", "", "private key file for --cert")
	flags.StringVar(&global.tokenPath, "token-file", "", "file that holds a token (or set ROOTDIFF_TOKEN)")
	_ = root.RegisterFlagCompletionFunc("output", cobra.FixedCompletions([]string{"text", "json"}, cobra.ShellCompDirectiveNoFileComp))
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor(global))
	}
	root.InitDefaultCompletionCmd()
	classifyArgumentErrors(root)
	return root
}

// addSubcommands returns group. classifyArgumentErrors makes it print its help.
func addSubcommands(group *cobra.Command, subcommands ...*cobra.Command) *cobra.Command {
	group.AddCommand(subcommands...)
	return group
}

// classifyArgumentErrors makes an unknown command or a wrong number of arguments a usage error.
func classifyArgumentErrors(command *cobra.Command) {
	if !command.Runnable() {
		command.Args, command.RunE = cobra.NoArgs, func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	if check := command.Args; check != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := check(command, arguments); err != nil {
				return newUsageError("%v; see \"%s --help\"", err, command.CommandPath())
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		classifyArgumentErrors(subcommand)
	}
}

// applyEnvironment sets each flag that the command line left unset from its ROOTDIFF_ variable.
func applyEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "ROOTDIFF_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value, found := os.LookupEnv(name); found && !flag.Changed && err == nil {
			if setErr := flags.Set(flag.Name, value); setErr != nil {
				err = newUsageError("%s: %v", name, setErr)
			}
		}
	})
	return err
}

func newUsageError(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}

func (g *globalFlags) addOutputFlag(flags *pflag.FlagSet) {
	flags.StringVarP(&g.output, "output", "o", "text", "output format: text or json")
}

func (g *globalFlags) isJSON() bool { return g.output == "json" }

// writeJSON writes value as one line.
func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
