import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer, request as createRequest, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { basename, extname, join } from "node:path";
import { text as readText } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { chromium, type Page } from "playwright-core";
import { binaryPath, Cluster, drawBasePort, repositoryDirectory, startProcess, waitUntil, type ClusterNode, type Operation } from "./cluster.js";

// This depot has one shard, so that its parcels can be written in batches.
const PREFIX = "docks/{oslo}/";
const CONTENT_TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css" };

async function startServer(context: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function openPage(context: TestContext, url: string, ...browserArguments: string[]): Promise<Page> {
  const executablePath = process.env.CHROMIUM_PATH ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", "--disable-sync", ...browserArguments] });
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1920, height: 1080 }, locale: "en-GB" });
  await page.goto(url);
  return page;
}

async function saveScreenshot(page: Page, name: string): Promise<void> {
  if (process.env.SCREENSHOT_DIRECTORY) await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`) });
}

/** Returns the ID and the status in each row of every page, and ends on the page where it began. */
const readRows = (page: Page) =>
  page.evaluate(() => {
    const pages: (string | null)[][][] = [];
    // The first click draws any pending change.
    for (let remainingCount = 1, index = 0; index < remainingCount; index++) {
      document.getElementById("next")!.click();
      const [number, count] = document.getElementById("page")!.textContent!.match(/\d+/g)!.map(Number);
      pages[number - 1] = [...document.querySelectorAll("#parcels tr")].map((row) => [...row.children].slice(0, 2).map((cell) => cell.textContent));
      remainingCount = count;
    }
    return pages.flat();
  });

/** Returns a list that grows by each text of the banner. */
const recordBannerTexts = (page: Page) =>
  page.locator("#banner").evaluateHandle((banner) => {
    const texts: string[] = [];
    new MutationObserver(() => texts.push(banner.textContent ?? "")).observe(banner, { childList: true });
    return texts;
  });

const waitForBanner = (page: Page, expected: RegExp) => page.locator("#banner:visible", { hasText: expected }).waitFor({ timeout: 60_000 });

const servePage = (context: TestContext) =>
  startServer(context, async (request, response) => {
    const name = basename(request.url!) || "index.html";
    const body = await readFile(join(repositoryDirectory, "examples/dock-display", name));
    response.setHeader("Content-Type", CONTENT_TYPES[extname(name)]).end(body);
  });

/** Starts a cluster and a server for the page, and tracks the rows that the page must show. */
async function startFixture(context: TestContext, ...devArguments: string[]) {
  const origin = await servePage(context);
  const cluster = await Cluster.start(context, ...devArguments, "--", "--allow-origin", origin);
  const token = cluster.runCommand("token", "create", "display", "--prefix", PREFIX);
  const statusesByID = new Map<string, string>();
  const listExpectedRows = () => [...statusesByID].sort(([left], [right]) => (left < right ? -1 : 1));
  return {
    cluster,
    statusesByID,
    listExpectedRows,
    formatURL: (nodeURLs = cluster.liveNodes.map((node) => `http://${node.http_address}`), depot = "{oslo}") =>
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
  await waitForBanner(page, /since .*: waiting for the cluster$/);
  await saveScreenshot(page, "stale");
  for (const { pid } of pausedNodes) process.kill(pid, "SIGCONT");
  await writeParcels(0, 3, "sorted");
  await waitUntilLive(page);

  // The route stands in for a remote node.
  let requestCount = 0;
  await page.route("http://node.invalid/**", (route) => (requestCount++, route.abort()));
  await page.goto(formatURL(["http://node.invalid"]));
  await waitForBanner(page, /would get the token unencrypted/);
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
  // Its next response stops in the middle, so the page must end that poll itself.
  let changeCount = 0;
  // That count at the end of the last complete diff.
  let completedChangeCount = 0;
  let isOffline = false;
  let killedNode: ClusterNode | undefined;
  let hasLeftKilledNode = false;
  const nodes = [...cluster.liveNodes];
  const proxyURLs = await Promise.all(nodes.map((node) =>
    startServer(context, (request, response) => {
      if (node === killedNode && !hasLeftKilledNode && request.method === "POST") {
        response.on("close", () => (hasLeftKilledNode = true));
        return void response.writeHead(200, { "Access-Control-Allow-Origin": "*" }).write('{"batches":[{"truncated');
      }
      if (isOffline) return void response.destroy();
      const upstream = createRequest(`http://${node.http_address}${request.url}`, { method: request.method, headers: request.headers });
      request.pipe(upstream.on("error", () => response.destroy()));
      upstream.on("response", async (body) => {
        const text = await readText(body).catch(() => undefined);
        if (isOffline || text === undefined) return void response.destroy();
        const batches: { changes: unknown[]; root?: string }[] = (text && JSON.parse(text).batches) || [];
        for (const { changes, root } of batches) {
          changeCount += changes.length;
          if (root) completedChangeCount = changeCount;
        }
        if (!killedNode && batches.at(-1)?.changes.length && !batches.at(-1)?.root) {
          cluster.killNode((killedNode = node));
          isOffline = true;
        }
        response.writeHead(body.statusCode!, body.headers).end(text);
      });
    }),
  ));
  await writeParcels(0, 100, "received");
  const page = await openPage(context, formatURL(proxyURLs));
  await waitUntilLive(page);
  // A node that has kept the page's session may first deliver a complete diff to an earlier root.
  const rowsByChangeCount = new Map([[0, listExpectedRows()]]);

  const bannerTexts = await recordBannerTexts(page);
  const warnings: string[] = [];
  page.on("console", (message) => warnings.push(message.text()));
  isOffline = true;
  await waitForBanner(page, /waiting for the cluster/);
  await writeParcels(0, 50);
  rowsByChangeCount.set(50, listExpectedRows());
  for (let index = 50; index < 1050; index += 100) {
    await writeParcels(index, 100, "loaded", 4000);
    rowsByChangeCount.set(index + 100, listExpectedRows());
  }
  warnings.length = 0;
  changeCount = completedChangeCount = 0;
  isOffline = false;
  await waitUntil(() => assert.ok(hasLeftKilledNode, "the page is still on the killed node"));
  await waitForBanner(page, /waiting for the cluster/);
  const killedNodeURL = proxyURLs[nodes.indexOf(killedNode!)];
  await waitUntil(() => assert.ok(warnings.some((text) => text.includes(`${killedNodeURL}: no data`)), warnings.join("\n")));
  assert.equal((await bannerTexts.jsonValue()).length, 1, "the outage has one message");
  assert.ok(changeCount > completedChangeCount && changeCount < 1050, `${changeCount} changes before the kill`);
  assert.deepEqual(await readRows(page), rowsByChangeCount.get(completedChangeCount));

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
  await page.route("**/v1/poll*", (route) => route.abort());
  for (const { pid } of cluster.liveNodes) process.kill(pid, "SIGSTOP");
  await waitForBanner(page, /waiting for the cluster/);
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

test("a depot on every shard follows moves, and keeps the other shards' parcels through a resnapshot", async (context) => {
  const { cluster, statusesByID, formatURL, waitUntilLive } = await startFixture(context, "--retention", "2s");
  async function moveParcel(index: number, from: string, to: string) {
    const id = `FW${100 + index}`;
    if (to === "oslo") statusesByID.set(id, from);
    else statusesByID.delete(id);
    return cluster.writeBatch([{ kind: "delete", key: `docks/${from}/{${id}}` }, { kind: "put", key: `docks/${to}/{${id}}`, value: from }]);
  }
  const shards = await Promise.all(Array.from({ length: 60 }, async (_, index) => (await moveParcel(index, "bergen", "oslo")).shard));
  assert.equal(new Set(shards).size, 8);
  const page = await openPage(context, formatURL(undefined, "oslo").replace(/&token=[^&]+/, ""));
  await waitUntilLive(page);
  for (let index = 1; index < 60; index += 3) await moveParcel(index, "oslo", "hamburg");
  await waitUntilLive(page);

  await page.route("**/v1/poll*", (route) => route.abort());
  for (const { pid } of cluster.liveNodes) process.kill(pid, "SIGSTOP");
  await waitForBanner(page, /waiting for the cluster/);
  for (const { pid } of cluster.liveNodes) process.kill(pid, "SIGCONT");
  const { cursor } = (await cluster.listShards())[shards[0]];
  await moveParcel(0, "oslo", "hamburg");
  await waitUntil(async () => {
    await cluster.writeBatch([{ kind: "put", key: "parcels/{FW100}", value: String(Date.now()) }]);
    assert.match(await (await cluster.sendRequest(`/v1/shards/${shards[0]}/diff?from=${cursor}`)).text(), /resnapshot/);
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
    if (response.url().includes("/v1/poll")) nodeOrigin = new URL(response.url()).origin;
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

test("20,000 parcels are paged and searchable, and odd values keep to one readable row", async (context) => {
  const { cluster, formatURL, writeParcels } = await startFixture(context);
  for (let index = 0; index < 20_000; index += 1000) await writeParcels(index, 1000, "received");
  const threeDaysAgo = new Date(Date.now() - 3 * 86_400_000);
  const values = [{ status: "x".repeat(2000) }, { status: { code: 7 }, updated_at: null }, { updated_at: threeDaysAgo }, { updated_at: new Date() }];
  await cluster.writeBatch(values.map((value, index) => ({ kind: "put", key: `${PREFIX}A${index}`, value: JSON.stringify(value) })));
  const page = await openPage(context, "about:blank");
  await page.clock.install();
  await page.goto(formatURL());
  await page.locator("#summary", { hasText: "20,004 parcels" }).waitFor();
  await page.waitForSelector("#banner", { state: "hidden" });
  await page.locator("#page", { hasText: /Page \d+ of/ }).waitFor();
  await page.fill("#search", " ");
  await saveScreenshot(page, "large");

  const rows = await page.$$eval("#parcels tr", (rows) =>
    rows.map((row) => ({ cells: [...row.children].map((cell) => cell.textContent!), box: row.getBoundingClientRect().toJSON(), fontSize: getComputedStyle(row).fontSize })));
  assert.ok(rows.length >= 15 && rows.at(-1)!.box.bottom <= 1080, `${rows.length} rows end at ${rows.at(-1)!.box.bottom}`);
  assert.ok(rows.every(({ box, fontSize }) => Math.abs(box.height - rows[5].box.height) < 1 && parseFloat(fontSize) >= 32));
  assert.deepEqual(rows[1].cells, ["A1", '{"code":7}', "", "", ""]);
  assert.match(rows[2].cells[4], new RegExp(`^${threeDaysAgo.getDate()} \\w+ ${threeDaysAgo.getFullYear()}`));
  assert.match(rows[3].cells[4], /^\d\d:\d\d$/);

  await page.locator("h1").click();
  await page.keyboard.type("fw019999 RECEIVED");
  assert.deepEqual(await readRows(page), [["FW019999", "received"]]);
  await writeParcels(19_999, 1, "loaded");
  await page.locator("#summary", { hasText: /^0 of 20,004/ }).waitFor();

  await page.clock.fastForward(70_000);
  await page.locator("#page", { hasText: /Page [2-9] of/ }).waitFor();
  assert.equal(await page.inputValue("#search"), "");
  await page.click("#search");
  await page.clock.fastForward(20_000);
  assert.equal(await page.locator("#search:focus").count(), 1);
});

test("the page works over TLS, and names an untrusted CA and a server that is not a node", async (context) => {
  const origin = await servePage(context);
  const directory = await mkdtemp(join(tmpdir(), "rootdiff-display-"));
  const runCommand = (...commandArguments: string[]) => execFileSync(binaryPath, commandArguments, { cwd: directory, encoding: "utf8", stdio: "pipe" }).trim();
  for (const command of [["create-ca"], ["create-node", "127.0.0.1"], ["create-admin", "operator"]]) runCommand("cert", ...command);
  const getFlags = (name: string) => Object.entries({ cacert: "ca.crt", cert: `${name}.crt`, key: `${name}.key` }).map(([flag, file]) => `--${flag}=${join(directory, "certs", file)}`);
  const port = drawBasePort();
  startProcess(context, binaryPath, ["serve", "--data-dir", join(directory, "data"), "--marker-dir", directory, "--listen", `127.0.0.1:${port}`, "--allow-origin", origin, ...getFlags("127.0.0.1")]);
  context.after(() => rm(directory, { recursive: true }));
  const adminFlags = [...getFlags("operator"), "--endpoints", `127.0.0.1:${port}`, "--timeout", "60s"];
  runCommand("cluster", "init", "--replicas", "1", "--shards", "1", ...adminFlags);
  runCommand("put", `${PREFIX}FW1`, '{"status":"loaded"}', ...adminFlags);
  const url = `${origin}/#depot={oslo}&token=${runCommand("token", "create", "display", "--prefix", PREFIX, ...adminFlags)}&node=`;

  const untrustingPage = await openPage(context, `${url}https://127.0.0.1:${port + 1}`);
  await waitForBanner(untrustingPage, /trusts the cluster's CA/);
  const otherServer = await startServer(context, (_, response) =>
    response.writeHead(200, { "Content-Type": "text/html", "Access-Control-Allow-Origin": "*", "Access-Control-Allow-Headers": "authorization" }).end("<html>"));
  await untrustingPage.goto(url + otherServer);
  await waitForBanner(untrustingPage, /is not the HTTP address of a rootdiff node/);

  const publicKey = new X509Certificate(await readFile(join(directory, "certs/127.0.0.1.crt"))).publicKey.export({ type: "spki", format: "der" });
  const page = await openPage(context, `${url}https://127.0.0.1:${port + 1}`, `--ignore-certificate-errors-spki-list=${createHash("sha256").update(publicKey).digest("base64")}`);
  await page.waitForSelector("#banner", { state: "hidden" });
  assert.deepEqual(await readRows(page), [["FW1", "loaded"]]);
});

test("behind a slow link the banner shows until the queued changes have arrived", async (context) => {
  const { cluster, formatURL, writeParcels, waitUntilLive } = await startFixture(context);
  // The proxy reads at full speed, so the node sees no back-pressure. While isSlow, it forwards 20 kB/s.
  let isSlow = false;
  const proxyURL = await startServer(context, (request, response) => {
    const upstream = createRequest(`http://${cluster.liveNodes[0].http_address}${request.url}`, { method: request.method, headers: request.headers });
    request.pipe(upstream.on("error", () => response.destroy()));
    upstream.on("response", (body) => {
      response.writeHead(body.statusCode!, body.headers);
      let queue = Buffer.alloc(0);
      body.on("error", () => {}).on("data", (chunk) => (queue = Buffer.concat([queue, chunk])));
      const timer = setInterval(() => {
        const chunk = queue.subarray(0, isSlow ? 1000 : undefined);
        queue = queue.subarray(chunk.length);
        if (chunk.length > 0) response.write(chunk);
        else if (body.readableEnded) response.end();
      }, 50);
      response.on("close", () => (clearInterval(timer), upstream.destroy()));
    });
  });
  await writeParcels(0, 10, "received");
  const page = await openPage(context, formatURL([proxyURL]));
  await waitUntilLive(page);

  // Each write crosses the link in 0.25 s. They have distinct keys, since a poll would skip the states of one.
  isSlow = true;
  for (let index = 0; await page.isHidden("#banner"); index++) {
    assert.ok(index < 100, "the page is live with 100 batches written, at about twice the link's rate");
    await writeParcels(index, 1, `scan ${index}`, 4500);
    await page.waitForTimeout(80);
  }
  isSlow = false;
  await waitUntilLive(page);
});

test("the page handles odd values, scanners, keyboards, tablets and wrong settings", async (context) => {
  const { cluster, formatURL, writeParcels } = await startFixture(context);
  await writeParcels(0, 100, "received");
  const page = await openPage(context, "about:blank");
  const loadPage = async (url: string) => {
    await page.goto("about:blank");
    await page.goto(url);
  };
  const loadLivePage = async (search = "") => {
    await loadPage(`${formatURL()}&search=${search}`);
    await page.waitForSelector("#banner", { state: "hidden" });
  };
  const putValues = (values: Record<string, string>) => cluster.writeBatch(Object.entries(values).map(([id, value]) => ({ kind: "put", key: PREFIX + id, value })));

  await context.test("a deeply nested value is one odd row", async (subtest) => {
    subtest.after(() => cluster.writeBatch([{ kind: "delete", key: `${PREFIX}deep1` }]));
    await loadLivePage("deep");
    await putValues({ deep1: `{"status":${'{"0":'.repeat(50_000)}1${"}".repeat(50_001)}`, deep2: "loaded" });
    await page.locator("#parcels tr", { hasText: "deep2" }).waitFor();
    assert.equal((await readRows(page)).length, 2);
  });

  await context.test("a scan replaces the default search and the previous scan", async () => {
    await loadLivePage("received");
    for (const [index, terminator] of ["Enter", "Tab", "Tab"].entries()) {
      await page.keyboard.type(`FW00000${index}`);
      await page.keyboard.press(terminator);
      assert.deepEqual(await readRows(page), [[`FW00000${index}`, "received"]]);
    }
  });

  await context.test("a scan replaces text that was typed without Enter", async () => {
    await loadLivePage();
    await page.keyboard.type("rec", { delay: 100 });
    await page.click("#search");
    await page.waitForTimeout(400);
    await page.keyboard.type("FW000007\n");
    assert.deepEqual(await readRows(page), [["FW000007", "received"]]);
  });

  await context.test("an exact ID comes first, and a search without a match says so", async () => {
    await putValues({ "187": "number", "87": "number", "870": "number" });
    await loadLivePage("87+number");
    assert.deepEqual((await readRows(page)).map(([id]) => id), ["87", "187", "870"]);
    await page.fill("#search", "nothing");
    await page.getByText('No parcel matches "nothing"').waitFor();
  });

  await context.test("a search matches every word in any field", async () => {
    await putValues({ wordA: '{"dock":3}', wordB3: '{"dock":4}', wordC: '{"dock":4}' });
    await loadLivePage("3+word");
    assert.deepEqual((await readRows(page)).map(([id]) => id), ["wordA", "wordB3"]);
  });

  await context.test("Space presses a button, and a shortcut keeps the focus", async () => {
    await loadLivePage();
    await page.click("#next");
    const previousText = await page.innerText("#page");
    await page.keyboard.press("Space");
    assert.notEqual(await page.innerText("#page"), previousText);
    await page.keyboard.press("Control+c");
    assert.equal(await page.locator("#next:focus").count(), 1);
  });

  await context.test("updated_at is the right time or its own text", async () => {
    const times = [1_592_222_400, 1_592_222_400_000, "2020-06-15T12:00:00Z", "shift 2", 7, "2027-02-30T10:00:00Z"];
    await putValues(Object.fromEntries(times.map((time, index) => [`time${index}`, JSON.stringify({ updated_at: time })])));
    await loadLivePage("time");
    const texts = await page.locator("#parcels td:last-child").allTextContents();
    assert.match(texts[2], /Jun 2020/);
    assert.deepEqual(texts, [texts[2], texts[2], texts[2], "shift 2", "7", "2027-02-30T10:00:00Z"]);
  });

  await context.test("a long ID shows in full", async () => {
    await putValues({ "00370123456789012345": "long", "JJD0000000000000000000000000000001": "long" });
    await loadLivePage("long");
    assert.deepEqual(await page.$$eval("#parcels td:first-child", (cells) => cells.map((cell) => cell.scrollWidth - cell.clientWidth)), [0, 0]);
  });

  await context.test("a long destination cuts no status or dock", async () => {
    const destination = "Llanfairpwllgwyngyll ".repeat(9);
    await putValues({
      wide1: JSON.stringify({ status: "customs-held", dock: "D-10", destination, updated_at: new Date() }),
      wideJJD0000000000000000000000000002: JSON.stringify({ status: "customs-cleared", dock: "D-11", destination }),
    });
    for (const [width, height] of [[1920, 1080], [768, 1024]]) {
      await page.setViewportSize({ width, height });
      await loadLivePage("wide");
      await saveScreenshot(page, `columns-${width}`);
      const cells = await page.$$eval("#parcels td:not(:nth-child(4))", (cells) => cells.map((cell) => [cell.scrollWidth - cell.clientWidth, parseFloat(getComputedStyle(cell).fontSize)]));
      assert.ok(cells.length === 8 && cells.every(([cutWidth, fontSize]) => cutWidth === 0 && fontSize >= 14), JSON.stringify(cells));
      assert.equal((await page.locator("#previous").boundingBox())!.y, (await page.locator("#next").boundingBox())!.y);
    }
  });

  await context.test("an upright tablet has large text and buttons", async () => {
    await page.setViewportSize({ width: 768, height: 1024 });
    await loadLivePage("FW");
    await saveScreenshot(page, "tablet");
    const getFontSize = (selector: string) => page.$eval(selector, (element) => parseFloat(getComputedStyle(element).fontSize));
    const { width, height } = (await page.locator("#next").boundingBox())!;
    const sizes = { row: await getFontSize("td"), heading: await getFontSize("th"), button: Math.min(width, height) };
    assert.ok(sizes.row >= 20 && sizes.heading >= 16 && sizes.button >= 44, JSON.stringify(sizes));
  });

  await context.test("a depot without parcels names its prefix", async () => {
    await loadPage(formatURL(undefined, "Oslo").replace(/&token=[^&]+/, ""));
    await page.getByText("No parcels under docks/Oslo/").waitFor();
  });

  await context.test("the banner names each wrong address beside a lost quorum", async (subtest) => {
    const [node, ...pausedNodes] = cluster.liveNodes;
    const nodeURL = `http://${node.http_address}`;
    for (const url of [node.http_address, `${nodeURL},${nodeURL}`, `${nodeURL}/v1`]) {
      await loadPage(formatURL([url]));
      await waitForBanner(page, new RegExp(`endpoint is "${url}"`));
    }
    await loadPage(formatURL().replace("token=", "token=%E2%80%8B"));
    await waitForBanner(page, /token contains the character U\+200B/);
    await loadPage(formatURL([`http://${node.grpc_address}`]));
    await waitForBanner(page, new RegExp(`${node.grpc_address}: no answer.*HTTP port`));
    const otherOrigin = await servePage(subtest);
    await loadPage(`${otherOrigin}/${new URL(formatURL([nodeURL])).hash}`);
    await waitForBanner(page, new RegExp(`${nodeURL}: the node needs --allow-origin ${otherOrigin}`));

    const otherServer = await startServer(subtest, (_, response) =>
      response.writeHead(200, { "Access-Control-Allow-Origin": "*", "Access-Control-Allow-Headers": "authorization" }).end());
    for (const { pid } of pausedNodes) process.kill(pid, "SIGSTOP");
    subtest.after(() => pausedNodes.forEach(({ pid }) => process.kill(pid, "SIGCONT")));
    await loadPage(formatURL([nodeURL, otherServer]));
    await waitForBanner(page, new RegExp(`waiting for the cluster; ${otherServer}: this is not the HTTP address`));
    assert.equal(await page.innerText("#summary"), "");
  });
});
