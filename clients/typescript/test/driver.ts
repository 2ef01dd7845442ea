// Makes the calls that test/clients sends as JSON lines. test/clients/driver_test.go describes the messages.
import { createInterface } from "node:readline";
import {
  Client, fromBytes, RootdiffError, toBytes,
  type ChangeBatch, type ClientOptions, type FollowOptions, type FollowStatus, type Operation, type StoredRecord, type Write,
} from "rootdiff";

type Options = Record<string, unknown>;
type WriteFields = { kind: Operation["kind"]; key?: string; value?: string; operations?: WriteFields[]; options?: Options };
type Request = { call: string; prefers_text?: boolean; key?: string; value?: string; keys: string[]; writes?: WriteFields[]; options?: Options };

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

const sendMessage = (message: object) => console.log(JSON.stringify(message));

const renameFields = (fields: object, rename: (name: string) => string): Options => Object.fromEntries(Object.entries(fields).map(([name, value]) => [rename(name), value]));
const toCamelCase = (fields: object = {}) => renameFields(fields, (name) => name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase()));
const toSnakeCase = (fields: object) => renameFields(fields, (name) => name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`));

const encodeData = (text: string) => Buffer.from(toBytes(text)).toString("base64");
const encodeRecord = (record: StoredRecord) => toSnakeCase({ ...record, key: encodeData(record.key), value: encodeData(record.value) });

async function askSuite<Result>(message: object): Promise<Result> {
  sendMessage(message);
  const answer = JSON.parse((await lines.next()).value as string) as { error?: string; result: Result };
  if (answer.error) throw new Error(answer.error);
  return answer.result;
}

function followChanges(store: Client, { loadsCursors, partition, ...options }: Options): Promise<void> {
  const lifetime = new AbortController();
  process.on("SIGTERM", () => lifetime.abort());
  const loadCursors = async () => Object.entries(await askSuite<Record<string, string>>({ load: true })).map(([shard, cursor]) => [Number(shard), cursor] as const);
  const [index, count] = (partition ?? []) as number[];
  let lastStatus: FollowStatus | undefined;
  const reportStatus = (status: FollowStatus) => {
    lastStatus = status;
    sendMessage({ status: { is_current: status.isCurrent, stale_shards: status.staleShards } });
  };
  const applyBatch = async (batch: ChangeBatch) => {
    await askSuite({ batch: toSnakeCase({ ...batch, changes: batch.changes.map((change) => ({ ...encodeRecord(change), old_value: encodeData(change.oldValue) })) }) });
    if (lastStatus) reportStatus(lastStatus);
  };
  return store.follow(applyBatch, {
    ...(options as FollowOptions),
    ...(loadsCursors ? { loadCursors } : {}),
    ...(partition ? { partition: { index, count } } : {}),
    onAssign: (shards) => askSuite({ assignment: { shards } }),
    onStatus: reportStatus,
    onError: (error) => console.error(String(error)),
    signal: lifetime.signal,
  });
}

/** Returns the number of records that the mode has written or read. */
async function measureRate(store: Client, options: Options): Promise<number> {
  const { mode, prefix, recordCount, valueTemplate } = options as { mode: string; prefix: string; recordCount: number; valueTemplate: string };
  const [head, tail] = valueTemplate.split("%d");
  const formatKey = (index: number) => `${prefix}${Math.imul(index, 2654435761) >>> 0}`;
  if (mode === "writer") {
    const writer = store.openWriter();
    for (let index = 0; index < recordCount; index++) await writer.put(formatKey(index), `${head}${index}${tail}`);
    await writer.flush();
  } else if (mode === "concurrent_puts") {
    await Promise.all(Array.from({ length: 256 }, async (_, index) => {
      for (; index < recordCount; index += 256) await store.put(formatKey(index), `${head}${index}${tail}`);
    }));
  } else if (mode === "get_many") {
    return (await store.getMany(Array.from({ length: recordCount }, (_, index) => formatKey(index)))).filter(Boolean).length;
  } else {
    const lifetime = new AbortController();
    let changeCount = 0;
    await store.follow(({ changes }) => (changeCount += changes.length) >= recordCount && lifetime.abort(), { prefixes: [prefix], signal: lifetime.signal });
    return changeCount;
  }
  return recordCount;
}

let openWriter: ReturnType<Client["openWriter"]> | undefined;

async function runCall(store: Client, request: Request): Promise<unknown> {
  const decodeData = (encoded = "") => (request.prefers_text ? fromBytes(Buffer.from(encoded, "base64")) : Buffer.from(encoded, "base64"));
  const createWrite = ({ kind, key, value, operations, options }: WriteFields): Write => ({
    ...(operations ? { operations: operations.map(createWrite) as Operation[] } : kind === "put" ? { kind, key: decodeData(key), value: decodeData(value) } : { kind, key: decodeData(key) }),
    ...toCamelCase(options),
  });
  const [key, options, writes] = [decodeData(request.key), toCamelCase(request.options), (request.writes ?? []).map(createWrite)];
  switch (request.call) {
    case "put":
      return store.put(key, decodeData(request.value), options);
    case "delete":
      return store.delete(key, options);
    case "batch":
      return store.batch(writes as Operation[], options);
    case "write_many":
      return (await store.writeMany(writes, { returnErrors: Boolean(options.returnErrors) })).map((outcome) => (outcome instanceof RootdiffError ? { code: outcome.code } : outcome));
    case "writer": {
      const writer = store.openWriter();
      const directWrites = [];
      for (const [index, write] of writes.entries()) {
        if (index % Number(options.directInterval) === 0) directWrites.push(store.batch([write as Operation]));
        else await writer.write(write);
      }
      return Promise.all([writer.flush(), ...directWrites]);
    }
    case "queue_writes":
      openWriter ??= store.openWriter();
      for (const write of writes) await openWriter.write(write);
      return;
    case "flush_writes":
      return openWriter!.flush();
    case "get_many":
      return (await store.getMany(request.keys.map(decodeData))).map((record) => (record ? encodeRecord(record) : null));
    case "scan": {
      const records = [];
      for await (const record of store.scan(key, options)) records.push(encodeRecord(record));
      return records;
    }
    case "count":
      return store.count(key, options);
    case "follow":
      return followChanges(store, options);
    case "measure":
      return measureRate(store, options);
  }
}

const { timeout, ...clientOptions } = toCamelCase(JSON.parse(process.argv[2]) as object);
let store: Client | undefined;
for (let line = await lines.next(); !line.done; line = await lines.next()) {
  try {
    store ??= new Client({ ...(clientOptions as ClientOptions), timeoutMs: timeout === undefined ? undefined : 1000 * Number(timeout) });
    sendMessage({ result: (await runCall(store, JSON.parse(line.value) as Request)) ?? null });
  } catch (error) {
    if (!(error instanceof RootdiffError || error instanceof TypeError || error instanceof RangeError)) throw error;
    sendMessage({ code: error instanceof RootdiffError ? error.code : "usage", message: error.message });
  }
}
