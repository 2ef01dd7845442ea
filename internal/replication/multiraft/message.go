package multiraft

import (
	"encoding/binary"
	"fmt"
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
)

// packetVersion is the first byte of every packet. Messages follow, each as its size in messageSizeBytes, and then
// kind, group, from, to, two recovery numbers and a body; those integers are unsigned varints.
const (
	packetVersion    = 2
	messageSizeBytes = 4
)

type messageKind uint8

// The numbers 3, 5, 6, 9, 10, 11, 20 and 21 are reserved.
const (
	kindRaft            messageKind = 1
	kindHeartbeat       messageKind = 2
	kindAbsent          messageKind = 4
	kindCreate          messageKind = 7
	kindCreateReply     messageKind = 8
	kindPoll            messageKind = 12
	kindHeartbeatReply  messageKind = 13
	kindRecoveryNotice  messageKind = 14
	kindPollReply       messageKind = 15
	kindHealth          messageKind = 22
	kindCampaignRequest messageKind = 23
	kindProbe           messageKind = 24
	kindPadding         messageKind = 25
	kindCommitNotice    messageKind = 26
	kindLeadershipCheck messageKind = 27
)

// message is one peer message about one group.
type message struct {
	group    GroupID
	from, to ReplicaID
	// recoveryNumber is that of the replica from, or 0 if its node answers without it.
	recoveryNumber uint64
	// receiverRecoveryNumber, unless 0, is the latest run of the replica to, on whose log the message relies.
	receiverRecoveryNumber uint64
	body                   messageBody
}

type messageBody interface {
	getKind() messageKind
	appendTo(buffer []byte) []byte
}

// raftMessage is a message of the Raft protocol.
type raftMessage struct{ *pb.Message }

// indexedDigest is a state machine's digest at an index; index 0 means none.
type indexedDigest struct {
	index  uint64
	digest [32]byte
}

// heartbeat accompanies Raft's periodic heartbeat, from a leader to each member.
type heartbeat struct {
	term uint64
	// sentAt is on the leader's clock, and is echoed in the reply.
	sentAt timestamp
	// commitIndex is the leader's, even if the receiver lacks those entries.
	commitIndex uint64
	// confirmedAt is a time on the receiver's clock, or 0, at which nothing after
	// commitIndex was committed.
	confirmedAt timestamp
	// matchedIndex is the highest index that every member has.
	matchedIndex uint64
	// pinnedIndex, unless 0, is the first entry that a snapshot's receiver needs.
	pinnedIndex uint64
	// standbyIndex is the highest committed index that is known to be stored in two sites.
	standbyIndex uint64
	// auditIndex, unless 0, asks for the digest at that index instead of the latest.
	auditIndex uint64
	// majorityDigest is set if the receiver's digest differs from a majority's.
	majorityDigest indexedDigest
}

type replicaFlags uint64

const (
	// flagCurrent: the replica is proven, and applies entries within maxCurrentLag.
	flagCurrent replicaFlags = 1 << iota
	flagDamaged
	flagRestoring
	// flagAvoidsLeadership: the node is draining or unhealthy, or its disk is slow.
	flagAvoidsLeadership
	// flagIncompleteHistory: the machine serves, but has a history problem.
	flagIncompleteHistory
	// flagHasStalled: the node has stalled within timing.StallMemoryTicks; see stall.go.
	flagHasStalled
	// flagCannotAppend: the node's disk is exhausted or hangs, so it cannot store a vote.
	flagCannotAppend
	// flagCommitFailure: the replica has forced a transfer within timing.CommitFailureMemoryTicks.
	flagCommitFailure
	// flagApplyBacklog: the machine has fallen behind the committed entries; see apply_backlog.go.
	flagApplyBacklog
)

type heartbeatReply struct {
	term            uint64
	heartbeatSentAt timestamp
	sentAt          timestamp
	flags           replicaFlags
	// configurationIndex is that of the sender's durable configuration.
	configurationIndex uint64
	digest             indexedDigest
	// wallTime is the sender's wall clock, in Unix nanoseconds.
	wallTime  int64
	writeRate writeRate
}

// absent says that the replica named as the sender does not exist on its node.
// That is final, because a replica ID is never created twice.
type absent struct{}

// campaignRequest is Raft's MsgTimeoutNow for a voter that may lack the leader's last entries.
type campaignRequest struct {
	term uint64
	// electionTicks is how long the leader leaves the election to the receiver.
	electionTicks int64
}

// poll asks a node what it knows about a group. The nonce is 0 unless the poll is part of a recovery.
type poll struct{ nonce uint64 }

// recoveryNotice passes on the recovery number of a peer, or refuses the receiver for having a lower one.
type recoveryNotice recovery.Notice[ReplicaID]

type pollReply struct {
	nonce uint64
	// isAddressee is false if a tombstone or a successor answers for the polled
	// replica. Such a reply cannot vouch for a log.
	isAddressee           bool
	term                  uint64
	lastEntry             entryID
	configuration         *configuration
	pendingConfigurations []*configuration
	// recoveryNumbers is all that the sender knows, since an old disk lacks some. It is set only in an answer to a recovery.
	recoveryNumbers []recovery.Notice[ReplicaID]
}

// createRequest asks a node for a fresh replica. message.to holds only a node ID.
type createRequest struct{ configuration *configuration }

// createReply comes from the fresh replica, once that is durable.
type createReply struct{ configurationIndex uint64 }

func (raftMessage) getKind() messageKind     { return kindRaft }
func (*heartbeat) getKind() messageKind      { return kindHeartbeat }
func (*heartbeatReply) getKind() messageKind { return kindHeartbeatReply }
func (campaignRequest) getKind() messageKind { return kindCampaignRequest }
func (absent) getKind() messageKind          { return kindAbsent }
func (recoveryNotice) getKind() messageKind  { return kindRecoveryNotice }
func (*poll) getKind() messageKind           { return kindPoll }
func (*pollReply) getKind() messageKind      { return kindPollReply }
func (*createRequest) getKind() messageKind  { return kindCreate }
func (*createReply) getKind() messageKind    { return kindCreateReply }

func (commitNotice) getKind() messageKind    { return kindCommitNotice }
func (leadershipCheck) getKind() messageKind { return kindLeadershipCheck }

func (m commitNotice) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, m.term, m.commitIndex)
}

func (m leadershipCheck) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, m.term, m.readID, encodeBool(m.isReply))
}

func (m raftMessage) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(m.GetType()), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(),
		encodeBool(m.GetReject()), m.GetRejectHint())
	buffer = wire.AppendBytes(buffer, m.GetContext())
	buffer = wire.AppendUvarints(buffer, uint64(len(m.GetEntries())))
	for _, entry := range m.GetEntries() {
		buffer = wire.AppendUvarints(buffer, entry.GetTerm(), uint64(entry.GetType()))
		buffer = wire.AppendBytes(buffer, entry.GetData())
	}
	return buffer
}

// raftMessageFields backs a pb.Message and its pointer fields with one allocation.
type raftMessageFields struct {
	message                                            pb.Message
	kind                                               pb.MessageType
	from, to, term, logTerm, index, commit, rejectHint uint64
	reject                                             bool
	firstEntry                                         [1]*pb.Entry
}

// reset clears all other fields, and returns f.
func (f *raftMessageFields) reset(kind pb.MessageType, from, to ReplicaID, term uint64) *raftMessageFields {
	m := &f.message
	if m.Type == nil {
		m.Type, m.From, m.To, m.Term, m.LogTerm = &f.kind, &f.from, &f.to, &f.term, &f.logTerm
		m.Index, m.Commit, m.Reject, m.RejectHint = &f.index, &f.commit, &f.reject, &f.rejectHint
	} else {
		f.logTerm, f.index, f.commit, f.rejectHint, f.reject, f.firstEntry[0], m.Context, m.Entries = 0, 0, 0, 0, false, nil, nil, nil
	}
	f.kind, f.from, f.to, f.term = kind, uint64(from), uint64(to), term
	return f
}

func (f *raftMessageFields) appendEntry(entry *pb.Entry) {
	if f.message.Entries == nil {
		f.message.Entries = f.firstEntry[:0]
	}
	f.message.Entries = append(f.message.Entries, entry)
}

// entryFields backs a pb.Entry and its pointer fields with one allocation.
type entryFields struct {
	entry       pb.Entry
	term, index uint64
	kind        pb.EntryType
}

func newEntry(term, index uint64, kind pb.EntryType, data []byte) *pb.Entry {
	f := &entryFields{term: term, index: index, kind: kind}
	f.entry.Term, f.entry.Index, f.entry.Type, f.entry.Data = &f.term, &f.index, &f.kind, data
	return &f.entry
}

// readOptionalBytes returns nil for an empty string, as Raft's own messages have.
func readOptionalBytes(decoder *wire.Decoder) []byte {
	if data := decoder.ReadBytes(); len(data) > 0 {
		return data
	}
	return nil
}

func readRaftMessage(decoder *wire.Decoder, from, to ReplicaID, f *raftMessageFields) raftMessage {
	f.reset(pb.MessageType(decoder.ReadUint8()), from, to, decoder.ReadUvarint())
	f.logTerm, f.index, f.commit = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	f.reject, f.rejectHint = readBool(decoder), decoder.ReadUvarint()
	m := &f.message
	m.Context = readOptionalBytes(decoder)
	for i := range uint64(readCount(decoder)) {
		term, kind := decoder.ReadUvarint(), pb.EntryType(decoder.ReadUint8())
		if kind != pb.EntryNormal && kind != pb.EntryConfChange && kind != pb.EntryConfChangeV2 {
			decoder.Fail()
		}
		f.appendEntry(newEntry(term, f.index+1+i, kind, readOptionalBytes(decoder)))
	}
	if !isValidPeerMessage(m) {
		decoder.Fail()
	}
	return raftMessage{m}
}

// isValidPeerMessage refuses Raft's local messages, and shapes that Raft indexes without a check.
func isValidPeerMessage(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgTimeoutNow:
		return m.GetTerm() != 0
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		return m.GetTerm() != 0 && (len(m.GetContext()) == 0 || len(m.GetContext()) == 8)
	case pb.MsgReadIndex, pb.MsgReadIndexResp:
		return len(m.GetEntries()) == 1
	}
	return false
}

func appendDigest(buffer []byte, d indexedDigest) []byte {
	buffer = wire.AppendUvarints(buffer, d.index)
	if d.index == 0 {
		return buffer
	}
	return append(buffer, d.digest[:]...)
}

func readDigest(decoder *wire.Decoder) indexedDigest {
	d := indexedDigest{index: decoder.ReadUvarint()}
	if d.index != 0 {
		copy(d.digest[:], decoder.ReadFixed(uint64(len(d.digest))))
	}
	return d
}

func (m *heartbeat) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, m.term, uint64(m.sentAt), m.commitIndex, uint64(m.confirmedAt),
		m.matchedIndex, m.pinnedIndex, m.standbyIndex, m.auditIndex)
	return appendDigest(buffer, m.majorityDigest)
}

func (m *heartbeatReply) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, m.term, uint64(m.heartbeatSentAt), uint64(m.sentAt), uint64(m.flags), m.configurationIndex)
	return wire.AppendUvarints(appendDigest(buffer, m.digest), uint64(m.wallTime), m.writeRate.bytesPerSecond, encodeBool(m.writeRate.isMandatory))
}

func readHeartbeatReply(d *wire.Decoder) heartbeatReply {
	return heartbeatReply{d.ReadUvarint(), timestamp(d.ReadUvarint()), timestamp(d.ReadUvarint()), replicaFlags(d.ReadUvarint()),
		d.ReadUvarint(), readDigest(d), int64(d.ReadUvarint()), writeRate{d.ReadUvarint(), d.ReadUvarint() != 0}}
}

func (absent) appendTo(buffer []byte) []byte { return buffer }

func (m campaignRequest) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, m.term, uint64(m.electionTicks))
}

func (m *poll) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, m.nonce)
}

func (m recoveryNotice) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, uint64(m.ID), m.Number)
}

func readRecoveryNotice(d *wire.Decoder) recoveryNotice {
	return recoveryNotice{ID: ReplicaID(d.ReadUvarint()), Number: d.ReadUvarint()}
}

func appendRecoveryNotices(buffer []byte, notices []recovery.Notice[ReplicaID]) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(len(notices)))
	for _, notice := range notices {
		buffer = recoveryNotice(notice).appendTo(buffer)
	}
	return buffer
}

func readRecoveryNotices(d *wire.Decoder) (notices []recovery.Notice[ReplicaID]) {
	for range readCount(d) {
		notices = append(notices, recovery.Notice[ReplicaID](readRecoveryNotice(d)))
	}
	return notices
}

func (m *pollReply) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, m.nonce, encodeBool(m.isAddressee), m.term, m.lastEntry.term, m.lastEntry.index)
	return appendRecoveryNotices(appendConfigurations(appendConfiguration(buffer, m.configuration), m.pendingConfigurations), m.recoveryNumbers)
}

func readPollReply(d *wire.Decoder) pollReply {
	return pollReply{d.ReadUvarint(), readBool(d), d.ReadUvarint(), readEntryID(d), readConfiguration(d), readConfigurations(d), readRecoveryNotices(d)}
}

func (m *createRequest) appendTo(buffer []byte) []byte {
	return appendConfiguration(buffer, m.configuration)
}

func (m *createReply) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, m.configurationIndex)
}

// appendMessage appends m to a packet, which it starts if packet is empty.
func appendMessage(packet []byte, m message) []byte {
	if len(packet) == 0 {
		packet = append(packet, packetVersion)
	}
	sizeOffset := len(packet)
	packet = wire.AppendUvarints(append(packet, make([]byte, messageSizeBytes)...), uint64(m.body.getKind()), uint64(m.group), uint64(m.from), uint64(m.to), m.recoveryNumber, m.receiverRecoveryNumber)
	packet = m.body.appendTo(packet)
	binary.LittleEndian.PutUint32(packet[sizeOffset:], uint32(len(packet)-sizeOffset-messageSizeBytes))
	return packet
}

// messageStorage backs the frequent kinds of message until the next one is decoded.
type messageStorage struct {
	// raftFields is allocated if it is nil.
	raftFields *raftMessageFields
	heartbeat  heartbeat
	reply      heartbeatReply
}

// decodeMessage returns a message whose entry data aliases data.
func decodeMessage(data []byte, storage *messageStorage) (message, error) {
	decoder := wire.NewDecoder(data)
	m := readMessage(&decoder, storage)
	if decoder.Len() > 0 {
		decoder.Fail()
	}
	return m, decoder.Err()
}

func readMessage(d *wire.Decoder, storage *messageStorage) message {
	kind, group := messageKind(d.ReadUint8()), d.ReadUvarint()
	m := message{group: GroupID(group), from: ReplicaID(d.ReadUvarint()), to: ReplicaID(d.ReadUvarint())}
	m.recoveryNumber, m.receiverRecoveryNumber = d.ReadUvarint(), d.ReadUvarint()
	if group > math.MaxUint32 || !m.from.IsValid() || !m.to.IsValid() {
		d.Fail()
	}
	switch kind {
	case kindRaft:
		if storage.raftFields == nil {
			storage.raftFields = new(raftMessageFields)
		}
		m.body = readRaftMessage(d, m.from, m.to, storage.raftFields)
	case kindHeartbeat:
		m.body, storage.heartbeat = &storage.heartbeat, heartbeat{d.ReadUvarint(), timestamp(d.ReadUvarint()), d.ReadUvarint(), timestamp(d.ReadUvarint()),
			d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), readDigest(d)}
	case kindHeartbeatReply:
		m.body, storage.reply = &storage.reply, readHeartbeatReply(d)
	case kindCommitNotice:
		m.body = commitNotice{d.ReadUvarint(), d.ReadUvarint()}
	case kindLeadershipCheck:
		m.body = leadershipCheck{d.ReadUvarint(), d.ReadUvarint(), readBool(d)}
	case kindAbsent:
		m.body = absent{}
	case kindCampaignRequest:
		request := campaignRequest{d.ReadUvarint(), int64(d.ReadUvarint())}
		// Raft takes a message without a term for a local one.
		if m.body = request; request.term == 0 {
			d.Fail()
		}
	case kindProbe:
		m.body = readProbe(d)
	case kindPadding:
		m.body = padding(len(d.ReadBytes()))
	case kindPoll:
		m.body = &poll{d.ReadUvarint()}
	case kindRecoveryNotice:
		m.body = readRecoveryNotice(d)
	case kindPollReply:
		m.body = new(readPollReply(d))
	case kindCreate:
		m.body = &createRequest{readConfiguration(d)}
	case kindCreateReply:
		m.body = &createReply{d.ReadUvarint()}
	case kindHealth:
		m.body = healthProbe(d.ReadBytes())
	default:
		d.Fail()
	}
	return m
}

// splitPacket passes each message of packet to visit, until it finds the packet malformed.
func splitPacket(packet []byte, visit func(kind messageKind, group GroupID, data []byte)) error {
	decoder := wire.NewDecoder(packet)
	if version := decoder.ReadUint8(); version != packetVersion {
		return fmt.Errorf("expected packet version %d, actual %d", packetVersion, version)
	}
	for decoder.Len() > messageSizeBytes {
		data := decoder.ReadFixed(uint64(binary.LittleEndian.Uint32(decoder.ReadFixed(messageSizeBytes))))
		if decoder.Err() == nil {
			header := wire.NewDecoder(data)
			visit(messageKind(header.ReadUint8()), GroupID(header.ReadUvarint()), data)
		}
	}
	if decoder.Len() > 0 || decoder.Err() != nil {
		return fmt.Errorf("a packet of %d bytes ends within a message", len(packet))
	}
	return nil
}
