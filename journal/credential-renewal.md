# Credentials that change under a running program

## The problem

A `follow` whose certificate expired delivered nothing and printed only `8 shards are stale`, although its files had been renewed (report-4). A client read its CA, certificate and token once, and gRPC reports a TLS alert as
`unavailable`, which a call without a deadline retries forever. A node whose clock was behind at boot exited with the code of a configuration error, which systemd does not restart (adoption-11).

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does a client reload its CA? | `tls.Config` has a callback for the certificate, but none for `RootCAs`. Verifying in `VerifyConnection` fails for IP addresses, for which it gets no server name | `Config.TLSFiles`, and a new `tls.Config` for each handshake. A file that is unreadable, half replaced, a pipe or not yet valid leaves the previous content in use |
| When is a token file read? | (a) Periodically. (b) When the token is refused | (b). With (a), streams and calls use different tokens for a while, and a revocation between two reads still ends the streams. With (b), a refusal of a token that the file no longer has is `unavailable`, and every existing retry handles it |
| When is a refused certificate final? | (a) At the first alert. (b) When most of the nodes that a refresh of the topology asks send one | (b). One node can have a wrong clock, or lag in a change of the CA, and would end every client that dials it |
| And a node whose CA the client does not know? | It may belong to another cluster at a reused address | Final only for a known cluster, and if every asked address is like that |
| A node's certificate outside its period | | It waits for one that is not yet valid, since time cures that without a supervisor. An expired one needs an operator, so it exits with 1, which is restarted |

One interceptor of the client classifies these failures, so pushes, relays, groups and operations needed no change.

## Limits

- A connection is not closed when its client's CA file revokes the node's certificate.
- Clients of the plain gRPC and HTTP interfaces reload their credentials themselves.

The tests are in `test/security/renewal_test.go`.
