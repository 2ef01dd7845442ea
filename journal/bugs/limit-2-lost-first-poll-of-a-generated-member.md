# limit-2: a lost first poll leaves shards with a member whose ID nobody knows

- **Found by:** an independent tester of trees, frames, rate limits and polls (a model).
- **Symptom:** A consumer polls a group with stored cursors and no `member`, loses the response, and repeats the poll as a second generated member. If the lost response had no batch, the first member keeps shards for a minute.
  If it had batches and the sink is not fenced, the shards wait for an operator. The consumer gets an empty assignment, `caught_up`, and a heartbeat warning with the command `consumer remove GROUP --member ID`. No change is lost.
- **Reproduction:** Let a member join an idle group and leave. Send `group=GROUP` to `/v1/poll`, discard the response, and poll again.
- **Cause:** The generated ID travels in the same response as the first batches, and a parked session does not learn that its response was lost.
- **Fix:** A poll without `member` gets only an ID, and joins nothing. So no member exists whose ID its consumer lacks.
- **A second case:** A lost response that had only an assignment changed no cursor, so the next poll continued the session, and the consumer never learned its shards. Every response now has the assignment.
- **Test:** `TestGateway/PollSurvivesALostFirstResponse`.
