// Command checkpoint-layout measures the node bytes that history layouts retain per write, on one
// shard of real size. It runs the product's tree and counts what each layout would store:
//
//   - Path copying stores the modified nodes of every root.
//   - Checkpoints store them at an interval. Thinning old checkpoints leaves exactly the nodes of a
//     longer interval.
//   - Each of these stores whole nodes, or deltas against the node's last full record.
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	keyCount, writesPerRoot, valueBytes = 3_900_000, 30, 250
	recordHeaderBytes                   = 4
)

// counter is a tree.NodeWriter that keeps only sizes. Its locators have realistic lengths.
type counter struct {
	segment, offset        uint64
	fullSizes              map[tree.Locator]int
	wholeBytes, deltaBytes int
}

func (c *counter) WriteNode(record []byte) (tree.Locator, error) {
	locator, size := c.allocateLocator(recordHeaderBytes+len(record)), recordHeaderBytes+len(record)
	c.deltaBytes += size
	if isDelta := record[2] == 0; isDelta {
		// The base has the same keys, and so about the size of the whole node.
		base, _ := binary.Uvarint(record[3:])
		c.wholeBytes += c.fullSizes[tree.Locator(base)]
	} else {
		c.fullSizes[locator] = size
		c.wholeBytes += size
	}
	return locator, nil
}

func (c *counter) allocateLocator(size int) tree.Locator {
	c.offset += uint64(size)
	if c.offset > 18<<20 {
		c.segment, c.offset = c.segment+1, uint64(size)
	}
	return tree.Locator((c.segment+1)<<32 | (c.offset - uint64(size)))
}

func main() {
	interval := flag.Int("interval", 262_144, "writes between checkpoints; 30 is path copying")
	writeCount := flag.Int("writes", 8_400_000, "number of writes; the second half is measured")
	isUniform := flag.Bool("uniform", false, "choose keys uniformly instead of by Zipf 0.99")
	churnPercent := flag.Int("churn", 12, "percentage of writes that insert or delete, in the ratio 2 to 1")
	flag.Parse()

	random, sizes, contents := rand.New(rand.NewPCG(1, 2)), &counter{fullSizes: map[tree.Locator]int{}}, tree.New()
	var edits []tree.Edit
	addEdit := func(keyIndex int, isDelete bool) {
		value := tree.Value{Locator: sizes.allocateLocator(valueBytes), Size: valueBytes}
		binary.LittleEndian.PutUint64(value.Hash[:], random.Uint64())
		edits = append(edits, tree.Edit{Key: fmt.Appendf(nil, "parcels/%016x", uint64(keyIndex)*0x9e3779b97f4a7c15), Value: value, Delete: isDelete})
	}
	writeCheckpoint := func() {
		slices.SortFunc(edits, func(a, b tree.Edit) int { return bytes.Compare(a.Key, b.Key) })
		if err := contents.Apply(slices.CompactFunc(edits, func(a, b tree.Edit) bool { return bytes.Equal(a.Key, b.Key) })); err != nil {
			log.Fatal(err)
		}
		if _, err := contents.Flush(sizes); err != nil {
			log.Fatal(err)
		}
		edits = edits[:0]
	}
	for keyIndex := range keyCount {
		addEdit(keyIndex, false)
	}
	writeCheckpoint()

	*interval = max(*interval, writesPerRoot)
	halfCount, nextKeyIndex := max(*writeCount / *interval / 2, 1), keyCount
	for checkpoint := range 2 * halfCount {
		if checkpoint == halfCount {
			sizes.wholeBytes, sizes.deltaBytes = 0, 0
		}
		for range *interval {
			switch draw := random.IntN(300); {
			case draw < *churnPercent:
				addEdit(random.IntN(nextKeyIndex), true)
			case draw < 3**churnPercent:
				addEdit(nextKeyIndex, false)
				nextKeyIndex++
			case *isUniform:
				addEdit(random.IntN(keyCount), false)
			default:
				addEdit(int(math.Pow(1+random.Float64()*(math.Pow(2*keyCount, 0.01)-1), 100)/2), false)
			}
		}
		writeCheckpoint()
	}
	measuredCount := halfCount * *interval
	fmt.Printf("interval %d, uniform %t, churn %d%%: node bytes per write: whole %d, deltas %d\n",
		*interval, *isUniform, *churnPercent, sizes.wholeBytes/measuredCount, sizes.deltaBytes/measuredCount)
}
