// Follows one prefix over the HTTP API. It uses fetch, because EventSource cannot send a token header.

/**
 * @typedef {{kind: "add" | "update" | "delete", key?: string, key_base64?: string, value?: string, value_base64?: string}} Change
 * @typedef {{changes: Change[], cursor: string, snapshot_begin?: boolean, snapshot_end?: boolean, caught_up?: boolean, root?: string}} Batch
 * @typedef {object} FollowOptions
 * @property {string[]} nodeURLs
 * @property {string} token Empty for a cluster that needs none.
 * @property {string} prefix Must contain a complete {tag}, so that one shard and one cursor cover it.
 * @property {(changes: Change[], isSnapshot: boolean) => void} onDiff Receives whole diffs only.
 * @property {(staleReason: string) => void} onStatus Receives "" while the copy is current.
 */

// Heartbeats come about twice a second.
const SILENCE_TIMEOUT_MS = 2000;
const MAX_STALE_HEARTBEAT_COUNT = 4;
const MIN_BACKOFF_MS = 200;
const MAX_BACKOFF_MS = 3000;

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
  // cursor and pendingChanges advance together and outlive a connection, so a diff resumes in the middle.
  let cursor = "";
  /** @type {Change[]} */
  let pendingChanges = [];
  let backoffMs = MIN_BACKOFF_MS;

  /** @param {Batch} batch */
  function applyBatch(batch) {
    pendingChanges = batch.snapshot_begin ? batch.changes : pendingChanges.concat(batch.changes);
    cursor = batch.cursor;
    if (batch.root) {
      onDiff(pendingChanges, Boolean(batch.snapshot_end));
      pendingChanges = [];
    }
  }

  /**
   * @param {string} nodeURL
   * @param {AbortSignal} signal
   * @param {() => void} resetTimeout
   */
  async function readStream(nodeURL, signal, resetTimeout) {
    const query = new URLSearchParams({ prefix, allow_resnapshot: "true", ...(cursor && { cursor }) });
    const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
    const response = await fetch(`${nodeURL}/v1/follow?${query}`, { headers, signal, cache: "no-store" });
    if (!response.ok || !response.body) throw new Error((await response.json()).message);
    let isCaughtUp = false;
    let staleHeartbeatCount = 0;
    for await (const { type, data } of readEvents(response.body, resetTimeout)) {
      if (type === "error") throw new Error(data.message);
      if (type === "heartbeat") staleHeartbeatCount = data.stale_shards.length > 0 ? staleHeartbeatCount + 1 : 0;
      if (type === "message") {
        applyBatch(data);
        isCaughtUp = Boolean(data.caught_up);
        backoffMs = MIN_BACKOFF_MS;
      }
      if (staleHeartbeatCount > MAX_STALE_HEARTBEAT_COUNT) throw new Error("the shard is unavailable");
      onStatus(staleHeartbeatCount > 0 ? "the shard is unavailable" : isCaughtUp ? "" : "catching up");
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
    await readStream(nodeURL, connection.signal, resetTimeout).catch((error) =>
      onStatus(`${(connection.signal.reason ?? error).message} (${nodeURL}); reconnecting`),
    );
    clearTimeout(timer);
    connection.abort();
    await new Promise((resolve) => setTimeout(resolve, backoffMs * (0.5 + Math.random() / 2)));
    backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
  }
}
