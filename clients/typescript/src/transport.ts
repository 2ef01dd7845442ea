// HTTP requests, and failover between the endpoints.
import { EndpointError, isTemporary, RootdiffError, STATUSES_BY_CODE, type ErrorCode } from "./errors.js";

/** An attempt ends after this time without data. The timeout grows on a slow link or cluster. */
export const MIN_ATTEMPT_TIMEOUT_MS = 3000;
const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 2000;

type Body = string | Uint8Array<ArrayBuffer>;
export type HTTPRequest = { url: string; headers: Record<string, string>; body: Body | undefined; signal: AbortSignal };
export type HTTPResponse = { status: number; chunks: AsyncIterable<string> };

/** Sends a GET or, with a body, a POST. It rejects with an UnsentError if the request has certainly not left. */
export type Sender = (request: HTTPRequest) => Promise<HTTPResponse>;

export class UnsentError extends Error {}

export const sendWithFetch: Sender = async ({ url, headers, body, signal }) => {
  // The nodes forbid caching. The option for that would make Chromium repeat its CORS preflight for each request.
  const response = await fetch(url, { method: body === undefined ? "GET" : "POST", headers, body, signal, redirect: "error" });
  async function* readChunks() {
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    for (let chunk = await reader?.read(); chunk && !chunk.done; chunk = await reader?.read()) yield chunk.value;
  }
  return { status: response.status, chunks: readChunks() };
};

export const getBackoffMs = (failureCount: number): number => Math.min(MIN_BACKOFF_MS * 2 ** (failureCount - 1), MAX_BACKOFF_MS) * (0.5 + Math.random() / 2);

/** Resolves early once signal is aborted. */
export function sleep(durationMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finish = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finish);
      resolve();
    };
    const timer = setTimeout(finish, signal?.aborted ? 0 : durationMs);
    signal?.addEventListener("abort", finish);
  });
}

export const drawID = (): string => Array.from(crypto.getRandomValues(new Uint32Array(4)), (word) => word.toString(36).padStart(7, "0")).join("");

type Failure = { code?: ErrorCode; message?: string };

/** timeoutMs applies until the response starts, and bodyTimeoutMs between its parts. */
export type RequestOptions = { body?: Body; timeoutMs: number; bodyTimeoutMs?: number; signal?: AbortSignal };

export class Endpoint {
  constructor(readonly url: string, private readonly headers: Record<string, string>, private readonly send: Sender) {}

  /** Yields the body of a successful response. */
  private async *readChunks(path: string, { body, timeoutMs, bodyTimeoutMs = timeoutMs, signal }: RequestOptions): AsyncGenerator<string> {
    const connection = new AbortController();
    const abort = () => connection.abort();
    let expiredAfterMs = 0;
    const startTimer = (durationMs: number) => setTimeout(() => ((expiredAfterMs = durationMs), abort()), durationMs);
    let [timer, isComplete] = [startTimer(timeoutMs), false];
    signal?.addEventListener("abort", abort);
    try {
      const { status, chunks } = await this.send({ url: this.url + path, headers: this.headers, body, signal: connection.signal });
      let refusal = "";
      for await (const chunk of chunks) {
        clearTimeout(timer);
        if (status === 200) yield chunk;
        else refusal += chunk;
        timer = startTimer(bodyTimeoutMs);
      }
      isComplete = true;
      if (status !== 200) throw this.convertRefusal(status, refusal);
    } catch (cause) {
      if (cause instanceof RootdiffError) throw cause;
      if (expiredAfterMs) throw new EndpointError(this.url, "timeout", `no data for ${Math.round(expiredAfterMs)} ms`);
      throw new EndpointError(this.url, cause instanceof UnsentError ? "unreachable" : "disconnected", (cause as Error).message, { cause });
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
      if (!isComplete) abort();
    }
  }

  private convertRefusal(status: number, text: string): RootdiffError {
    const { code, message = "" } = (tryParseJSON(text) ?? {}) as Failure;
    // A proxy's error may have the same fields, and does not show whether a node has applied the request.
    if (typeof code === "string" && STATUSES_BY_CODE[code] === status) return new RootdiffError(code, message);
    if (status === 413) return new RootdiffError("too_large", `${this.url}: a proxy refuses the size of the request`);
    // A proxy in front of a stopped node answers 502 or 503.
    return status >= 500 ? new EndpointError(this.url, "disconnected", `status ${status}`) : this.describeForeignAnswer(text, status);
  }

  private describeForeignAnswer(text: string, status = 200): EndpointError {
    return new EndpointError(this.url, "foreign", `the answer is not from a rootdiff node (status ${status}, ${JSON.stringify(text.slice(0, 100))})`);
  }

  /** Returns a response that is an object with field, unless that is undefined. */
  async requestJSON<Response extends object>(path: string, field: (keyof Response & string) | undefined, options: RequestOptions): Promise<Response> {
    let text = "";
    for await (const chunk of this.readChunks(path, options)) text += chunk;
    const response = tryParseJSON(text);
    if (typeof response !== "object" || response === null || (field !== undefined && !(field in response))) throw this.describeForeignAnswer(text);
    return response as Response;
  }

  /** Yields the JSON lines of a response, several at a time, without the final one that has "done". */
  async *readLines<Line>(path: string, options: RequestOptions): AsyncGenerator<Line[]> {
    let [remainder, isDone] = ["", false];
    for await (const chunk of this.readChunks(path, options)) {
      const end = chunk.lastIndexOf("\n");
      if (end < 0) {
        remainder += chunk;
        continue;
      }
      const lines = tryParseJSON(`[${(remainder + chunk.slice(0, end)).replaceAll("\n", ",")}]`) as (Line & Failure & { done?: true })[] | undefined;
      if (!lines) throw this.describeForeignAnswer(chunk);
      remainder = chunk.slice(end + 1);
      const last = lines.at(-1);
      if (last?.code) throw new RootdiffError(last.code, last.message ?? "");
      if (last?.done) isDone = Boolean(lines.pop());
      if (lines.length > 0) yield lines;
    }
    if (!isDone) throw new EndpointError(this.url, "disconnected", "the response is incomplete");
  }
}

function tryParseJSON(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

function checkEndpoint(endpoint: string, hasToken: boolean): string {
  const url = endpoint.replace(/\/+$/, "");
  const expectation = `endpoint is ${JSON.stringify(endpoint)}, expected one URL such as https://HOST:7401, without /v1`;
  if (!/^https?:\/\/[^\s,/?#@]+(\/[^\s,?#]*)?$/.test(url) || url.endsWith("/v1")) throw new TypeError(expectation);
  let hostname: string;
  try {
    ({ hostname } = new URL(url));
  } catch (cause) {
    throw new TypeError(expectation, { cause });
  }
  if (hasToken && url.startsWith("http:") && !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname)) {
    throw new TypeError(`endpoint ${url} would get the token unencrypted, expected https or a loopback address`);
  }
  return url;
}

export function createEndpoints(urls: readonly string[], token: string | undefined, clusterID: string | undefined, send: Sender): Endpoint[] {
  const headers: Record<string, string> = {};
  for (const [name, header, prefix, value] of [["token", "Authorization", "Bearer ", token], ["clusterID", "Rootdiff-Cluster", "", clusterID]] as const) {
    const invalid = /[^!-~]/u.exec(value?.trim() ?? "")?.[0].codePointAt(0)?.toString(16).toUpperCase();
    if (invalid) throw new TypeError(`${name} contains the character U+${invalid.padStart(4, "0")}, expected printable ASCII`);
    if (value) headers[header] = prefix + value.trim();
  }
  if (urls.length === 0) throw new TypeError("endpoints is empty, expected at least one URL");
  return urls.map((url) => new Endpoint(checkEndpoint(url, Boolean(token)), headers, send));
}

export type Attempt<Result> = (endpoint: Endpoint, timeoutMs: number) => Promise<Result>;

/** Stays with one endpoint until it fails. */
export class Route {
  private index: number;
  private attemptTimeoutMs = MIN_ATTEMPT_TIMEOUT_MS;

  constructor(private readonly endpoints: readonly Endpoint[]) {
    this.index = Math.floor(Math.random() * endpoints.length);
  }

  get url(): string {
    return this.endpoints[this.index].url;
  }

  clone(): Route {
    return Object.assign(new Route(this.endpoints), this);
  }

  selectNext(): void {
    this.index = (this.index + 1) % this.endpoints.length;
  }

  /** After a temporary failure, the next call gets another endpoint. */
  async attemptRequest<Result>(send: Attempt<Result>, maxTimeoutMs: number, minTimeoutMs = 0): Promise<Result> {
    const [index, timeoutMs, startedAt] = [this.index, Math.min(Math.max(this.attemptTimeoutMs, minTimeoutMs), maxTimeoutMs), performance.now()];
    try {
      const result = await send(this.endpoints[index], timeoutMs);
      this.attemptTimeoutMs = Math.max(3 * (performance.now() - startedAt), MIN_ATTEMPT_TIMEOUT_MS);
      return result;
    } catch (error) {
      if (error instanceof RootdiffError && isTemporary(error.code) && index === this.index) this.selectNext();
      if (error instanceof EndpointError && error.problem === "timeout") this.attemptTimeoutMs = Math.max(2 * timeoutMs, MIN_ATTEMPT_TIMEOUT_MS);
      throw error;
    }
  }

  /** Repeats an idempotent request for up to timeoutMs. */
  async retryRequest<Result>(send: Attempt<Result>, timeoutMs: number): Promise<Result> {
    for (let failureCount = 1, deadline = performance.now() + timeoutMs; ; failureCount++) {
      const delayMs = getBackoffMs(failureCount);
      try {
        return await this.attemptRequest(send, Math.max(deadline - performance.now(), MIN_BACKOFF_MS));
      } catch (error) {
        if (!(error instanceof RootdiffError && isTemporary(error.code)) || performance.now() + delayMs >= deadline) throw error;
      }
      await sleep(delayMs);
    }
  }
}
