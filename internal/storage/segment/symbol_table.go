package segment

import (
	"fmt"
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/base/symbolcode"
)

const (
	// symbolTableBlockNumber is beyond every address and stream.
	symbolTableBlockNumber = math.MaxInt64
	// maxSharedSymbolTables bounds the tables that a FileCache remembers.
	maxSharedSymbolTables = 256
)

// ReadSymbolTable returns the table of the file's coded blocks, or nil if it has none. Files with equal tables nearly
// always return the same one, which then stays in the processor's cache and lets Stream.AppendCopy copy codes.
func (f *File) ReadSymbolTable() (*symbolcode.Table, error) {
	if table := f.symbolTable.Load(); table != nil {
		return table, nil
	}
	if err := f.acquire(); err != nil {
		return nil, err
	}
	index, extentEnd := f.table.findBlocks(symbolTableBlockNumber)
	f.mutex.RUnlock()
	if index == extentEnd {
		return nil, nil
	}
	var block Block
	stored, err := f.readStoredBlock(symbolTableBlockNumber, new([maxStoredBlockBytes]byte), 0)
	if err == nil {
		err = block.load(nil, symbolTableBlockNumber, stored)
	}
	if err != nil {
		return nil, err
	}
	table, err := f.cache.parseSymbolTable(block.data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	f.symbolTable.Store(table)
	return table, nil
}

func (c *FileCache) parseSymbolTable(encoded []byte) (table *symbolcode.Table, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if table := c.symbolTables[string(encoded)]; table != nil {
		return table, nil
	}
	if c.symbolTables == nil || len(c.symbolTables) == maxSharedSymbolTables {
		c.symbolTables = map[string]*symbolcode.Table{}
	}
	table, err = symbolcode.ParseTable(encoded)
	c.symbolTables[string(encoded)] = table
	return table, err
}

// MeasureCodedBytes returns the length of the codes of samples.
func MeasureCodedBytes(table *symbolcode.Table, samples [][]byte) (byteCount int) {
	encoder := encoderPool.Get().(*symbolcode.Encoder)
	defer encoderPool.Put(encoder)
	encoder.Reset(table)
	var input []byte
	spans := make([]symbolcode.Span, len(samples))
	for index, sample := range samples {
		spans[index], input = symbolcode.Span{Start: len(input), End: len(input) + len(sample)}, append(input, sample...)
	}
	output := make([]byte, 2*len(input))
	encoder.Encode(output, input, spans)
	for _, span := range spans {
		byteCount += len(span.GetCode(output))
	}
	return byteCount
}
