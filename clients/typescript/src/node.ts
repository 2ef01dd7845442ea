// The entry point for Node.js, whose fetch takes no CA and is slower than node:http.
import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { Client as FetchClient, type ClientOptions as FetchClientOptions } from "./client.js";
import { UnsentError, type Sender } from "./transport.js";

export * from "./index.js";

export type ClientOptions = FetchClientOptions & {
  /** The path of the cluster's CA file. Only its CAs are trusted, and its revocation lists apply. */
  caFile?: string;
  /** A client certificate and its key, in PEM, in place of a token. */
  certificate?: { cert: string; key: string };
};

// Nodes close a connection after 2 idle minutes, and proxies often earlier.
const MAX_IDLE_MS = 30_000;

function readTrust(caFile: string): https.AgentOptions {
  const ca = readFileSync(caFile, "utf8");
  // Node.js reads one list from each element of crl.
  return { ca, crl: ca.match(/-----BEGIN X509 CRL-----.*?(-----END X509 CRL-----|$)/gs) ?? [] };
}

function createSender(httpAgent: http.Agent, httpsAgent: https.Agent): Sender {
  return ({ url, headers, body, signal }) =>
    new Promise((resolve, reject) => {
      const isSecure = url.startsWith("https:");
      const request = (isSecure ? https : http).request(url, { method: body === undefined ? "GET" : "POST", headers, signal, agent: isSecure ? httpsAgent : httpAgent });
      let isConnected = request.reusedSocket;
      request.on("socket", (socket) => {
        isConnected = request.reusedSocket;
        if (!isConnected) socket.once(isSecure ? "secureConnect" : "connect", () => (isConnected = true));
      });
      request.on("response", (response) => resolve({ status: response.statusCode!, chunks: response.setEncoding("utf8") }));
      // A failure of every address of a host has no message.
      request.on("error", (cause: NodeJS.ErrnoException) => reject(isConnected ? cause : new UnsentError(cause.message || cause.code, { cause })));
      request.end(body);
    });
}

export class Client extends FetchClient {
  constructor({ caFile, certificate, ...options }: ClientOptions = {}) {
    const agentOptions = { keepAlive: true, timeout: MAX_IDLE_MS };
    super(options, createSender(new http.Agent(agentOptions), new https.Agent({ ...agentOptions, ...(caFile === undefined ? {} : readTrust(caFile)), ...certificate })));
    if ((caFile !== undefined || certificate) && !options.endpoints?.every((endpoint) => endpoint.startsWith("https:"))) {
      throw new TypeError("caFile or certificate is set, expected https in every endpoint");
    }
  }
}
