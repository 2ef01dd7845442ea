// Computes a shard's root as docs/tree-format.md specifies it.
import { createHash } from "node:crypto";

/** A key and the hash of its value or, above level 0, of a child node. */
export type Entry = { key: Buffer; hash: Buffer };

const BOUNDARY_RADIUS = 7;
const MAX_ENTRY_COUNT = 64;

const hashParts = (...parts: Uint8Array[]) => createHash("sha256").update(Buffer.concat(parts)).digest();

export const hashValue = (value: Uint8Array) => hashParts(Uint8Array.of(0), value);

export const computePriority = (level: number, key: Buffer) => hashParts(Uint8Array.of(2, level), key).readUInt32BE();

function hashNode(level: number, entries: Entry[]): Buffer {
  const keysHash = hashParts(Uint8Array.of(3), ...entries.flatMap(({ key }) => [Uint8Array.of(key.length >> 8, key.length & 0xff), key]));
  return hashParts(Uint8Array.of(1, level, entries.length), keysHash, ...entries.map(({ hash }) => hash));
}

function computeParents(level: number, entries: Entry[]): Entry[] {
  const priorities = entries.map(({ key }) => computePriority(level, key));
  const parents: Entry[] = [];
  let start = 0;
  entries.forEach(({ key }, index) => {
    const isLocalMinimum =
      index - start >= BOUNDARY_RADIUS &&
      index + BOUNDARY_RADIUS < entries.length &&
      priorities
        .slice(index - BOUNDARY_RADIUS, index + BOUNDARY_RADIUS + 1)
        .every((priority, offset) => offset === BOUNDARY_RADIUS || priorities[index] < priority);
    if (isLocalMinimum || index - start + 1 === MAX_ENTRY_COUNT || index === entries.length - 1) {
      parents.push({ key, hash: hashNode(level, entries.slice(start, index + 1)) });
      start = index + 1;
    }
  });
  return parents;
}

/** Takes one entry per key, in any order. */
export function computeRoot(records: Iterable<Entry>): Buffer {
  let entries = [...records].sort((left, right) => left.key.compare(right.key));
  if (entries.length === 0) return hashNode(0, []);
  for (let level = 0; ; level++) {
    entries = computeParents(level, entries);
    if (entries.length === 1) return entries[0].hash;
  }
}
