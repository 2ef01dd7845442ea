// Package frame carries the messages of gRPC streams beside gRPC, on the same socket.
//
// gRPC passes each message through a writer goroutine, a reader goroutine and the stream's own. Here the sender
// writes to the socket itself, and the receiver's handler runs on the goroutine that has read the bytes. gRPC
// still dials, authenticates, opens and ends each stream, so both kinds of stream have the same rules.
//
// A [Connection] lies between gRPC and its socket. Each end announces the protocol with an HTTP/2 setting. If both do, they
// add HTTP/2 extension frames (RFC 9113, section 5.5), which gRPC never sees. Otherwise the Connection only passes bytes on.
//
// A [Channel] belongs to one stream. The client numbers it, and names it in the stream's metadata and in place of the
// stream identifier of these frames:
//
//	Open    client  Starts a channel. The payload is the server's credit, in 4 bytes.
//	Credit  both    Permits as many further bytes of Data as its 4 bytes say. The server's first one accepts the channel.
//	Data    both    Continues the channel's bytes: messages that each follow their size in 4 bytes.
//	Close   client  Says that the stream has ended, for a channel that the server may not have accepted.
//
// Invariants:
//
//   - A reader never waits for a channel. What a receiver has not taken is bounded by the credit and one message.
//   - A server reserves a message with its [Account] before it allocates the message's memory.
//   - Before gRPC has authenticated a stream, a server holds at most maxOpeningCount times earlyBytes for a connection.
//   - A send never waits for the network. What the socket or the credit does not take is queued, and written by a goroutine
//     that exists only meanwhile.
//   - A violation of the framing or of the credit ends the connection. A refused message ends its channel.
package frame
