// Indexes one partition, and answers the queries on standard input. The output is JSON Lines.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { followPartition } from "./follow.js";
import { findRepair } from "./reconcile.js";
import { ShardIndex } from "./shard-index.js";

async function runIndexer(): Promise<void> {
  const { values: flags } = parseArgs({
    options: {
      endpoints: { type: "string", default: "127.0.0.1:7400" },
      partition: { type: "string", default: "0/1" },
      cacert: { type: "string" },
      verify: { type: "boolean", default: false },
    },
  });
  const [partitionIndex, partitionCount] = /^(\d{1,9})\/(\d{1,9})$/.exec(flags.partition)?.slice(1).map(Number) ?? [];
  if (!(partitionIndex < partitionCount)) throw new Error(`--partition is "${flags.partition}", expected INDEX/COUNT with 0 <= INDEX < COUNT`);
  const token = process.env.ROOTDIFF_TOKEN;
  if (token && !flags.cacert) throw new Error("ROOTDIFF_TOKEN is set without --cacert, which would send the token unencrypted");

  const indexesByShard = new Map<number, ShardIndex>();
  createInterface({ input: process.stdin }).on("line", (query) => {
    console.log(JSON.stringify({ query, keys: [...indexesByShard.values()].flatMap((index) => index.findKeys(query)).sort() }));
  });
  for await (const batch of followPartition({
    endpoints: flags.endpoints.split(","),
    caCertificate: flags.cacert ? readFileSync(flags.cacert) : undefined,
    token,
    partitionIndex,
    partitionCount,
    getCursors: () => [...indexesByShard.values()].map(({ cursor }) => cursor),
    async reconcile(readRanges) {
      for (const [shard, index] of indexesByShard) {
        const repair = await findRepair(readRanges, shard, index.entries);
        index.applyRepair(repair);
        console.error(`shard ${shard}: reconciled by reading ${repair.records.length} of ${index.recordCount} records`);
      }
    },
    onRetry: (endpoint, error) => console.error(`${endpoint}: ${error.message}; reconnecting`),
  })) {
    const index = indexesByShard.get(batch.shard) ?? new ShardIndex();
    indexesByShard.set(batch.shard, index);
    index.applyBatch(batch);
    if (flags.verify && batch.root.length > 0) {
      index.verifyRoot(batch);
      console.log(JSON.stringify({ shard: batch.shard, verified_root: batch.root.toString("hex"), record_count: index.recordCount }));
    }
  }
}

runIndexer().catch((error: Error) => {
  console.error(`indexer: ${error.message}`);
  process.exit(1);
});
