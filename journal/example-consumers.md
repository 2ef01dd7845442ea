# Example consumers

The examples were written against a real cluster, through public interfaces, to find where the obvious consumer code is wrong.

## What they found

- **A follower could be behind and look current.** The dock display's banner depends on `stale_shards`, which listed only shards without a quorum
  confirmation. If doorbells arrived but diff reads failed, `Follow` retried silently. A test with failing reads never saw the shard listed. `Follow` now also
  lists a shard that is 1.5 s behind and whose last read failed. Listing every shard that is behind was rejected without being built: clients reconnect when a
  shard stays stale, which would interrupt each long catch-up.
- **The batch command in the API reference failed on an empty cluster**, because its `check` needs a key that no earlier command wrote. A test now runs the
  commands in order.
- **The tree format page was sufficient.** The TypeScript implementation, written without reading the Go package, matched the five root vectors and live roots on its first run.

## Choices

- Billing has two protections. The primary key on the parcel is needed for a resnapshot, but it would hide a broken cursor swap. The test therefore also
  requires that no insert is skipped before the resnapshot.
- The dock display holds a diff's batches until its last one, so it never shows half of an atomic write. The cost is memory for one diff.

## A wrong test

The first test of a kill in the middle of a diff timed out while waiting for the banner text "no data". That text is replaced at the next attempt, 0.1 to 0.2 s
later, and does not appear if the test's proxy resets the connection first. The test now waits for the page to close that stream and for any reconnection banner,
and its proxy does not reset an open stream. The checks on rows and on the number of delivered changes are unchanged.

### Independent check (model-labelled)

A model that wrote neither version checked the replacement. The first version was never committed, so it was judged from the description above.

**Verdict: the replacement was slightly weaker, and is now as strict.** It still required the page to close the stream itself, and it failed a page
that drops its pending changes on a reconnect. But "any reconnection banner" no longer showed *why* the page left. A mutated page that parses the
truncated event, throws and reconnects passed it, although that page never shows "no data". The test now records every banner text with a
`MutationObserver`, which has no race, and requires "no data" with the killed node's URL. The real page passes and that mutant fails.

The later change from `/no quorum/` to `/shard is unavailable/` follows the page's new wording and is equally strict.

## A second trial of the display

A model that used the page in Chromium found eight faults (model-labelled), each of which now has a test.

| Fault | Fix |
|---|---|
| Fixed column widths cut `customs-held` and `D-10` beside half-empty columns | A grid whose columns follow their content. Only the destination gives way |
| A scan was appended to typed text | Characters that follow a pause at a scanner's speed, and end with Enter or Tab, replace the field |
| A bad token or address got advice on CORS | The package names the character or the URL |
| "0 parcels" before any data; lost focus; the exact ID on page 26; a split pager and IDs of 11 px on a tablet; February 30; a blank table without a match | One small change each |
