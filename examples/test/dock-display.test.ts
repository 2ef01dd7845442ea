import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, request as createRequest, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { basename, extname, join } from "node:path";
import { createInterface } from "node:readline";
import { test, type TestContext } from "node:test";
import { chromium, type Page } from "playwright-core";
import { binaryPath, Cluster, repositoryDirectory, startProcess, waitUntil, type ClusterNode, type Operation } from "./cluster.js";

const PREFIX = "{oslo}/parcels/";
const CONTENT_TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css" };

async function startServer(context: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function openPage(context: TestContext, url: string): Promise<Page> {
  const executablePath = process.env.CHROMIUM_PATH ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", "--disable-sync"] });
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(url);
  return page;
}

async function saveScreenshot(page: Page, name: string): Promise<void> {
  if (process.env.SCREENSHOT_DIRECTORY) await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`) });
}

const readRows = (page: Page) =>
  page.$$eval("#parcels tr", (rows) => rows.map((row) => [...row.children].slice(0, 2).map((cell) => cell.textContent)));

const waitForBanner = (page: Page, expected: RegExp) => page.locator("#banner:visible", { hasText: expected }).waitFor({ timeout: 60_000 });

/** Starts a cluster and a server for the page, and tracks the rows that the page must show. */
async function startFixture(context: TestContext, ...devArguments: string[]) {
  const origin = await startServer(context, async (request, response) => {
    const name = basename(request.url!) || "index.html";
    const body = await readFile(join(repositoryDirectory, "examples/dock-display", name));
    response.setHeader("Content-Type", CONTENT_TYPES[extname(name)]).end(body);
  });
  const cluster = await Cluster.start(context, ...devArguments, "--", "--allow-origin", origin);
  const token = cluster.runCommand("token", "create", "display", "--prefix", PREFIX);
  const statusesByID = new Map<string, string>();
  const listExpectedRows = () => [...statusesByID].sort(([left], [right]) => (left < right ? -1 : 1));
  return {
    cluster,
    statusesByID,
    listExpectedRows,
    formatURL: (nodeURLs = cluster.liveNodes.map((node) => `http://${node.http_address}`), depot = "oslo") =>
      `${origin}/#depot=${depot}&token=${token}${nodeURLs.map((url) => `&node=${url}`).join("")}`,
    /** Deletes the parcels if status is undefined. */
    writeParcels(firstIndex: number, count: number, status?: string, paddingLength = 0) {
      return cluster.writeBatch(Array.from({ length: count }, (_, offset): Operation => {
        const id = `FW${String(firstIndex + offset).padStart(6, "0")}`;
        if (status === undefined) {
          statusesByID.delete(id);
          return { kind: "delete", key: PREFIX + id };
        }
        statusesByID.set(id, status);
        return { kind: "put", key: PREFIX + id, value: JSON.stringify({ status, dock: offset, padding: "x".repeat(paddingLength) }) };
      }));
    },
    waitUntilLive: (page: Page) =>
      waitUntil(async () => {
        assert.ok(await page.isHidden("#banner"), await page.innerText("#banner"));
        assert.deepEqual(await readRows(page), listExpectedRows());
      }),
  };
}

test("values are text, the token is scoped, and the banner reports a lost quorum and a revoked token", async (context) => {
  const { cluster, statusesByID, formatURL, writeParcels, waitUntilLive } = await startFixture(context);
  const markup = "<img src=x onerror=alert(1)>";
  await writeParcels(0, 5, "received");
  await writeParcels(5, 1, markup);
  await cluster.writeBatch([
    { kind: "put", key: PREFIX + markup, value: markup },
    { kind: "put", key: `${PREFIX}binary`, value_base64: "/wA=" },
    { kind: "put", key: `${PREFIX}null`, value: "null" },
    { kind: "put", key: "{oslo}/staff/1", value: "outside the prefix" },
  ]);
  statusesByID.set(markup, markup).set("binary", "(binary value)").set("null", "null");
  const page = await openPage(context, formatURL());
  await waitUntilLive(page);
  assert.equal(await page.locator("img").count(), 0);
  await writeParcels(0, 2);
  await writeParcels(4, 4, "loaded");
  await waitUntilLive(page);

  const pausedNodes = cluster.liveNodes.slice(1);
  for (const { pid } of pausedNodes) process.kill(pid, "SIGSTOP");
  await waitForBanner(page, /shard is unavailable/);
  await saveScreenshot(page, "stale");
  for (const { pid } of pausedNodes) process.kill(pid, "SIGCONT");
  await writeParcels(0, 3, "sorted");
  await waitUntilLive(page);

  // The route stands in for a remote node.
  let requestCount = 0;
  await page.route("http://node.invalid/**", (route) => (requestCount++, route.abort()));
  await page.goto(formatURL(["http://node.invalid"]));
  await waitForBanner(page, /a token needs node=https/);
  assert.equal(requestCount, 0);

  await page.goto(formatURL(undefined, "bergen"));
  await waitForBanner(page, /limited to prefixes/);
  assert.deepEqual(await readRows(page), []);
  await page.goto(formatURL());
  await waitUntilLive(page);
  cluster.runCommand("token", "revoke", "display", "--force");
  await waitForBanner(page, /revoked/);
});

test("a node kill in the middle of a diff resumes on another node without a repeated change", async (context) => {
  const { cluster, formatURL, writeParcels, waitUntilLive, listExpectedRows } = await startFixture(context);
  // The proxies count the changes that they forward, and kill the node after a batch that does not end its diff.
  let changeCount = 0;
  let isOffline = false;
  let killedNode: ClusterNode | undefined;
  let hasLeftKilledNode = false;
  const nodes = [...cluster.liveNodes];
  const proxyURLs = await Promise.all(nodes.map((node) =>
    startServer(context, (request, response) => {
      if (isOffline) return void response.destroy();
      const upstream = createRequest(`http://${node.http_address}${request.url}`, { method: request.method, headers: request.headers });
      response.on("close", () => upstream.destroy());
      // An open stream goes silent instead of being reset, so that the page receives every counted change.
      upstream.on("error", () => response.headersSent || response.destroy()).end();
      upstream.on("response", (body) => {
        response.writeHead(body.statusCode!, body.headers);
        body.on("end", () => response.end());
        createInterface({ input: body }).on("error", () => {}).on("line", (line) => {
          if (isOffline || node === killedNode) return;
          const batch = line.startsWith("data: ") ? JSON.parse(line.slice(6)) : {};
          changeCount += batch.changes?.length ?? 0;
          response.write(`${line}\n`);
          if (!killedNode && batch.changes?.length > 0 && !batch.root) {
            response.write('\ndata: {"truncated');
            response.on("close", () => (hasLeftKilledNode = true));
            cluster.killNode((killedNode = node));
            isOffline = true;
          }
        });
      });
    }),
  ));
  await writeParcels(0, 100, "received");
  const page = await openPage(context, formatURL(proxyURLs));
  await waitUntilLive(page);
  const rowsBeforeDiff = listExpectedRows();

  isOffline = true;
  await waitForBanner(page, /reconnecting/);
  await writeParcels(0, 50);
  for (let index = 50; index < 1050; index += 100) await writeParcels(index, 100, "loaded", 4000);
  // The next attempt replaces the banner too soon for polling, so every text is recorded.
  const bannerTexts = await page.locator("#banner").evaluateHandle((banner) => {
    const texts: string[] = [];
    new MutationObserver(() => texts.push(banner.textContent ?? "")).observe(banner, { childList: true });
    return texts;
  });
  changeCount = 0;
  isOffline = false;
  await waitUntil(() => assert.ok(hasLeftKilledNode));
  await waitForBanner(page, /reconnecting/);
  const killedNodeURL = proxyURLs[nodes.indexOf(killedNode!)];
  const reasons = await bannerTexts.jsonValue();
  assert.ok(reasons.some((text) => text.includes("no data") && text.includes(`(${killedNodeURL})`)), reasons.join("\n"));
  assert.ok(changeCount > 0 && changeCount < 1050, `${changeCount} changes before the kill`);
  assert.deepEqual(await readRows(page), rowsBeforeDiff);

  isOffline = false;
  await waitUntilLive(page);
  assert.equal(changeCount, 1050);
  await writeParcels(1000, 100, "sorted");
  await waitUntilLive(page);
});

test("a resnapshot removes the parcels that were deleted during an outage", async (context) => {
  const { cluster, formatURL, writeParcels, waitUntilLive } = await startFixture(context, "--retention", "2s");
  const { shard } = await writeParcels(0, 10, "received");
  const page = await openPage(context, formatURL());
  await waitUntilLive(page);
  await page.route("**/v1/follow*", (route) => route.abort());
  for (const { pid } of cluster.liveNodes) process.kill(pid, "SIGSTOP");
  await waitForBanner(page, /reconnecting/);
  for (const { pid } of cluster.liveNodes) process.kill(pid, "SIGCONT");
  const { cursor } = (await cluster.listShards())[shard];
  await writeParcels(0, 5);
  await waitUntil(async () => {
    await writeParcels(20, 1, String(Date.now()));
    assert.match(await (await cluster.sendRequest(`/v1/shards/${shard}/diff?from=${cursor}`)).text(), /resnapshot/);
  });
  await page.unrouteAll();
  await waitUntilLive(page);
});

test("demo --keep-running serves a page that survives the kill of its node", async (context) => {
  const { errorLines } = startProcess(context, binaryPath, ["demo", "--keep-running"]);
  const url = await waitUntil(() => /http:\S+#\S+/.exec(errorLines.join("\n"))?.[0] ?? assert.fail(errorLines.join("\n")));
  const page = await openPage(context, "about:blank");
  let nodeOrigin = "";
  page.on("response", (response) => {
    if (response.url().includes("/v1/follow")) nodeOrigin = new URL(response.url()).origin;
  });
  await page.goto(url);
  async function waitForUpdate() {
    await page.waitForSelector("#banner", { state: "hidden" });
    const rows = await readRows(page);
    assert.ok(rows.length > 100);
    await waitUntil(async () => assert.notDeepEqual(await readRows(page), rows));
  }
  await waitForUpdate();
  await saveScreenshot(page, "live");
  const killedOrigin = nodeOrigin;
  const nodeLine = errorLines.find((line) => line.endsWith(killedOrigin))!;
  process.kill(Number(/process (\d+)/.exec(nodeLine)![1]), "SIGKILL");
  await waitUntil(() => assert.notEqual(nodeOrigin, killedOrigin));
  await waitForUpdate();
});
