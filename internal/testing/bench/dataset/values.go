package dataset

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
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
)

var (
	statuses  = [8]string{"created", "picked_up", "in_transit", "at_depot", "customs_hold", "out_for_delivery", "delivered", "returned"}
	services  = [4]string{"express", "standard", "economy", "freight"}
	syllables = strings.Fields("al an ar ba be bri ca cor da del don el en fa fer ga gre ha hol in is ja jo ka kin la le lin ma mer mo na ni or os pa per qui ra ri ro sa son ste ta ter ton ul va ver wa wen ya zi")
)

// vocabulary holds generated names. A person or an address combines two of them, so few repeat.
type vocabulary struct{ names, cities [poolSize]string }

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
		words.names[index] = generateName()
		words.cities[index] = fmt.Sprintf("%s, %s", generateName(), countries[random.nextIndex(len(countries))])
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
	choice := random.nextBits()
	buffer = appendDigits(appendDigits(append(buffer, `{"scan_id":"`...), random.nextBits(), 12), random.nextBits(), 12)
	buffer = append(append(buffer, `","status":"`...), statuses[choice&7]...)
	buffer = strconv.AppendUint(append(buffer, `","seq":`...), uint64(version), 10)
	buffer = strconv.AppendUint(append(buffer, `,"updated_ms":`...), 1_790_000_000_000+choice>>36, 10)
	// Optional fields start at a random one and stop at the first that does not fit.
	first := int(choice >> 8 & 0xff)
	for count := 0; ; count++ {
		extended := d.appendField(buffer, (first+count)%fieldKindCount, count/fieldKindCount, random)
		if len(extended)+closingBytes > end {
			break
		}
		buffer = extended
	}
	buffer = append(buffer, `,"signature":"`...)
	for remaining := end - len(buffer) - 2; remaining > 0; remaining -= 12 {
		buffer = appendDigits(buffer, random.nextBits(), min(remaining, 12))
	}
	return append(buffer, `"}`...)
}

// ParseVersion returns the version that a JSON value states.
func ParseVersion(value []byte) (version uint32, isStated bool) {
	_, rest, _ := bytes.Cut(value, []byte(`"seq":`))
	digits, _, _ := bytes.Cut(rest, []byte(","))
	parsed, err := strconv.ParseUint(string(digits), 10, 32)
	return uint32(parsed), err == nil
}

var fieldNames = [...]string{"recipient", "address", "weight_g", "destination", "service", "position", "origin", "vehicle", "charge_cents"}

const fieldKindCount = len(fieldNames)

// appendField appends one optional field. In a large value, repetition keeps the names distinct.
func (d *Dataset) appendField(buffer []byte, kind, repetition int, random *randomSource) []byte {
	buffer = append(append(buffer, `,"`...), fieldNames[kind]...)
	if repetition > 0 {
		buffer = strconv.AppendInt(buffer, int64(repetition), 10)
	}
	buffer = append(buffer, `":`...)
	choice := random.nextBits()
	name := d.words.names[choice%poolSize]
	switch fieldNames[kind] {
	case "weight_g", "charge_cents":
		return strconv.AppendUint(buffer, 50+choice%40_000, 10)
	case "position":
		buffer = strconv.AppendUint(append(buffer, '['), 35_000_000+choice%25_000_000, 10)
		return append(strconv.AppendUint(append(buffer, ','), choice>>32%30_000_000, 10), ']')
	case "recipient":
		buffer = append(append(append(append(buffer, '"'), name...), ' '), d.words.names[choice>>16%poolSize]...)
	case "address":
		buffer = append(strconv.AppendUint(append(buffer, '"'), 1+choice>>16%300, 10), ' ')
		buffer = appendDigits(append(append(buffer, name...), " Road, "...), choice>>32, 6)
	case "destination", "origin":
		buffer = append(append(buffer, '"'), d.words.cities[choice%poolSize]...)
	case "service":
		buffer = append(append(buffer, '"'), services[choice&3]...)
	case "vehicle":
		buffer = appendDigits(append(buffer, `"TRK-`...), choice, 4)
	}
	return append(buffer, '"')
}
