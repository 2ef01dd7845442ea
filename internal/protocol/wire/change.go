package wire

// ChangeKind says how a key differs between two roots.
type ChangeKind uint8

// The change kinds.
const (
	ChangeAdd ChangeKind = iota + 1
	ChangeUpdate
	ChangeDelete
)

func (k ChangeKind) String() string {
	switch k {
	case ChangeAdd:
		return "add"
	case ChangeUpdate:
		return "update"
	case ChangeDelete:
		return "delete"
	}
	return "unknown"
}

// Change is the net change of one key between two roots.
type Change struct {
	Kind ChangeKind
	// Depth is 0 for an outside write, and one more than its cause's for a write-back.
	Depth uint8
	// IsExpired marks a delete by an expiry rule.
	IsExpired bool
	Key       []byte
	// Value is empty for a delete and in a keys-only diff.
	Value []byte
	// OldValue is empty for an add and unless old values were requested.
	OldValue []byte
}

// ExpiryDepth is the stored depth of a delete by an expiry rule. It exceeds MaxDepth, so no client can send it.
const ExpiryDepth = 63

// GetWriteBackDepth returns the depth that consumers see for a stored one. An expiry counts as an outside write.
func GetWriteBackDepth(storedDepth uint8) uint8 {
	if storedDepth == ExpiryDepth {
		return 0
	}
	return storedDepth
}

// AppendChange appends one packed change: kind | stored depth << 2, key, value and old value.
func AppendChange(buffer []byte, change Change) []byte {
	if change.IsExpired {
		change.Depth = ExpiryDepth
	}
	buffer = AppendChangeHeader(buffer, change.Kind, change.Depth, change.Key)
	return AppendBytes(AppendBytes(buffer, change.Value), change.OldValue)
}

// AppendChangeHeader appends the part of a packed change that precedes its values.
func AppendChangeHeader(buffer []byte, kind ChangeKind, depth uint8, key []byte) []byte {
	return AppendBytes(append(buffer, byte(kind)|depth<<2), key)
}

// ChangeReader iterates over packed changes.
type ChangeReader struct{ decoder Decoder }

// NewChangeReader returns a reader whose changes alias data.
func NewChangeReader(data []byte) ChangeReader { return ChangeReader{NewDecoder(data)} }

// Next reads into change. It returns false at the end or on malformed input; see Err.
func (r *ChangeReader) Next(change *Change) bool {
	decoder := &r.decoder
	if decoder.Len() == 0 {
		return false
	}
	tag := decoder.ReadUint8()
	change.Kind, change.Depth, change.IsExpired = ChangeKind(tag&3), GetWriteBackDepth(tag>>2), tag>>2 == ExpiryDepth
	change.Key, change.Value, change.OldValue = decoder.ReadBytes(), decoder.ReadBytes(), decoder.ReadBytes()
	if change.Kind == 0 {
		decoder.Fail()
	}
	return !decoder.hasFailed
}

// Len returns the number of unread bytes.
func (r *ChangeReader) Len() int { return r.decoder.Len() }

// Err returns ErrMalformed if Next stopped before the end.
func (r *ChangeReader) Err() error { return r.decoder.Err() }
