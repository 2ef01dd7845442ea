import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream/promises";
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
  const [host, port] = cluster.liveNodes[0].grpc_address.split(":");
  const proxy = createServer((downstream) => {
    const upstream = connect(Number(port), host);
    void Promise.allSettled([pipeline(downstream, upstream), pipeline(upstream, delayChunks, downstream)]);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => void proxy.close());
  const flags = ["--verify", "--endpoints", `127.0.0.1:${(proxy.address() as AddressInfo).port}`];
  const indexer = startProcess(context, process.execPath, ["--import", "tsx", join(repositoryDirectory, "examples/indexer/main.ts"), ...flags]);
  const { root } = (await cluster.listShards())[shard];
  await waitUntil(() => assert.match(indexer.outputLines.join(), new RegExp(root), indexer.errorLines.join("\n")));
});
