package main

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

const (
	plainFileName = "log"
	blockBytes    = 1 << 20
)

// plainLog is the limit for any log: one file of zstd blocks, which the server sends with sendfile and the
// consumer decompresses on all cores. Each block has a 4-byte length, and each record in it a 2-byte one.
type plainLog struct{}

func (plainLog) serve(directory, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		// The consumer notices a short log.
		if file, err := os.Open(filepath.Join(directory, plainFileName)); err == nil {
			_, _ = io.Copy(connection, file)
			_ = file.Close()
		}
		_ = connection.Close()
	}
}

func (plainLog) appendRecords(ctx context.Context, directory, _ string, records iter.Seq[[]byte]) error {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(true))
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(directory, plainFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	var block []byte
	writeBlock := func() error {
		compressed := encoder.EncodeAll(block, make([]byte, 4))
		binary.LittleEndian.PutUint32(compressed, uint32(len(compressed)-4))
		block = block[:0]
		_, err := file.Write(compressed)
		return errors.Join(err, ctx.Err())
	}
	for record := range records {
		block = append(binary.LittleEndian.AppendUint16(block, uint16(len(record))), record...)
		if len(block) >= blockBytes {
			if err := writeBlock(); err != nil {
				return err
			}
		}
	}
	return errors.Join(writeBlock(), file.Sync())
}

// plainBlock is a reused pair of buffers. decoded receives the outcome of each decompression.
type plainBlock struct {
	compressed, records []byte
	decoded             chan error
}

func (plainLog) replayRecords(ctx context.Context, address string, _ int, apply func([]byte)) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
	if err != nil {
		return err
	}
	defer decoder.Close()
	blockCount := 2 * runtime.GOMAXPROCS(0)
	freeBlocks, readBlocks := make(chan *plainBlock, blockCount), make(chan *plainBlock, blockCount)
	for range blockCount {
		freeBlocks <- &plainBlock{decoded: make(chan error, 1)}
	}
	var reader errgroup.Group
	reader.Go(func() error {
		defer close(readBlocks)
		for block := range freeBlocks {
			var length uint32
			if err := binary.Read(connection, binary.LittleEndian, &length); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
			block.compressed = append(block.compressed[:0], make([]byte, length)...)
			if _, err := io.ReadFull(connection, block.compressed); err != nil {
				return err
			}
			go func() {
				var err error
				block.records, err = decoder.DecodeAll(block.compressed, block.records[:0])
				block.decoded <- err
			}()
			readBlocks <- block
		}
		return nil
	})
	for block := range readBlocks {
		err = errors.Join(err, <-block.decoded)
		for rest := block.records; len(rest) > 0 && err == nil; {
			end := 2 + int(binary.LittleEndian.Uint16(rest))
			apply(rest[2:end])
			rest = rest[end:]
		}
		freeBlocks <- block
	}
	return errors.Join(err, reader.Wait())
}
