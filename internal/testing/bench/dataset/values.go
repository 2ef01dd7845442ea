package dataset

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

const (
	// MinValueBytes is the least size at which all versions of a key differ.
	MinValueBytes = 8
	// minJSONBytes is the least size of a JSON value; smaller values are random bytes.
	minJSONBytes = 150
	maxJSONBytes = 400
	poolSize     = 4096
	// closingBytes is the size of the last field with an empty value, and the closing brace.
	closingBytes = len(`,"signature":""}`)
	// overrunBytes exceeds what a field that does not fit writes behind the end of a value.
	overrunBytes = 96
)

var (
	statuses  = [8]string{"created", "picked_up", "in_transit", "at_depot", "customs_hold", "out_for_delivery", "delivered", "returned"}
	services  = newWords("express", "standard", "economy", "freight")
	syllables = strings.Fields("al an ar ba be bri ca cor da del don el en fa fer ga gre ha hol in is ja jo ka kin la le lin ma mer mo na ni or os pa per qui ra ri ro sa son ste ta ter ton ul va ver wa wen ya zi")
)

// vocabulary holds generated names. A person or an address combines two of them, so few repeat.
type vocabulary struct{ names, cities [poolSize]word }

func newVocabulary(seed uint64) (words vocabulary) {
	random := newRandomSource(seed, math.MaxUint64)
	generateName := func() string {
		var name string
		for range 2 + random.nextIndex(2) {
			name += syllables[random.nextIndex(len(syllables))]
		}
		return strings.ToUpper(name[:1]) + name[1:]
	}
	for index := range poolSize {
		words.names[index] = newWord(generateName())
		words.cities[index] = newWord(fmt.Sprintf("%s, %s", generateName(), countries[random.nextIndex(len(countries))]))
	}
	return words
}

// AppendValue appends one version of the value of the key with number. Versions always differ.
func (d *Dataset) AppendValue(buffer []byte, number, version uint32) []byte {
	identity := uint64(number)<<32 | uint64(version)
	random := newRandomSource(d.Seed+1, identity)
	size := d.ValueBytes
	if size == 0 {
		// The mean of fraction^1.5 is 0.4, which makes the mean size 250.
		fraction := random.nextFraction()
		size = minJSONBytes + int((maxJSONBytes-minJSONBytes+1)*fraction*math.Sqrt(fraction))
	}
	end := len(buffer) + size
	if !d.Incompressible && size >= minJSONBytes {
		return d.appendJSON(buffer, end, version, &random)
	}
	// Multiplying by an odd number is a bijection, so the first 8 bytes tell versions apart.
	buffer = binary.LittleEndian.AppendUint64(buffer, identity*0x9e3779b97f4a7c15)
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.nextBits())
	}
	return buffer[:end]
}

// appendJSON appends a tracking record that ends exactly at the index end. Every field is drawn
// anew for each version, so values are no easier to compress or delta-encode than real ones.
func (d *Dataset) appendJSON(buffer []byte, end int, version uint32, random *randomSource) []byte {
	choice, offset := random.nextBits(), len(buffer)
	buffer = slices.Grow(buffer, end+overrunBytes-offset)[:end+overrunBytes]
	offset = putDigits(buffer, putText(buffer, offset, `{"scan_id":"`), random.nextBits(), maxDigitCount)
	offset = putDigits(buffer, offset, random.nextBits(), maxDigitCount)
	offset = putText(buffer, putText(buffer, offset, `","status":"`), statuses[choice&7])
	offset = putDecimal(buffer, putText(buffer, offset, `","seq":`), uint64(version))
	offset = putDecimal(buffer, putText(buffer, offset, `,"updated_ms":`), 1_790_000_000_000+choice>>36)
	// Optional fields start at a random one and stop at the first that does not fit.
	first := choice >> 8 & 0xff
	for count := uint64(0); ; count++ {
		fieldEnd := d.putField(buffer, offset, fieldKind((first+count)%fieldKindCount), count/fieldKindCount, random.nextBits())
		if fieldEnd+closingBytes > end {
			break
		}
		offset = fieldEnd
	}
	for offset = putText(buffer, offset, `,"signature":"`); offset < end-2; {
		offset = putDigits(buffer, offset, random.nextBits(), min(end-2-offset, maxDigitCount))
	}
	return buffer[:putText(buffer, offset, `"}`)]
}

// ParseVersion returns the version that a JSON value states.
func ParseVersion(value []byte) (version uint32, isStated bool) {
	_, rest, _ := bytes.Cut(value, []byte(`"seq":`))
	digits, _, _ := bytes.Cut(rest, []byte(","))
	parsed, err := strconv.ParseUint(string(digits), 10, 32)
	return uint32(parsed), err == nil
}

type fieldKind int

const (
	recipientField fieldKind = iota
	addressField
	weightField
	destinationField
	serviceField
	positionField
	originField
	vehicleField
	chargeField
	fieldKindCount = iota
)

// fieldStarts is indexed by fieldKind.
var fieldStarts = newWords(`,"recipient`, `,"address`, `,"weight_g`, `,"destination`, `,"service`, `,"position`, `,"origin`, `,"vehicle`, `,"charge_cents`)

// putField writes one optional field, with the content that choice selects. In a large value, repetition keeps the names distinct.
func (d *Dataset) putField(buffer []byte, offset int, kind fieldKind, repetition, choice uint64) int {
	offset = putWord(buffer, offset, &fieldStarts[kind])
	if repetition > 0 {
		offset = putDecimal(buffer, offset, repetition)
	}
	offset = putText(buffer, offset, `":"`)
	name := &d.words.names[choice%poolSize]
	switch kind {
	case weightField, chargeField:
		return putDecimal(buffer, offset-1, 50+choice%40_000)
	case positionField:
		offset = putDecimal(buffer, putText(buffer, offset-1, "["), 35_000_000+choice%25_000_000)
		return putText(buffer, putDecimal(buffer, putText(buffer, offset, ","), choice>>32%30_000_000), "]")
	case recipientField:
		offset = putWord(buffer, putText(buffer, putWord(buffer, offset, name), " "), &d.words.names[choice>>16%poolSize])
	case addressField:
		offset = putWord(buffer, putText(buffer, putDecimal(buffer, offset, 1+choice>>16%300), " "), name)
		offset = putDigits(buffer, putText(buffer, offset, " Road, "), choice>>32, 6)
	case destinationField, originField:
		offset = putWord(buffer, offset, &d.words.cities[choice%poolSize])
	case serviceField:
		offset = putWord(buffer, offset, &services[choice&3])
	case vehicleField:
		offset = putDigits(buffer, putText(buffer, offset, "TRK-"), choice, 4)
	}
	return putText(buffer, offset, `"`)
}
