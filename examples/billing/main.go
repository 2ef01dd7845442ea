// Command billing charges each delivered parcel exactly once, in SQLite or PostgreSQL.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/fourwinds-freight/rootdiff/client"
)

const usage = `Usage:
  billing [flags] run                            charge deliveries until interrupted
  billing [flags] deliver PARCEL CUSTOMER CENTS  record a delivery
  billing [flags] balances                       print each customer's total in cents

ROOTDIFF_TOKEN holds the token, if the cluster needs one.

Flags:`

var (
	endpoints      = flag.String("endpoints", "127.0.0.1:7400", "comma-separated gRPC addresses of nodes")
	caPath         = flag.String("cacert", "", "CA certificate file; enables TLS")
	dataSourceName = flag.String("database", "billing.db", "SQLite file, or a postgres:// URL")
	groupName      = flag.String("group", "billing", "consumer group of the instances that share the database")
	isStandbyOnly  = flag.Bool("standby-only", false, "charge only what the standby site has stored, and wait while it is unreachable")

	errUsage = errors.New("invalid arguments")
)

func main() {
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := runCommand(ctx, flag.Args()); errors.Is(err, errUsage) {
		flag.Usage()
		os.Exit(2)
	} else if err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	store, err := newStoreClient()
	if err != nil {
		return err
	}
	defer store.Close()
	if len(arguments) == 4 && arguments[0] == "deliver" {
		amountCents, err := strconv.ParseInt(arguments[3], 10, 32)
		if err != nil {
			return fmt.Errorf("CENTS: %w", err)
		}
		return recordDelivery(ctx, store, delivery{ParcelID: arguments[1], Customer: arguments[2], AmountCents: int32(amountCents)})
	}
	if len(arguments) != 1 || arguments[0] != "run" && arguments[0] != "balances" {
		return errUsage
	}
	accounts, err := openLedger(ctx, *dataSourceName)
	if err != nil {
		return err
	}
	defer accounts.database.Close()
	if arguments[0] == "balances" {
		return accounts.printBalances(ctx, os.Stdout)
	}
	err = store.Follow(ctx, client.FollowOptions{
		// The instances divide the shards, and take over those of one that dies.
		Group:       *groupName,
		Prefixes:    [][]byte{[]byte(deliveryPrefix)},
		LoadCursors: accounts.loadCursors,
		StandbyOnly: *isStandbyOnly,
		// A snapshot repeats deliveries, which the primary key of charges skips. Charges outlive their
		// keys, so there is nothing to delete at SnapshotEnd.
		AllowResnapshot: true,
	}, accounts.applyBatch)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func newStoreClient() (*client.Client, error) {
	return client.New(client.Config{Endpoints: strings.Split(*endpoints, ","), Token: os.Getenv("ROOTDIFF_TOKEN"), TLSFiles: client.TLSFiles{Authority: *caPath}})
}
