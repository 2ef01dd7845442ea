package admission

import (
	"strings"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// maxUntrackedMessageBytes is the size up to which a stream's message takes no lock. It holds no more than the stream itself.
const maxUntrackedMessageBytes = StreamOverheadBytes

// NewStreamUploadInterceptor makes each large message that a client's stream receives a transfer, from its
// header to its last byte. An idle stream has none. No interceptor that wraps RecvMsg may precede it. The
// streams between nodes, whose methods begin with peerPrefix, are left alone: replication never yields.
func (b *Budget) NewStreamUploadInterceptor(peerPrefix string) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if !info.IsClientStream || strings.HasPrefix(info.FullMethod, peerPrefix) || rpc.IsFramed(stream.Context()) {
			return handler(service, stream)
		}
		// The responses have another account, so that reading them does not count as progress of an upload.
		guarded, err := rpc.GuardReceives(stream, streamUpload{b.OpenAccount(stream.Context(), nil)})
		if err != nil {
			return err
		}
		return handler(service, guarded)
	}
}

// streamUpload implements rpc.ReceiveGuard.
type streamUpload struct{ account *Account }

// BeginReceive cannot wait, since gRPC would buffer the message meanwhile. It refuses a Bulk message only if
// the incomplete and undecoded ones alone exceed 5/8 of the budget, which leaves room for the admitted requests. The rest of the
// budget does not count: the gateway's writes hold reservations that only their messages on such a stream release.
func (u streamUpload) BeginReceive(byteCount int) error {
	if byteCount <= maxUntrackedMessageBytes {
		return nil
	}
	return u.ReserveReceive(byteCount, byteCount)
}

// ReserveReceive is BeginReceive for a message of any size, with which its stream holds totalBytes.
func (u streamUpload) ReserveReceive(byteCount, totalBytes int) error {
	b := u.account.budget
	b.mutex.Lock()
	incompleteBytes, limitBytes := b.incompleteBytes+b.undecodedBytes, b.getMaxStalledBytes()
	if GetPriority(totalBytes) == Bulk && incompleteBytes > limitBytes {
		b.stats.RefusalCount++
		b.mutex.Unlock()
		return apierror.New(apierror.Overloaded, "the message needs %d bytes, and this node's incomplete messages hold %d; limit is %d", byteCount, incompleteBytes, limitBytes)
	}
	b.incompleteBytes += int64(byteCount)
	b.mutex.Unlock()
	u.account.BeginTransfer(byteCount)
	return nil
}

func (u streamUpload) EndReceive(byteCount int) {
	if byteCount > maxUntrackedMessageBytes {
		u.ReleaseReceive(byteCount)
	}
}

func (u streamUpload) ReleaseReceive(byteCount int) {
	u.account.EndTransfer(byteCount)
	b := u.account.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.incompleteBytes -= int64(byteCount)
}
