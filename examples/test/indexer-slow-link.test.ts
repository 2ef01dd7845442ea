import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, repositoryDirectory, startProcess, waitUntil } from "./cluster.js";

const BYTES_PER_MS = 250;

async function* delayChunks(chunks: AsyncIterable<Buffer>): AsyncGenerator<Buffer> {
  for await (const chunk of chunks) {
    await sleep(chunk.length / BYTES_PER_MS);
    yield chunk;
  }
}

test("a message that takes longer than the initial silence timeout is indexed", async (context) => {
  const cluster = await Cluster.start(context);
  const { shard } = await cluster.writeBatch([{ kind: "put", key: "manifest", value: randomBytes(500_000).toString("hex") }]);
  const flags = ["--verify", "--endpoints", await cluster.startProxy(context, delayChunks)];
  const indexer = startProcess(context, process.execPath, ["--import", "tsx", join(repositoryDirectory, "examples/indexer/main.ts"), ...flags]);
  const { root } = (await cluster.listShards())[shard];
  await waitUntil(() => assert.match(indexer.outputLines.join(), new RegExp(root), indexer.errorLines.join("\n")));
});
