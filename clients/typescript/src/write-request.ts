import type { RootdiffError } from "./errors.js";
import { drawID } from "./transport.js";
import type { WriteResult } from "./writes.js";

// A request stays within a node's limits of 10,000 writes, 100,000 operations and 16 MiB.
const MAX_WRITE_COUNT = 10_000;
const MAX_CHARACTER_COUNT = 2_500_000;
const MAX_BYTES_PER_CHARACTER = 3;

const encoder = new TextEncoder();
const [BODY_START, BODY_END] = ['{"writes":[', "]}"].map((text) => encoder.encode(text));

function createSignal(): { promise: Promise<void>; resolve: () => void } {
  let resolve!: () => void;
  return { promise: new Promise<void>((resolvePromise) => (resolve = resolvePromise)), resolve };
}

/** The writes of one request. It holds them as bytes, since collecting their strings took half of a writer's CPU time. */
export class WriteRequest {
  /** It has the writes that have ended. */
  readonly outcomes: (WriteResult | RootdiffError)[] = [];
  readonly keyHashes: number[] = [];
  /** The key hashes of the unfinished writes, once the first attempt has left some. */
  pendingHashes = new Set<number>();
  deadline = 0;
  hasLeftLane = false;
  readonly leftLane = createSignal();
  readonly done = createSignal();
  private progress = createSignal();
  private readonly keyPrefix = drawID();
  private characterCount = 0;
  /** Write i is data from offsets[i] to offsets[i + 1], and ends with a comma. */
  private data = new Uint8Array(0);
  private readonly offsets = [0];

  /** backPressure resolves once at most one request is ahead of this one. */
  constructor(readonly backPressure: Promise<void> | undefined) {}

  get writeCount(): number {
    return this.offsets.length - 1;
  }

  hasRoom(fields: string): boolean {
    return this.writeCount < MAX_WRITE_COUNT && this.characterCount + fields.length <= MAX_CHARACTER_COUNT;
  }

  addWrite(fields: string, hasIdempotencyKey: boolean, keyHash: number): void {
    const item = hasIdempotencyKey ? `{${fields}},` : `{${fields},"idempotency_key":"${this.keyPrefix}${this.writeCount}"},`;
    const offset = this.offsets[this.writeCount];
    if (offset + MAX_BYTES_PER_CHARACTER * item.length > this.data.length) {
      const previous = this.data.subarray(0, offset);
      this.data = new Uint8Array(2 * offset + MAX_BYTES_PER_CHARACTER * item.length);
      this.data.set(previous);
    }
    this.offsets.push(offset + encoder.encodeInto(item, this.data.subarray(offset)).written);
    this.keyHashes.push(keyHash);
    this.characterCount += fields.length;
  }

  /** Requires that the other writes have their outcomes. */
  publishPending(indexes: number[]): void {
    this.pendingHashes = new Set(indexes.map((index) => this.keyHashes[index]));
    this.progress.resolve();
    this.progress = createSignal();
  }

  async waitForWrites(indexes: number[]): Promise<void> {
    for (const index of indexes) while (this.outcomes[index] === undefined) await this.progress.promise;
  }

  leaveLane(): void {
    this.hasLeftLane = true;
    this.leftLane.resolve();
  }

  finish(): void {
    this.data = new Uint8Array(0);
    this.leaveLane();
    this.done.resolve();
    this.publishPending([]);
  }

  /** Returns the first of indexes whose writes fit into maxByteCount, and at least one. */
  takeFittingWrites(indexes: number[], maxByteCount: number): number[] {
    let byteCount = 0;
    const count = indexes.findIndex((index) => (byteCount += this.offsets[index + 1] - this.offsets[index]) > maxByteCount);
    return count < 0 ? indexes : indexes.slice(0, Math.max(count, 1));
  }

  /** Returns the body with the writes at indexes, which ascend. */
  buildBody(indexes: number[]): Uint8Array<ArrayBuffer> {
    const { data, offsets, writeCount } = this;
    const parts = indexes.length === writeCount ? [data.subarray(0, offsets[writeCount])] : indexes.map((index) => data.subarray(offsets[index], offsets[index + 1]));
    const body = new Uint8Array(parts.reduce((byteCount, part) => byteCount + part.length, BODY_START.length + BODY_END.length - 1));
    let offset = 0;
    for (const part of [BODY_START, ...parts]) {
      body.set(part, offset);
      offset += part.length;
    }
    body.set(BODY_END, offset - 1);
    return body;
  }
}
