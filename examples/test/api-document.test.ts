// Runs the curl and grpcurl commands of docs/api.md in order. Only the addresses and CURSOR are substituted.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Cluster, repositoryDirectory, startProcess, waitUntil } from "./cluster.js";

const document = readFileSync(join(repositoryDirectory, "docs/api.md"), "utf8");

// A command continues to the next line inside single quotes and after a backslash.
const commands = [...document.matchAll(/^(?:\$ )?((?:grp)?curl (?:'[^']*'|\\\n|[^'\n])*)\n([^`]*?)(?=^```|^(?:\$ )?(?:grp)?curl )/gm)];

/** Returns the distinct field lists of the single-line JSON objects in text. */
const listFields = (text: string) => new Set([...text.matchAll(/\{.*\}$/gm)].map(([json]) => Object.keys(JSON.parse(json)).join()));

test("the commands in docs/api.md work as written", async (context) => {
  assert.ok(commands.length >= 5);
  assert.equal(commands.length, document.match(/^\W*(grp)?curl /gm)?.length);
  const cluster = await Cluster.start(context);
  const [node] = cluster.liveNodes;

  // The documented diff has an update and a delete in shard 5.
  let tag = 0;
  while ((await cluster.fetchJSON<{ shard: number }>(`/v1/locate?key=${tag}`)).shard !== 5) tag++;
  await cluster.writeBatch(["a", "b"].map((name) => ({ kind: "put", key: `{${tag}}${name}`, value: "loaded" })));
  const { cursor } = (await cluster.listShards())[5];
  await cluster.writeBatch([{ kind: "put", key: `{${tag}}a`, value: "delivered" }, { kind: "delete", key: `{${tag}}b` }]);

  // A group confirms the cursors of its own batches.
  let groupCursor = "";
  for (const [, command, documentedOutput] of commands) {
    await context.test(command.split("\n")[0], async (context) => {
      assert.match(command, /127\.0\.0\.1:740[01]\b/);
      const script = command.replaceAll("127.0.0.1:7400", node.grpc_address).replaceAll("127.0.0.1:7401", node.http_address)
        .replace("CURSOR", command.includes("/v1/confirm") ? groupCursor : cursor);
      const { outputLines, errorLines, closed } = startProcess(context, "bash", ["-c", `exec ${script}`]);
      if (/watch|follow/i.test(command)) {
        await waitUntil(() => {
          for (const expected of [/"root"/, /heartbeat/]) assert.match(outputLines.join("\n"), expected, errorLines.join("\n"));
        });
      } else {
        assert.deepEqual(await closed, [0, null], errorLines.join("\n"));
      }
      const output = outputLines.join("\n");
      if (command.includes("follow?group=")) groupCursor = output.match(/"cursor":"([^"]+)"/)![1];
      assert.match(output, /\{/);
      assert.doesNotMatch(output, /"code"/);
      for (const fields of listFields(documentedOutput)) assert.ok(listFields(output).has(fields), `expected fields ${fields}, actual output ${output}`);
    });
  }
});
