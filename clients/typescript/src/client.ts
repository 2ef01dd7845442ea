import { RootdiffError } from "./errors.js";
import { Follower, type BatchHandler, type FollowOptions } from "./follow.js";
import { checkOptionNames, decodeField, encodeField, encodeForm, type ByteFields, type Data } from "./text.js";
import { createEndpoints, Route, sendWithFetch, type Endpoint, type Sender } from "./transport.js";
import { MAX_RETRY_MS, WriteQueue } from "./write-queue.js";
import type { WriteRequest } from "./write-request.js";
import { Writer } from "./writer.js";
import type { BatchOptions, Operation, Write, WriteOptions, WriteResult } from "./writes.js";

const MAX_REQUEST_KEYS = 10_000;

export type ClientOptions = {
  /** The nodes' HTTP addresses, such as "https://db1.example.com:7401". The default is that of "rootdiff dev". */
  endpoints?: readonly string[];
  token?: string;
  /** The only cluster to use. */
  clusterID?: string;
  /** For how long a call is retried without progress. The default is 30 s. */
  timeoutMs?: number;
};

/** The value is empty in a scan with keysOnly. */
export type StoredRecord = { key: string; value: string };
/** valueHash is the argument of ifValueHash. */
export type HashedRecord = StoredRecord & { valueHash: string };

export type ScanOptions = { afterKey?: Data; limit?: number; reverse?: boolean; keysOnly?: boolean; at?: Date | string };

/** The keys after afterKey, up to and including endKey. An empty key means no bound. */
export type KeyRange = { afterKey: string; endKey: string };
export type RangeOptions = { to?: string; prefixes?: readonly Data[]; hashRatio?: number };
export type RangeResult = { root: string; cursor: string; records: StoredRecord[]; hashes: (KeyRange & { hash: string })[] };

type RecordFields = ByteFields<"key" | "value">;

const decodeRecord = (fields: RecordFields): StoredRecord => ({ key: decodeField(fields.key, fields.key_base64), value: decodeField(fields.value, fields.value_base64) });

const formatTime = (at: Date | string | undefined) => (at instanceof Date ? at.toISOString().replace(/\.\d+Z$/, "Z") : at);

/** A client of one cluster. It connects on demand. */
export class Client {
  private readonly endpoints: Endpoint[];
  private readonly timeoutMs: number;
  private readonly route: Route;
  private readonly queue: WriteQueue;

  constructor(options: ClientOptions = {}, send: Sender = sendWithFetch) {
    checkOptionNames(options, ["endpoints", "token", "clusterID", "timeoutMs"]);
    const { endpoints = ["http://127.0.0.1:7401"], token, clusterID, timeoutMs = 30_000 } = options;
    if (!Array.isArray(endpoints)) throw new TypeError(`endpoints has type ${typeof endpoints}, expected an array of URLs`);
    if (!(timeoutMs > 0 && timeoutMs <= MAX_RETRY_MS)) throw new RangeError(`timeoutMs is ${timeoutMs}, expected above 0 and at most ${MAX_RETRY_MS}`);
    this.endpoints = createEndpoints(endpoints, token, clusterID, send);
    this.timeoutMs = timeoutMs;
    this.route = new Route(this.endpoints);
    this.queue = new WriteQueue(this.endpoints, timeoutMs);
  }

  /** Waits for the queued writes. */
  close(): Promise<void> {
    return this.queue.waitUntilEmpty();
  }

  /** Resolves once a majority of the shard's replicas has the write on disk. Concurrent writes share requests. */
  put(key: Data, value: Data, options?: WriteOptions): Promise<WriteResult> {
    return this.write({ kind: "put", key, value, ...options });
  }

  delete(key: Data, options?: WriteOptions): Promise<WriteResult> {
    return this.write({ kind: "delete", key, ...options });
  }

  /** Applies operations on one shard atomically, if all their conditions hold. */
  batch(operations: readonly Operation[], options?: BatchOptions): Promise<WriteResult> {
    return this.write({ operations, ...options });
  }

  private async write(write: Write): Promise<WriteResult> {
    const request = this.queue.submitWrite(write, false);
    const index = request.writeCount - 1;
    await request.waitForWrites([index]);
    const outcome = request.outcomes[index];
    if (outcome instanceof RootdiffError) throw outcome;
    return outcome;
  }

  /**
   * Applies any number of writes on any shards, not atomically, and returns their results in the same order.
   * Once all have ended, it rejects with the first error. With returnErrors, the errors are in the array instead.
   */
  writeMany(writes: Iterable<Write>, options?: { returnErrors?: false }): Promise<WriteResult[]>;
  writeMany(writes: Iterable<Write>, options: { returnErrors: boolean }): Promise<(WriteResult | RootdiffError)[]>;
  async writeMany(writes: Iterable<Write>, options: { returnErrors?: boolean } = {}): Promise<(WriteResult | RootdiffError)[]> {
    checkOptionNames(options, ["returnErrors"]);
    const [requests, indexes]: [WriteRequest[], number[]] = [[], []];
    // Waiting for room would let the writes of a later call pass these.
    for (const write of writes) {
      const request = this.queue.submitWrite(write, true);
      requests.push(request);
      indexes.push(request.writeCount - 1);
    }
    for (const [position, index] of indexes.entries()) if (!requests[position].outcomes[index]) await requests[position].waitForWrites([index]);
    const outcomes = requests.map((request, position) => request.outcomes[indexes[position]]);
    const error = options.returnErrors ? undefined : outcomes.find((outcome) => outcome instanceof RootdiffError);
    if (error) throw error;
    return outcomes;
  }

  /** Returns a Writer, for writes that do not wait for their results. */
  openWriter(): Writer {
    return new Writer(this.queue);
  }

  /** A linearizable read. It returns undefined if key is absent. */
  async get(key: Data): Promise<HashedRecord | undefined> {
    return (await this.getMany([key]))[0];
  }

  /** Reads any number of keys, and returns their records in the same order. */
  async getMany(keys: readonly Data[]): Promise<(HashedRecord | undefined)[]> {
    type Response = { records: (RecordFields & { found: boolean; value_hash: string })[] };
    const items = keys.map((key) => `{${encodeField("key", key)}}`);
    const records: (HashedRecord | undefined)[] = [];
    for (let requestKeyCount = MAX_REQUEST_KEYS; records.length < items.length; ) {
      const part = items.slice(records.length, records.length + requestKeyCount);
      try {
        const response = await this.requestJSON<Response>("/v1/get-many?value_hashes=true", "records", `{"keys":[${part.join()}]}`);
        for (const fields of response.records) records.push(fields.found ? Object.assign(decodeRecord(fields), { valueHash: fields.value_hash }) : undefined);
      } catch (error) {
        if (!(error instanceof RootdiffError && error.code === "too_large" && part.length > 1)) throw error;
        requestKeyCount = Math.ceil(part.length / 4);
      }
    }
    return records;
  }

  private requestJSON<Response extends object>(path: string, field: keyof Response & string, body?: string): Promise<Response> {
    return this.route.retryRequest((endpoint, timeoutMs) => endpoint.requestJSON<Response>(path, field, { body, timeoutMs }), this.timeoutMs);
  }

  /** Yields records in key order. Each shard is read at one root, so a failure after the first record is final. */
  async *scan(prefix: Data = "", options: ScanOptions = {}): AsyncGenerator<StoredRecord> {
    checkOptionNames(options, ["afterKey", "limit", "reverse", "keysOnly", "at"]);
    const { afterKey, limit, reverse, keysOnly, at } = options;
    if (limit === 0) return;
    const path = `/v1/scan?${encodeForm({ prefix, after_key: afterKey, limit, reverse, keys_only: keysOnly, at: formatTime(at) })}`;
    const [chunks, first] = await this.route.retryRequest(async (endpoint, timeoutMs) => {
      const chunks = endpoint.readLines<RecordFields>(path, { timeoutMs, bodyTimeoutMs: this.timeoutMs });
      return [chunks, await chunks.next()] as const;
    }, this.timeoutMs);
    try {
      for (let chunk = first; !chunk.done; chunk = await chunks.next()) for (const fields of chunk.value) yield decodeRecord(fields);
    } finally {
      await chunks.return(undefined);
    }
  }

  /** Returns the number of keys with prefix. */
  async count(prefix: Data = "", options: Pick<ScanOptions, "at"> = {}): Promise<number> {
    checkOptionNames(options, ["at"]);
    return (await this.requestJSON<{ count: number }>(`/v1/scan?${encodeForm({ prefix, count: true, at: formatTime(options.at) })}`, "count")).count;
  }

  /** Reads the records of ranges at one root or, with hashRatio, hashes of their parts. It serves to reconcile a copy. */
  readRanges(shard: number, ranges: readonly KeyRange[], options: RangeOptions = {}): Promise<RangeResult> {
    type Line = RecordFields & ByteFields<"after_key" | "end_key"> & { root?: string; cursor: string; hash?: string };
    checkOptionNames(options, ["to", "prefixes", "hashRatio"]);
    const path = `/v1/shards/${shard}/ranges?${encodeForm({ to: options.to, prefix: options.prefixes, hash_ratio: options.hashRatio })}`;
    const body = ranges.map(({ afterKey, endKey }) => `{${encodeField("after_key", afterKey)},${encodeField("end_key", endKey)}}`).join("\n");
    return this.route.retryRequest(async (endpoint, timeoutMs) => {
      const result: RangeResult = { root: "", cursor: "", records: [], hashes: [] };
      for await (const lines of endpoint.readLines<Line>(path, { body, timeoutMs })) {
        for (const line of lines) {
          if (line.root) [result.root, result.cursor] = [line.root, line.cursor];
          else if (!line.hash) result.records.push(decodeRecord(line));
          else result.hashes.push({ afterKey: decodeField(line.after_key, line.after_key_base64), endKey: decodeField(line.end_key, line.end_key_base64), hash: line.hash });
        }
      }
      return result;
    }, this.timeoutMs);
  }

  /** Calls handler with a snapshot of each shard and then with its diffs, until options.signal is aborted. Failures of nodes and of handler are retried. */
  async follow(handler: BatchHandler, options: FollowOptions = {}): Promise<void> {
    if (typeof handler !== "function") throw new TypeError(`handler has type ${typeof handler}, expected a function`);
    await new Follower(this.endpoints, this.timeoutMs, handler, options).run();
  }
}
