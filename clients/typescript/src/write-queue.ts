// Collects writes into requests, which a few lanes send, each one at a time.
//
// Every write has an idempotency key, so a repeat applies nothing twice. A node applies no write of a request past an earlier one of
// its shard that has failed temporarily. Keys are hashed to buckets, and all queued writes of a bucket are in one lane. A request with an
// unavailable shard is detached from its lane, and while it repeats a write, later requests withhold theirs with the same key hash.
// So the writes to a key, or to the keys with one tag, apply in the order of their submission.
import { EndpointError, isTemporary, RootdiffError, type ErrorCode } from "./errors.js";
import { SizeLimit } from "./size-limit.js";
import { fromBytes, type Data } from "./text.js";
import { getBackoffMs, Route, sleep, type Endpoint } from "./transport.js";
import { WriteRequest } from "./write-request.js";
import { encodeWrite, type Write, type WriteResult } from "./writes.js";

// With fewer lanes, the nodes idle while a request is encoded and decoded.
const LANE_COUNT = 4;
// At this number of detached requests, a request stays in its lane, which bounds the memory and the load on the nodes.
const MAX_DETACHED_COUNT = 64;
// A node waits this long for the shards. The time doubles with each response that needs a repeat.
// A request stays in its lane for at least the minimum, so that a frequent key does not exhaust the detached requests.
const [MIN_WAIT_MS, MAX_WAIT_MS] = [2000, 10_000];
/** Shards keep an idempotency key for twice this time. */
export const MAX_RETRY_MS = 300_000;
// A repeat that gets one of these shows that no earlier attempt was applied.
const CONCLUSIVE_CODES: ErrorCode[] = ["condition_failed", "invalid_argument", "too_large", "write_loop"];

type Failure = { code: ErrorCode; message: string };

const WITHHELD: Failure = { code: "unavailable", message: "the write was not sent, since earlier ones have not ended" };

/** Hashes the tag of key, or all of it. */
function hashKey(key: Data): number {
  const text = typeof key === "string" ? key : fromBytes(key);
  const tagStart = text.indexOf("{") + 1;
  const tagEnd = tagStart > 0 ? text.indexOf("}", tagStart) : -1;
  const [start, end] = tagEnd > tagStart ? [tagStart, tagEnd] : [0, text.length];
  let hash = 0;
  for (let index = start; index < end; index++) hash = Math.imul(hash ^ text.charCodeAt(index), 0x9e3779b1);
  return hash >>> 2;
}

export class WriteQueue {
  private readonly lanes: Lane[];
  private readonly detached = new Set<WriteRequest>();
  /** The lane and the request of each bucket's last write. */
  private readonly buckets: { lane?: Lane; request?: WriteRequest }[] = Array.from({ length: LANE_COUNT }, () => ({}));

  constructor(endpoints: readonly Endpoint[], timeoutMs: number) {
    this.lanes = Array.from({ length: LANE_COUNT }, () => new Lane(new Route(endpoints), timeoutMs, this.detached));
  }

  /** Returns the request of write, whose last write it is. Writes that are not bulk prefer one lane, since dividing a few among several requests slows each of them. */
  submitWrite(write: Write, isBulk: boolean): WriteRequest {
    const fields = encodeWrite(write);
    const key = ("operations" in write ? write.operations[0] : write)?.key ?? "";
    const keyHash = hashKey(key);
    const index = (keyHash >>> 22) % LANE_COUNT;
    const bucket = this.buckets[index];
    if (!bucket.lane || bucket.request?.hasLeftLane) bucket.lane = this.lanes[isBulk ? index : 0];
    return (bucket.request = bucket.lane.submitWrite(fields, "idempotencyKey" in write, keyHash));
  }

  /** Waits for the writes that were submitted before the call. */
  async waitUntilEmpty(): Promise<void> {
    await Promise.all([...this.lanes.flatMap((lane) => lane.requests), ...this.detached].map((request) => request.done.promise));
  }
}

class Lane {
  readonly requests: WriteRequest[] = [];
  /** The last of the requests, unless it is being sent. */
  private openRequest: WriteRequest | undefined;
  private readonly sizeLimit = new SizeLimit();

  constructor(private readonly route: Route, private readonly timeoutMs: number, private readonly detached: Set<WriteRequest>) {}

  submitWrite(fields: string, hasIdempotencyKey: boolean, keyHash: number): WriteRequest {
    let request = this.openRequest;
    if (!request?.hasRoom(fields)) {
      request = this.openRequest = new WriteRequest(this.requests.at(-2)?.leftLane.promise);
      // The writes of one turn of the event loop share the first request.
      if (this.requests.push(request) === 1) queueMicrotask(() => void this.sendRequests());
    }
    request.addWrite(fields, hasIdempotencyKey, keyHash);
    return request;
  }

  private async sendRequests(): Promise<void> {
    for (let isEmpty = false; !isEmpty; ) {
      const [request] = this.requests;
      if (request === this.openRequest) this.openRequest = undefined;
      await this.sendRequest(request).catch((cause: unknown) => {
        const failure = new RootdiffError("outcome_unknown", `the client has failed: ${String(cause)}`, { cause });
        for (let index = 0; index < request.writeCount; index++) request.outcomes[index] = failure;
      });
      if (this.detached.delete(request)) return request.finish();
      this.requests.shift();
      isEmpty = this.requests.length === 0;
      request.finish();
    }
  }

  /** Leaves the running sendRequests to request, and starts another for the lane. */
  private detachRequest(request: WriteRequest): boolean {
    if (request.hasLeftLane || this.detached.size >= MAX_DETACHED_COUNT) return false;
    this.detached.add(this.requests.shift()!);
    if (this.requests.length > 0) void this.sendRequests();
    request.leaveLane();
    return true;
  }

  /** Returns a result per index, or one failure of the request. */
  private async attemptWrites(request: WriteRequest, indexes: number[], route: Route, waitMs: number, maxTimeoutMs: number): Promise<(WriteResult | Failure)[] | Failure> {
    type Response = { results: (WriteResult | Failure)[] };
    const [path, body, startedAt] = [`/v1/write-many?wait=${waitMs}ms`, request.buildBody(indexes), performance.now()];
    try {
      const { results } = await route.attemptRequest((endpoint, timeoutMs) => endpoint.requestJSON<Response>(path, "results", { body, timeoutMs }), maxTimeoutMs, waitMs + 1000);
      if (results.length !== indexes.length) throw new Error(`expected ${indexes.length} results, actual ${results.length}`);
      if (performance.now() - startedAt < waitMs + 1000) this.sizeLimit.recordFastResponse(body.length);
      return results;
    } catch (error) {
      if (!(error instanceof RootdiffError)) throw error;
      if (error instanceof EndpointError && error.problem === "timeout") this.sizeLimit.recordTimeout(body.length);
      return { code: error instanceof EndpointError && error.problem !== "unreachable" ? "outcome_unknown" : error.code, message: error.message };
    }
  }

  /** Repeats the writes that fail temporarily, until none has ended for the timeout, here or in a detached request that shares keys. */
  private async sendRequest(request: WriteRequest): Promise<void> {
    const { outcomes } = request;
    let pending = Array.from({ length: request.writeCount }, (_, index) => index);
    const uncertain = new Set<number>();
    const failures = new Map<number, Failure>();
    const recordError = (index: number, isRequestFailure: boolean) => {
      const { code, message } = failures.get(index) ?? WITHHELD;
      outcomes[index] = uncertain.delete(index) && code !== "outcome_unknown" && (isRequestFailure || !CONCLUSIVE_CODES.includes(code))
        ? new RootdiffError("outcome_unknown", `an earlier attempt may have been applied (last error: ${code}: ${message})`)
        : new RootdiffError(code, message);
    };
    const earlier = [...this.detached].filter(({ pendingHashes }) => request.keyHashes.some((keyHash) => pendingHashes.has(keyHash)));
    const extendDeadline = () => (request.deadline = Math.max(request.deadline, ...earlier.map(({ deadline }) => deadline)));
    request.deadline = performance.now() + this.timeoutMs;
    const detachableAt = performance.now() + MIN_WAIT_MS;
    let [route, waitMs, failureCount, getUncertainMs] = [this.route, MIN_WAIT_MS, 0, startStopwatch()];
    for (;;) {
      if (uncertain.size === 0) getUncertainMs = startStopwatch();
      const sendable = earlier.reduce((indexes, { pendingHashes }) => indexes.filter((index) => !pendingHashes.has(request.keyHashes[index])), pending);
      const sent = request.takeFittingWrites(sendable, this.sizeLimit.maxByteCount);
      const results = sent.length === 0 ? [] : await this.attemptWrites(request, sent, route, waitMs, Math.max(extendDeadline() - performance.now(), 100));
      const isRequestFailure = !Array.isArray(results);
      const repeated = sent.filter((index, position) => {
        const result = isRequestFailure ? results : results[position];
        if (!("code" in result)) {
          outcomes[index] = result;
          uncertain.delete(index);
          return false;
        }
        failures.set(index, result);
        if (result.code === "outcome_unknown") uncertain.add(index);
        if (!isTemporary(result.code)) recordError(index, isRequestFailure);
        return isTemporary(result.code);
      });
      if (repeated.length < sent.length) [request.deadline, failureCount] = [performance.now() + this.timeoutMs, 0];
      if ((pending = pending.filter((index) => outcomes[index] === undefined)).length === 0) break;
      request.publishPending(pending);
      const isAdvancing = sent.length < sendable.length && repeated.length === 0;
      // A failure of the node, an overload or a slow link would also affect the lane's next request.
      const isOverloaded = repeated.some((index) => failures.get(index)!.code === "overloaded");
      if (!isRequestFailure && !isOverloaded && !isAdvancing && performance.now() >= detachableAt && this.detachRequest(request)) route = route.clone();
      if (repeated.length > 0 && !isRequestFailure) {
        waitMs = Math.min(2 * waitMs, MAX_WAIT_MS);
        if (!isOverloaded) route.selectNext();
      }
      const delayMs = isAdvancing ? 0 : getBackoffMs(++failureCount);
      if (performance.now() + delayMs >= extendDeadline()) break;
      await sleep(delayMs);
      if (uncertain.size > 0 && getUncertainMs() >= MAX_RETRY_MS) break;
    }
    for (const index of pending) recordError(index, true);
  }
}

/** The monotonic clock stops during a system suspend, and the wall clock can be set back. */
function startStopwatch(): () => number {
  const [monotonicStart, wallStart] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - monotonicStart, Date.now() - wallStart);
}
