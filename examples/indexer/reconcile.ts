// Repairs a shard's index whose cursor is refused, as docs/reconciliation.md specifies.
import { createHash } from "node:crypto";
import { toBytes, type Client, type KeyRange, type RangeResult, type StoredRecord } from "rootdiff";
import type { Entry } from "./tree.js";

/** The records that replace the entries of the ranges that differed, and the cursor of the result. */
export type Repair = { staleEntries: Entry[]; records: StoredRecord[]; cursor: string };

const HASH_RATIOS = [512, 16];
const HASH_BYTES = 16;
// This many ranges with the longest keys fit into a request.
const MAX_RANGE_COUNT = 150;

/** Returns the index of the first of the sorted entries that follows key. */
function findAfter(entries: Entry[], key: Uint8Array): number {
  let [low, high] = [0, entries.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (entries[middle].key.compare(key) <= 0) low = middle + 1;
    else high = middle;
  }
  return low;
}

const selectRange = (entries: Entry[], { afterKey, endKey }: KeyRange) =>
  entries.slice(findAfter(entries, toBytes(afterKey)), endKey ? findAfter(entries, toBytes(endKey)) : entries.length);

function hashRange(root: string, entries: Entry[]): string {
  const digest = createHash("sha256").update(root, "hex");
  for (const { key, hash } of entries) digest.update(Uint8Array.of(key.length >> 8, key.length & 0xff)).update(key).update(hash);
  return digest.digest().subarray(0, HASH_BYTES).toString("hex");
}

/** Compares entries, in any order, with the shard's current root. It changes nothing, so a failure can be retried. */
export async function findRepair(store: Client, shard: number, unsortedEntries: Iterable<Entry>): Promise<Repair> {
  const entries = [...unsortedEntries].sort((left, right) => left.key.compare(right.key));
  let cursor = "";
  async function* readAll(ranges: KeyRange[], hashRatio: number): AsyncGenerator<RangeResult> {
    for (let start = 0; start < ranges.length; start += MAX_RANGE_COUNT) {
      const result = await store.readRanges(shard, ranges.slice(start, start + MAX_RANGE_COUNT), { to: cursor, hashRatio });
      cursor = result.cursor;
      yield result;
    }
  }
  let ranges: KeyRange[] = [{ afterKey: "", endKey: "" }];
  for (const hashRatio of HASH_RATIOS) {
    const differing: KeyRange[] = [];
    for await (const { hashes, root } of readAll(ranges, hashRatio)) {
      for (const { hash, ...range } of hashes) {
        if (hashRange(root, selectRange(entries, range)) === hash) continue;
        const last = differing.at(-1);
        if (last?.endKey === range.afterKey) last.endKey = range.endKey;
        else differing.push(range);
      }
    }
    ranges = differing;
  }
  const pages: StoredRecord[][] = [];
  for await (const { records } of readAll(ranges, 0)) pages.push(records);
  return { staleEntries: ranges.flatMap((range) => selectRange(entries, range)), records: pages.flat(), cursor };
}
