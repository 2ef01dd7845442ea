// Runs the rootdiff executable for tests.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { connect, createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream/promises";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export type ClusterNode = { id: number; pid: number; grpc_address: string; http_address: string };
export type ShardRoot = { shard: number; root: string; cursor: string; leader: number };
export type Operation = { kind: "put" | "delete"; key?: string; key_base64?: string; value?: string; value_base64?: string };

const WAIT_TIMEOUT_MS = 60_000;

export const repositoryDirectory = fileURLToPath(new URL("../..", import.meta.url));
const binaryDirectory = mkdtempSync(join(tmpdir(), "rootdiff-examples-"));
process.on("exit", () => rmSync(binaryDirectory, { recursive: true }));
export const binaryPath = join(binaryDirectory, "rootdiff");
execFileSync("go", ["build", "-o", binaryPath, "./cmd/rootdiff"], { cwd: repositoryDirectory });

/**
 * Repeats check until it does not throw, and returns its result. An assert.ok in check needs a message:
 * without one, Node.js 20 parses the source at every failure, which can block for minutes under tsx.
 */
export async function waitUntil<Result>(check: () => Result | Promise<Result>): Promise<Result> {
  for (const deadline = Date.now() + WAIT_TIMEOUT_MS; ; await sleep(50)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

/** Starts a process that ends with the test, and collects its output. */
export function startProcess(context: TestContext, command: string, commandArguments: string[], environment: NodeJS.ProcessEnv = {}) {
  const child = spawn(command, commandArguments, { env: { ...process.env, ...environment } });
  const [outputLines, errorLines] = [child.stdout, child.stderr].map((input) => {
    const lines: string[] = [];
    createInterface({ input }).on("line", (line) => lines.push(line));
    return lines;
  });
  const closed = once(child, "close");
  context.after(async () => {
    child.kill();
    await closed;
  });
  return { child, outputLines, errorLines, closed };
}

/** Returns the first of 6 consecutive ports. */
export const drawBasePort = () => 8100 + 6 * Math.floor(Math.random() * 300);

export class Cluster {
  private constructor(readonly liveNodes: ClusterNode[]) {}

  /** Runs "rootdiff dev" with 3 nodes and 8 shards until the test ends. */
  static async start(context: TestContext, ...devArguments: string[]): Promise<Cluster> {
    for (let attempt = 1; ; attempt++) {
      const basePort = String(drawBasePort());
      const dev = startProcess(context, binaryPath, ["dev", "--output", "json", "--shards", "8", "--base-port", basePort, ...devArguments]);
      const nodes = await waitUntil(() => (dev.child.exitCode === null ? JSON.parse(dev.outputLines.join("\n")).nodes : undefined));
      if (nodes) return new Cluster(nodes);
      // The ports may be in use.
      if (attempt === 5) throw new Error(`rootdiff dev failed: ${dev.errorLines.join("\n")}`);
    }
  }

  get endpoints(): string {
    return this.liveNodes.map((node) => node.grpc_address).join(",");
  }

  get urls(): string[] {
    return this.liveNodes.map((node) => `http://${node.http_address}`);
  }

  /** Returns the URL of a proxy for the first live node. Responses pass through transformResponse. */
  async startProxy(context: TestContext, transformResponse = (chunks: AsyncIterable<Buffer>) => chunks): Promise<string> {
    const proxy = createServer((downstream) => {
      const [host, port] = this.liveNodes[0].http_address.split(":");
      const upstream = connect(Number(port), host);
      void Promise.allSettled([pipeline(downstream, upstream), pipeline(upstream, transformResponse, downstream)]);
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    context.after(() => void proxy.close());
    return `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  }

  runCommand(...commandArguments: string[]): string {
    return execFileSync(binaryPath, [...commandArguments, "--endpoints", this.endpoints, "--timeout", "60s"], { encoding: "utf8" }).trim();
  }

  killNode(node: ClusterNode): void {
    process.kill(node.pid, "SIGKILL");
    this.liveNodes.splice(this.liveNodes.indexOf(node), 1);
  }

  sendRequest(path: string, options?: RequestInit): Promise<Response> {
    return fetch(`http://${this.liveNodes[0].http_address}${path}`, options);
  }

  /** Retries until the request succeeds. */
  fetchJSON<Body>(path: string, options?: RequestInit): Promise<Body> {
    return waitUntil(async () => {
      const response = await this.sendRequest(path, options);
      if (!response.ok) throw new Error(`${path}: ${await response.text()}`);
      return response.json();
    });
  }

  writeBatch(operations: Operation[]): Promise<{ shard: number }> {
    return this.fetchJSON("/v1/batch", { method: "POST", body: JSON.stringify({ operations }), headers: { "Idempotency-Key": crypto.randomUUID() } });
  }

  async listShards(): Promise<ShardRoot[]> {
    return (await this.fetchJSON<{ shards: ShardRoot[] }>("/v1/shards")).shards;
  }
}
