package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/tools/backup"
)

func init() { addCommand(newBackupCommand) }

const backupURLHelp = "URL is a path, file:///PATH or s3://BUCKET/PREFIX. S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."

// backupSummary is the output of every backup command.
type backupSummary struct {
	ClusterID   string `json:"cluster_id"`
	CreatedAt   string `json:"created_at"`
	At          string `json:"at,omitempty"`
	ShardCount  uint32 `json:"shard_count"`
	RecordCount int64  `json:"record_count"`
	// FileBytes excludes the files of the parents.
	FileBytes     int64    `json:"file_bytes"`
	IsPartial     bool     `json:"is_partial"`
	MissingShards []uint32 `json:"missing_shards,omitempty"`
	// Parent is the URL of the previous backup of the chain, as in the manifest.
	Parent      string `json:"parent,omitempty"`
	ChangeCount int64  `json:"change_count,omitempty"`
	// ExpiryRuleCount is that of the cluster that was backed up.
	ExpiryRuleCount uint32 `json:"expiry_rule_count,omitempty"`
	// The rest describes a restore. Check is published_roots or recomputed_roots.
	RestoredClusterID  string `json:"restored_cluster_id,omitempty"`
	RestoredShardCount uint32 `json:"restored_shard_count,omitempty"`
	Check              string `json:"check,omitempty"`
}

func summarizeBackup(manifest *backup.Manifest) backupSummary {
	summary := backupSummary{
		ClusterID: manifest.ClusterID, CreatedAt: manifest.CreatedAt.Format(time.RFC3339), ShardCount: manifest.ShardCount,
		IsPartial: manifest.IsPartial, MissingShards: manifest.ListMissingShards(), ExpiryRuleCount: manifest.ExpiryRuleCount,
	}
	summary.RecordCount, summary.FileBytes = manifest.SumShards()
	if !manifest.At.IsZero() {
		summary.At = manifest.At.Format(time.RFC3339)
	}
	if manifest.Parent != nil {
		summary.Parent = manifest.Parent.URL
	}
	for _, shard := range manifest.Shards {
		summary.ChangeCount += shard.ChangeCount
	}
	return summary
}

func (s backupSummary) print(output io.Writer, global *globalFlags, verb, conclusion string) error {
	if global.isJSON() {
		return writeJSON(output, s)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s %d records in %d shards (%d bytes) of cluster %s as of %s\n",
		verb, s.RecordCount, int(s.ShardCount)-len(s.MissingShards), s.FileBytes, s.ClusterID, cmp.Or(s.At, s.CreatedAt))
	if s.Parent != "" {
		fmt.Fprintf(&text, "incremental: it has %d changes, and needs its parent %s\n", s.ChangeCount, s.Parent)
	}
	if s.IsPartial {
		fmt.Fprintf(&text, "PARTIAL: it lacks %d of the %d shards: %.200s\n", len(s.MissingShards), s.ShardCount, fmt.Sprint(s.MissingShards))
	}
	if s.ExpiryRuleCount > 0 {
		fmt.Fprintf(&text, "it lacks the cluster's %d expiry rules; add them again after a restore\n", s.ExpiryRuleCount)
	}
	_, err := fmt.Fprintf(output, "%s%s\n", &text, conclusion)
	return err
}

func newBackupCommand(global *globalFlags) *cobra.Command {
	s3Config := backup.ReadS3Environment()
	var endpoint, region string
	getS3Config := func() backup.S3Config {
		s3Config.Endpoint, s3Config.Region = cmp.Or(endpoint, s3Config.Endpoint), cmp.Or(region, s3Config.Region)
		return s3Config
	}
	group := &cobra.Command{Use: "backup", Short: "Create, verify and restore backups"}
	group.AddCommand(newBackupCreateCommand(global, getS3Config), newBackupVerifyCommand(global, getS3Config), newBackupRestoreCommand(global, getS3Config))
	for _, command := range group.Commands() {
		command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error { return backup.ValidateURL(arguments[0]) })
		command.ValidArgsFunction = cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
		command.Long += "\n\n" + backupURLHelp
		command.Flags().StringVar(&endpoint, "s3-endpoint", "", "URL of the S3 server (default: AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL, or AWS)")
		command.Flags().StringVar(&region, "s3-region", "", "region of the bucket (default: AWS_REGION, or ask the server)")
	}
	return group
}

func newBackupCreateCommand(global *globalFlags, getS3Config func() backup.S3Config) *cobra.Command {
	var options backup.CreateOptions
	var shardTexts, excludedShardTexts []string
	var atText string
	command := &cobra.Command{
		Use: "create URL", Short: "Back up all records, or the changes since another backup, while the cluster runs",
		Long: "Back up all records, or the changes since another backup, while the cluster runs.\n\n" +
			"The backup holds every write acknowledged before the start. Each shard is consistent, but shards are\n" +
			"captured at different instants. History, tokens and settings are not included.",
		Example: "  rootdiff backup create \"backups/$(date +%F)\"\n" +
			"  rootdiff backup create s3://backups/tuesday --since s3://backups/monday --name nightly\n" +
			"  rootdiff backup create rescued --exclude-shards 17,203",
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) (err error) {
			for _, name := range []string{"since", "shards"} {
				// An empty value, as from an unset shell variable, must not select the default.
				if flag := command.Flags().Lookup(name); flag.Changed && strings.Trim(flag.Value.String(), "[]") == "" {
					return newUsageError("--%s is empty", name)
				}
			}
			if options.Shards, err = parseShards(shardTexts...); err != nil {
				return err
			}
			if options.ExcludedShards, err = parseShards(excludedShardTexts...); err != nil {
				return err
			}
			if err := command.useBulkTimeout(ctx); err != nil {
				return err
			}
			if atText != "now" {
				if options.At, err = command.parseTime(ctx, atText); err != nil {
					return err
				}
			}
			progress := newProgressBar(command.ErrOrStderr())
			defer progress.clear()
			options.S3, options.OnProgress = getS3Config(), progress.addRecords
			options.OnNotice = func(message string) {
				progress.clear()
				fmt.Fprintln(command.ErrOrStderr(), message)
			}
			manifest, err := backup.Create(ctx, command.client, arguments[0], options)
			if err != nil {
				return err
			}
			conclusion := "the records match every published root"
			if manifest.Parent != nil {
				conclusion = `only "rootdiff backup verify" recomputes the roots of an incremental backup`
			}
			return summarizeBackup(manifest).print(command.stdout, global, "backed up", conclusion)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&options.Since, "since", "", "URL of the previous backup; write only the changes since then")
	flags.StringVar(&options.Name, "name", "", "report the chain as this consumer, so that a hold can keep its roots past the retention")
	flags.StringSliceVar(&shardTexts, "shards", nil, "back up only these shards, which makes the backup partial")
	flags.StringSliceVar(&excludedShardTexts, "exclude-shards", nil, "leave these shards out, which makes the backup partial")
	addTimeFlag(command, &atText, "at", "back up the state at this second")
	return command
}

func addAllowPartialFlag(command *cobra.Command, options *backup.ReadOptions) {
	command.Flags().BoolVar(&options.AllowsPartial, "allow-partial", false, "accept a backup that lacks some shards")
}

func newBackupVerifyCommand(global *globalFlags, getS3Config func() backup.S3Config) *cobra.Command {
	var options backup.ReadOptions
	command := &cobra.Command{
		Use: "verify URL", Short: "Check a backup's checksums and recompute its roots, without a cluster",
		Long:    "Check a backup's checksums and recompute its roots, through its whole chain and without a cluster.",
		Example: "  rootdiff backup verify backups/monday",
		RunE: func(command *cobra.Command, arguments []string) error {
			progress := newProgressBar(command.ErrOrStderr())
			options.S3, options.OnProgress = getS3Config(), progress.addRecords
			manifest, err := backup.Verify(command.Context(), arguments[0], options)
			progress.clear()
			if err != nil {
				return err
			}
			return summarizeBackup(manifest).print(command.OutOrStdout(), global, "verified", "every checksum and root matches the manifest")
		},
	}
	addAllowPartialFlag(command, &options)
	return command
}

func newBackupRestoreCommand(global *globalFlags, getS3Config func() backup.S3Config) *cobra.Command {
	var options backup.ReadOptions
	command := &cobra.Command{
		Use: "restore URL", Short: "Write a backup to a new, empty cluster",
		Long: "Verify a backup with its chain, write it to a new, empty cluster, and check the result against the backup's roots.\n\n" +
			"It refuses the cluster that was backed up, and one that holds other data. After an interruption, run it again.\n" +
			"Keep writers and consumers away until it ends. Cursors of the old cluster get resnapshot.",
		Example: "  rootdiff backup restore backups/monday --endpoints 127.0.0.1:7500",
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			options.S3 = getS3Config()
			return runRestore(ctx, command, arguments[0], options)
		}),
	}
	addAllowPartialFlag(command, &options)
	return command
}

func runRestore(ctx context.Context, command *dataCommand, url string, options backup.ReadOptions) error {
	if err := command.useBulkTimeout(ctx); err != nil {
		return err
	}
	progress := newProgressBar(command.ErrOrStderr())
	defer progress.clear()
	options.OnProgress = progress.addRecords
	result, err := backup.Restore(ctx, command.client, url, options)
	if err != nil {
		return err
	}
	summary := summarizeBackup(result.Manifest)
	summary.RestoredClusterID, summary.RestoredShardCount, summary.Check = result.ClusterID, result.ShardCount, "published_roots"
	conclusion := fmt.Sprintf("every root of the backup equals that of cluster %s", result.ClusterID)
	if result.ShardCount != summary.ShardCount {
		summary.Check = "recomputed_roots"
		conclusion = fmt.Sprintf("cluster %s has %d shards and therefore other roots; its records, read back and divided into %d shards, match every root of the backup",
			result.ClusterID, result.ShardCount, summary.ShardCount)
	}
	return summary.print(command.stdout, command.globalFlags, "restored", conclusion)
}
