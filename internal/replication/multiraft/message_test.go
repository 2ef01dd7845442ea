package multiraft

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
)

func encodePacket(messages []message) (packet []byte) {
	for _, m := range messages {
		packet = appendMessage(packet, m)
	}
	return packet
}

func decodePacket(packet []byte) (messages []message, err error) {
	splitErr := splitPacket(packet, func(_ messageKind, _ GroupID, data []byte) {
		m, decodeErr := decodeMessage(data, new(messageStorage))
		messages, err = append(messages, m), errors.Join(err, decodeErr)
	})
	return messages, errors.Join(err, splitErr)
}

func newSampleConfiguration() *configuration {
	const rebuilt = 5<<membership.NodeIDBits | 2
	members := membership.Configuration{Members: []ReplicaID{1, rebuilt, 3}, Voters: []ReplicaID{1, 3}, OutgoingVoters: []ReplicaID{1, rebuilt}}
	return &configuration{entryID{3, 9}, members, placement{7, []NodeID{1, 2, 3}, []NodeID{5}}}
}

func newSampleMessages() (messages []message) {
	sample, digest := newSampleConfiguration(), indexedDigest{7, [32]byte{1, 2}}
	appendRequest := &pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(3)), LogTerm: new(uint64(2)),
		Index: new(uint64(8)), Commit: new(uint64(7)), Reject: new(true), RejectHint: new(uint64(5)), Context: []byte("context"),
		Entries: []*pb.Entry{newEntry(3, 9, pb.EntryNormal, []byte("data")), newEntry(3, 10, pb.EntryConfChange, nil)},
	}
	for _, body := range []messageBody{
		raftMessage{appendRequest}, &heartbeat{1, 2, 3, 4, 5, 6, 7, 8, digest}, &heartbeatReply{1, 2, 3, flagDamaged, 5, digest, 6, writeRate{7, true}},
		absent{}, commitNotice{3, 8}, leadershipCheck{3, 7, true}, campaignRequest{3, 40}, probe{probeResult, 3, 5, 2}, padding(4), healthProbe{1, 2}, &poll{9}, recoveryNotice{ID: 2, Number: 8}, &createRequest{sample}, &createReply{9},
		&pollReply{1, true, 2, entryID{3, 4}, sample, []*configuration{sample}, []recovery.Notice[ReplicaID]{{ID: 3, Number: 9}}},
	} {
		messages = append(messages, message{MetadataGroup, 1, 2, 8, 9, body})
	}
	return messages
}

func TestPacketRoundTrip(t *testing.T) {
	expected := newSampleMessages()
	packet := encodePacket(expected)
	actual, err := decodePacket(packet)
	require.NoError(t, err)
	require.Equal(t, expected[1:], actual[1:])
	decoded := actual[0].body.(raftMessage).Message
	require.True(t, proto.Equal(expected[0].body.(raftMessage).Message, decoded))
	require.Same(t, &packet[bytes.Index(packet, []byte("data"))], &decoded.Entries[0].Data[0])
}

func TestMalformedPacketsAreRefused(t *testing.T) {
	for _, m := range newSampleMessages() {
		packet := appendMessage(nil, m)
		for length := 2; length < len(packet); length++ {
			_, err := decodePacket(packet[:length])
			require.Error(t, err, "kind %d, length %d", m.body.getKind(), length)
			_, err = decodeMessage(packet[min(1+messageSizeBytes, length):length], new(messageStorage))
			require.Error(t, err, "kind %d, length %d", m.body.getKind(), length)
		}
		_, err := decodeMessage(append(packet[1+messageSizeBytes:], 0), new(messageStorage))
		require.Error(t, err, "kind %d with a further byte", m.body.getKind())
	}
	_, err := decodePacket([]byte{packetVersion + 1})
	require.EqualError(t, err, "expected packet version 2, actual 3")
	for _, kind := range []pb.MessageType{pb.MsgHup, pb.MsgProp, pb.MsgSnap, pb.MsgStorageApplyResp, pb.MsgReadIndex} {
		_, err := decodePacket(appendMessage(nil, message{0, 1, 2, 0, 0, raftMessage{&pb.Message{Type: &kind, Term: new(uint64(1))}}}))
		require.Error(t, err, kind)
	}
}

func FuzzDecodePacket(f *testing.F) {
	for _, m := range newSampleMessages() {
		f.Add(appendMessage(nil, m))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		_, _ = decodeSnapshotHeader(packet)
		_, _ = decodeReplicaRecord(packet)
		messages, err := decodePacket(packet)
		if err != nil || len(messages) == 0 {
			return
		}
		canonical := encodePacket(messages)
		messages, err = decodePacket(canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, encodePacket(messages))
	})
}

func TestReplicaRecordRoundTrip(t *testing.T) {
	sample := newSampleConfiguration()
	recoveryRecord := recovery.Record[ReplicaID]{
		State: recovery.CatchingUp, RequiredEntry: recovery.EntryID{Term: 1, Index: 2}, Number: 8, PeerNumbers: []recovery.Notice[ReplicaID]{{ID: 2, Number: 9}},
	}
	expected := replicaRecord{5, true, true, true, recoveryRecord, sample, []*configuration{sample}, entryID{3, 4}, 8}
	encoded := expected.encode()
	actual, err := decodeReplicaRecord(encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	encoded[0]++
	_, err = decodeReplicaRecord(encoded)
	require.EqualError(t, err, "expected record version 1, actual 2")
}

func TestSnapshotReaderWithholdsLastByteUntilTrailer(t *testing.T) {
	expected := &snapshotTrailer{entryID{2, 7}, newSampleConfiguration()}
	trailer := make([]byte, snapshotTrailerBytes)
	copy(trailer, expected.appendTo(nil))
	newReader := func(source io.Reader) *snapshotReader {
		return &snapshotReader{source: bufio.NewReaderSize(iotest.HalfReader(source), 2*snapshotTrailerBytes)}
	}
	for _, size := range []int{0, 1, 2, snapshotTrailerBytes, 10_000} {
		state := bytes.Repeat([]byte{7}, size)
		reader := newReader(bytes.NewReader(slices.Concat(state, trailer)))
		require.NoError(t, iotest.TestReader(reader, state))
		require.Equal(t, expected, reader.trailer)

		broken := io.MultiReader(bytes.NewReader(slices.Concat(state, trailer)), iotest.ErrReader(io.ErrClosedPipe))
		received, err := io.ReadAll(newReader(broken))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.Less(t, len(received), max(size, 1))
	}
}
