# Cutting a node off at full load

## Problem

`bench failover` sent all gRPC traffic through TCP proxies in the `bench` process. Each connection then needs three descriptors there
instead of one, and at scale 1 the run died at the limit of 20,000. The copying also took the load generator's CPU.

## Options

| Option | Result |
|---|---|
| Proxies in a child process, for the isolated node only | Not built. Nodes dial advertised addresses, so that node's outgoing links would need a proxy for every peer. It would also be slower than the others for the whole run |
| Blackhole routes | Not built. The sender gets an error, which a real partition does not give |
| `nft` rules in a network namespace | Chosen. No cost outside the fault, and TCP retransmits and backs off as it does in a real partition |

The command runs itself again in new user and network namespaces, so it needs no root and cannot change the machine's own rules.
Proxies remain for systems without namespaces, and for `rootdiff check`, which needs one-way faults and delays.

## Measurements

At 900 writes/s the longest write gap after isolation was 678 ms, and the latest roots came 24 ms after healing.

The first run at scale 1 completed with every copy exact, and latest roots after 1.27, 1.27 and 0.50 s. Other work held the load
average near 100, and the write gap was already 1.7 s without a fault, so its gaps (11 s, 7.5 s, 0.3 s) are no measurement of failover.
Both long ones came after the node had returned, when nearly all writes stopped for 2–3 s. [backlog-pacing.md](backlog-pacing.md) has the cause.

A gap of 0.3 s is also shorter than the election timeout. The write that ends a gap was in flight when the fault began, so the gap was
counted in the phase before. A fault phase now runs for 1 s before its fault.
