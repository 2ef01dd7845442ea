package frame

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// maxBacklogBytes is reached only by the answers to a peer that sends and never reads.
	maxBacklogBytes = 1 << 20
	ownBufferBytes  = 32 << 10
)

var errBacklogFull = errors.New("the peer does not read the answers to its control frames")

// socket is the lowest layer of a Connection, below TLS. From the first writeBatch on, Write never blocks: it keeps what the kernel
// does not take as a backlog. Without a descriptor, as in the simulation, that is every byte.
type socket struct {
	net.Conn
	// descriptor is nil unless Conn is a TCP socket of the operating system.
	descriptor *descriptor

	// isReadHeld makes Read time out instead of reading the socket, which leaves TLS intact.
	isReadHeld atomic.Bool
	// input is the result of the last read of the socket, of which Read has returned inputOffset bytes. TLS serializes its reads.
	input       []byte
	inputOffset int
	// ownBuffer is for a Conn without a descriptor, whose Read holds the buffer while it waits.
	ownBuffer []byte

	mutex       sync.Mutex // Guards the fields below.
	backlog     []byte
	isBuffering bool
	// isHeld keeps Write from the descriptor, while a flush or a batch is under way.
	isHeld bool
}

// SyscallConn lets the users of a TLS handshake find out whether the socket is closed.
func (s *socket) SyscallConn() (syscall.RawConn, error) {
	if inner, hasDescriptor := s.Conn.(syscall.Conn); hasDescriptor {
		return inner.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// Read reads ahead, so that all the TLS records that have arrived take one system call.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.input == nil {
		if s.isReadHeld.Load() {
			return 0, os.ErrDeadlineExceeded
		}
		var err error
		if s.input, err = s.readInput(); s.input == nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, s.input[s.inputOffset:])
	if s.inputOffset += byteCount; s.inputOffset == len(s.input) {
		releaseBuffer(s.input)
		s.input, s.inputOffset = nil, 0
	}
	return byteCount, nil
}

func (s *socket) readInput() ([]byte, error) {
	if s.descriptor != nil {
		return s.descriptor.readWhenReady()
	}
	if s.ownBuffer == nil {
		s.ownBuffer = make([]byte, ownBufferBytes)
	}
	byteCount, err := s.Conn.Read(s.ownBuffer)
	if byteCount == 0 {
		return nil, err
	}
	return s.ownBuffer[:byteCount], nil // An error recurs.
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if !s.isBuffering {
		s.mutex.Unlock()
		return s.Conn.Write(data)
	}
	defer s.mutex.Unlock()
	return len(data), s.writeLocked(data)
}

func (s *socket) writeLocked(data []byte) error {
	if s.descriptor != nil && s.backlog == nil && !s.isHeld {
		writtenBytes, err := s.descriptor.writeAvailable(data)
		if err != nil || writtenBytes == len(data) {
			return err
		}
		s.backlog = bytes.Clone(data[writtenBytes:]) // It may stay for long, and no Account has it.
		return nil
	}
	if len(s.backlog) > maxBacklogBytes {
		return errBacklogFull
	}
	s.backlog = append(ensureBuffer(s.backlog), data...)
	return nil
}

// writeBatch writes data through transport, which is s or TLS on s, with one system call. It must not overlap with flushBacklog.
func (s *socket) writeBatch(transport net.Conn, data []byte) (hasBacklog bool, err error) {
	var records []byte
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBuffering = true
	if transport != net.Conn(s) {
		s.isHeld = true
		s.mutex.Unlock()
		_, err = transport.Write(data)
		s.mutex.Lock()
		records, s.backlog, s.isHeld = s.backlog, nil, false
		data = records
	}
	if err == nil {
		err = s.writeLocked(data)
	}
	releaseBuffer(records)
	return s.backlog != nil, err
}

// flushBacklog waits until the kernel has taken the backlog.
func (s *socket) flushBacklog() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlog != nil && err == nil {
		data := s.backlog
		s.backlog, s.isHeld = nil, true
		s.mutex.Unlock()
		_, err = s.Conn.Write(data)
		releaseBuffer(data)
		s.mutex.Lock()
		s.isHeld = false
	}
	return err
}
