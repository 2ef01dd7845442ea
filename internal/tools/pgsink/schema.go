package pgsink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	rejectionsSuffix = "_rootdiff_rejections"
	// maxTableNameBytes leaves room for the longest suffix within the 63 bytes to which PostgreSQL truncates a name.
	maxTableNameBytes = 63 - len(rejectionsSuffix)
)

// schema describes the table and its three state tables. The names are quoted.
type schema struct {
	table, cursors, rejections, selection string
	key, value                            column
	defaultGroup                          string
	// clusterID is that of the followed cluster. Another cluster may divide the rows into other shards.
	clusterID string
	// claimNumber is that of this sink's claim, or 0 if it has made none. Each claim has a higher number than the stored one,
	// and at least the server's time in microseconds, so that it does not repeat the number of a claim that a failover has lost.
	claimNumber int64
	creation    tableCreation
	// applySQL and putSQL are the results of buildApplySQL and buildPutSQL.
	applySQL, putSQL string
}

// querier is a pool, a connection or a transaction.
type querier interface {
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

// prepareTables creates the missing tables, validates the user's, and claims it for config.Prefixes. An error changes nothing.
func (s *schema) prepareTables(ctx context.Context, pool *pgxpool.Pool, config Config) error {
	return pgx.BeginFunc(ctx, pool, func(transaction pgx.Tx) error {
		// Concurrent CREATE TABLE statements conflict.
		if _, err := transaction.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtext($1))`, s.cursors); err != nil {
			return err
		}
		if err := s.createTables(ctx, transaction); err != nil {
			return err
		}
		if err := s.readColumns(ctx, transaction); err != nil {
			return err
		}
		if err := s.validateTable(ctx, transaction); err != nil {
			return err
		}
		s.applySQL, s.putSQL = s.buildApplySQL(), s.buildPutSQL("$1", "$2", "true")
		// Planning checks the unique index on key, and the privileges.
		if _, err := transaction.Exec(ctx, "EXPLAIN "+s.applySQL, 0, "", "", nil, nil, nil, nil, nil, nil, 0); err != nil {
			if pgError, ok := errors.AsType[*pgconn.PgError](err); ok && pgError.Code == "42P10" {
				return apierror.New(apierror.InvalidArgument, "table %s has no primary key or unique index on the column key alone", s.table)
			}
			return err
		}
		return s.claimTable(ctx, transaction, config)
	})
}

func resolveNames(ctx context.Context, pool *pgxpool.Pool, tableName string) (*schema, error) {
	var parts []string
	var schemaName, databaseID, serverStartTime string
	server := pool.Config().ConnConfig
	err := pool.QueryRow(ctx, `SELECT parse_ident($1),
		coalesce((SELECT nspname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE pg_class.oid = to_regclass($1)), current_schema(), 'public'),
		`+databaseIDSQL+`, `+startTimeSQL, tableName).Scan(&parts, &schemaName, &databaseID, &serverStartTime)
	if pgError, ok := errors.AsType[*pgconn.PgError](err); ok && pgError.Code != "42501" || err == nil && len(parts) > 2 {
		return nil, apierror.New(apierror.InvalidArgument, "--table is %q, expected an SQL name such as parcels, freight.parcels or \"Parcel-Copy\" with its quotes", tableName)
	} else if err != nil {
		return nil, err
	}
	name := parts[len(parts)-1]
	if len(name) > maxTableNameBytes {
		return nil, apierror.New(apierror.InvalidArgument, "--table has a name of %d bytes, expected at most %d", len(name), maxTableNameBytes)
	}
	if len(parts) == 2 {
		schemaName = parts[0]
	}
	quoteName := func(suffix string) string { return pgx.Identifier{schemaName, name + suffix}.Sanitize() }
	s := &schema{table: quoteName(""), cursors: quoteName("_rootdiff_cursors"), rejections: quoteName(rejectionsSuffix), selection: quoteName("_rootdiff_selection")}
	// Two tables under one group name would each get only a part of the shards, whereas two groups for one table only repeat work.
	// A physical copy of a database keeps its databaseID, and can have the same address in another network.
	// Only the start times of their servers then differ.
	identity := fmt.Sprintf("%s:%d%s/%s/%s", server.Host, server.Port, serverStartTime, databaseID, s.table)
	s.defaultGroup = fmt.Sprintf("postgres-%s-%08x", name, uint32(xxhash.Sum64String(identity)))
	return s, nil
}

// createTables needs the CREATE privilege only if a table is missing. A key may exceed the size of a B-tree's entry, so rejections has a hash index.
func (s *schema) createTables(ctx context.Context, transaction pgx.Tx) error {
	for _, table := range [][2]string{
		{s.table, `key text COLLATE "C" PRIMARY KEY, value text NOT NULL`},
		{s.cursors, `shard integer PRIMARY KEY, cursor text NOT NULL`},
		{s.rejections, `key bytea NOT NULL, value bytea NOT NULL, reason text NOT NULL, EXCLUDE USING hash (key WITH =)`},
		{s.selection, `prefixes bytea[] NOT NULL, cluster_id text NOT NULL, claim_number bigint NOT NULL`},
	} {
		var isMissing bool
		err := transaction.QueryRow(ctx, `SELECT to_regclass($1) IS NULL`, table[0]).Scan(&isMissing)
		if err == nil && isMissing {
			_, err = transaction.Exec(ctx, `CREATE TABLE `+table[0]+` (`+table[1]+`)`)
		}
		if err != nil {
			return fmt.Errorf("create table %s: %w", table[0], err)
		} else if isMissing && table[0] == s.selection {
			s.creation = readTableCreation(ctx, transaction)
		}
	}
	return nil
}

func (s *schema) readColumns(ctx context.Context, transaction pgx.Tx) error {
	var (
		current                     column
		isRequired, isDeterministic bool
		encoding                    string
	)
	rows, _ := transaction.Query(ctx, `SELECT attname, typname, greatest(atttypmod - 4, 0), attnotnull AND NOT atthasdef AND attidentity = '',
			coalesce(collisdeterministic, true), current_setting('server_encoding')
		FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_collation c ON c.oid = attcollation
		WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped`, s.table)
	_, err := pgx.ForEachRow(rows, []any{&current.name, &current.typeName, &current.maxRuneCount, &isRequired, &isDeterministic, &encoding}, func() error {
		problem, allowedTypes := "", columnTypes[current.name]
		switch {
		case allowedTypes == nil && isRequired:
			problem = "is NOT NULL without a default"
		case allowedTypes == nil:
		case !slices.Contains(allowedTypes, current.typeName):
			problem = fmt.Sprintf("has the type %s, expected one of %s", current.typeName, strings.Join(allowedTypes, ", "))
		case current.typeName != "bytea" && encoding != "UTF8" && encoding != "SQL_ASCII":
			problem = fmt.Sprintf("has the encoding %s, expected UTF8, or the type bytea", encoding)
		case current.name == "value":
			s.value = current
		case !isDeterministic:
			problem = "has a nondeterministic collation, under which distinct keys are equal"
		default:
			s.key = current
		}
		if problem != "" {
			return apierror.New(apierror.InvalidArgument, "column %s of table %s %s", current.name, s.table, problem)
		}
		return nil
	})
	if err == nil && (s.key.name == "" || s.value.name == "") {
		return apierror.New(apierror.InvalidArgument, "table %s needs the columns key and value", s.table)
	}
	return err
}

// validateTable refuses a table that a crash empties without its cursors, and one on which every update would fail.
func (s *schema) validateTable(ctx context.Context, transaction pgx.Tx) error {
	var isVolatile, isDeferrable bool
	err := transaction.QueryRow(ctx, `WITH parts AS (SELECT to_regclass($1) AS relid UNION SELECT relid FROM pg_partition_tree(to_regclass($1)))
		SELECT EXISTS (SELECT FROM parts JOIN pg_class ON pg_class.oid = relid WHERE relpersistence <> 'p'),
			EXISTS (SELECT FROM parts JOIN pg_index ON indrelid = relid JOIN pg_attribute ON attrelid = relid AND attnum = indkey[0]
				WHERE indisunique AND NOT indimmediate AND indnkeyatts = 1 AND attname = 'key')`, s.table).Scan(&isVolatile, &isDeferrable)
	switch {
	case isVolatile:
		return apierror.New(apierror.InvalidArgument, "table %s or one of its partitions is unlogged or temporary, expected a table whose rows survive a crash", s.table)
	case isDeferrable:
		return apierror.New(apierror.InvalidArgument, "table %s has a deferrable unique constraint on the column key, expected NOT DEFERRABLE", s.table)
	}
	return err
}

// readClaim returns an empty clusterID unless the table is claimed for prefixes, and the claimNumber 0 unless it is claimed at all.
func (s *schema) readClaim(ctx context.Context, database querier, prefixes [][]byte) (clusterID string, claimNumber int64, err error) {
	err = database.QueryRow(ctx, `SELECT CASE WHEN prefixes = coalesce($1::bytea[], '{}') THEN cluster_id ELSE '' END, claim_number FROM `+s.selection,
		prefixes).Scan(&clusterID, &claimNumber)
	if errors.Is(err, pgx.ErrNoRows) {
		return "", 0, nil
	}
	return clusterID, claimNumber, err
}

// claimTable deletes the cursors unless they describe the table's rows, which makes every shard reconcile.
// An empty table may have been truncated or created again.
func (s *schema) claimTable(ctx context.Context, transaction pgx.Tx, config Config) error {
	claimedClusterID, _, err := s.readClaim(ctx, transaction, config.Prefixes)
	if err != nil {
		return err
	}
	var hasRows bool
	if err := transaction.QueryRow(ctx, `SELECT EXISTS (SELECT FROM `+s.table+`)`).Scan(&hasRows); err != nil {
		return err
	}
	if hasRows && !config.Force && claimedClusterID == s.clusterID {
		return nil
	}
	if hasRows && !config.Force && claimedClusterID == "" {
		return apierror.New(apierror.ConditionFailed,
			"table %s has rows that no sink with this --prefix wrote; pass --force to replace or delete those that differ from the store", s.table)
	}
	if _, err := transaction.Exec(ctx, `LOCK TABLE `+s.cursors+` IN EXCLUSIVE MODE; DELETE FROM `+s.cursors); err != nil {
		return err
	}
	err = transaction.QueryRow(ctx, `WITH former AS (DELETE FROM `+s.selection+` RETURNING claim_number)
		INSERT INTO `+s.selection+` SELECT coalesce($1::bytea[], '{}'), $2::text,
			greatest(max(claim_number) + 1, (extract(epoch FROM clock_timestamp()) * 1e6)::bigint) FROM former RETURNING claim_number`,
		config.Prefixes, s.clusterID).Scan(&s.claimNumber)
	if err != nil || !config.Force && len(config.Prefixes) == 0 {
		return err
	}
	// A reconciliation leaves the keys outside the prefixes alone, and no shard has an empty or NULL key.
	for table, keyBytes := range map[string]string{s.table: s.key.formatAsBytes(), s.rejections: "key"} {
		_, err := transaction.Exec(ctx, `DELETE FROM `+table+` WHERE coalesce(`+keyBytes+`, '') = '' OR cardinality($1::bytea[]) > 0 AND NOT EXISTS
			(SELECT FROM unnest($1::bytea[]) AS prefix WHERE substr(`+keyBytes+`, 1, length(prefix)) = prefix)`, config.Prefixes)
		if err != nil {
			return err
		}
	}
	return nil
}
