# Which cluster a process belongs to

## The problem

Addresses are reused. A client moved to a cluster that answered at enough of its endpoints, a new client or an empty node took whichever cluster answered, and the client, the administrative
commands and the join each counted answers by their own rule. Four known issues remained (field-5, field-6, field-10, cons-5). Their reports said that no fix exists, because a process that reaches
one foreign address sees what it would see with one live address of its own cluster. That guess was wrong: its own cluster also *lists* the other addresses.

## The rule

`rpc.ClusterCensus` adopts a cluster that has the configured ID, or answers at or lists more than half of the addresses. The process then names that cluster in every call, and a node compares the name before the credential.

| Question | Options | Choice |
|---|---|---|
| Follow a restored cluster? | A quorum of addresses moved the client, which needed a retry around every call, the migration of queued writes, and pins for bulk commands | Never. A restore needs new tokens, and so a restart, anyway |
| Does a token count? | The design says only ID or majority | Yes: every other cluster refuses it, and a secured client then works with one live endpoint under any host name |
| How does a new cluster get a majority? Its first member lists only itself | (a) Leave empty nodes out of the count. (b) A cluster without shards lists every address. (c) A member also lists its own `--join` addresses | (c). With (a), new nodes join the one foreign cluster in their list. With (b), an unfinished foreign cluster would make restarting nodes exit |
| Does a node's own address count? | Against: `--join A,SELF` never has a majority. Not at all: a wiped member with `A,SELF,DEAD` has none | Only for a cluster that lists it |
| A listing and an answer disagree | | The answer wins |

(c) failed first in `dev`, whose first node has no `--join` list while the second listed nodes that had not started. It now passes only the started ones. A user who does the same gets a log line with the count and the remedy.

The administrative commands could not use the topology, which a starting or uninitialized node lacks, so `Discovery.IdentifyCluster` gives them the ID and the addresses.

A stream that another cluster refuses used to get `resnapshot`, by which the client knew that its writes were unread. With `unavailable` they became `outcome_unknown`, which the test of a complete takeover showed.
Any error that the node returns before its header now means unread.

## Cost

- A list in which half or more of the addresses are dead *and* unlisted, such as two host names with one node down, needs the ID or a token.
- A node with one replica waits at its start for one `--join` node, or `--cluster-id`.
- Each administrative call is preceded by one request per endpoint.
