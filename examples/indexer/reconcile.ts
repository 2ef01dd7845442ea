// Repairs a shard's index whose cursor is refused, as docs/reconciliation.md specifies.
import { createHash } from "node:crypto";
import type { Entry } from "./tree.js";

// The fields of store.proto that this program uses.
export type KeyRange = { afterKey: Buffer; endKey: Buffer };
export type StoredRecord = { key: Buffer; value: Buffer };
export type ReadRangesRequest = { shard: number; to: string; ranges: KeyRange[]; hashRatio: number };
export type ReadRangesResponse = { records: StoredRecord[]; hashes: { range: KeyRange; hash: Buffer }[]; root: { root: Buffer; cursor: string }; done: boolean };
export type RangeReader = (request: ReadRangesRequest) => AsyncIterable<ReadRangesResponse>;

/** The records that replace the entries of the ranges that differed, and the cursor of the result. */
export type Repair = { staleEntries: Entry[]; records: StoredRecord[]; cursor: string };

const HASH_RATIOS = [512, 16];
const HASH_BYTES = 16;
// This many ranges with the longest keys fit into a request.
const MAX_RANGE_COUNT = 1000;

/** Returns the index of the first of the sorted entries that follows key. */
function findAfter(entries: Entry[], key: Buffer): number {
  let [low, high] = [0, entries.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (entries[middle].key.compare(key) <= 0) low = middle + 1;
    else high = middle;
  }
  return low;
}

const selectRange = (entries: Entry[], { afterKey, endKey }: KeyRange) =>
  entries.slice(findAfter(entries, afterKey), endKey.length > 0 ? findAfter(entries, endKey) : entries.length);

function hashRange(root: Buffer, entries: Entry[]): Buffer {
  const digest = createHash("sha256").update(root);
  for (const { key, hash } of entries) digest.update(Uint8Array.of(key.length >> 8, key.length & 0xff)).update(key).update(hash);
  return digest.digest().subarray(0, HASH_BYTES);
}

/** Compares entries, in any order, with the shard's current root. It changes nothing, so a failure can be retried. */
export async function findRepair(readRanges: RangeReader, shard: number, unsortedEntries: Iterable<Entry>): Promise<Repair> {
  const entries = [...unsortedEntries].sort((left, right) => left.key.compare(right.key));
  let cursor = "";
  async function* readAll(ranges: KeyRange[], hashRatio: number): AsyncGenerator<ReadRangesResponse> {
    for (let start = 0; start < ranges.length; start += MAX_RANGE_COUNT) {
      let isDone = false;
      for await (const response of readRanges({ shard, to: cursor, ranges: ranges.slice(start, start + MAX_RANGE_COUNT), hashRatio })) {
        [cursor, isDone] = [response.root.cursor, response.done];
        yield response;
      }
      if (!isDone) throw new Error(`shard ${shard}: the ranges are incomplete`);
    }
  }
  let ranges: KeyRange[] = [{ afterKey: Buffer.of(), endKey: Buffer.of() }];
  for (const hashRatio of HASH_RATIOS) {
    const differing: KeyRange[] = [];
    for await (const { hashes, root } of readAll(ranges, hashRatio)) {
      for (const { range, hash } of hashes) {
        if (hashRange(root.root, selectRange(entries, range)).equals(hash)) continue;
        const last = differing.at(-1);
        if (last?.endKey.equals(range.afterKey)) last.endKey = range.endKey;
        else differing.push(range);
      }
    }
    ranges = differing;
  }
  const pages: StoredRecord[][] = [];
  for await (const { records } of readAll(ranges, 0)) pages.push(records);
  return { staleEntries: ranges.flatMap((range) => selectRange(entries, range)), records: pages.flat(), cursor };
}
