// Package dataset generates the benchmarks' keys, values and operations from a seed.
//
// A key is a function of its number, and the number can be read back from the key, so that writers
// and consumers keep their state in arrays. A value is a function of the key's number and a version.
package dataset

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

// Config selects the shape of the data.
type Config struct {
	Seed uint64
	// RunID is part of every key, so that runs against one cluster do not touch each other's keys.
	RunID      uint32
	ShardCount uint32
	// DepotCount is the number of {depot} tags, at least 1.
	DepotCount int
	// HasEvenDepots names the depots so that the shards get them in turn. It excludes Tag.
	HasEvenDepots bool
	// HasSpreadDepots gives the depots plain prefixes instead of tags, so that each has keys on every shard.
	HasSpreadDepots bool
	// Tag, if set, starts every key, which puts all of them on one shard.
	Tag            string
	BinaryKeys     bool
	Incompressible bool
	// ValueBytes fixes the value size, at MinValueBytes or more. 0 means 150 to 400 bytes, mean 250.
	ValueBytes int
}

// Group is a set of keys with a common prefix that a consumer can follow.
type Group uint16

// The groups. Depot d is FirstDepotGroup + d.
const (
	// AllKeys as a key's group means that the key is in no narrower one.
	AllKeys Group = iota
	CustomsGroup
	// GateGroup has about 300 keys on a shard of 3.9 million.
	GateGroup
	FirstDepotGroup

	MaxDepotCount = 60_000
)

// A key's number is also its initial popularity rank. These residues give the depots 20% and
// customs 2% of the keys, and within a point of the same shares of Zipf-distributed writes.
const (
	depotStride, depotResidue     = 5, 1
	customsStride, customsResidue = 50, 10
	gateStride, gateResidue       = 13_000, 12_998
)

// A key ends with its scrambled number and the run ID, in base 32.
const (
	alphabet     = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	numberDigits = 7
	runIDDigits  = 5
	// The product of these is 1 modulo 2^32.
	scrambleFactor, unscrambleFactor = 0x9e3779b1, 0x0e8b2f51
)

var digitValues = func() (values [256]uint8) {
	for value := range alphabet {
		values[alphabet[value]] = uint8(value)
	}
	return values
}()

var (
	countries       = [16]string{"GB", "DE", "FR", "NL", "US", "CN", "PL", "ES", "IT", "BE", "SE", "JP", "IN", "BR", "CA", "TR"}
	containerOwners = [4]string{"MSCU", "FWFU", "HLXU", "CMAU"}
)

// Dataset is immutable and safe for concurrent use.
type Dataset struct {
	Config
	runSuffix string
	// prefixes is indexed by Group.
	prefixes []string
	words    vocabulary
}

// New returns the dataset that config describes.
func New(config Config) *Dataset {
	d := &Dataset{Config: config, words: newVocabulary(config.Seed)}
	d.runSuffix = string(appendDigits(nil, uint64(config.RunID), runIDDigits))
	d.prefixes = []string{config.Tag, config.Tag + "customs/", config.Tag + "gate/"}
	for depot := range config.DepotCount {
		prefix := fmt.Sprintf("%s{depot-%04d}/", config.Tag, depot)
		for attempt := 0; config.HasEvenDepots && keyspace.LocateKey([]byte(prefix), config.ShardCount) != uint32(depot)%config.ShardCount; attempt++ {
			prefix = fmt.Sprintf("{depot-%04d-%d}/", depot, attempt)
		}
		if config.HasSpreadDepots {
			prefix = fmt.Sprintf("docks/depot-%04d/", depot)
		}
		d.prefixes = append(d.prefixes, prefix)
	}
	return d
}

// randomSource is the wyrand generator, which is seeded for free.
type randomSource uint64

func (r *randomSource) nextBits() uint64 {
	*r += 0xa0761d6478bd642f
	high, low := bits.Mul64(uint64(*r), uint64(*r)^0xe7037ed1a0b428db)
	return high ^ low
}

func (r *randomSource) nextIndex(count int) int {
	index, _ := bits.Mul64(r.nextBits(), uint64(count))
	return int(index)
}

func (r *randomSource) nextFraction() float64 { return float64(r.nextBits()>>11) / (1 << 53) }

func newRandomSource(seed, stream uint64) randomSource {
	mixer := randomSource(seed*0x9e3779b97f4a7c15 + stream*0xd1342543de82ef95)
	return randomSource(mixer.nextBits())
}

// appendDigits appends the low count base-32 digits of value, the least significant last.
func appendDigits(buffer []byte, value uint64, count int) []byte {
	buffer = slices.Grow(buffer, maxDigitCount)
	return buffer[:putDigits(buffer[:cap(buffer)], len(buffer), value, count)]
}

// GetGroup returns the narrowest group of the key with number.
func (d *Dataset) GetGroup(number uint32) Group {
	switch {
	case number%depotStride == depotResidue:
		return FirstDepotGroup + Group(number/depotStride%uint32(d.DepotCount))
	case number%customsStride == customsResidue:
		return CustomsGroup
	case number%gateStride == gateResidue:
		return GateGroup
	}
	return AllKeys
}

// GetPrefix returns the prefix of the keys in group.
func (d *Dataset) GetPrefix(group Group) []byte { return []byte(d.prefixes[group]) }

// GetStride returns the least difference between two key numbers in g, or in any two depots.
func (g Group) GetStride() uint32 {
	switch g {
	case AllKeys:
		return 1
	case CustomsGroup:
		return customsStride
	}
	return depotStride
}

// AppendKey appends the key with number.
func (d *Dataset) AppendKey(buffer []byte, number uint32) []byte {
	group := d.GetGroup(number)
	random := newRandomSource(d.Seed, uint64(number))
	choice := random.nextBits()
	buffer = append(buffer, d.prefixes[group]...)
	switch {
	case d.BinaryKeys:
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, choice), random.nextBits())
	case group >= FirstDepotGroup:
		buffer = append(buffer, "dock/"...)
	case group != AllKeys:
		buffer = append(append(buffer, countries[choice&15]...), '/')
	case choice>>8&7 == 0:
		buffer = append(append(buffer, "container/"...), containerOwners[choice&3]...)
	default:
		buffer = append(append(append(buffer, "parcel/"...), countries[choice&15]...), "/FW"...)
	}
	return append(appendDigits(buffer, uint64(number*scrambleFactor), numberDigits), d.runSuffix...)
}

// ParseKey returns the number of key. ok is false for a key that is not of this run.
func (d *Dataset) ParseKey(key []byte) (number uint32, ok bool) {
	suffixStart := len(key) - runIDDigits
	if suffixStart < numberDigits || string(key[suffixStart:]) != d.runSuffix {
		return 0, false
	}
	for _, digit := range key[suffixStart-numberDigits : suffixStart] {
		number = number<<5 | uint32(digitValues[digit])
	}
	return number * unscrambleFactor, true
}

// LocateNumber returns the shard of the key with number.
func (d *Dataset) LocateNumber(number uint32) uint32 {
	var buffer [64]byte
	return keyspace.LocateKey(d.AppendKey(buffer[:0], number), d.ShardCount)
}

// LocateDepot returns the shard of every key in a depot's group. It excludes HasSpreadDepots.
func (d *Dataset) LocateDepot(depot Group) uint32 {
	return keyspace.LocateKey(d.GetPrefix(depot), d.ShardCount)
}
