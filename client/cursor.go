package client

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"slices"
	"strings"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Cursor names the state of one shard that a consumer holds. It is opaque and URL-safe.
type Cursor string

// ClusterID identifies a cluster. A restore from a backup creates a new one.
type ClusterID [16]byte

// String returns 32 hexadecimal digits.
func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// ParseClusterID is the inverse of ClusterID.String.
func ParseClusterID(text string) (ClusterID, error) { return rpc.ParseClusterID(text) }

// SlotID identifies one store of cursors of a named consumer or a group, which a hold covers. The zero value means none.
type SlotID = wire.SlotID

// CursorInfo is the content of a Cursor.
type CursorInfo struct {
	ClusterID ClusterID
	Shard     uint32
	// Position and Root name the last root that the consumer's copy equalled; zero during a snapshot.
	Position Position
	Root     tree.Hash
	// Prefixes is the filter of the diff that returned the cursor; empty means all keys.
	Prefixes [][]byte
	// ArePrefixesHashed is true if that filter exceeds 256 bytes. Prefixes then holds an opaque digest; use CoversFilter.
	ArePrefixesHashed bool
	// LastKey is set in the middle of a diff: the keys up to it are at the target already.
	LastKey        []byte
	TargetPosition Position
	TargetRoot     tree.Hash
	// InSnapshot is true in the middle of a diff that is a snapshot.
	InSnapshot bool
	// InReconciliation is true, like InSnapshot, in the middle of a reconciliation. No diff continues from there.
	InReconciliation bool
	// Slot is that of the consumer that got the cursor.
	Slot SlotID
}

// A cursor is cursorPrefix and the base64url form of: flags, cluster ID, shard, root, prefix count,
// prefixes, [target root, last key], CRC-32C. With slotCursorPrefix, the slot precedes the CRC. Neither prefix is hexadecimal, unlike a bare root.
const (
	cursorPrefix               = "r1-"
	slotCursorPrefix           = "r2-"
	cursorFlagMidDiff          = 1
	cursorFlagInSnapshot       = 2
	cursorFlagInReconciliation = 4
	cursorFlagHashedPrefixes   = 8
)

var (
	cursorEncoding = base64.RawURLEncoding.Strict()
	checksumTable  = crc32.MakeTable(crc32.Castagnoli)
)

// NewRootCursor returns a bare root for DiffOptions.From and To, which means the latest occurrence of
// that root. Its text is the root in hexadecimal.
func NewRootCursor(root tree.Hash) Cursor { return Cursor(root.String()) }

// Cursor returns a cursor without a filter for the doorbell's root.
func (d *Doorbell) Cursor() Cursor {
	return (&CursorInfo{ClusterID: d.clusterID, Shard: d.Shard, Position: d.Position, Root: d.Root}).encode()
}

func (info *CursorInfo) isMidDiff() bool { return len(info.LastKey) > 0 }

// GetOldestGeneration returns the generation of the oldest root that a diff from the cursor needs.
func (info *CursorInfo) GetOldestGeneration() uint64 {
	if info.InSnapshot {
		return info.TargetPosition.Generation
	}
	return info.Position.Generation
}

// GetSourceCursor returns the cursor of the last root that the consumer's copy equalled, or "" during a snapshot.
func (info *CursorInfo) GetSourceCursor() Cursor {
	if info.InSnapshot {
		return ""
	}
	return (&CursorInfo{ClusterID: info.ClusterID, Shard: info.Shard, Position: info.Position, Root: info.Root, Prefixes: info.Prefixes,
		ArePrefixesHashed: info.ArePrefixesHashed, Slot: info.Slot}).encode()
}

// GetCursor is the inverse of ParseCursor.
func (info *CursorInfo) GetCursor() Cursor { return info.encode() }

func appendRoot(buffer []byte, position Position, hash *tree.Hash) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, position.Epoch), position.Generation)
	return append(buffer, hash[:]...)
}

func readRoot(decoder *wire.Decoder) (position Position, hash tree.Hash) {
	position = Position{Epoch: decoder.ReadUvarint(), Generation: decoder.ReadUvarint()}
	copy(hash[:], decoder.ReadFixed(tree.HashSize))
	return position, hash
}

// cursorBufferPool leaves a cursor's text as its only allocation.
var cursorBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func (info *CursorInfo) encode() Cursor {
	var flags byte
	if info.isMidDiff() {
		flags = cursorFlagMidDiff
		if info.InSnapshot {
			flags |= cursorFlagInSnapshot
		}
		if info.InSnapshot && info.InReconciliation {
			flags |= cursorFlagInReconciliation
		}
	}
	if info.ArePrefixesHashed && len(info.Prefixes) > 0 {
		flags |= cursorFlagHashedPrefixes
	}
	buffer := cursorBufferPool.Get().(*[]byte)
	defer cursorBufferPool.Put(buffer)
	data := append(append((*buffer)[:0], flags), info.ClusterID[:]...)
	data = appendRoot(binary.AppendUvarint(data, uint64(info.Shard)), info.Position, &info.Root)
	data = binary.AppendUvarint(data, uint64(len(info.Prefixes)))
	for _, prefix := range info.Prefixes {
		data = wire.AppendBytes(data, prefix)
	}
	if info.isMidDiff() {
		data = wire.AppendBytes(appendRoot(data, info.TargetPosition, &info.TargetRoot), info.LastKey)
	}
	prefix := cursorPrefix
	if info.Slot != (SlotID{}) {
		prefix, data = slotCursorPrefix, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, info.Slot.NameHash), info.Slot.Number)
	}
	data = binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
	*buffer = cursorEncoding.AppendEncode(append(data, prefix...), data)
	return Cursor((*buffer)[len(data):])
}

// ParseCursor decodes cursor. It fails with ErrInvalidArgument if cursor is damaged, has an unknown
// version, or is a bare root.
func ParseCursor(cursor Cursor) (CursorInfo, error) {
	refuse := func(reason string) (CursorInfo, error) {
		return CursorInfo{}, apierror.New(apierror.InvalidArgument, "cursor %.40q %s", cursor, reason)
	}
	hasSlot := strings.HasPrefix(string(cursor), slotCursorPrefix)
	if !hasSlot && !strings.HasPrefix(string(cursor), cursorPrefix) {
		return refuse("has an unknown format: expected the prefix " + cursorPrefix + " or " + slotCursorPrefix)
	}
	data, err := cursorEncoding.DecodeString(string(cursor[len(cursorPrefix):]))
	size := len(data) - crc32.Size
	if err != nil || size < 0 || crc32.Checksum(data[:size], checksumTable) != binary.LittleEndian.Uint32(data[size:]) {
		return refuse("is truncated or damaged: its checksum does not match")
	}
	var info CursorInfo
	decoder := wire.NewDecoder(data[:size])
	flags := decoder.ReadUint8()
	copy(info.ClusterID[:], decoder.ReadFixed(uint64(len(info.ClusterID))))
	info.Shard = uint32(decoder.ReadUvarint())
	info.Position, info.Root = readRoot(&decoder)
	for range min(decoder.ReadUvarint(), wire.MaxPrefixCount) {
		info.Prefixes = append(info.Prefixes, decoder.ReadBytes())
	}
	info.ArePrefixesHashed = flags&cursorFlagHashedPrefixes != 0
	if flags&cursorFlagMidDiff != 0 {
		info.TargetPosition, info.TargetRoot = readRoot(&decoder)
		info.LastKey, info.InSnapshot = slices.Clip(decoder.ReadBytes()), flags&cursorFlagInSnapshot != 0
		info.InReconciliation = flags&cursorFlagInReconciliation != 0
	}
	if hasSlot {
		var slot [16]byte
		copy(slot[:], decoder.ReadFixed(uint64(len(slot))))
		info.Slot = SlotID{NameHash: binary.BigEndian.Uint64(slot[:]), Number: binary.BigEndian.Uint64(slot[8:])}
	}
	// Encoding again rejects truncation, trailing bytes, unknown flags and values out of range.
	if info.encode() != cursor {
		return refuse("is malformed")
	}
	return info, nil
}

// getOldestGeneration returns 0 if cursor has no position.
func getOldestGeneration(cursor Cursor) uint64 {
	info, _ := ParseCursor(cursor)
	return info.GetOldestGeneration()
}
