package pgsink

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// databaseIDSQL is equal in every physical copy of a database, and differs in one that is created again.
	databaseIDSQL = `concat((SELECT system_identifier FROM pg_control_system()), '/', (SELECT oid FROM pg_database WHERE datname = current_database()))`
	startTimeSQL  = `extract(epoch FROM pg_postmaster_start_time())::text`
)

// tableCreation identifies the transaction in which this sink has created its tables. The zero value means that there is none.
type tableCreation struct {
	databaseID, serverStartTime string
	// logPosition precedes the transaction's commit record.
	logPosition string
}

// readTableCreation returns the zero value on a server that does not report the position of its log.
func readTableCreation(ctx context.Context, transaction pgx.Tx) (creation tableCreation) {
	err := pgx.BeginFunc(ctx, transaction, func(savepoint pgx.Tx) error {
		return savepoint.QueryRow(ctx, `SELECT `+databaseIDSQL+`, `+startTimeSQL+`, pg_current_wal_insert_lsn()::text`).
			Scan(&creation.databaseID, &creation.serverStartTime, &creation.logPosition)
	})
	if err != nil {
		return tableCreation{}
	}
	return creation
}

// isLost reports whether queryError means a missing table, and the server has started from a log that ends before c.
// Tables that are missing for another reason must not be created, since they may be about to be restored from a dump.
func (c *tableCreation) isLost(ctx context.Context, database querier, queryError error) (isLost bool) {
	if pgError, ok := errors.AsType[*pgconn.PgError](queryError); !ok || pgError.Code != "42P01" || c.logPosition == "" {
		return false
	}
	err := database.QueryRow(ctx, `SELECT `+databaseIDSQL+` = $1 AND `+startTimeSQL+` <> $2 AND NOT pg_is_in_recovery()
		AND coalesce(pg_last_wal_replay_lsn(), pg_current_wal_insert_lsn()) <= $3::text::pg_lsn`, c.databaseID, c.serverStartTime, c.logPosition).Scan(&isLost)
	return err == nil && isLost
}
