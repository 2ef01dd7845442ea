import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import type { ChangeBatch } from "rootdiff";
import { ShardIndex } from "../indexer/shard-index.js";
import { computePriority, computeRoot, hashValue } from "../indexer/tree.js";
import { binaryPath, Cluster, drawBasePort, repositoryDirectory, startProcess, waitUntil, type Operation } from "./cluster.js";

const createEntry = (key: string, value: string) => ({ key: Buffer.from(key), hash: hashValue(Buffer.from(value)) });

const INDEXER_ARGUMENTS = ["--import", "tsx", join(repositoryDirectory, "examples/indexer/main.ts")];
const startIndexer = (context: TestContext, ...flags: string[]) => startProcess(context, process.execPath, [...INDEXER_ARGUMENTS, ...flags]);

test("roots match the vectors in docs/tree-format.md", () => {
  const vectors = [...readFileSync(join(repositoryDirectory, "docs/tree-format.md"), "utf8").matchAll(/Root of `(?:sample\((\d+)\)|ascending)` \| `(\w+)`/g)];
  assert.equal(vectors.length, 5);
  const createAscendingEntry = (_: unknown, index: number) => {
    for (let suffix = 0; ; suffix++) {
      const entry = createEntry(`${String(index).padStart(3, "0")}/${suffix}`, "");
      if (computePriority(0, entry.key) >>> 24 === index) return entry;
    }
  };
  for (const [row, recordCount, expected] of vectors) {
    const entries = recordCount
      ? Array.from({ length: Number(recordCount) }, (_, index) => createEntry(`key/${index}`, `value/${index}`))
      : Array.from({ length: 200 }, createAscendingEntry);
    assert.equal(computeRoot(entries).toString("hex"), expected, row);
  }
});

test("a wrong value or a skipped batch is rejected, and a snapshot replaces the index", () => {
  const createBatch = (previousCursor: string, cursor: string, key: string, value: string): ChangeBatch => ({
    shard: 0, previousCursor, cursor, snapshotBegin: true, snapshotEnd: true, caughtUp: true, version: 1, root: computeRoot([createEntry(key, "loaded")]).toString("hex"),
    changes: [{ kind: "add", key, value, oldValue: "", depth: 0, expired: false }],
  });
  const index = new ShardIndex();
  const [corrupted, valid] = [createBatch("", "a", "first", "lost"), createBatch("a", "b", "second", "loaded")];
  assert.throws(() => index.applyBatch(valid), /expected previous cursor/);
  index.applyBatch(corrupted);
  assert.throws(() => index.verifyRoot(corrupted), /expected root/);
  index.applyBatch(valid);
  index.verifyRoot(valid);
  assert.deepEqual([index.findKeys("lost"), index.findKeys("Loaded")], [[], ["second"]]);
});

test("an invalid partition is refused", async (context) => {
  const indexer = startIndexer(context, "--partition", "2/2");
  assert.deepEqual(await indexer.closed, [1, null]);
  assert.match(indexer.errorLines.join(), /expected INDEX\/COUNT/);
});

test("the revocation lists in --cacert decide whether a node is trusted", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "rootdiff-indexer-"));
  process.on("exit", () => rmSync(directory, { recursive: true }));
  const getPath = (name: string) => join(directory, name);
  const runCommand = (commandLine: string) => execFileSync(binaryPath, commandLine.split(" "), { cwd: directory, encoding: "utf8", stdio: "pipe" }).trim();
  for (const authority of ["own", "other"]) {
    for (const command of ["create-ca", "create-node 127.0.0.1", "create-admin operator"]) runCommand(`cert ${command} --dir ${authority}`);
  }
  // The node keeps a CA file without revocations, as the holder of a leaked key would.
  copyFileSync(getPath("own/ca.crt"), getPath("node-ca.crt"));
  const port = drawBasePort();
  const endpoint = `127.0.0.1:${port}`;
  startProcess(context, binaryPath, [
    "serve", "--listen", endpoint, "--data-dir", getPath("data"), "--marker-dir", getPath("marker"),
    "--cacert", getPath("node-ca.crt"), "--cert", getPath("own/127.0.0.1.crt"), "--key", getPath("own/127.0.0.1.key"),
  ]);
  const adminFlags = `--endpoints ${endpoint} --timeout 60s --cacert own/ca.crt --cert own/operator.crt --key own/operator.key`;
  runCommand(`cluster init --replicas 1 --shards 1 ${adminFlags}`);
  runCommand(`put parcel loaded ${adminFlags}`);
  const environment = { ROOTDIFF_TOKEN: runCommand(`token create indexer ${adminFlags}`) };

  async function expectOutput(caFileNames: string[], expected: RegExp) {
    writeFileSync(getPath("indexer-ca.crt"), Buffer.concat(caFileNames.map((name) => readFileSync(getPath(name)))));
    const flags = ["--verify", "--endpoints", `https://127.0.0.1:${port + 1}`, "--cacert", getPath("indexer-ca.crt")];
    const { outputLines, errorLines } = startProcess(context, process.execPath, [...INDEXER_ARGUMENTS, ...flags], environment);
    await waitUntil(() => assert.match([...outputLines, ...errorLines].join("\n"), expected));
  }
  await expectOutput(["own/ca.crt"], /verified_root/);
  runCommand("cert revoke --force other/operator.crt --dir other");
  await expectOutput(["other/ca.crt", "own/ca.crt"], /unable to get certificate CRL/);
  runCommand("cert revoke --force own/operator.crt --dir own");
  await expectOutput(["other/ca.crt", "own/ca.crt"], /verified_root/);
  runCommand("cert revoke --force own/127.0.0.1.crt --dir own");
  await expectOutput(["own/ca.crt"], /certificate revoked/);
  await expectOutput(["other/ca.crt", "own/ca.crt"], /certificate revoked/);
});

test("two partitions reach every root through a node pause and a node kill", async (context) => {
  const cluster = await Cluster.start(context);
  const expectedValues = new Map<string, string>();
  async function writeRound(round: number) {
    for (let depot = 0; depot < 24; depot++) {
      const operations = Array.from({ length: 200 }, (_, index): Operation => {
        const key = `{depot-${depot}}/parcels/${index + 50 * round}`;
        if ((index + round) % 5 === 0) {
          expectedValues.delete(key);
          return { kind: "delete", key };
        }
        expectedValues.set(key, `round${round} dock${index % 12}`);
        return { kind: "put", key, value: expectedValues.get(key) };
      });
      // Keys that are not UTF-8, with an empty and a binary value.
      for (const [byte, value_base64] of [[0xfe, ""], [0xff, "/wA="]] as const) {
        operations.push({ kind: "put", key_base64: Buffer.of(...Buffer.from(`{depot-${depot}}`), byte, round).toString("base64"), value_base64 });
      }
      await cluster.writeBatch(operations);
    }
  }
  await writeRound(0);
  // Partition 1 knows only the two nodes that fail, so that it meets the faults.
  const indexers = ["0/2", "1/2"].map((partition, index) => startIndexer(context, "--verify", "--endpoints", cluster.urls.slice(index).join(), "--partition", partition));
  async function waitForRoots() {
    const shards = await cluster.listShards();
    for (const [partitionIndex, { outputLines, errorLines }] of indexers.entries()) {
      const expected = new Map(shards.filter(({ shard }) => shard % 2 === partitionIndex).map(({ shard, root }) => [shard, root]));
      await waitUntil(() => {
        const actual = new Map(outputLines.map((line) => JSON.parse(line)).map((line) => [line.shard, line.verified_root]));
        assert.deepEqual(actual, expected, `indexer ${partitionIndex} has not reached the roots: ${errorLines.join("\n")}`);
      });
    }
  }
  await waitForRoots();

  // Whichever node partition 1 has started on, the first pause leaves it on the second node, and the second pause on the third.
  const [, pausedNode, killedNode] = cluster.liveNodes;
  for (const [index, node] of [killedNode, pausedNode].entries()) {
    process.kill(node.pid, "SIGSTOP");
    await writeRound(index + 1);
    await waitForRoots();
    process.kill(node.pid, "SIGCONT");
  }
  assert.match(indexers[1].errorLines.join(), new RegExp(`${pausedNode.http_address}: no data`));

  const [lineCount, errorCount] = [indexers[1].outputLines.length, indexers[1].errorLines.length];
  const writes = writeRound(3).then(() => writeRound(4));
  await waitUntil(() => assert.ok(indexers[1].outputLines.length > lineCount, "no new root"));
  cluster.killNode(killedNode);
  await writes;
  await waitForRoots();
  assert.match(indexers[1].errorLines.slice(errorCount).join(), new RegExp(killedNode.http_address));

  const query = "round3 dock7";
  const actualKeys: string[] = [];
  for (const { child, outputLines } of indexers) {
    child.stdin.write(`${query}\n`);
    actualKeys.push(...(await waitUntil(() => JSON.parse(outputLines.find((line) => line.includes(query))!).keys)));
  }
  const expectedKeys = [...expectedValues].filter(([, value]) => value === query).map(([key]) => key);
  assert.ok(expectedKeys.length > 0);
  assert.deepEqual(actualKeys.sort(), expectedKeys.sort());
});

test("an index whose cursor has expired is reconciled", async (context) => {
  const cluster = await Cluster.start(context, "--retention", "1s");
  const recordCount = 1000;
  const createPut = (_: unknown, index: number): Operation => ({ kind: "put", key: `{depot}${index}`, value: `${crypto.randomUUID()} loaded` });
  const { shard } = await cluster.writeBatch(Array.from({ length: recordCount }, createPut));
  const { child, outputLines, errorLines } = startIndexer(context, "--verify", "--endpoints", await cluster.startProxy(context));
  async function waitForRoot() {
    const { root, cursor } = (await cluster.listShards())[shard];
    await waitUntil(() => assert.match(outputLines.join(), new RegExp(root), errorLines.join("\n")));
    return cursor;
  }
  const cursor = await waitForRoot();

  // The indexer reads from the first node, which must not keep the changes for its next poll.
  child.kill("SIGSTOP");
  try {
    cluster.killNode(cluster.liveNodes[0]);
    await cluster.writeBatch([{ kind: "delete", key: "{depot}1" }, { kind: "put", key: "{depot}500", value: "lost" }, { kind: "put", key: "{depot}new", value: "" }]);
    await waitUntil(async () => assert.equal((await cluster.sendRequest(`/v1/shards/${shard}/diff?from=${cursor}`)).status, 410));
  } finally {
    child.kill("SIGCONT");
  }
  await waitForRoot();
  const [, readCount] = await waitUntil(() => [...new RegExp(`shard ${shard}: reconciled by reading (\\d+) of ${recordCount} `).exec(errorLines.join())!]);
  assert.ok(Number(readCount) < recordCount / 10, `read ${readCount} records`);
});
