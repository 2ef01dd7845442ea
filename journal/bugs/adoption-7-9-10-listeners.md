# adoption-7, adoption-9 and adoption-10: what the listeners left to their libraries

- **Found by:** a model's review of assumptions about gRPC, `net/http` and Kubernetes, and reproduced on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One silent connection delayed a stop by 120 s | gRPC's `Stop` and `GracefulStop` first wait for every handshake. Closing TLS can also wait 5 s for each client that does not read | The listeners close the sockets themselves: those without a request when the drain begins, and all at its end. A handshake times out after 20 s | `TestSilentConnectionsDoNotDelayAStop` |
| `/livez` failed at the connection limit, so Kubernetes would restart a working node | The limit applied when a connection was accepted | As on the gRPC port, an eighth more are accepted, and the limit applies at a connection's first authenticated API request | `TestProbesAndMetricsPassAtTheConnectionLimit` |
| 300 HTTP/2 connections held 310 MiB of unfinished headers beside a budget of 64 MiB | Headers were charged by `ConnState`, which stays active while any stream is open | A wrapper above TLS follows the frame headers, and reserves memory for each frame that leaves its block unfinished. Frames are limited to 16 KiB, and the body of a `GET` is discarded | `TestUnfinishedHTTP2HeadersBesideAStreamAreCharged` |

- **Rejected:** A port for probes needs a flag and a change of every manifest. A lower `MaxHeaderBytes` would break the cursors in URLs and in `Last-Event-ID`. Counting bytes below TLS cannot tell headers from the
  window updates of a long stream. `http2.Server.ServeConn` accepts a wrapper, but is deprecated and loses graceful shutdown in Go 1.27, so the plaintext goes to a second `http.Server`.

## The review's other assumptions

| Item | Result |
|---|---|
| adoption-12: `billing balances` blocked charges on SQLite while its output was unread | It prints after its query has ended. That needs no WAL mode, and also frees PostgreSQL's snapshot. `TestUnreadBalancesDoNotBlockCharges` |
| A7: `TCP_USER_TIMEOUT` of 15 minutes overrode keepalive | It is now keepalive's 150 s. `TestDialledSocketDetectsALostPeerAsFastAsKeepalive` |
| A8: undocumented methods of gRPC's server stream | Kept, since gRPC has no other way to see an incomplete message. Only a node uses them, whose version of gRPC `go.mod` fixes, and the tests of `rpc` and `test/limits` call each |
| A9: own meanings in Raft's `RejectHint` and `Index`; A11: `fchown` as a lock | Already gone, with the rewrites of recovery and of `follow` |
| A10: the MinLZ version | `replica.proto` names it |
