package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/tools/backup"
)

func init() { addCommand(newBackupCommand) }

// backupSummary is the output of every backup command.
type backupSummary struct {
	ClusterID   string `json:"cluster_id"`
	CreatedAt   string `json:"created_at"`
	ShardCount  uint32 `json:"shard_count"`
	RecordCount int64  `json:"record_count"`
	FileBytes   int64  `json:"file_bytes"`
	// The rest describes a restore. Check is published_roots or recomputed_roots.
	RestoredClusterID  string `json:"restored_cluster_id,omitempty"`
	RestoredShardCount uint32 `json:"restored_shard_count,omitempty"`
	Check              string `json:"check,omitempty"`
}

func summarizeBackup(manifest *backup.Manifest) backupSummary {
	summary := backupSummary{ClusterID: manifest.ClusterID, CreatedAt: manifest.CreatedAt.Format(time.RFC3339), ShardCount: manifest.ShardCount}
	summary.RecordCount, summary.FileBytes = manifest.SumShards()
	return summary
}

func (s backupSummary) print(output io.Writer, global *globalFlags, verb, conclusion string) error {
	if global.isJSON() {
		return writeJSON(output, s)
	}
	_, err := fmt.Fprintf(output, "%s %d records in %d shards (%d bytes) of cluster %s as of %s\n%s\n",
		verb, s.RecordCount, s.ShardCount, s.FileBytes, s.ClusterID, s.CreatedAt, conclusion)
	return err
}

func newBackupCommand(global *globalFlags) *cobra.Command {
	group := &cobra.Command{Use: "backup", Short: "Create, verify and restore backups"}
	group.AddCommand(&cobra.Command{
		Use: "create DIR", Short: "Back up all records to a new directory while the cluster runs",
		Long: "Back up all records to a new directory while the cluster runs.\n\n" +
			"The backup holds every write acknowledged before the start. Each shard is consistent, but shards are\n" +
			"captured at different instants. History, tokens and settings are not included.",
		Example: "  rootdiff backup create \"backups/$(date +%F)\"",
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			if err := command.useBulkTimeout(ctx); err != nil {
				return err
			}
			progress := newProgressBar(command.ErrOrStderr())
			defer progress.clear()
			manifest, err := backup.Create(ctx, command.client, arguments[0], progress.addRecords)
			if err != nil {
				return err
			}
			return summarizeBackup(manifest).print(command.stdout, global, "backed up", "the records match every published root")
		}),
	}, &cobra.Command{
		Use: "verify DIR", Short: "Check a backup's checksums and recompute its roots, without a cluster",
		Example: "  rootdiff backup verify backups/monday",
		RunE: func(command *cobra.Command, arguments []string) error {
			progress := newProgressBar(command.ErrOrStderr())
			manifest, err := backup.Verify(command.Context(), arguments[0], progress.addRecords)
			progress.clear()
			if err != nil {
				return err
			}
			return summarizeBackup(manifest).print(command.OutOrStdout(), global, "verified", "every checksum and root matches the manifest")
		},
	}, &cobra.Command{
		Use: "restore DIR", Short: "Write a backup to a new, empty cluster",
		Long: "Verify a backup, write it to a new, empty cluster, and check the result against the backup's roots.\n\n" +
			"It refuses the cluster that was backed up, and one that holds other data. After an interruption, run it again.\n" +
			"Keep writers and consumers away until it ends. Cursors of the old cluster get resnapshot.",
		Example: "  rootdiff backup restore backups/monday --endpoints 127.0.0.1:7500",
		RunE:    newDataRunner(global, runRestore),
	})
	for _, command := range group.Commands() {
		command.Args, command.ValidArgsFunction = cobra.ExactArgs(1), cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
	}
	return group
}

func runRestore(ctx context.Context, command *dataCommand, arguments []string) error {
	if err := command.useBulkTimeout(ctx); err != nil {
		return err
	}
	progress := newProgressBar(command.ErrOrStderr())
	defer progress.clear()
	result, err := backup.Restore(ctx, command.client, arguments[0], progress.addRecords)
	if err != nil {
		return err
	}
	summary := summarizeBackup(result.Manifest)
	summary.RestoredClusterID, summary.RestoredShardCount, summary.Check = result.ClusterID, result.ShardCount, "published_roots"
	conclusion := fmt.Sprintf("every root of cluster %s equals the backup's", result.ClusterID)
	if result.ShardCount != summary.ShardCount {
		summary.Check = "recomputed_roots"
		conclusion = fmt.Sprintf("cluster %s has %d shards and therefore other roots; its records, read back and divided into %d shards, match every root of the backup",
			result.ClusterID, result.ShardCount, summary.ShardCount)
	}
	return summary.print(command.stdout, command.globalFlags, "restored", conclusion)
}
