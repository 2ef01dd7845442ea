package server

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestLargePagesAreEncodedWithoutCopying(t *testing.T) {
	changes := slices.Clip(bytes.Repeat([]byte("change"), minSharedChangesBytes))
	message := &rootdiffv1.Responses{
		Writes: wire.AppendWriteAnswer(nil, &wire.WriteAnswer{ID: 1}),
		Pages: []*rootdiffv1.PageReadResult{
			{Id: 2, Changes: []byte("small"), Done: true},
			{Id: 3, Changes: changes, ChangeCount: 9, LastKey: []byte("key"), To: &rootdiffv1.Root{Generation: 7}},
			{Id: 4, Changes: changes[1:], Done: true},
		},
	}
	parts := encodeResponses(message).(rpc.RawParts)
	require.Same(t, &changes[0], &parts[1][0])
	var decoded rootdiffv1.Responses
	require.NoError(t, proto.Unmarshal(bytes.Join(parts, nil), &decoded))
	require.True(t, proto.Equal(message, &decoded))
}

// recordingStream decodes the messages that an outbox sends.
type recordingStream struct {
	grpc.ServerStream
	t        *testing.T
	messages chan *rootdiffv1.Responses
}

func (s recordingStream) Context() context.Context { return s.t.Context() }

func (s recordingStream) SendMsg(message any) error {
	decoded, isHeartbeat := message.(rpc.TrackedMessage).GetMessage().(*rootdiffv1.Responses)
	if !isHeartbeat {
		decoded = new(rootdiffv1.Responses)
		require.NoError(s.t, proto.Unmarshal(message.(rpc.TrackedMessage).GetMessage().(rpc.Raw), decoded))
	}
	s.messages <- decoded
	return nil
}

func TestResultsOfARoundShareAMessageUnlessOneIsLate(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const window = 20 * time.Millisecond
		stream := recordingStream{t: t, messages: make(chan *rootdiffv1.Responses, 10)}
		o := newOutbox(stream, admission.NewBudget(admission.BudgetConfig{LimitBytes: 1 << 30}).OpenAccount(t.Context(), func() int { return 0 }), func(*rootdiffv1.Responses) func() { return func() {} })
		go o.runSender()
		dispatch := func(count int, slot sendSlot) {
			o.beginRequests(count, slot)
			require.False(t, o.endRequests())
		}
		answerAfter := func(delay time.Duration) {
			time.Sleep(delay)
			o.AddResult(1, shard.Result{}, nil)
			synctest.Wait()
		}
		countWrites := func(message *rootdiffv1.Responses) int {
			answers, err := wire.DecodeWriteAnswers(nil, message.Writes)
			require.NoError(t, err)
			return len(answers)
		}
		receiveAfter := func(expected time.Duration) *rootdiffv1.Responses {
			start := time.Now()
			message := <-stream.messages
			require.Equal(t, expected, time.Since(start))
			return message
		}

		dispatch(3, newSendSlot(1_000_000, 12*time.Millisecond, window))
		for range 3 {
			answerAfter(time.Millisecond)
		}
		message := receiveAfter(0)
		require.Equal(t, 3, countWrites(message))
		require.EqualValues(t, 20_000, message.BatchWindowUs)
		require.EqualValues(t, 1_007_000, message.SendSlotUs-20_000)

		dispatch(2, newSendSlot(0, 0, window))
		answerAfter(0)
		require.Zero(t, receiveAfter(window/resultDelayDivisor).BatchWindowUs)
		require.Empty(t, receiveAfter(heartbeatInterval).Writes)

		dispatch(2, newSendSlot(0, 0, window))
		answerAfter(0)
		require.Equal(t, 1, countWrites(receiveAfter(0)), "the last result of a message does not wait for a later one")
		o.addResponse(0, nil, func(message *rootdiffv1.Responses) {
			message.Reads = append(message.Reads, new(rootdiffv1.KeyReadResult))
		})
		answerAfter(time.Millisecond)
		message = receiveAfter(0)
		require.Equal(t, []int{1, 1}, []int{len(message.Reads), countWrites(message)})

		dispatch(2, sendSlot{})
		answerAfter(0)
		require.Equal(t, 1, countWrites(receiveAfter(0)))
		answerAfter(0)
		require.Equal(t, 1, countWrites(receiveAfter(0)))
		require.NoError(t, o.drain())
		require.Empty(t, stream.messages)
	})
}
