package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/tools/pgsink"
)

const maxSinkConnectionCount = 256

func init() { addCommand(newSinkCommand) }

func newSinkCommand(global *globalFlags) *cobra.Command {
	return addSubcommands(&cobra.Command{Use: "sink", Short: "Keep a copy of the store in another system"}, newPostgresSinkCommand(global))
}

func newPostgresSinkCommand(global *globalFlags) *cobra.Command {
	var config pgsink.Config
	var prefixes []string
	command := &cobra.Command{
		Use: "postgres --dsn DSN --table NAME", Short: "Keep a PostgreSQL table equal to the store",
		Long: "Keep a PostgreSQL table with the columns key and value equal to the store, until interrupted.\n\n" +
			"A missing table is created with text columns. To use bytea, or json or jsonb for the value, create it yourself.\n" +
			"Records that it cannot hold are reported, and kept in the table NAME_rootdiff_rejections.\n" +
			"Several processes share the shards, and take over from one that dies.",
		Example: "  PGPASSWORD=... rootdiff sink postgres --dsn postgres://sink@db/freight --table parcels --prefix parcels/",
		Args:    cobra.NoArgs,
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, _ []string) (err error) {
			if config.DSN == "" || config.Table == "" {
				return newUsageError("--dsn and --table are required")
			}
			if config.ConnectionCount < 1 || config.ConnectionCount > maxSinkConnectionCount {
				return newUsageError("--connections is %d, expected 1 to %d", config.ConnectionCount, maxSinkConnectionCount)
			}
			if config.Prefixes, err = command.parseArguments(prefixes...); err != nil {
				return err
			}
			config.OnStart = func(group string) { fmt.Fprintf(command.ErrOrStderr(), "rootdiff: joining group %q\n", group) }
			config.OnHeartbeat = command.newStalenessReporter()
			config.OnError = func(err error) { fmt.Fprintf(command.ErrOrStderr(), "rootdiff: %v\n", err) }
			config.OnRejection = func(tableName string, rejections []pgsink.Rejection) {
				fmt.Fprintf(command.ErrOrStderr(), "rootdiff: rejected %d records, which are in %s; the first has key %.200q: %s\n",
					len(rejections), tableName, rejections[0].Key, rejections[0].Reason)
			}
			return ignoreInterrupt(ctx, pgsink.Run(ctx, command.client, config))
		}),
	}
	flags := command.Flags()
	flags.StringVar(&config.DSN, "dsn", "", "URL or keyword string of the database; the PG environment variables apply too")
	flags.StringVar(&config.Table, "table", "", "SQL name of the table, optionally with its schema")
	flags.StringArrayVar(&prefixes, "prefix", nil, "only keys with this prefix; may be repeated")
	flags.StringVar(&config.Group, "group", "", "consumer group, which no other table may use (default: derived from the table, and the address and start time of its server)")
	flags.IntVar(&config.ConnectionCount, "connections", pgsink.DefaultConnectionCount, "number of concurrent transactions")
	flags.BoolVar(&config.Force, "force", false, "compare every row with the store, and replace or delete those that differ, whoever wrote them")
	addHexFlag(command)
	return command
}
