// Package pgsink keeps a PostgreSQL table equal to the store.
//
// Invariant: the rows of a shard, in the table and among its rejections, change only in a transaction that
// swaps the shard's cursor, and all cursors are of the cluster and the prefixes for which the table is claimed.
// Any number of processes can therefore run at once, and any of them can be killed or paused.
// See journal/postgres-sink.md.
package pgsink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// DefaultConnectionCount is the number of concurrent transactions, which share the syncs of the database's log.
const DefaultConnectionCount = 8

// responseTimeout ends the wait for a database host that is lost without closing its connections.
const responseTimeout = time.Minute

// checkTimeout replaces responseTimeout in the ping of an idle connection and in the verification of the cursors, which are short reads.
const checkTimeout = 3 * time.Second

// sessionSettings apply to every connection. The timeout releases the row locks of a paused sink when its lease in the
// group ends. A statement that was prepared while the table was empty would keep its sequential scan, and the
// cost that a disabled scan adds to a plan would start the JIT compiler.
const sessionSettings = `SET client_encoding = 'UTF8'; SET idle_in_transaction_session_timeout = '2s'; SET enable_seqscan = off; SET jit = off`

var (
	errTakenOver = errors.New("a sink with another --prefix or cluster has taken over the table")
	errClaimLost = errors.New("the database has lost the transaction that has deleted the cursors; repeating it")
	// errSelectionLost is errClaimLost for a table that is no longer claimed for the same records.
	errSelectionLost = errors.New("the database has lost the sink's claim of the table; repeating it")
	errClaimReplaced = errors.New("another sink has deleted the cursors; continuing from the stored ones")
)

// isClaimError reports whether err means that the stored claim is not the one under which Follow has started.
func isClaimError(err error) bool {
	return errors.Is(err, errTakenOver) || errors.Is(err, errClaimLost) || errors.Is(err, errSelectionLost) || errors.Is(err, errClaimReplaced)
}

// Config selects the records and their table.
type Config struct {
	// DSN is a URL or a keyword string, as in libpq.
	DSN string
	// Table is an SQL name, optionally with its schema.
	Table    string
	Prefixes [][]byte
	// Group is the consumer group. The default is derived from the address, the identity and the start time of the database, and the table.
	Group           string
	ConnectionCount int
	// Force permits a table with rows that no sink with the same Prefixes wrote. They are replaced or deleted.
	Force bool
	// OnStart receives the name of the group once the tables are ready.
	OnStart func(group string)
	// OnRejection is called, possibly concurrently, for each batch with records that the table cannot hold.
	OnRejection func(tableName string, rejections []Rejection)
	// OnHeartbeat and OnError are as in client.FollowOptions.
	OnHeartbeat func(staleShards []uint32)
	OnError     func(err error)
}

// Rejection is a record that the table cannot hold. The table has no row with its key.
type Rejection struct {
	Key, Value []byte
	Reason     string
}

type sink struct {
	config Config
	pool   *pgxpool.Pool
	schema *schema
	hashes *hashCache
	known  *knownCursors
}

// Run follows store until ctx ends or an error is permanent.
func Run(ctx context.Context, store *client.Client, config Config) error {
	// The table is claimed for the prefixes before Follow validates them.
	if err := wire.ValidatePrefixes(config.Prefixes); err != nil {
		return err
	}
	config.Prefixes = keyspace.NormalizePrefixes(config.Prefixes)
	pool, err := openPool(ctx, config)
	if err != nil {
		return err
	}
	defer pool.Close()
	shardCount, err := store.GetShardCount(ctx)
	if err != nil {
		return err
	}
	clusterID, err := store.GetClusterID(ctx)
	if err != nil {
		return err
	}
	schema, err := resolveNames(ctx, pool, config.Table)
	if err != nil {
		return err
	}
	schema.clusterID = clusterID.String()
	group := cmp.Or(config.Group, schema.defaultGroup)
	// A forced claim deletes the rows outside the prefixes, so the cluster must have accepted the sink before it.
	if config.Force {
		if err := verifyMembership(ctx, store, group, config); err != nil {
			return err
		}
	}
	if err := schema.prepareTables(ctx, pool, config); err != nil {
		return err
	}
	s := &sink{config: config, pool: pool, schema: schema, hashes: &hashCache{pool: pool, schema: schema, shardCount: shardCount}}
	defer s.hashes.discardFile()
	config.OnStart(group)
	options := client.FollowOptions{
		Group: group, Prefixes: config.Prefixes, ReuseBytes: true, Concurrency: config.ConnectionCount,
		LoadCursors: s.loadCursors, ReadCopy: s.hashes.readCopy, OnHeartbeat: config.OnHeartbeat, OnError: config.OnError,
	}
	for {
		err := s.followUntilCursorIsLost(ctx, store, options)
		if errors.Is(err, errTakenOver) || !errors.Is(err, errCursorLost) && !isClaimError(err) {
			return err
		}
		config.OnError(err)
		if errors.Is(err, errClaimLost) || errors.Is(err, errSelectionLost) {
			claimConfig := config
			// After errClaimLost the table is claimed for the same records, so Force deletes no foreign row.
			claimConfig.Force = config.Force || errors.Is(err, errClaimLost)
			if err := schema.prepareTables(ctx, pool, claimConfig); err != nil {
				return err
			}
		}
	}
}

// verifyMembership joins group and leaves it without a batch. It fails if the name, the prefixes or the credential are refused.
func verifyMembership(ctx context.Context, store *client.Client, group string, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isAccepted atomic.Bool
	err := store.Follow(ctx, client.FollowOptions{
		Group: group, Prefixes: config.Prefixes, OnError: config.OnError,
		OnAssign: func([]uint32) { isAccepted.Store(true); cancel() },
		LoadCursors: func(context.Context) (map[uint32]client.Cursor, error) {
			return nil, client.StopFollow(context.Canceled)
		},
	}, func(context.Context, *client.Batch) error { return client.StopFollow(context.Canceled) })
	if isAccepted.Load() {
		return nil
	}
	return err
}

func openPool(ctx context.Context, config Config) (*pgxpool.Pool, error) {
	poolConfig, err := pgxpool.ParseConfig(config.DSN)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "--dsn: %v", err)
	}
	poolConfig.MaxConns = int32(config.ConnectionCount)
	poolConfig.ConnConfig.ConnectTimeout = cmp.Or(poolConfig.ConnConfig.ConnectTimeout, 10*time.Second)
	poolConfig.AfterConnect = func(ctx context.Context, connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, sessionSettings)
		return err
	}
	var pool *pgxpool.Pool
	// The pool's own ping would wait for each connection to a lost host in turn.
	poolConfig.ShouldPing = func(ctx context.Context, parameters pgxpool.ShouldPingParams) bool {
		if parameters.IdleDuration <= time.Second {
			return false
		}
		pingContext, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		err := parameters.Conn.Ping(pingContext)
		if err != nil && ctx.Err() == nil {
			pool.Reset()
		}
		return err != nil // A failed ping closes the connection, so the pool's ping fails at once and discards it.
	}
	pool, err = pgxpool.NewWithConfig(ctx, poolConfig)
	if err != nil {
		return nil, err
	}
	if err := pool.Ping(ctx); err != nil {
		pool.Close()
		return nil, err
	}
	return pool, nil
}

// loadCursors retries by itself, because an error of its first call would end Follow.
func (s *sink) loadCursors(ctx context.Context) (map[uint32]client.Cursor, error) {
	// Another process may have changed the rows since they were hashed.
	s.hashes.discardFile()
	for failureCount := 1; ; failureCount++ {
		cursors, err := s.readCursors(ctx, responseTimeout)
		if isClaimError(err) {
			return nil, client.StopFollow(err)
		} else if err == nil {
			s.known.mergeLoaded(cursors)
			return cursors, nil
		} else if ctx.Err() != nil {
			return nil, err
		}
		s.config.OnError(fmt.Errorf("load cursors: %w", err))
		if err := wait.SleepOrError(ctx, wait.GetBackoff(failureCount, 100*time.Millisecond, 2*time.Second)); err != nil {
			return nil, err
		}
	}
}

// readCursors starts queryTimeout once it has a connection, since batches may be using all of them.
func (s *sink) readCursors(ctx context.Context, queryTimeout time.Duration) (map[uint32]client.Cursor, error) {
	acquireContext, cancelAcquire := context.WithTimeout(ctx, responseTimeout)
	defer cancelAcquire()
	connection, err := s.pool.Acquire(acquireContext)
	if err != nil {
		return nil, err
	}
	defer connection.Release()
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	cursors := map[uint32]client.Cursor{}
	var shard uint32
	var cursor client.Cursor
	rows, _ := connection.Query(ctx, `SELECT shard, cursor FROM `+s.schema.cursors)
	if _, err := pgx.ForEachRow(rows, []any{&shard, &cursor}, func() error { cursors[shard] = cursor; return nil }); err != nil {
		if s.schema.creation.isLost(ctx, connection, err) {
			return nil, errSelectionLost
		}
		return nil, err
	}
	switch clusterID, claimNumber, err := s.schema.readClaim(ctx, connection, s.config.Prefixes); {
	case err != nil:
		return nil, err
	case clusterID != s.schema.clusterID && claimNumber < s.schema.claimNumber:
		return nil, errSelectionLost
	case clusterID != s.schema.clusterID:
		return nil, errTakenOver
	case claimNumber < s.schema.claimNumber:
		return nil, errClaimLost
	case !s.known.claimNumber.CompareAndSwap(0, claimNumber) && s.known.claimNumber.Load() != claimNumber:
		return nil, errClaimReplaced
	}
	return cursors, nil
}
