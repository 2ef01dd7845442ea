package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const switchoverProgressInterval = 10 * time.Second

func newClusterSwitchoverCommand(global *globalFlags) *cobra.Command {
	request := &rootdiffv1.SwitchOverRequest{}
	var wait time.Duration
	command := &cobra.Command{
		Use:   "switchover --to SITE",
		Short: "Exchange the roles of the primary and the standby site, without any loss",
		Long: "Exchange the roles of the primary and the standby site, and wait until every group votes in SITE.\n\n" +
			"Both sites must run. Each shard first builds all its replicas in SITE, and serves throughout. After a timeout\n" +
			"the switchover continues, and the command is safe to repeat. Naming the former site reverses it.",
		Example: "  rootdiff cluster switchover --to b",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if request.Site == "" {
				return newUsageError("expected --to")
			}
			config, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.SwitchOver, request)
			if err == nil && wait > 0 {
				err = waitForSwitchover(command, global, request.Site, wait)
			}
			if err != nil {
				return err
			}
			return printResponse(command, global, config, func(output io.Writer) {
				if wait <= 0 {
					fmt.Fprintf(output, "Site %s is becoming the primary site; \"rootdiff status\" shows the progress.\n", request.Site)
				} else {
					fmt.Fprintf(output, "Site %s is the primary site, and the standby site is %s.\n", request.Site, cmp.Or(config.StandbySite, "unset"))
				}
			})
		},
	}
	command.Flags().StringVar(&request.Site, "to", "", "the standby site")
	command.Flags().DurationVar(&wait, "wait", 2*time.Hour, "how long to wait for the last group; 0 returns at once")
	addForceFlag(command)
	_ = command.Flags().MarkHidden("force") // It exists, and is accepted for scripts that pass it to every cluster command.
	return command
}

func waitForSwitchover(command *cobra.Command, global *globalFlags, site string, timeout time.Duration) error {
	reportedAt, hasStarted := time.Now(), false
	return pollUntil(command.Context(), timeout, true, func() (isDone bool, err error) {
		status, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.Status, &rootdiffv1.StatusRequest{})
		if err != nil {
			return false, err
		}
		primarySite, count := cmp.Or(status.Config.PrimarySite, "default"), status.Standby.GetSwitchingGroupCount()
		switch {
		case status.Metadata.Leader == 0 || primarySite != site && !hasStarted:
			return false, apierror.New(apierror.Unavailable, "the progress is unknown, because the metadata group has no reachable leader")
		case primarySite != site:
			return true, apierror.New(apierror.ConditionFailed, "the switchover was reversed: the primary site is %s", primarySite)
		case count == 0:
			return true, nil
		}
		if hasStarted = true; time.Since(reportedAt) >= switchoverProgressInterval {
			reportedAt = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "%d groups have yet to switch.\n", count)
		}
		return false, apierror.New(apierror.Unavailable, "%d groups have not switched after %s; the switchover continues", count, timeout)
	})
}

// formatSites returns the line of "status" about the sites, or "" for a cluster without any.
func formatSites(status *rootdiffv1.StatusResponse) string {
	config, standby := status.Config, status.Standby
	if config.PrimarySite == "" && standby == nil {
		return ""
	}
	text := "primary " + cmp.Or(config.PrimarySite, "default")
	switch lagSeconds := float64(standby.GetLagMs()) / 1000; {
	case config.StandbySite == "":
		text += ", no standby"
	case standby.GetIsLagUnknown():
		text += fmt.Sprintf(", standby %s, lag unknown (at least %.1fs)", config.StandbySite, lagSeconds)
	default:
		text += fmt.Sprintf(", standby %s, lag %.1fs", config.StandbySite, lagSeconds)
	}
	if count := standby.GetSwitchingGroupCount(); count > 0 {
		text += fmt.Sprintf("; %d groups have yet to switch", count)
	}
	return text
}
