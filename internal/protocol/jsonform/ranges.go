package jsonform

import (
	"github.com/fourwinds-freight/rootdiff/client"
)

// AppendRangeHash appends {"after_key", "end_key", "hash"}.
func AppendRangeHash(buffer []byte, hash *client.RangeHash) []byte {
	o := beginObject(buffer).addBytes("after_key", hash.AfterKey).addBytes("end_key", hash.EndKey)
	return o.addHex("hash", hash.Hash[:]).end()
}

// AppendRangesRoot appends {"shard", "epoch", "generation", "root", "cursor"}.
func AppendRangesRoot(buffer []byte, root *client.ShardRoot) []byte {
	return beginObject(buffer).addShardRoot(root).end()
}

// KeyRange decodes what AppendRangeHash wrote, in which every field is optional.
type KeyRange struct {
	AfterKey       *Text   `json:"after_key"`
	AfterKeyBase64 *[]byte `json:"after_key_base64"`
	EndKey         *Text   `json:"end_key"`
	EndKeyBase64   *[]byte `json:"end_key_base64"`
	Hash           string  `json:"hash"`
}

// Parse returns the range, or invalid_argument if a bound has both of its forms.
func (r *KeyRange) Parse() (keys client.KeyRange, err error) {
	if r.AfterKey != nil || r.AfterKeyBase64 != nil {
		keys.AfterKey, err = selectForm("after_key", r.AfterKey, r.AfterKeyBase64)
	}
	if err == nil && (r.EndKey != nil || r.EndKeyBase64 != nil) {
		keys.EndKey, err = selectForm("end_key", r.EndKey, r.EndKeyBase64)
	}
	return keys, err
}
