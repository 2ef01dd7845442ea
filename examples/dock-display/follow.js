// Follows one prefix over the HTTP API. It uses fetch, because EventSource cannot send a token header.

/**
 * @typedef {{kind: "add" | "update" | "delete", key?: string, key_base64?: string, value?: string, value_base64?: string}} Change
 * @typedef {{shard: number, changes: Change[], cursor: string, snapshot_begin?: boolean, snapshot_end?: boolean, caught_up?: boolean, root?: string}} Batch
 * @typedef {object} FollowOptions
 * @property {string[]} nodeURLs
 * @property {string} token Empty for a cluster that needs none.
 * @property {string} prefix
 * @property {(shard: number, changes: Change[], isSnapshot: boolean) => void} onDiff Receives whole diffs only.
 * @property {(staleReason: string) => void} onStatus Receives "" while the copy is current, and otherwise the known causes.
 */

// Heartbeats come about twice a second.
const SILENCE_TIMEOUT_MS = 2000;
const MAX_STALE_HEARTBEAT_COUNT = 4;
const MIN_BACKOFF_MS = 200;
const MAX_BACKOFF_MS = 3000;
// A live stream is often one batch behind. Only a longer lag is reported.
const MAX_LAG_MS = 1000;
// A new stream replaces a longer queue of batches with one net diff.
const MAX_QUEUE_DELAY_MS = 5000;
// The node's clock may run this much slower than the browser's.
const MAX_CLOCK_DRIFT = 0.001;
const LAG_REASON = "updates arrive late";
const UNREACHABLE_REASON = "no answer; check that the node runs, that this is its HTTP port, and that this browser trusts the cluster's CA";
const OUTAGE_REASON = "waiting for the cluster";
const SETUP_ERROR_CODES = ["unauthenticated", "permission_denied", "invalid_argument"];

/** An error that a retry does not end, so that somebody must read it. */
class SetupError extends Error {}

/** @param {{code: string, message: string}} body */
const createError = ({ code, message }) => new (SETUP_ERROR_CODES.includes(code) ? SetupError : Error)(message);

/** @param {Response} response */
async function checkResponse(response) {
  const contentType = response.headers.get("Content-Type") ?? "";
  if (response.ok && contentType.startsWith("text/event-stream")) return;
  const body = contentType.startsWith("application/json") ? await response.json() : {};
  if (body?.code && body.code !== "not_found") throw createError(body);
  // A proxy in front of a stopped node answers 502 or 503.
  throw new (response.status >= 500 ? Error : SetupError)(`this is not the HTTP address of a rootdiff node (status ${response.status})`);
}

/**
 * Names the cause of a failed fetch, which the browser hides. A request without CORS fails only if nothing answers.
 * @param {string} nodeURL
 */
const diagnoseNode = (nodeURL) =>
  fetch(nodeURL, { mode: "no-cors", cache: "no-store", signal: AbortSignal.timeout(SILENCE_TIMEOUT_MS) }).then(
    () => `the node needs --allow-origin ${location.origin}`,
    () => UNREACHABLE_REASON,
  );

/** Measures for how long a stream's heartbeats were queued between the node and the page. */
class StreamClock {
  #sentTime = performance.now();
  #elapsedMs = 0;
  delayMs = 0;

  /** @param {number | undefined} elapsedMs Undefined from a node of an earlier release. */
  recordHeartbeat(elapsedMs) {
    const now = performance.now();
    const intervalMs = (elapsedMs ?? Infinity) - this.#elapsedMs;
    this.#sentTime = Math.min(now, this.#sentTime + intervalMs * (1 + MAX_CLOCK_DRIFT));
    this.#elapsedMs = elapsedMs ?? 0;
    this.delayMs = now - this.#sentTime;
  }

  get isLagging() {
    return this.delayMs > MAX_LAG_MS || performance.now() - this.#sentTime > SILENCE_TIMEOUT_MS;
  }
}

/**
 * Lists each problem once, after the nodes that have it.
 * @param {Map<string, string>} problemsByURL
 */
const formatProblems = (problemsByURL) =>
  [...new Set(problemsByURL.values())].map((problem) => `${[...problemsByURL.keys()].filter((url) => problemsByURL.get(url) === problem).join(", ")}: ${problem}`);

/**
 * Yields the server-sent events of body. A truncated last event is discarded.
 * @param {ReadableStream<BufferSource>} body
 * @param {() => void} onData
 */
async function* readEvents(body, onData) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let buffer = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    onData();
    const events = (buffer + chunk.value).split("\n\n");
    buffer = events.pop() ?? "";
    for (const event of events) {
      const fields = new Map(event.split("\n").map((line) => [line.slice(0, line.indexOf(":")), line.slice(line.indexOf(":") + 2)]));
      yield { type: fields.get("event") ?? "message", data: JSON.parse(fields.get("data") ?? "{}") };
    }
  }
}

/**
 * Runs indefinitely, and moves to the next node after each failure.
 * @param {FollowOptions} options
 */
export async function followPrefix({ nodeURLs, token, prefix, onDiff, onStatus }) {
  // A shard's cursor and pendingChanges advance together and outlive a connection, so a diff resumes in the middle.
  /** @type {Map<number, {cursor: string, pendingChanges: Change[]}>} */
  const shards = new Map();
  let backoffMs = MIN_BACKOFF_MS;
  let caughtUpTime = -Infinity;
  // The first reason of an outage stays on display, and so do the set-up errors of nodes while others are tried.
  let outageReason = "";
  /** @type {Map<string, string>} */
  const problemsByURL = new Map();

  /** @param {boolean} isLagging */
  function reportStatus(isLagging) {
    if (!isLagging && performance.now() - caughtUpTime < MAX_LAG_MS) {
      outageReason = "";
      problemsByURL.clear();
      return onStatus("");
    }
    outageReason ||= isLagging ? LAG_REASON : OUTAGE_REASON;
    const isExplained = nodeURLs.every((url) => problemsByURL.has(url));
    onStatus([...(isExplained ? [] : [outageReason]), ...formatProblems(problemsByURL)].join("; "));
  }

  /** @param {Batch} batch */
  function applyBatch(batch) {
    const pendingChanges = (!batch.snapshot_begin && shards.get(batch.shard)?.pendingChanges) || [];
    for (const change of batch.changes) pendingChanges.push(change);
    shards.set(batch.shard, { cursor: batch.cursor, pendingChanges });
    if (!batch.root) return;
    try {
      onDiff(batch.shard, pendingChanges.splice(0), Boolean(batch.snapshot_end));
    } catch (error) {
      shards.delete(batch.shard); // The copy may hold a part of the diff, so only a snapshot can repair it.
      throw new SetupError(`the page cannot apply an update (${error})`);
    }
  }

  /**
   * @param {string} nodeURL
   * @param {AbortSignal} signal
   * @param {() => void} resetTimeout
   */
  async function readStream(nodeURL, signal, resetTimeout) {
    // The cursors of hundreds of shards do not fit in a URL.
    const body = new URLSearchParams({ prefix, allow_resnapshot: "true", cursor: [...shards.values()].map(({ cursor }) => cursor).join() });
    const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
    const response = await fetch(`${nodeURL}/v1/follow`, { method: "POST", body, headers, signal, cache: "no-store" });
    await checkResponse(response);
    problemsByURL.delete(nodeURL);
    const clock = new StreamClock();
    const handleData = () => {
      resetTimeout();
      if (clock.isLagging) reportStatus(true); // One event can take long to arrive.
    };
    const shardCount = Number(response.headers.get("Rootdiff-Shard-Count"));
    const caughtUpShards = new Set();
    let staleShardCount = 0;
    let cutOffHeartbeatCount = 0;
    for await (const { type, data } of readEvents(/** @type {ReadableStream<BufferSource>} */ (response.body), handleData)) {
      if (type === "error") throw createError(data);
      if (type === "heartbeat") {
        staleShardCount = data.stale_shards.length;
        cutOffHeartbeatCount = 2 * staleShardCount > shardCount ? cutOffHeartbeatCount + 1 : 0;
        clock.recordHeartbeat(data.elapsed_ms);
      }
      if (type === "message") {
        applyBatch(data);
        if (data.caught_up) caughtUpShards.add(data.shard);
        else caughtUpShards.delete(data.shard);
        backoffMs = MIN_BACKOFF_MS;
      }
      // If only a few shards are stale, another node would probably do no better, and the rest stay current here.
      if (cutOffHeartbeatCount > MAX_STALE_HEARTBEAT_COUNT) throw new Error("most shards are unavailable");
      if (staleShardCount > 0) caughtUpTime = -Infinity;
      else if (caughtUpShards.size >= shardCount) caughtUpTime = performance.now();
      reportStatus(clock.isLagging);
      if (clock.delayMs > MAX_QUEUE_DELAY_MS) throw new Error(`the stream is ${Math.round(clock.delayMs)} ms behind`);
    }
    throw new Error("the stream ended");
  }

  for (let attempt = Math.floor(Math.random() * nodeURLs.length); ; attempt++) {
    const nodeURL = nodeURLs[attempt % nodeURLs.length];
    const connection = new AbortController();
    /** @type {ReturnType<typeof setTimeout> | undefined} */
    let timer;
    const resetTimeout = () => {
      clearTimeout(timer);
      timer = setTimeout(() => connection.abort(new Error(`no data for ${SILENCE_TIMEOUT_MS} ms`)), SILENCE_TIMEOUT_MS);
    };
    resetTimeout();
    await readStream(nodeURL, connection.signal, resetTimeout).catch(async (error) => {
      console.warn(`${(connection.signal.reason ?? error).message} (${nodeURL})`);
      if (error instanceof SetupError) problemsByURL.set(nodeURL, error.message);
      else if (shards.size === 0 && connection.signal.aborted) problemsByURL.set(nodeURL, UNREACHABLE_REASON);
      else if (shards.size === 0 && error instanceof TypeError) problemsByURL.set(nodeURL, await diagnoseNode(nodeURL));
      caughtUpTime = -Infinity;
      reportStatus(false);
    });
    clearTimeout(timer);
    connection.abort();
    await new Promise((resolve) => setTimeout(resolve, backoffMs * (0.5 + Math.random() / 2)));
    backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
  }
}
