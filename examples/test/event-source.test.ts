// Tests that a browser's EventSource resumes by itself, as docs/api.md says.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer, type AddressInfo, connect, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { chromium } from "playwright-core";
import { binaryPath, Cluster, drawBasePort, startProcess, waitUntil, type ClusterNode } from "./cluster.js";

type PageState = { keys: Set<string>; snapshotCount: number; refusalCount: number; lastShard: number; faults: string[]; sources: EventSource[] };
declare const state: PageState;

// The page follows and watches. A change that does not fit its copy, or a position that does not increase, is a fault.
const buildPageScript = (query: string) => `
  const state = (window.state = { keys: new Set(), snapshotCount: 0, refusalCount: 0, faults: [], sources: [] });
  const [follow, watch] = (state.sources = [new EventSource("/v1/follow?${query}"), new EventSource("/v1/watch")]);
  follow.onmessage = (event) => {
    const batch = JSON.parse(event.data);
    state.lastShard = batch.shard;
    state.snapshotCount += batch.snapshot_begin;
    for (const { kind, key } of batch.changes) {
      if (state.keys.has(key) === (kind === "add")) state.faults.push(kind + " " + key);
      state.keys[kind === "delete" ? "delete" : "add"](key);
    }
  };
  follow.onerror = (event) => (state.refusalCount += event.data !== undefined && JSON.parse(event.data).code === "unavailable");
  const generations = new Map();
  watch.onmessage = (event) => {
    const { shard, generation } = JSON.parse(event.data);
    if (generation <= generations.get(shard)) state.faults.push("repeated doorbell of shard " + shard);
    generations.set(shard, generation);
  };`;

async function startUnjoinedNode(context: TestContext) {
  return waitUntil(async () => {
    const port = drawBasePort();
    const [grpc_address, http_address] = [`127.0.0.1:${port}`, `127.0.0.1:${port + 1}`];
    const directory = mkdtempSync(join(tmpdir(), "rootdiff-event-source-"));
    const node = startProcess(context, binaryPath, ["serve", "--data-dir", directory, "--listen", grpc_address, "--http-listen", http_address]);
    context.after(() => rmSync(directory, { recursive: true, force: true }));
    await waitUntil(async () => node.child.exitCode !== null || assert.equal((await fetch(`http://${http_address}/v1/shards`)).status, 503));
    // The ports may be in use.
    assert.equal(node.child.exitCode, null, node.errorLines.join("\n"));
    return { http_address };
  });
}

test("EventSource resumes several shards exactly, also through a node that is starting", async (context) => {
  const cluster = await Cluster.start(context);
  const [servingNode] = cluster.liveNodes;
  // A node that waits to join refuses requests as a restarting one does, but for as long as the test needs.
  const startingNode = await startUnjoinedNode(context);

  let target: Pick<ClusterNode, "http_address"> | undefined = servingNode;
  const sockets = new Set<Socket>();
  const proxy = createServer((socket) => {
    if (!target) return socket.destroy();
    const [host, port] = target.http_address.split(":");
    const upstream = connect(Number(port), host);
    for (const end of [socket, upstream]) sockets.add(end.on("error", () => {}).on("close", () => (socket.destroy(), upstream.destroy())));
    socket.pipe(upstream).pipe(socket);
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  function switchTarget(next: typeof target) {
    target = next;
    for (const socket of sockets) socket.destroy();
  }
  context.after(() => (switchTarget(undefined), proxy.close()));

  const writeKey = (kind: "put" | "delete", key: string) => cluster.writeBatch([kind === "put" ? { kind, key, value: "1" } : { kind, key }]);
  const { shard } = await writeKey("put", "{oslo}/1");
  const otherShard = (shard + 1) % 8;
  let otherPrefix: string;
  do otherPrefix = `{${crypto.randomUUID()}}/`;
  while ((await writeKey("put", otherPrefix.slice(0, -1))).shard !== otherShard);

  const executablePath = process.env.CHROMIUM_PATH ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", "--disable-sync"] });
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(proxy.address() as AddressInfo).port}/livez`);
  await page.evaluate(buildPageScript(`shards=${shard},${otherShard}&prefix=${encodeURIComponent("{oslo}/")}&prefix=${encodeURIComponent(otherPrefix)}`));
  const waitForKeys = (expected: string[]) => waitUntil(async () => assert.deepEqual(await page.evaluate(() => [...state.keys].sort()), expected));
  await waitForKeys(["{oslo}/1"]);

  for (const outageTarget of [undefined, startingNode]) {
    await writeKey("put", "{oslo}/2");
    await waitForKeys(["{oslo}/1", "{oslo}/2"]);
    // The last event before the outage is of the other shard.
    await writeKey("put", `${otherPrefix}1`);
    await waitForKeys(["{oslo}/1", "{oslo}/2", `${otherPrefix}1`].sort());
    await writeKey("delete", `${otherPrefix}1`);
    await waitForKeys(["{oslo}/1", "{oslo}/2"]);
    await page.waitForFunction((expected) => state.lastShard === expected, otherShard);

    switchTarget(outageTarget);
    await writeKey("delete", "{oslo}/2");
    if (outageTarget) await waitUntil(async () => assert.ok((await page.evaluate(() => state.refusalCount)) >= 2));
    switchTarget(cluster.liveNodes[1]);
    await waitForKeys(["{oslo}/1"]);
    await waitUntil(async () => assert.deepEqual(await page.evaluate(() => state.sources.map((source) => source.readyState)), [1, 1]));
  }
  assert.deepEqual(await page.evaluate(() => [state.faults, state.snapshotCount]), [[], 2]);
});
