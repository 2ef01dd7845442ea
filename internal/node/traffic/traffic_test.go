package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func newToken(name string) auth.Principal {
	return auth.Principal{Name: name, Rights: auth.Read | auth.Write, IsToken: true}
}

// gatherSeries returns the counters of a metric by "code operation token", or a histogram's buckets by "operation bound".
func gatherSeries(t *testing.T, meter *Meter, name string) map[string]float64 {
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(meter)
	families, err := registry.Gather()
	require.NoError(t, err)
	series := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			if labels := metric.Label; family.GetName() == name && metric.Counter != nil {
				series[labels[0].GetValue()+" "+labels[1].GetValue()+" "+labels[2].GetValue()] = metric.Counter.GetValue()
			} else if family.GetName() == name {
				for _, bucket := range metric.Histogram.Bucket {
					series[fmt.Sprint(labels[0].GetValue(), " ", bucket.GetUpperBound())] = float64(bucket.GetCumulativeCount())
				}
			}
		}
	}
	return series
}

func packWrites(ids ...uint64) *rootdiffv1.Requests {
	requests := &rootdiffv1.Requests{}
	for _, id := range ids {
		requests.Writes = wire.AppendShardWrite(requests.Writes, &wire.ShardWrite{ID: id})
	}
	return requests
}

func packAnswers(answers ...wire.WriteAnswer) *rootdiffv1.Responses {
	responses := &rootdiffv1.Responses{}
	for _, answer := range answers {
		responses.Writes = wire.AppendWriteAnswer(responses.Writes, &answer)
	}
	return responses
}

func newAnswer(id uint64, outcomes ...wire.Outcome) wire.WriteAnswer {
	return wire.WriteAnswer{ID: id, CommandResult: wire.CommandResult{Outcomes: outcomes}}
}

func TestStreamTimesEachRequestDespiteAnswersOutOfOrder(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		meter := NewMeter()
		stream := meter.OpenStream(newToken("dock"), false)
		first := packWrites(1, 2)
		first.Reads = []*rootdiffv1.KeyRead{{Id: 9}}
		stream.RecordRequests(first, 2)
		stream.RecordResponses(packAnswers(newAnswer(2, wire.OutcomeChanged, wire.OutcomeConditionFailed, wire.OutcomeUnchanged)))
		time.Sleep(time.Second)
		stream.RecordRequests(packWrites(3, 4), 2)
		time.Sleep(time.Millisecond)
		stream.RecordResponses(packAnswers(wire.WriteAnswer{ID: 4, Error: &rootdiffv1.Error{Code: "overloaded"}}, newAnswer(3, wire.OutcomeReplaced)))
		time.Sleep(2999 * time.Millisecond)
		last := packAnswers(newAnswer(1, wire.OutcomeChanged))
		last.Reads = []*rootdiffv1.KeyReadResult{{Id: 9}}
		stream.RecordResponses(last)

		assert.Equal(t, map[string]float64{"ok write dock": 4, "condition_failed write dock": 1, "overloaded write dock": 1, "ok get dock": 1},
			gatherSeries(t, meter, "rootdiff_requests_total"))
		assert.InDeltaMapValues(t, map[string]float64{"ok write dock": 4.001, "condition_failed write dock": 0, "overloaded write dock": 0.001, "ok get dock": 4},
			gatherSeries(t, meter, "rootdiff_request_seconds_total"), 1e-9)
		assert.Subset(t, gatherSeries(t, meter, "rootdiff_request_duration_seconds"),
			map[string]float64{"write 0.0005": 3, "write 0.001": 5, "write 2.048": 5, "write 4.096": 6})
		assert.Empty(t, stream.writeMessages)
		assert.Empty(t, stream.readArrivals)
		token := meter.ListTokens()[0]
		assert.Equal(t, []uint64{7, 1, 5}, []uint64{token.RequestCount, token.FailureCount, token.WriteCount})
	})
}

func TestStreamWithArbitraryIDsRetainsNothing(t *testing.T) {
	meter, random := NewMeter(), rand.New(rand.NewPCG(1, 2))
	stream := meter.OpenStream(newToken("dock"), false)
	var answers []wire.WriteAnswer
	for range 100 {
		first, second := random.Uint64N(20), random.Uint64N(20)
		stream.RecordRequests(packWrites(first, second), 2)
		answers = append(answers, newAnswer(second, wire.OutcomeChanged), newAnswer(first, wire.OutcomeChanged))
	}
	stream.RecordResponses(packAnswers(answers...))
	assert.Equal(t, map[string]float64{"ok write dock": 200}, gatherSeries(t, meter, "rootdiff_requests_total"))
	assert.Empty(t, stream.writeMessages)
}

func TestLabelsAreBoundedAndPassToActiveTokens(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		meter := NewMeter()
		recordGet := func(name string, err error) {
			meter.RecordCall(auth.WithPrincipal(context.Background(), newToken(name)), "get", time.Now(), err)
		}
		for index := range 3000 {
			recordGet(fmt.Sprint("display-", index), nil)
		}
		recordGet("display-2999", apierror.New(apierror.Overloaded, "test"))
		series := gatherSeries(t, meter, "rootdiff_requests_total")
		assert.Len(t, series, maxLabelCount+2)
		assert.Subset(t, series, map[string]float64{"ok get (other)": 3000 - maxLabelCount, "overloaded get (other)": 1})
		assert.Equal(t, "display-2999", MergeTokens(meter.ListTokens(), 1)[0].Name, "the list does not depend on the labels")

		time.Sleep(Window)
		assert.Empty(t, meter.ListTokens())
		time.Sleep(labelLifetime)
		recordGet("billing", nil)
		assert.Equal(t, map[string]float64{"ok get (other)": 3000 - maxLabelCount, "overloaded get (other)": 1, "ok get billing": 1},
			gatherSeries(t, meter, "rootdiff_requests_total"))
		assert.Len(t, meter.tokens, 1)
	})
}

func TestSampleFindsHotKeysInBoundedMemory(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const messageCount, writesPerMessage = 2000, 1000
		meter := NewMeter()
		stream := meter.OpenStream(auth.Unrestricted, true)
		coldKey, hotKey, warmKey := make([]byte, 3), []byte("hot"), []byte("warm")
		for messageIndex := range messageCount {
			stream.RecordRequests(&rootdiffv1.Requests{}, 0)
			for index := range writesPerMessage / 10 {
				coldKey[0], coldKey[1], coldKey[2] = byte(index), byte(messageIndex), byte(messageIndex>>8)
				operations := make([]wire.Operation, 0, 10)
				for range 8 {
					operations = append(operations, wire.Operation{Kind: wire.OperationPut, Key: coldKey})
				}
				stream.SampleWrite(append(operations, wire.Operation{Kind: wire.OperationPut, Key: hotKey}, wire.Operation{Kind: wire.OperationPut, Key: hotKey}))
				stream.SampleRead(warmKey)
			}
			time.Sleep(25 * time.Millisecond)
		}
		assert.Less(t, len(meter.keys.samples), 60*samplesPerSecond)
		top := MergeKeys(meter.ListKeys(), 2)
		assert.Equal(t, [][]byte{hotKey, warmKey}, [][]byte{top[0].Key, top[1].Key})
		// That is over 7 standard deviations.
		assert.InEpsilon(t, messageCount*writesPerMessage/5, top[0].WriteCount, 0.25)
		assert.InEpsilon(t, messageCount*writesPerMessage/10, top[1].ReadCount, 0.25)

		time.Sleep(Window + time.Second)
		stream.RecordRequests(&rootdiffv1.Requests{}, 0)
		for range 3 {
			stream.SampleRead(coldKey)
		}
		top = meter.ListKeys()
		require.Len(t, top, 1)
		assert.EqualValues(t, 3, top[0].ReadCount, "a quiet node counts exactly")
		assert.Empty(t, meter.ListTokens(), "the gateway counts its own requests")
	})
}

// BenchmarkMeteredWrite has 20 writes in a message, as at peak load.
func BenchmarkMeteredWrite(b *testing.B) {
	const writeCount = 20
	stream, operations := NewMeter().OpenStream(newToken("dock"), false), []wire.Operation{{Kind: wire.OperationPut, Key: []byte("parcels/FW0123456789")}}
	var answers []wire.WriteAnswer
	for id := range uint64(writeCount) {
		answers = append(answers, newAnswer(id, wire.OutcomeChanged))
	}
	requests, responses := packWrites(0), packAnswers(answers...)
	for b.Loop() {
		stream.RecordRequests(requests, writeCount)
		for range writeCount {
			stream.SampleWrite(operations)
		}
		stream.RecordResponses(responses)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*writeCount), "ns/write")
}
