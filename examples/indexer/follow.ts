// Calls rootdiff.v1.Store/Follow, and resumes on the next node after a failure.
import { setTimeout as sleep } from "node:timers/promises";
import { createSecureContext } from "node:tls";
import { fileURLToPath } from "node:url";
import * as grpc from "@grpc/grpc-js";
import { loadSync, type ServiceDefinition } from "@grpc/proto-loader";
import type { RangeReader } from "./reconcile.js";

// The fields of store.proto that this program uses.
export type Change = { kind: "KIND_ADD" | "KIND_UPDATE" | "KIND_DELETE"; key: Buffer; value: Buffer };
export type ChangeBatch = { shard: number; changes: Change[]; previousCursor: string; cursor: string; snapshotBegin: boolean; root: Buffer };
type FollowResponse = { batches: ChangeBatch[]; heartbeat: { staleShards: number[] } | null };

export type FollowOptions = {
  endpoints: string[];
  /** The CA file, with its revocation lists. Enables TLS. */
  caCertificate?: Buffer;
  token?: string;
  partitionIndex: number;
  partitionCount: number;
  /** Returns the cursor of the last applied batch of each shard. */
  getCursors: () => string[];
  /** Must replace every cursor by one that is not refused. */
  reconcile: (readRanges: RangeReader) => Promise<void>;
  onRetry: (endpoint: string, error: Error) => void;
};

// Heartbeats come about twice a second, but queue behind a message, and gRPC does not show that one is arriving. The timeout
// therefore doubles each time it ends a stream, and returns to the minimum once no message has been slow for a while.
const MIN_SILENCE_TIMEOUT_MS = 3000;
const MAX_SILENCE_TIMEOUT_MS = 600_000;
const SILENCE_TIMEOUT_RESET_MS = 60_000;
const READ_RANGES_TIMEOUT_MS = 60_000;
const MAX_STALE_HEARTBEAT_COUNT = 6;
const MIN_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 3000;
const PERMANENT_CODES = [grpc.status.INVALID_ARGUMENT, grpc.status.UNAUTHENTICATED, grpc.status.PERMISSION_DENIED, grpc.status.UNIMPLEMENTED];

const protoPath = fileURLToPath(new URL("../../api/rootdiff/v1/store.proto", import.meta.url));
const { Follow, ReadRanges } = loadSync(protoPath, { enums: String, defaults: true })["rootdiff.v1.Store"] as ServiceDefinition;

function createTLSCredentials(caCertificate: Buffer): grpc.ChannelCredentials {
  // Node.js reads one list from each element of crl, and throws if an element has none.
  const crl = caCertificate.toString().match(/-----BEGIN X509 CRL-----.*?(-----END X509 CRL-----|$)/gs) ?? [];
  return grpc.credentials.createFromSecureContext(createSecureContext({ ca: caCertificate, crl }));
}

function connect(endpoint: string, { caCertificate, token }: FollowOptions): { client: grpc.Client; metadata: grpc.Metadata } {
  const metadata = new grpc.Metadata();
  if (token) metadata.set("authorization", `Bearer ${token}`);
  return { client: new grpc.Client(endpoint, caCertificate ? createTLSCredentials(caCertificate) : grpc.credentials.createInsecure()), metadata };
}

async function reconcileThrough(endpoint: string, options: FollowOptions): Promise<void> {
  const { client, metadata } = connect(endpoint, options);
  const { path, requestSerialize, responseDeserialize } = ReadRanges;
  try {
    await options.reconcile((request) =>
      client.makeServerStreamRequest(path, requestSerialize, responseDeserialize, request, metadata, { deadline: Date.now() + READ_RANGES_TIMEOUT_MS }),
    );
  } finally {
    client.close();
  }
}

async function* readStream(endpoint: string, options: FollowOptions, silence: { timeoutMs: number }): AsyncGenerator<ChangeBatch> {
  const { partitionIndex, partitionCount } = options;
  const { client, metadata } = connect(endpoint, options);
  const request = { partitionIndex, partitionCount, consumerName: "indexer", cursors: options.getCursors() };
  const stream = client.makeServerStreamRequest(Follow.path, Follow.requestSerialize, Follow.responseDeserialize, request, metadata);
  // A node that is paused or cut off does not close the connection.
  const startTimer = () =>
    setTimeout(() => {
      stream.destroy(new Error(`no message for ${silence.timeoutMs} ms`));
      // A node that has not even completed the handshake is not sending a long message.
      const isConnected = client.getChannel().getConnectivityState(false) === grpc.connectivityState.READY;
      if (isConnected) silence.timeoutMs = Math.min(2 * silence.timeoutMs, MAX_SILENCE_TIMEOUT_MS);
    }, silence.timeoutMs);
  let timer = startTimer();
  try {
    let staleHeartbeatCount = 0;
    let lastMessageAtMs = performance.now();
    let slowMessageAtMs = lastMessageAtMs;
    for await (const { batches, heartbeat } of stream as AsyncIterable<FollowResponse>) {
      yield* batches;
      const nowMs = performance.now();
      if (nowMs - lastMessageAtMs > MIN_SILENCE_TIMEOUT_MS / 2) slowMessageAtMs = nowMs;
      if (nowMs - slowMessageAtMs > SILENCE_TIMEOUT_RESET_MS) silence.timeoutMs = MIN_SILENCE_TIMEOUT_MS;
      lastMessageAtMs = nowMs;
      clearTimeout(timer);
      timer = startTimer();
      if (!heartbeat) continue;
      staleHeartbeatCount = heartbeat.staleShards.length > 0 ? staleHeartbeatCount + 1 : 0;
      if (staleHeartbeatCount > MAX_STALE_HEARTBEAT_COUNT) throw new Error(`shards ${heartbeat.staleShards} are stale`);
    }
    throw new Error("the stream ended");
  } finally {
    clearTimeout(timer);
    stream.on("error", () => {}).cancel(); // Cancellation emits an error.
    client.close();
  }
}

/** Yields batches indefinitely. It throws only errors that a retry cannot fix. */
export async function* followPartition(options: FollowOptions): AsyncGenerator<ChangeBatch> {
  let backoffMs = MIN_BACKOFF_MS;
  let isCursorRefused = false;
  const silence = { timeoutMs: MIN_SILENCE_TIMEOUT_MS };
  for (let attempt = options.partitionIndex; ; attempt++) {
    const endpoint = options.endpoints[attempt % options.endpoints.length];
    try {
      if (isCursorRefused) await reconcileThrough(endpoint, options);
      isCursorRefused = false;
      for await (const batch of readStream(endpoint, options, silence)) {
        yield batch;
        backoffMs = MIN_BACKOFF_MS;
      }
    } catch (error) {
      const { code } = error as grpc.ServiceError;
      if (PERMANENT_CODES.includes(code)) throw error;
      isCursorRefused ||= code === grpc.status.OUT_OF_RANGE;
      options.onRetry(endpoint, error as Error);
    }
    await sleep(backoffMs * (0.5 + Math.random() / 2));
    backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
  }
}
