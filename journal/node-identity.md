# An address is not a node

## The problem

In Kubernetes a restarted pod gets a new IP address, its old one passes to another pod, and a name can lead there until a DNS cache expires. Raft's transport named its recipient, but no other connection did.
A simulation that restarts four nodes with each other's addresses, and corrects the names 10 s later, showed that the cluster never recovered: nodes exited, and the metadata group stayed without a leader. Reading the code gave these causes:

| Connection | What a wrong node did to it |
|---|---|
| A node's check of its own address | Another member answered there, so the node exited with the code that systemd does not restart |
| A client's streams, and requests forwarded to the metadata leader | The wrong node named the intended one as the leader. The connection worked, so it was never redialled, and the redirect looped |
| Heartbeats, and the feeds of relays | The same, without an error |
| The token lease, and the verification of a peer's copy | The answer counted for the node that was meant, so one node could count twice toward a majority |
| A name with several IP addresses | The first that accepted TCP was always used, even if its process was paused or foreign |

## The rule

A call that means one node names it in the header `rootdiff-node`, beside the cluster. Another node refuses it before authentication. If that node is not the owner of the dialled address, the refusal is **misdirected**: the pool closes the socket,
and the next dial resolves the name again and tries that IP address last.

| Question | Options | Choice |
|---|---|---|
| Who knows the intended node? | (a) The pool, by looking the address up. (b) The caller | (b). Two records can have one address, and only the caller knows which it meant |
| Does every refusal end the connection? | If node B has taken over the advertised address of a dead node A, each probe of A would break B's streams | Only if `:authority` is not the responder's own address. Otherwise the caller's topology is stale, and not its socket |
| Where is a refusal noticed? | An interceptor must wrap every stream | `grpc.OnFinish`, as a default option of the pool's calls |
| Heartbeats | After all advertised addresses have changed, only the answers of other members reveal the new ones | They name no node. The answer names its sender, and an unrecorded one from the wrong member ends the connection |
| A paused process accepts TCP | The handshake's timeout is 10 s, twice a command's | A socket on which nothing arrives for 1 s is closed, but only while another IP address is untried, so an overloaded node keeps its 10 s. This needs Linux |

## Limits

A node whose registered name has become an alias of another member's address is not refused at its start, since that looks like a stale name. Its peers then log that it is unreachable. A new name is refused ([plane-3](bugs/plane-3-alias-of-a-members-address.md)).

The tests are `TestConnectionsToTheWrongNodeAreReplaced` in the simulation, and `TestCallsReachTheirNodeAtTheSecondIPAddress`. No kubelet ran.
