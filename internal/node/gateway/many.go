package gateway

import (
	"context"
	"math"
	"net/http"
	"strings"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	// maxManyBodyBytes is also the limit of a gRPC request.
	maxManyBodyBytes = 16 << 20
	// maxManyValueBytes bounds the values in the response to a GetMany.
	maxManyValueBytes = 32 << 20
	// maxResultMessageBytes keeps the response to a WriteMany within gRPC's default limit.
	maxResultMessageBytes = 320
	// usualResultBytes is the size of a successful write's result in JSON.
	usualResultBytes = 72
	// maxWriteWait is the limit and the default of the parameter wait of a WriteMany.
	maxWriteWait = 10 * time.Second
)

// writeMany requires that the caller has reserved the memory of writes, which it may modify. refusals has the errors of
// the writes that the caller could not decode, by index. timeout, unless 0, limits the wait for the shards.
func (g *Gateway) writeMany(ctx context.Context, writes []client.Write, refusals map[int]error, timeout time.Duration) ([]client.WriteOutcome, error) {
	var byteCount, operationCount int
	for index := range writes {
		byteCount, operationCount = byteCount+sumOperationBytes(writes[index].Operations), operationCount+len(writes[index].Operations)
	}
	if err := wire.CheckSize("count of operations", operationCount, wire.MaxRequestOperations); err != nil {
		return nil, err
	}
	release, err := g.addPendingWrites(byteCount, operationCount)
	if err != nil {
		return nil, err
	}
	defer release()
	endTurn, err := g.waitForTurn(ctx, byteCount, len(writes) > 0 && writes[0].Depth > 0)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	principal, now := auth.GetPrincipal(ctx), time.Now()
	// No write passes one that the rate limit has refused, so that a retry keeps their order.
	var rateError error
	for index := range writes {
		if refusals[index] != nil {
			continue
		}
		err := principal.CheckOperations(writes[index].Operations)
		if err == nil {
			if rateError == nil {
				rateError = g.admitRate(principal, now, writes[index].Operations)
			}
			err = rateError
		}
		if err != nil {
			writes[index], refusals[index] = client.Write{}, err // The client refuses a write without operations.
		}
	}
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	outcomes := g.client.WriteMany(ctx, writes)
	for index := range outcomes {
		if outcome := &outcomes[index]; outcome.Err != nil {
			if refusal := refusals[index]; refusal != nil {
				outcome.Err = refusal
			}
			if converted := apierror.Convert(outcome.Err); len(converted.Message) > maxResultMessageBytes {
				outcome.Err = apierror.New(converted.Code, "%s...", strings.ToValidUTF8(converted.Message[:maxResultMessageBytes], ""))
			}
		}
	}
	return outcomes, nil
}

// getMany reserves the values twice in account, for the records and their encoding.
func (g *Gateway) getMany(ctx context.Context, account *admission.Account, keys [][]byte, isJSON bool) (records []client.OptionalRecord, _ error) {
	if err := wire.CheckSize("count of keys", len(keys), wire.MaxRequestItems); err != nil {
		return nil, err
	}
	principal, baseBytes := auth.GetPrincipal(ctx), shortReadBytes
	for index, key := range keys {
		if err := wire.ValidateKey(key); err != nil {
			return nil, apierror.New(apierror.Convert(err).Code, "key %d: %s", index, apierror.Convert(err).Message)
		}
		if err := principal.CheckKey(auth.Read, key); err != nil {
			return nil, err
		}
		baseBytes += 2*len(key) + rpc.DecodedMessageBytes
	}
	if err := principal.CheckRight(auth.Read); err != nil {
		return nil, err
	}
	err := readWithinBudget(ctx, account, admission.GetPriority(baseBytes), baseBytes, readReserveTimeout, func(grow func(int) error) error {
		read := make([]client.OptionalRecord, len(keys))
		valueBytes, neededBytes, reservedBytes := 0, baseBytes, baseBytes
		err := g.client.GetEach(ctx, keys, func(index int, record client.OptionalRecord) error {
			read[index], valueBytes, neededBytes = record, valueBytes+len(record.Value), neededBytes+2*len(record.Value)
			if isJSON {
				neededBytes += countEscapedBytes(record.Value)
			}
			if valueBytes > maxManyValueBytes {
				return apierror.New(apierror.TooLarge, "the values have more than %d bytes, which is the limit; request fewer keys", maxManyValueBytes)
			}
			if neededBytes <= reservedBytes {
				return nil
			}
			reservedBytes = neededBytes + neededBytes/4 // A read that is repeated for lack of memory thus ends soon.
			return grow(reservedBytes)
		})
		if err == nil {
			records = read
		}
		return err
	})
	return records, err
}

func (s storeServer) WriteMany(ctx context.Context, request *rootdiffv1.WriteManyRequest) (*rootdiffv1.WriteManyResponse, error) {
	if err := auth.GetPrincipal(ctx).CheckRight(auth.Write); err != nil {
		return nil, err
	}
	if err := wire.CheckSize("count of writes", len(request.Writes), wire.MaxRequestItems); err != nil {
		return nil, err
	}
	writes, refusals := make([]client.Write, len(request.Writes)), map[int]error{}
	for index, message := range request.Writes {
		if operations, err := parseOperations(message.Operations); err != nil {
			refusals[index] = err
		} else {
			writes[index] = client.Write{Operations: operations, IdempotencyKey: message.Options.GetIdempotencyKey(), Depth: uint8(min(message.Options.GetDepth(), math.MaxUint8))}
		}
	}
	outcomes, err := s.gateway.writeMany(ctx, writes, refusals, 0)
	if err != nil {
		return nil, convertError(err)
	}
	results, response := make([]rootdiffv1.WriteResult, len(outcomes)), &rootdiffv1.WriteManyResponse{Results: make([]*rootdiffv1.WriteResult, len(outcomes))}
	for index, outcome := range outcomes {
		result := &results[index]
		if response.Results[index] = result; outcome.Err != nil {
			converted := apierror.Convert(outcome.Err)
			result.Code, result.Message = string(converted.Code), strings.ToValidUTF8(converted.Message, "")
		} else {
			result.Shard, result.Epoch, result.Generation, result.Changed = outcome.Shard, outcome.Position.Epoch, outcome.Position.Generation, outcome.Changed
		}
	}
	return response, nil
}

func (s storeServer) GetMany(ctx context.Context, request *rootdiffv1.GetManyRequest) (*rootdiffv1.GetManyResponse, error) {
	account := s.gateway.budget.OpenAccount(ctx, nil)
	defer account.Close()
	records, err := s.gateway.getMany(ctx, account, request.Keys, false)
	if err != nil {
		return nil, convertError(err)
	}
	response := &rootdiffv1.GetManyResponse{Records: make([]*rootdiffv1.OptionalRecord, len(records))}
	for index := range records {
		record := &records[index]
		if response.Records[index] = (&rootdiffv1.OptionalRecord{Key: record.Key, Found: record.Found, Value: record.Value}); record.Found && request.ValueHashes {
			response.Records[index].ValueHash = record.ValueHash[:]
		}
	}
	return response, nil
}

// readJSONBody reads the body of a request that needs right, and charges what decoding its strings takes.
func (e *httpCall) readJSONBody(right auth.Rights, limitBytes int) ([]byte, error) {
	if err := auth.GetPrincipal(e.request.Context()).CheckRight(right); err != nil {
		e.discardBody()
		return nil, err
	}
	body, err := e.readBody("request body", limitBytes)
	e.account.Charge(len(body))
	return body, err
}

func (g *Gateway) serveWriteMany(e *httpCall) error {
	timeout := e.query.takeWait(maxWriteWait)
	options, err := e.parseWriteOptions()
	if err != nil {
		return err
	}
	if timeout <= 0 || timeout > maxWriteWait {
		return newInvalidArgument("wait is %s, expected more than 0 and at most %s", timeout, maxWriteWait)
	}
	if options.IdempotencyKey != "" {
		return newInvalidArgument("header Idempotency-Key is not supported here; each write takes an idempotency_key")
	}
	if err := e.refuseOtherConditionHeaders("each write takes its own conditions"); err != nil {
		return err
	}
	body, err := e.readJSONBody(auth.Write, maxManyBodyBytes)
	if err != nil {
		return err
	}
	writes, refusals, err := jsonform.ParseWrites(body)
	if err != nil {
		return err
	}
	operationCount := len(refusals)
	for index := range writes {
		operationCount += len(writes[index].Operations)
		writes[index].Depth = max(writes[index].Depth, uint8(min(options.Depth, math.MaxUint8)))
	}
	e.account.Charge(operationCount * rpc.DecodedMessageBytes)
	outcomes, err := g.writeMany(e.request.Context(), writes, refusals, timeout)
	if err != nil {
		return err
	}
	response := jsonform.AppendWriteOutcomes(make([]byte, 0, (len(outcomes)+1)*usualResultBytes), outcomes)
	e.account.Close() // The transfer is charged instead.
	e.writeJSON(http.StatusOK, response)
	return nil
}

func (g *Gateway) serveGetMany(e *httpCall) error {
	hasValueHashes := e.query.takeBool("value_hashes")
	if err := e.query.finish(); err != nil {
		return err
	}
	body, err := e.readJSONBody(auth.Read, maxManyBodyBytes)
	if err != nil {
		return err
	}
	keys, err := jsonform.ParseKeys(body)
	if err != nil {
		return err
	}
	records, err := g.getMany(e.request.Context(), e.account, keys, true)
	if err != nil {
		return err
	}
	response := jsonform.AppendOptionalRecords(nil, records, hasValueHashes)
	e.account.Close() // The transfer is charged instead.
	e.writeJSON(http.StatusOK, response)
	return nil
}
