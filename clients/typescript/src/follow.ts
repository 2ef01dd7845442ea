// A consumer on POST /v1/poll.
import { isTemporary, RootdiffError } from "./errors.js";
import { KEEP_ALIVE_TIMEOUT_MS, Membership } from "./membership.js";
import { checkOptionNames, decodeField, encodeForm, type ByteFields, type Data } from "./text.js";
import { drawID, getBackoffMs, MIN_ATTEMPT_TIMEOUT_MS, Route, sleep, type Endpoint } from "./transport.js";

// A poll waits briefly, since its response is also the heartbeat.
const POLL_WAIT = "500ms";
const MAX_POLL_TIMEOUT_MS = 8 * MIN_ATTEMPT_TIMEOUT_MS;
const STATUS_LIFETIME_MS = 2000;
// A node on which most shards stay stale is left after a delay that doubles, since the others may do no better.
const MIN_STALE_NODE_DELAY_MS = 3000;
const MAX_STALE_NODE_DELAY_MS = 60_000;

/** The net change of a key. value is empty for a delete or with keysOnly, and oldValue without oldValues. */
export type Change = { kind: "add" | "update" | "delete"; key: string; value: string; oldValue: string; depth: number; expired: boolean };

/** A part of one shard's diff. Store cursor in place of previousCursor, in the transaction that applies changes. */
export type ChangeBatch = {
  shard: number;
  changes: Change[];
  previousCursor: string;
  cursor: string;
  snapshotBegin: boolean;
  snapshotEnd: boolean;
  caughtUp: boolean;
  version: number;
  /** On the last batch of a diff, the root that the copy of the shard now equals. */
  root: string | undefined;
};

export type FollowStatus = {
  /** Whether the copy is up to date. It turns false by itself within 2 s, so a stored status never misleads. */
  readonly isCurrent: boolean;
  readonly staleShards: readonly number[];
  /** The node that has answered the last poll, unless error is set. */
  readonly endpoint: string;
  /** The failure of the last poll or handler call, or undefined. */
  readonly error: unknown;
};

export type BatchHandler = (batch: ChangeBatch) => unknown;

export type FollowOptions = {
  prefixes?: readonly Data[];
  shards?: readonly number[];
  partition?: { index: number; count: number };
  keysOnly?: boolean;
  oldValues?: boolean;
  allowResnapshot?: boolean;
  consumerName?: string;
  /** Returns the stored cursors by shard, such as a Map. */
  loadCursors?: () => Iterable<readonly [number, string]> | Promise<Iterable<readonly [number, string]>>;
  group?: string;
  member?: string;
  storeCursors?: boolean;
  fencedSink?: boolean;
  onAssign?: (shards: number[]) => unknown;
  onStatus?: (status: FollowStatus) => void;
  /** Receives each error that is about to be retried. The default logs it. If it throws, follow rejects. */
  onError?: (error: unknown) => void;
  /** Ends follow, which then resolves. */
  signal?: AbortSignal;
};

const OPTION_NAMES: (keyof FollowOptions)[] = ["prefixes", "shards", "partition", "keysOnly", "oldValues", "allowResnapshot", "consumerName", "loadCursors",
  "group", "member", "storeCursors", "fencedSink", "onAssign", "onStatus", "onError", "signal"];

type PolledChange = ByteFields<"key" | "value" | "old_value"> & { kind: Change["kind"]; depth?: number; expired?: true };
type PolledBatch = Pick<ChangeBatch, "shard" | "cursor" | "version" | "root"> &
  { changes: PolledChange[]; previous_cursor: string; snapshot_begin: boolean; snapshot_end: boolean; caught_up: boolean };
type PollResponse = {
  batches: PolledBatch[];
  caught_up: boolean;
  continuation?: string;
  heartbeat?: { stale_shards: number[]; warning?: string };
  assignment?: { shards: number[] };
};

const decodeChange = (change: PolledChange): Change => ({
  kind: change.kind,
  key: decodeField(change.key, change.key_base64),
  value: decodeField(change.value, change.value_base64),
  oldValue: decodeField(change.old_value, change.old_value_base64),
  depth: change.depth ?? 0,
  expired: change.expired ?? false,
});

const decodeBatch = (batch: PolledBatch): ChangeBatch => ({
  shard: batch.shard, changes: batch.changes.map(decodeChange), previousCursor: batch.previous_cursor, cursor: batch.cursor,
  snapshotBegin: batch.snapshot_begin, snapshotEnd: batch.snapshot_end, caughtUp: batch.caught_up, version: batch.version, root: batch.root,
});

function checkOptions(options: FollowOptions): void {
  checkOptionNames(options, OPTION_NAMES);
  const { group, member, storeCursors, fencedSink, loadCursors } = options;
  if (!group && (member || storeCursors)) throw new TypeError("member or storeCursors is set, expected a group too");
  if (fencedSink && !storeCursors) throw new TypeError("fencedSink is set, expected storeCursors too");
  if (storeCursors && loadCursors) throw new TypeError("both storeCursors and loadCursors are set, expected at most one");
  if (storeCursors && !member && !fencedSink) throw new TypeError("storeCursors needs a stable member ID, for which the shards wait after a crash");
}

const logError = (error: unknown) => console.warn("rootdiff: follow continues after an error:", error instanceof RootdiffError ? error.message : error);

/** Returns what call has thrown, or undefined. */
async function captureError(call: () => unknown): Promise<{ error: unknown } | undefined> {
  try {
    await call();
  } catch (error) {
    return { error };
  }
}

export class Follower {
  private readonly route: Route;
  private readonly identity: string;
  private readonly form: string;
  private readonly onError: (error: unknown) => void;
  private membership: Membership | undefined;
  /** With storeCursors these are the cursors of the last response only. */
  private cursors = new Map<number, string>();
  private areCursorsOutdated = false;
  private continuation: string | undefined;
  private assignedShards: number[] | undefined;
  /** Any poll that was not refused may have joined the group, whether or not its response has an assignment. */
  private mayHaveJoined = false;
  private hasCaughtUp = false;
  private staleShards: number[] = [];
  /** When the poll that returned the last heartbeat was sent, by both clocks, since the monotonic one stops during a suspend. */
  private heartbeatAt = { monotonic: -Infinity, wall: -Infinity };
  /** When the node last delivered anything of use. */
  private progressAt = performance.now();
  private staleNodeDelayMs = MIN_STALE_NODE_DELAY_MS;

  constructor(private readonly endpoints: readonly Endpoint[], private readonly timeoutMs: number, private readonly handler: BatchHandler, private readonly options: FollowOptions) {
    checkOptions(options);
    const { group, partition } = options;
    this.route = new Route(endpoints);
    this.onError = options.onError ?? logError;
    this.identity = encodeForm({ prefix: options.prefixes, group, member: group ? options.member || drawID() : undefined, run_id: group ? drawID() : undefined });
    this.form = `${this.identity}&${encodeForm({
      shards: options.shards, partition_index: partition?.index, partition_count: partition?.count, keys_only: options.keysOnly, old_values: options.oldValues,
      allow_resnapshot: options.allowResnapshot, consumer_name: options.consumerName, store_cursors: options.storeCursors, fenced_sink: options.fencedSink,
      keep_alive: Boolean(group), wait: POLL_WAIT,
    })}`;
  }

  private isStopped(): boolean {
    return this.options.signal?.aborted ?? false;
  }

  async run(): Promise<void> {
    let mayLeave = true;
    await this.loadCursors();
    if (this.options.group) this.membership = new Membership(this.endpoints, this.identity);
    try {
      await this.runPolls();
    } catch (error) {
      // Another process may have the member's ID.
      mayLeave = !(error instanceof RootdiffError && error.code === "condition_failed");
      throw error;
    } finally {
      await this.membership?.stopKeepAlives();
      if (this.membership && mayLeave && this.mayHaveJoined) await this.leaveGroup(this.membership);
    }
  }

  private async leaveGroup(membership: Membership): Promise<void> {
    const [cursors, timeoutMs] = this.options.storeCursors ? [this.cursors, this.timeoutMs] : [membership.appliedCursors, KEEP_ALIVE_TIMEOUT_MS];
    await membership.leaveGroup(cursors.values(), timeoutMs).catch(({ code, message }: RootdiffError) => {
      if (code !== "not_found") this.onError(new RootdiffError(code, `leave the group: ${message}`));
    });
  }

  private async loadCursors(): Promise<void> {
    if (this.options.loadCursors) {
      this.cursors = new Map([...(await this.options.loadCursors())].filter(([, cursor]) => cursor).map(([shard, cursor]) => [Number(shard), cursor]));
    }
    this.areCursorsOutdated = false;
  }

  private async runPolls(): Promise<void> {
    let [failureCount, wasRefused] = [0, false];
    while (!this.isStopped()) {
      const loadFailure = this.areCursorsOutdated ? await captureError(() => this.loadCursors()) : undefined;
      if (loadFailure) {
        await this.handleFailure(loadFailure.error, ++failureCount);
        continue;
      }
      const sentAt = { monotonic: performance.now(), wall: Date.now() };
      let response: PollResponse;
      try {
        response = await this.sendPoll();
      } catch (refusal) {
        this.mayHaveJoined ||= !(refusal instanceof RootdiffError) || isTemporary(refusal.code) || this.isStopped();
        if (this.isStopped()) return;
        if (!(refusal instanceof RootdiffError)) throw refusal;
        const wasContinued = this.continuation !== undefined;
        this.endSession();
        if (isTemporary(refusal.code)) await this.handleFailure(refusal, ++failureCount);
        // The cursors may predate a takeover, or a delayed poll may have joined again.
        else if (this.options.group && ["resnapshot", "condition_failed"].includes(refusal.code) && !wasRefused) wasRefused = true;
        else if (!(wasContinued && refusal.code === "not_found")) throw refusal;
        continue;
      }
      [this.mayHaveJoined, wasRefused] = [true, false];
      const handlerFailure = await this.applyResponse(response);
      if (this.isStopped()) return;
      if (handlerFailure) {
        this.endSession();
        this.areCursorsOutdated = true;
        await this.handleFailure(handlerFailure.error, ++failureCount);
        continue;
      }
      if (response.batches.length > 0 || response.caught_up) failureCount = 0;
      this.updateStatus(response, sentAt);
    }
  }

  private sendPoll(): Promise<PollResponse> {
    const body = `${this.form}&${encodeForm(this.continuation === undefined ? { cursor: [...this.cursors.values()].join() } : { continuation: this.continuation })}`;
    const { signal } = this.options;
    return this.route.attemptRequest((endpoint, timeoutMs) => endpoint.requestJSON<PollResponse>("/v1/poll", "batches", { body, timeoutMs, signal }), MAX_POLL_TIMEOUT_MS);
  }

  /** Makes the next poll send the cursors. A member may then get shards that others have advanced. */
  private endSession(): void {
    [this.continuation, this.hasCaughtUp, this.areCursorsOutdated] = [undefined, false, Boolean(this.options.group)];
  }

  private async handleFailure(error: unknown, failureCount: number): Promise<void> {
    this.onError(error);
    this.options.onStatus?.({ isCurrent: false, staleShards: this.staleShards, endpoint: this.route.url, error });
    await sleep(getBackoffMs(failureCount), this.options.signal);
    this.progressAt = performance.now();
  }

  /** Returns the error of the handler if the cursors must be loaded again. */
  private async applyResponse({ batches, continuation, assignment }: PollResponse): Promise<{ error: unknown } | undefined> {
    const { storeCursors, loadCursors } = this.options;
    this.continuation = continuation;
    if (storeCursors) this.cursors.clear();
    // The assignment holds after the batches, which may be of gained shards and of lost ones.
    const batchShards = batches.map(({ shard }) => shard);
    const announcedShards = new Set(this.assignedShards);
    if (assignment && batchShards.some((shard) => !announcedShards.has(shard))) {
      await this.assignShards([...new Set([...assignment.shards, ...batchShards])].sort((first, second) => first - second));
    }
    for (const polled of batches) {
      if (polled.snapshot_begin) this.hasCaughtUp = false;
      for (let failureCount = 1; ; failureCount++) {
        if (this.isStopped()) return;
        const failure = await captureError(() => this.handler(decodeBatch(polled)));
        if (!failure) break;
        if (loadCursors || this.isStopped()) return failure;
        // A newer diff could omit a key that the failed call has changed, so the same batch is repeated.
        await this.handleFailure(failure.error, failureCount);
      }
      this.cursors.set(polled.shard, polled.cursor);
      if (!storeCursors) this.membership?.appliedCursors.set(polled.shard, polled.cursor);
    }
    if (assignment && assignment.shards.join() !== this.assignedShards?.join()) await this.assignShards(assignment.shards);
  }

  private async assignShards(shards: number[]): Promise<void> {
    [this.assignedShards, this.hasCaughtUp] = [shards, false];
    if (!this.options.storeCursors) for (const shard of this.cursors.keys()) if (!shards.includes(shard)) this.cursors.delete(shard);
    await this.options.onAssign?.([...shards]);
  }

  private updateStatus({ batches, caught_up, heartbeat }: PollResponse, sentAt: Follower["heartbeatAt"]): void {
    this.hasCaughtUp ||= caught_up;
    if (heartbeat) [this.staleShards, this.heartbeatAt] = [heartbeat.stale_shards, sentAt];
    if (heartbeat?.warning) this.onError(new RootdiffError("unavailable", heartbeat.warning));
    const { staleShards, heartbeatAt, hasCaughtUp } = this;
    this.options.onStatus?.({
      get isCurrent() {
        return hasCaughtUp && staleShards.length === 0 && Math.max(performance.now() - heartbeatAt.monotonic, Date.now() - heartbeatAt.wall) < STATUS_LIFETIME_MS;
      },
      staleShards,
      endpoint: this.route.url,
      error: undefined,
    });

    const now = performance.now();
    if (batches.length > 0 || (heartbeat && 2 * staleShards.length <= this.countShards())) {
      [this.progressAt, this.staleNodeDelayMs] = [now, MIN_STALE_NODE_DELAY_MS];
    } else if (now - this.progressAt >= this.staleNodeDelayMs && this.endpoints.length > 1) {
      [this.progressAt, this.staleNodeDelayMs] = [now, Math.min(2 * this.staleNodeDelayMs, MAX_STALE_NODE_DELAY_MS)];
      this.route.selectNext();
      this.endSession();
    }
  }

  /** loadCursors may also return the cursors of shards that the options do not select. */
  private countShards(): number {
    const { shards, partition: { index, count } = { index: 0, count: 1 } } = this.options;
    if (this.assignedShards) return this.assignedShards.length;
    return shards?.length ? new Set(shards).size : [...this.cursors.keys()].filter((shard) => shard % Math.max(count, 1) === index).length;
  }
}
