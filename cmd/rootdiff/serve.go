package main

import (
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/base/bytesize"
	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
	"github.com/fourwinds-freight/rootdiff/internal/node/server"
)

func init() { addCommand(newServeCommand) }

func newServeCommand(global *globalFlags) *cobra.Command {
	var config server.Config
	var logLevel slog.Level
	var logFormat string
	var memoryPercent int
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one node",
		Long: "Run one node. A new node waits until it can join a cluster through --join, or until\n" +
			"\"rootdiff cluster init\" reaches it. SIGINT or SIGTERM hands over leadership and stops it.",
		Example: "  rootdiff serve --data-dir /var/lib/rootdiff --listen :7400 --http-listen :7401 --advertise a1:7400 \\\n" +
			"    --zone a --join a1:7400,b1:7400,c1:7400 --cacert ca.crt --cert a1.crt --key a1.key",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// A node outlives the reader of its log, and its terminal.
			signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
			// A crash must not exit with the runtime's 2, which supervisors take for a usage error and do not restart.
			debug.SetTraceback("crash")
			switch options := (&slog.HandlerOptions{Level: logLevel}); logFormat {
			case "text":
				config.Logger = slog.New(slog.NewTextHandler(server.NewLogWriter(os.Stderr), options))
			case "json":
				config.Logger = slog.New(slog.NewJSONHandler(server.NewLogWriter(os.Stderr), options))
			default:
				return newUsageError("--log-format is %q, expected text or json", logFormat)
			}
			availableBytes, err := server.GetAvailableMemory(config.Logger)
			if err != nil {
				return err
			}
			config.AdoptRuntimeLimit(debug.SetMemoryLimit(-1))
			if err := config.ChooseMemorySizes(availableBytes, memoryPercent); err != nil {
				return err
			}
			if os.Getenv("GOMEMLIMIT") == "off" {
				config.Logger.Warn("GOMEMLIMIT is off, but a node always has a limit; set --memory-limit to raise it", "memory_limit", config.MemoryLimitBytes)
			}
			debug.SetMemoryLimit(config.MemoryLimitBytes)
			goheap.SetExpectedHeap(config.EstimateRecoveryHeap())
			goheap.AdviseHugePages(config.MemoryLimitBytes)
			if os.Getenv("GOGC") == "" {
				goheap.PaceCollections(config.MemoryLimitBytes)
			}
			config.TLS, config.ClusterID, config.Zone, config.Release = global.tlsFiles, global.clusterID, global.zone, getRelease()
			return server.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory of the node's data (required)")
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:7400", "gRPC address for clients and nodes")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", "", "HTTP address (default: the port after --listen)")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "gRPC address that others dial (default: --listen)")
	flags.IPVar(&config.SourceAddress, "dial-from", nil, "local IP address of outgoing connections")
	flags.StringVar(&config.Site, "site", "", "data centre; only the nodes of the cluster's primary site vote")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "gRPC addresses of a few nodes of the cluster")
	flags.StringVar(&config.MarkerDirectory, "marker-dir", server.GetDefaultMarkerDirectory(), "tmpfs directory for the sync marker, which tells a restart from a restored disk")
	flags.Var((*bytesize.Size)(&config.CacheBytes), "cache-size", "memory for tree nodes, values and diff pages; 0 means 1 GiB, and at most a third of the limit")
	flags.Var((*bytesize.Size)(&config.MemoryLimitBytes), "memory-limit", "soft limit on the node's memory; 0 means that GOMEMLIMIT or else --memory-percent sets it")
	flags.IntVar(&memoryPercent, "memory-percent", goheap.DefaultMemoryPercent, "default limit as a percentage of the machine's or cgroup's memory; at least the cache size plus 2.5 GiB if that fits")
	flags.DurationVar(&config.ErasureDelay, "erasure-delay", 0, "time after the retention period within which a deleted or replaced value leaves the files (default: that period)")
	flags.DurationVar(&config.ScrubPeriod, "scrub-period", 12*time.Hour, "time within which every stored byte is read and verified")
	config.RepairBytesPerSecond = 512 << 20
	flags.Var((*bytesize.Size)(&config.RepairBytesPerSecond), "repair-rate", "bytes per second that the node reads to complete the history of its replicas")
	flags.BoolVar(&config.AllowInsecure, "insecure", false, "allow plaintext, unauthenticated listeners beyond loopback")
	flags.StringSliceVar(&config.AllowedOrigins, "allow-origin", nil, "web origins that may use the HTTP API, such as https://docks.example.com")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.StringVar(&logFormat, "log-format", "text", "text or json")
	return command
}
