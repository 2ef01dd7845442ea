import { fromBytes, toBytes, type ChangeBatch } from "rootdiff";
import type { Repair } from "./reconcile.js";
import { computeRoot, hashValue, type Entry } from "./tree.js";

type Document = Entry & { words: Set<string> };

const splitWords = (text: string) => new Set(text.toLowerCase().match(/[\p{L}\p{N}]+/gu));

/** An in-memory inverted index of one shard's values, and the cursor that it corresponds to. */
export class ShardIndex {
  cursor = "";
  private documentsByKey = new Map<string, Document>();
  private documentsByWord = new Map<string, Set<Document>>();

  get recordCount(): number {
    return this.documentsByKey.size;
  }

  get entries(): Iterable<Entry> {
    return this.documentsByKey.values();
  }

  applyRepair({ staleEntries, records, cursor }: Repair): void {
    for (const { key } of staleEntries) this.removeDocument(fromBytes(key));
    for (const { key, value } of records) this.addDocument(key, value);
    this.cursor = cursor;
  }

  applyBatch(batch: ChangeBatch): void {
    if (batch.previousCursor !== this.cursor) {
      throw new Error(`shard ${batch.shard}: expected previous cursor "${this.cursor}", actual "${batch.previousCursor}"`);
    }
    if (batch.snapshotBegin) {
      this.documentsByKey.clear();
      this.documentsByWord.clear();
    }
    for (const { kind, key, value } of batch.changes) {
      this.removeDocument(key);
      if (kind !== "delete") this.addDocument(key, value);
    }
    this.cursor = batch.cursor;
  }

  /** Throws unless the indexed records have the root of batch. The cost is that of hashing every key. */
  verifyRoot({ shard, root }: ChangeBatch): void {
    const actual = computeRoot(this.documentsByKey.values()).toString("hex");
    if (actual !== root) throw new Error(`shard ${shard}: expected root ${root}, actual ${actual}`);
  }

  /** Returns the keys whose values contain every word of query. */
  findKeys(query: string): string[] {
    const words = [...splitWords(query)];
    const candidates = [...(this.documentsByWord.get(words[0]) ?? [])];
    return candidates.filter((document) => words.every((word) => document.words.has(word))).map(({ key }) => fromBytes(key));
  }

  private addDocument(key: string, value: string): void {
    const document = { key: Buffer.from(toBytes(key)), hash: hashValue(toBytes(value)), words: splitWords(value) };
    this.documentsByKey.set(key, document);
    for (const word of document.words) this.documentsByWord.set(word, (this.documentsByWord.get(word) ?? new Set()).add(document));
  }

  private removeDocument(key: string): void {
    const document = this.documentsByKey.get(key);
    if (!document) return;
    this.documentsByKey.delete(key);
    for (const word of document.words) {
      const documents = this.documentsByWord.get(word)!;
      documents.delete(document);
      if (documents.size === 0) this.documentsByWord.delete(word);
    }
  }
}
