// Indexes one partition, and answers the queries on standard input. The output is JSON Lines.
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { Client, RootdiffError, type ChangeBatch } from "rootdiff";
import { findRepair } from "./reconcile.js";
import { ShardIndex } from "./shard-index.js";

async function runIndexer(): Promise<void> {
  const { values: flags } = parseArgs({
    options: {
      endpoints: { type: "string", default: "http://127.0.0.1:7401" },
      partition: { type: "string", default: "0/1" },
      cacert: { type: "string" },
      verify: { type: "boolean", default: false },
    },
  });
  const [partitionIndex, partitionCount] = /^(\d{1,9})\/(\d{1,9})$/.exec(flags.partition)?.slice(1).map(Number) ?? [];
  if (!(partitionIndex < partitionCount)) throw new Error(`--partition is "${flags.partition}", expected INDEX/COUNT with 0 <= INDEX < COUNT`);
  const store = new Client({ endpoints: flags.endpoints.split(","), caFile: flags.cacert, token: process.env.ROOTDIFF_TOKEN });

  const indexesByShard = new Map<number, ShardIndex>();
  createInterface({ input: process.stdin }).on("line", (query) => {
    console.log(JSON.stringify({ query, keys: [...indexesByShard.values()].flatMap((index) => index.findKeys(query)).sort() }));
  });

  function applyBatch(batch: ChangeBatch): void {
    const index = indexesByShard.get(batch.shard) ?? new ShardIndex();
    indexesByShard.set(batch.shard, index);
    index.applyBatch(batch);
    if (flags.verify && batch.root) {
      index.verifyRoot(batch);
      console.log(JSON.stringify({ shard: batch.shard, verified_root: batch.root, record_count: index.recordCount }));
    }
  }

  for (;;) {
    try {
      await store.follow(applyBatch, {
        partition: { index: partitionIndex, count: partitionCount },
        consumerName: "indexer",
        loadCursors: () => [...indexesByShard].map(([shard, { cursor }]) => [shard, cursor] as const),
        onError(error) {
          if (!(error instanceof RootdiffError)) throw error; // A wrong root is no reason to retry.
          console.error(`${error.message}; reconnecting`);
        },
      });
    } catch (error) {
      if (!(error instanceof RootdiffError && error.code === "resnapshot")) throw error;
    }
    for (const [shard, index] of indexesByShard) {
      const repair = await findRepair(store, shard, index.entries);
      index.applyRepair(repair);
      console.error(`shard ${shard}: reconciled by reading ${repair.records.length} of ${index.recordCount} records`);
    }
  }
}

runIndexer().catch((error: Error) => {
  console.error(`indexer: ${error.message}`);
  process.exit(1);
});
