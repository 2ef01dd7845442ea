package placement

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

const metadataFileName = "metadata"

// membershipFileNames hold the same contents, so that damage to one does not cost a node its identity.
var membershipFileNames = []string{"membership", "membership.copy"}

// encodeFile returns the format version (1 byte), the message, and the CRC-32 of both.
func encodeFile(contents proto.Message) ([]byte, error) {
	payload, err := proto.Marshal(contents)
	data := append([]byte{wire.LatestFormatVersion}, payload...)
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), err
}

func decodeFile(data []byte, contents proto.Message) error {
	end := len(data) - crc32.Size
	if end < 1 {
		return fmt.Errorf("%w: truncated to %d bytes", multiraft.ErrDamaged, len(data))
	}
	if expected, actual := binary.LittleEndian.Uint32(data[end:]), crc32.ChecksumIEEE(data[:end]); expected != actual {
		return fmt.Errorf("%w: expected checksum %08x, actual %08x", multiraft.ErrDamaged, expected, actual)
	}
	if err := checkFormatVersion(uint32(data[0])); err != nil {
		return err
	}
	return proto.Unmarshal(data[1:end], contents)
}

// directory reads and atomically replaces small files.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) create() error { return fsync.CreateDirectory(d.fs, d.path) }

// readFile leaves contents alone and returns false if the file does not exist.
func (d directory) readFile(name string, contents proto.Message) (found bool, err error) {
	path := d.fs.PathJoin(d.path, name)
	file, err := d.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err == nil {
		err = decodeFile(data, contents)
	}
	if err != nil {
		return false, fmt.Errorf("read %s: %w", path, err)
	}
	return true, nil
}

// writeFiles durably replaces each named file with contents.
func (d directory) writeFiles(contents proto.Message, names ...string) error {
	data, err := encodeFile(contents)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := d.fs.PathJoin(d.path, name)
		file, err := d.fs.Create(path+".tmp", vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		// A vfs.File may modify the buffer that it is given.
		_, err = file.Write(append([]byte(nil), data...))
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		if err := d.fs.Rename(path+".tmp", path); err != nil {
			return err
		}
	}
	return fsync.SyncDirectory(d.fs, d.path)
}

func (d directory) removeFile(name string) error {
	if err := d.fs.Remove(d.fs.PathJoin(d.path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fsync.SyncDirectory(d.fs, d.path)
}

func (d directory) writeMembership(membership *peerpb.MembershipFile) error {
	return d.writeFiles(membership, membershipFileNames...)
}

// readMembership returns the first intact copy, or nil if the node has no identity. It returns multiraft.ErrDamaged
// only if no copy may be intact.
func (d directory) readMembership() (*peerpb.MembershipFile, error) {
	var damage, otherFailures error
	for _, name := range membershipFileNames {
		membership := &peerpb.MembershipFile{}
		found, err := d.readFile(name, membership)
		if found {
			return membership, nil
		}
		if errors.Is(err, multiraft.ErrDamaged) {
			damage = errors.Join(damage, err)
		} else {
			otherFailures = errors.Join(otherFailures, err)
		}
	}
	return nil, cmp.Or(otherFailures, damage)
}
