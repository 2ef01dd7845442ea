package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"strconv"
	"strings"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"

	"github.com/fourwinds-freight/rootdiff/client"
)

const schema = `
CREATE TABLE IF NOT EXISTS cursors (shard INTEGER PRIMARY KEY, token TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS charges (parcel_id TEXT PRIMARY KEY, customer TEXT NOT NULL, amount_cents BIGINT NOT NULL);
CREATE TABLE IF NOT EXISTS rejections (shard INTEGER NOT NULL, quoted_key TEXT NOT NULL, reason TEXT NOT NULL);`

var errCursorMoved = errors.New("another instance moved the cursor")

// ledger holds the charges and, in the same database, the cursors up to which they are complete.
type ledger struct {
	database   *sql.DB
	isPostgres bool
}

func openLedger(ctx context.Context, dataSourceName string) (*ledger, error) {
	driver, statements := "sqlite", schema
	if strings.HasPrefix(dataSourceName, "postgres://") || strings.HasPrefix(dataSourceName, "postgresql://") {
		// Concurrent CREATE TABLE IF NOT EXISTS statements conflict in PostgreSQL.
		driver, statements = "pgx", "SELECT pg_advisory_xact_lock(hashtext('billing schema'));"+schema
	} else {
		dataSourceName = "file:" + url.PathEscape(dataSourceName) + "?_txlock=immediate&_pragma=busy_timeout(30000)"
	}
	database, err := sql.Open(driver, dataSourceName)
	if err != nil {
		return nil, err
	}
	if _, err := database.ExecContext(ctx, statements); err != nil {
		return nil, errors.Join(fmt.Errorf("create the %s tables: %w", driver, err), database.Close())
	}
	return &ledger{database, driver == "pgx"}, nil
}

func (l *ledger) loadCursors(ctx context.Context) (map[uint32]client.Cursor, error) {
	rows, err := l.database.QueryContext(ctx, `SELECT shard, token FROM cursors`)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	cursors := map[uint32]client.Cursor{}
	for rows.Next() {
		var shard uint32
		var cursor client.Cursor
		if err := rows.Scan(&shard, &cursor); err != nil {
			return nil, err
		}
		cursors[shard] = cursor
	}
	return cursors, rows.Err()
}

// beginTransaction lets PostgreSQL end the transaction of an instance that is paused or lost, when its lease in the group
// ends too. Its row locks would otherwise block the instance that takes over.
func (l *ledger) beginTransaction(ctx context.Context) (*sql.Tx, error) {
	transaction, err := l.database.BeginTx(ctx, nil)
	if err != nil || !l.isPostgres {
		return transaction, err
	}
	_, err = transaction.ExecContext(ctx, `SET LOCAL idle_in_transaction_session_timeout = '2s'`)
	if err != nil {
		return nil, errors.Join(err, transaction.Rollback())
	}
	return transaction, nil
}

// applyBatch commits the charges of batch and its cursor together, or neither. After an error, Follow
// continues from the stored cursors, which is also correct if the outcome of the commit is unknown.
func (l *ledger) applyBatch(ctx context.Context, batch *client.Batch) error {
	transaction, err := l.beginTransaction(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }()
	if err := swapCursor(ctx, transaction, batch); err != nil {
		return err
	}
	repeatCount, rejectionCount := 0, 0
	for _, change := range batch.Changes {
		if change.Kind == client.ChangeDelete {
			continue // Archiving a delivery does not refund it.
		}
		event, rejection := parseDelivery(change.Key, change.Value)
		if rejection == nil {
			charged, isNew, err := insertCharge(ctx, transaction, event)
			if err != nil {
				return err
			} else if charged != event {
				// The charge may have been invoiced, and a correction looks like the reuse of an archived parcel's ID.
				rejection = fmt.Errorf("the delivery is for %d cents to %s, but the parcel was charged with %d cents to %s",
					event.AmountCents, event.Customer, charged.AmountCents, charged.Customer)
			} else if !isNew {
				repeatCount++
			}
		}
		if rejection != nil {
			// Returning rejection would retry the batch indefinitely and block the shard.
			if _, err := transaction.ExecContext(ctx, `INSERT INTO rejections VALUES ($1, $2, $3)`,
				batch.Shard, strconv.Quote(string(change.Key)), rejection.Error()); err != nil {
				return err
			}
			rejectionCount++
		}
	}
	if err := transaction.Commit(); err != nil {
		return err
	}
	if repeatCount > 0 {
		slog.Info("skipped deliveries that were already charged", "shard", batch.Shard, "count", repeatCount)
	}
	if rejectionCount > 0 {
		slog.Warn("deliveries were not charged; see the table rejections", "shard", batch.Shard, "count", rejectionCount)
	}
	return nil
}

// insertCharge returns the charge of event's parcel, which is an earlier one unless isNew.
func insertCharge(ctx context.Context, transaction *sql.Tx, event delivery) (charged delivery, isNew bool, err error) {
	charged = event
	isNew, err = changeRow(ctx, transaction, `INSERT INTO charges VALUES ($1, $2, $3) ON CONFLICT DO NOTHING`, event.ParcelID, event.Customer, event.AmountCents)
	if err == nil && !isNew {
		row := transaction.QueryRowContext(ctx, `SELECT customer, amount_cents FROM charges WHERE parcel_id = $1`, event.ParcelID)
		err = row.Scan(&charged.Customer, &charged.AmountCents)
	}
	return charged, isNew, err
}

// swapCursor is a compare-and-swap. Its row lock also serializes instances that follow the same shard.
func swapCursor(ctx context.Context, transaction *sql.Tx, batch *client.Batch) error {
	statement, arguments := `INSERT INTO cursors VALUES ($1, $2) ON CONFLICT DO NOTHING`, []any{batch.Shard, string(batch.Cursor)}
	if batch.PreviousCursor != "" {
		statement, arguments = `UPDATE cursors SET token = $2 WHERE shard = $1 AND token = $3`, append(arguments, string(batch.PreviousCursor))
	}
	isSwapped, err := changeRow(ctx, transaction, statement, arguments...)
	if err == nil && !isSwapped {
		return fmt.Errorf("shard %d: %w", batch.Shard, errCursorMoved)
	}
	return err
}

// changeRow executes statement and reports whether it affected a row.
func changeRow(ctx context.Context, transaction *sql.Tx, statement string, arguments ...any) (bool, error) {
	result, err := transaction.ExecContext(ctx, statement, arguments...)
	if err != nil {
		return false, err
	}
	rowCount, err := result.RowsAffected()
	return rowCount > 0, err
}

// printBalances writes only after its query has ended, since in SQLite an open query blocks the writers.
func (l *ledger) printBalances(ctx context.Context, output io.Writer) error {
	rows, err := l.database.QueryContext(ctx, `SELECT customer, SUM(amount_cents) FROM charges GROUP BY customer ORDER BY customer`)
	if err != nil {
		return err
	}
	defer rows.Close()
	var report []byte
	for rows.Next() {
		var customer string
		var totalCents int64
		if err := rows.Scan(&customer, &totalCents); err != nil {
			return err
		}
		report = fmt.Appendf(report, "%s\t%d\n", customer, totalCents)
	}
	if err := rows.Err(); err != nil {
		return err
	}
	_, err = output.Write(report)
	return err
}
