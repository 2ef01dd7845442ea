//go:build unix

package frame

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// descriptor makes the system calls of one TCP socket without allocating. One read and one write may run at a time.
type descriptor struct {
	socket      *net.TCPConn
	raw         syscall.RawConn
	read, write systemCall
}

type systemCall struct {
	run  func(fileDescriptor uintptr) (isDone bool)
	data []byte
	// pieces, unless nil, replaces the data of a write.
	pieces    [][]byte
	byteCount int
	err       error
}

// openDescriptor returns nil for a wrapper of a socket too, since that may change the bytes.
func openDescriptor(connection net.Conn) *descriptor {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil
	}
	d := &descriptor{socket: socket, raw: raw}
	d.read.run, d.write.run = d.runRead, d.runWrite
	return d
}

// convertError returns the error that package net would.
func (d *descriptor) convertError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: d.socket.LocalAddr(), Addr: d.socket.RemoteAddr(), Err: os.NewSyscallError(operation, err)}
}

func (d *descriptor) runWrite(fileDescriptor uintptr) bool {
	if d.write.pieces != nil {
		d.write.byteCount, d.write.err = writeSocketPieces(int(fileDescriptor), d.write.pieces)
	} else {
		d.write.byteCount, d.write.err = writeSocket(int(fileDescriptor), d.write.data)
	}
	return true
}

// writeAvailable writes as much of data as the kernel takes at once.
func (d *descriptor) writeAvailable(data []byte) (int, error) {
	d.write.data = data
	return d.finishWrite()
}

// writePieces is writeAvailable for the concatenation of pieces.
func (d *descriptor) writePieces(pieces [][]byte) (int, error) {
	d.write.pieces = pieces
	return d.finishWrite()
}

func (d *descriptor) finishWrite() (int, error) {
	err := d.raw.Write(d.write.run)
	d.write.data, d.write.pieces = nil, nil
	if err != nil || errors.Is(d.write.err, syscall.EAGAIN) {
		return 0, err
	}
	return d.write.byteCount, d.convertError("write", d.write.err)
}

func (d *descriptor) runRead(fileDescriptor uintptr) bool {
	buffer := takeBuffer()
	d.read.byteCount, d.read.err = readSocket(int(fileDescriptor), buffer[:bufferBytes])
	if d.read.byteCount > 0 {
		d.read.data = buffer[:d.read.byteCount]
		return true
	}
	releaseBuffer(buffer)
	return !errors.Is(d.read.err, syscall.EAGAIN)
}

// readWhenReady returns the next bytes in a pooled buffer, and holds no buffer while it waits.
func (d *descriptor) readWhenReady() (data []byte, _ error) {
	err := d.raw.Read(d.read.run)
	data, d.read.data = d.read.data, nil
	if data != nil {
		return data, nil
	}
	return nil, cmp.Or(err, d.convertError("read", d.read.err), io.EOF)
}
