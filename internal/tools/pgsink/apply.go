package pgsink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fourwinds-freight/rootdiff/client"
)

var (
	errCursorMoved = errors.New("the stored cursor has changed; continuing from it")
	errNoResponse  = fmt.Errorf("the database has not responded for %v", responseTimeout)
)

// buildApplySQL returns one statement that swaps a cursor and, only if that succeeds, applies changes. The database has
// all of its input before it takes a row lock, so unlike COPY it cannot wait for a paused sink.
// The parameters are: shard, previous cursor, cursor, keys and values to put, keys to delete, all changed keys, keys
// and values to add, and claim number. An add fails if its row exists, but costs less than a put.
// A claim deletes the cursors, after which a shard can have the same cursor again, or again none, for other rows.
// So the swap also requires the claim under which the sink has read its cursors and hashed the table.
func (s *schema) buildApplySQL() string {
	return `WITH claim AS (SELECT FROM ` + s.selection + ` WHERE claim_number = $10),
		inserted AS (INSERT INTO ` + s.cursors + ` SELECT $1::integer, $3::text WHERE $2::text = '' AND EXISTS (TABLE claim) ON CONFLICT DO NOTHING RETURNING 1),
		updated AS (UPDATE ` + s.cursors + ` SET cursor = $3 WHERE shard = $1 AND cursor = $2 AND EXISTS (TABLE claim) RETURNING 1),
		swap AS MATERIALIZED (SELECT EXISTS (TABLE inserted UNION ALL TABLE updated) AS is_swapped),
		put AS (` + s.buildPutSQL("$4", "$5", "(TABLE swap)") + `),
		added AS (` + s.buildInsertSQL("$8", "$9", "(TABLE swap)") + `),
		deleted AS (DELETE FROM ` + s.table + ` WHERE (TABLE swap) AND key = ANY (ARRAY(SELECT ` + s.key.formatFromBytes("k") + ` FROM unnest($6::bytea[]) AS k))),
		cleared AS (DELETE FROM ` + s.rejections + ` WHERE (TABLE swap) AND EXISTS (TABLE ` + s.rejections + `) AND key = ANY ($7::bytea[]))
		TABLE swap`
}

func (s *schema) buildInsertSQL(keys, values, condition string) string {
	return `INSERT INTO ` + s.table + ` (key, value) SELECT ` + s.key.formatFromBytes("k") + `, ` + s.value.formatFromBytes("v") + `
		FROM (SELECT unnest(` + keys + `::bytea[]) AS k, unnest(` + values + `::bytea[]) AS v) AS records WHERE ` + condition
}

func (s *schema) buildPutSQL(keys, values, condition string) string {
	return s.buildInsertSQL(keys, values, condition) + ` ON CONFLICT (key) DO UPDATE SET value = excluded.value`
}

// applyChanges executes schema.applySQL. Each put must pass findProblem.
func (s *sink) applyChanges(ctx context.Context, database querier, shard uint32, previous, next client.Cursor, changes []client.Change) error {
	var putKeys, putValues, deletedKeys, changedKeys, addedKeys, addedValues [][]byte
	for index := range changes {
		change := &changes[index]
		changedKeys = append(changedKeys, change.Key)
		switch {
		case change.Kind == client.ChangeAdd:
			addedKeys, addedValues = append(addedKeys, change.Key), append(addedValues, replaceNil(change.Value))
		case change.Kind == client.ChangeUpdate:
			putKeys, putValues = append(putKeys, change.Key), append(putValues, replaceNil(change.Value))
		case s.schema.key.findProblem(change.Key) == "":
			deletedKeys = append(deletedKeys, change.Key)
		}
	}
	var isSwapped bool
	err := database.QueryRow(ctx, s.schema.applySQL, shard, string(previous), string(next),
		putKeys, putValues, deletedKeys, changedKeys, addedKeys, addedValues, s.known.claimNumber.Load()).Scan(&isSwapped)
	if err == nil && !isSwapped {
		return errCursorMoved
	}
	return err
}

// replaceNil keeps an empty value from being encoded as NULL.
func replaceNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

func (s *sink) findProblem(change *client.Change) string {
	if change.Kind == client.ChangeDelete {
		return ""
	}
	if problem := s.schema.key.findProblem(change.Key); problem != "" {
		return problem
	}
	return s.schema.value.findProblem(change.Value)
}

// isRecordError reports whether err is a value that the database's encoding does not support, a data exception,
// a violation of a constraint or of a view's check option, an exceeded size limit,
// or a PL/pgSQL error of a trigger, as from RAISE EXCEPTION, ASSERT or SELECT INTO STRICT.
func isRecordError(err error) bool {
	pgError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains([]string{"0A", "22", "23", "44", "54", "P0"}, pgError.Code[:2])
}

func (s *sink) applyBatch(ctx context.Context, batch *client.Batch) error {
	defer s.hashes.invalidateBatch(batch)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(responseTimeout, func() { cancel(errNoResponse) })
	defer timeout.Stop()
	if !slices.ContainsFunc(batch.Changes, func(change client.Change) bool { return s.findProblem(&change) != "" }) {
		if err := s.applyChanges(ctx, s.pool, batch.Shard, batch.PreviousCursor, batch.Cursor, batch.Changes); !isRecordError(err) {
			return explainCancellation(ctx, err)
		}
	}
	rejecter := &rejecter{sink: s, batch: batch, timeout: timeout}
	if err := pgx.BeginFunc(ctx, s.pool, func(transaction pgx.Tx) error { return rejecter.applyBatch(ctx, transaction) }); err != nil {
		return explainCancellation(ctx, err)
	}
	if len(rejecter.rejections) > 0 {
		s.config.OnRejection(s.schema.rejections, rejecter.rejections)
	}
	return nil
}

// explainCancellation replaces err with the cause of ctx, if that has ended.
func explainCancellation(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(context.Cause(ctx), err)
}

// rejecter applies a batch with records that the table cannot hold.
type rejecter struct {
	*sink
	batch      *client.Batch
	rejections []Rejection
	// timeout restarts with each response, so that it does not limit the number of rejections.
	timeout *time.Timer
}

func (r *rejecter) applyBatch(ctx context.Context, transaction pgx.Tx) error {
	var putKeys, putValues [][]byte
	var deletions []client.Change
	for _, change := range r.batch.Changes {
		if problem := r.findProblem(&change); problem != "" {
			r.rejections = append(r.rejections, Rejection{change.Key, change.Value, problem})
		} else if change.Kind == client.ChangeDelete {
			deletions = append(deletions, change)
		} else {
			putKeys, putValues = append(putKeys, change.Key), append(putValues, replaceNil(change.Value))
		}
	}
	if _, err := transaction.Exec(ctx, `SET CONSTRAINTS ALL IMMEDIATE`); err != nil {
		return err
	}
	if err := r.applyChanges(ctx, transaction, r.batch.Shard, r.batch.PreviousCursor, r.batch.Cursor, deletions); err != nil {
		return err
	}
	if _, err := transaction.Exec(ctx, `DELETE FROM `+r.schema.rejections+` WHERE key = ANY ($1::bytea[])`, putKeys); err != nil {
		return err
	}
	if err := r.applyPuts(ctx, transaction, putKeys, putValues); err != nil {
		return err
	}
	// The former value of a rejected key is outdated, so its row is deleted.
	var keys, values [][]byte
	var reasons []string
	deletions = nil
	for _, rejection := range r.rejections {
		keys, values, reasons = append(keys, rejection.Key), append(values, replaceNil(rejection.Value)), append(reasons, rejection.Reason)
		deletions = append(deletions, client.Change{Kind: client.ChangeDelete, Key: rejection.Key})
	}
	if err := r.applyChanges(ctx, transaction, r.batch.Shard, r.batch.Cursor, r.batch.Cursor, deletions); err != nil {
		return err
	}
	_, err := transaction.Exec(ctx, `INSERT INTO `+r.schema.rejections+` SELECT * FROM unnest($1::bytea[], $2::bytea[], $3::text[])`, keys, values, reasons)
	return err
}

// applyPuts applies the records that the table accepts, under savepoints, and adds the others to r.rejections.
// The number of records per attempt halves after a failure and doubles after a success.
// The attempts leave the cursor alone, because each later access would visit the row version that an attempt adds.
func (r *rejecter) applyPuts(ctx context.Context, transaction pgx.Tx, keys, values [][]byte) error {
	// The statement cache of pgx would prepare it again after each error.
	const statementName = "put"
	if _, err := transaction.Prepare(ctx, statementName, r.schema.putSQL); err != nil {
		return err
	}
	if _, err := transaction.Exec(ctx, `SAVEPOINT puts`); err != nil {
		return err
	}
	for count := len(keys); len(keys) > 0; {
		r.timeout.Reset(responseTimeout)
		count = min(count, len(keys))
		nextSQL := `ROLLBACK TO puts`
		switch _, err := transaction.Exec(ctx, statementName, keys[:count], values[:count]); {
		case err == nil:
			keys, values, count, nextSQL = keys[count:], values[count:], 2*count, `RELEASE puts; SAVEPOINT puts`
		case !isRecordError(err):
			return err
		case count > 1:
			count /= 2
		default:
			r.rejections = append(r.rejections, Rejection{keys[0], values[0], err.Error()})
			keys, values = keys[1:], values[1:]
		}
		if _, err := transaction.Exec(ctx, nextSQL); err != nil {
			return err
		}
	}
	return nil
}
