// Follows one prefix with the rootdiff package, and explains why the copy is not live.
import { EndpointError, RootdiffError } from "./rootdiff.js";

/**
 * @typedef {import("./rootdiff.js").Change} Change
 * @typedef {object} FollowOptions
 * @property {import("./rootdiff.js").Client} store
 * @property {number} nodeCount
 * @property {string} prefix
 * @property {(shard: number, changes: Change[], isSnapshot: boolean) => void} onDiff Receives whole diffs only.
 * @property {(staleReason: string) => void} onStatus Receives "" while the copy is current, and otherwise the known causes.
 */

const STATUS_INTERVAL_MS = 200;
const DIAGNOSIS_TIMEOUT_MS = 2000;
// A refusal, as of a revoked token, ends a follow. An unattended display tries again.
const RESTART_DELAY_MS = 3000;
const UNREACHABLE_REASON = "no answer; check that the node runs, that this is its HTTP port, and that this browser trusts the cluster's CA";
const OUTAGE_REASON = "waiting for the cluster";

/**
 * Names the cause of a failed fetch, which the browser hides. A request without CORS fails only if nothing answers.
 * @param {string} nodeURL
 */
const diagnoseNode = (nodeURL) =>
  fetch(nodeURL, { mode: "no-cors", cache: "no-store", signal: AbortSignal.timeout(DIAGNOSIS_TIMEOUT_MS) }).then(
    () => `the node needs --allow-origin ${location.origin}`,
    () => UNREACHABLE_REASON,
  );

/**
 * Lists each problem once, after the nodes that have it.
 * @param {Map<string, string>} problemsByURL
 */
const formatProblems = (problemsByURL) =>
  [...new Set(problemsByURL.values())].map((problem) => `${[...problemsByURL.keys()].filter((url) => problemsByURL.get(url) === problem).join(", ")}: ${problem}`);

/**
 * Runs indefinitely.
 * @param {FollowOptions} options
 */
export async function followPrefix({ store, nodeCount, prefix, onDiff, onStatus }) {
  // A shard's cursor and pendingChanges advance together, so a diff resumes in the middle.
  /** @type {Map<number, {cursor: string, pendingChanges: Change[]}>} */
  const shards = new Map();
  /** @type {import("./rootdiff.js").FollowStatus | undefined} */
  let status;
  let failure = "";
  /** @type {Map<string, string>} The set-up errors of nodes stay on display while others are tried. */
  const problemsByURL = new Map();

  function reportStatus() {
    if (status?.isCurrent) {
      failure = "";
      problemsByURL.clear();
      return onStatus("");
    }
    onStatus([failure || (problemsByURL.size < nodeCount && OUTAGE_REASON), ...formatProblems(problemsByURL)].filter(Boolean).join("; "));
  }

  /** @param {import("./rootdiff.js").ChangeBatch} batch */
  function applyBatch(batch) {
    const pendingChanges = (!batch.snapshotBegin && shards.get(batch.shard)?.pendingChanges) || [];
    for (const change of batch.changes) pendingChanges.push(change);
    shards.delete(batch.shard); // If onDiff throws, the copy may hold a part of the diff, which only a snapshot can repair.
    if (batch.root) onDiff(batch.shard, pendingChanges.splice(0), batch.snapshotEnd);
    shards.set(batch.shard, { cursor: batch.cursor, pendingChanges });
  }

  /** @param {unknown} error */
  async function explainError(error) {
    console.warn(String(error));
    if (!(error instanceof RootdiffError)) failure = `the page cannot apply an update (${error})`;
    if (!(error instanceof EndpointError)) return;
    if (error.problem === "foreign") problemsByURL.set(error.endpoint, "this is not the HTTP address of a rootdiff node");
    else if (shards.size > 0) return;
    else if (error.problem === "timeout") problemsByURL.set(error.endpoint, UNREACHABLE_REASON);
    else if (error.cause) problemsByURL.set(error.endpoint, await diagnoseNode(error.endpoint));
  }

  setInterval(reportStatus, STATUS_INTERVAL_MS); // A status expires by itself.
  for (;;) {
    await store.follow(applyBatch, {
      prefixes: [prefix],
      allowResnapshot: true,
      loadCursors: () => [...shards].map(([shard, { cursor }]) => /** @type {const} */ ([shard, cursor])),
      onError: explainError,
      onStatus(next) {
        status = next;
        if (!next.error) problemsByURL.delete(next.endpoint);
        reportStatus();
      },
    }).catch((error) => ([status, failure] = [undefined, error.message]));
    await new Promise((resolve) => setTimeout(resolve, RESTART_DELAY_MS));
  }
}
