# Frames beside gRPC

## The problem

At 200,000 writes/s on 32 cores, gRPC's writer goroutines took 15% of the nodes' CPU, and its readers, the scheduler and the stream's own
goroutines about as much again. A message passed from its producer to a sender goroutine, to gRPC's writer, to gRPC's reader, and to a receiver goroutine.
Each hop is a wake-up on cold caches, since each of 3,000 to 30,000 connections has only a few messages per 100 ms.

## The roofline

`experiments/socket-polling` has two processes and 3,000 loopback connections with a message per 100 ms each, and no protocol. CPU µs per message, two runs, on 4 cores of an AMD EPYC virtual machine:

| Receiver | 300 B: sender; receiver | 20 KB: sender; receiver |
|---|--:|--:|
| A goroutine per socket | 10.2, 11.7; 10.3, 12.0 | 15.0, 15.1; 16.5, 17.9 |
| An epoll loop, while the runtime's poller also has the sockets | 14.3, 14.2; 11.6, 12.0 | 20.6, 21.0; 19.0, 18.5 |
| The same, once per 2 ms | 12.1, 12.7; 14.2, 14.7 | 17.2, 16.5; 19.6, 18.8 |
| An epoll loop alone | 11.3, 12.3; 7.3, 7.9 | 17.7, 17.6; 12.1, 11.7 |
| The same, once per 2 ms | 10.5, 10.4; 7.0, 6.9 | 14.0, 12.6; 12.4, 11.2 |
| The same, with Reno instead of BBR | 10.5, 10.3; 7.2, 6.8 | 14.0, 12.6; 12.5, 10.8 |

**The kernel takes 10 µs to send a small message and 7 to receive it**, whatever the program does. Its profile is flat: the wake-up is 12% of a send, the acknowledgement 43% of a receive, and the rest cache misses
along the path of a packet. So a protocol can only remove what lies above that, and beyond it only fewer messages help.

## Options

| Option | Result |
|---|---|
| A protocol of its own, told apart by a preface | Not built. It needs a second dialer, backoff, idle timeout, drain, authentication and connection limit, and a second socket per node. `Config.DialOptions` is public and opaque, so a caller's dialer and interceptors would stop working |
| An HTTP/2 implementation of our own | Not built. It would have to serve every public gRPC library |
| **Extension frames on gRPC's socket** | Chosen. gRPC opens, authenticates and ends a stream, and only its messages bypass gRPC |

The choice keeps every rule in one place: TLS, tokens, revocation, cluster and version checks, limits, redials and the socket statistics of the failure detectors did not change, and neither did their tests.
A peer without the protocol, such as a proxy or a plain gRPC client, gets gRPC messages through the same stubs. The price is that gRPC's path, with its calls into gRPC's internals, remains. The public services need it anyway.

Four details were not obvious:

- **The first request.** Waiting for the server's credit would add a round trip to each new stream, and the silence limits allow five in all. So a channel starts with 4 KiB of credit, and at most 8 channels may wait for their authentication.
  Those bytes are stored unparsed, since a size of 16 MiB in them would otherwise allocate before any credential was seen.
- **The unused gRPC stream.** gRPC would buffer 4 MiB for it, which no handler reads or reserves. The client ends it at once, and the server waits for that end before it accepts the channel.
- **TLS without blocking.** A timeout corrupts `tls.Conn`. It therefore writes to a layer that never blocks, which also joins the records of a batch into one system call.
- **One read per wake-up is unsafe on the runtime's poller.** Its events are edges, and it does not expose `EPOLLRDHUP`. A reset that arrives together with data would go unnoticed after a short read. The reader reads until `EAGAIN`.

## Gains

`bench peak` at 200,000/s for 10 s on 32 cores, three alternating runs, with profiling. CPU µs per write:

| Change | Nodes | Load |
|---|--:|--:|
| gRPC | 77.2, 78.3, 75.3 | 51.5, 47.5, 46.1 |
| Frames under the unchanged `SendMsg` and `RecvMsg` | 73.7, 71.8, 74.6 | 45.5, 47.6, 46.1 |

One run with frames missed the apply p99, at 1,016 ms. **The wrong guess was that gRPC's writer was the cost.** Of its 24 s, 20 were the system call, which remained.
In the load, `RecvMsg` lost what the reads had gained: it allocated each doorbell frame, where gRPC had pooled them. `ReceiveEach` does not.

`BenchmarkFanOut`, CPU µs of both ends per message, three alternating runs:

| Change | Message | Before | After |
|---|---|--:|--:|
| TLS reads ahead, and all its records are parsed at once. A message of two records had been allocated and copied | 25 KB, TLS | 70, 64, 68 | 49, 53, 51 |
| A large message goes to the kernel from the sender's memory, in up to 8 frames per `sendmsg` | 200 KB | 170, 175, 168 | 137, 142, 132 |
| Rejected: writes of 256 KiB instead of 64. It gains as much, but each stalled socket would hold that much outside the budget | 200 KB | 170, 175, 168 | 139, 142, 120 |
| Rejected: reads of 256 KiB, within noise | 200 KB | 137, 142, 132 | 127, 140, 118 |

With the senders and receivers converted, in one profile on 4 cores, a node's `Channel.Send` took 1.67 s, of which 1.52 were the system call. All of a node's socket reads were about 1% of its CPU.

**TLS.** An eighth of `peak`'s rate, writers and consumers, with 512 shards on 3 nodes and 4 cores, three alternating runs: the nodes took 66.0, 65.8 and 63.1 µs per write in plaintext, and 66.6, 63.1 and 66.7 with TLS.
The load took 24.9, 24.5 and 24.6, and 27.8, 26.0 and 25.1. The worst pair would be 1.1 cores in the nodes at 300,000 writes/s. That was not measured at full size.

## Polling

An epoll loop gains 3 to 6 µs per received message, but only after the socket has left the runtime's poller. Beside it, the loop is worse than goroutines, because each packet then wakes two threads.
Go cannot release a socket, so this needs a `net.Conn` of our own, with deadlines and closing, for Linux alone, and every handler of a process would share a few threads.
It would gain where one process reads thousands of sockets, which is the load generator. A node mostly sends, and a real consumer has a few sockets. It was not built.

## What remains

- The number of messages. At 10 to 15 µs each, 100,000 per second take the nodes 1 to 1.5 cores at any write rate.
- A stalled socket holds up to 64 KiB of frames that no budget counts, as it held gRPC's write buffer before.
- A compressor in `Config.DialOptions` does not apply to frames.
- The same services still answer plain gRPC streams, with gRPC's window of 4 MiB. Refusing those would also refuse Go clients behind a gRPC proxy.
