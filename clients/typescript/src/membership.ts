import { encodeForm } from "./text.js";
import { Route, sleep, type Attempt, type Endpoint } from "./transport.js";

const KEEP_ALIVE_INTERVAL_MS = 500;
export const KEEP_ALIVE_TIMEOUT_MS = 1000;
const KEEP_ALIVES_PER_CONFIRMATION = 4;

/** Tells a group that the member is alive, also while it awaits its handler, and which cursors it has applied. */
export class Membership {
  readonly appliedCursors = new Map<number, string>();
  private readonly route: Route;
  private readonly lifetime = new AbortController();
  private readonly keepAlives: Promise<void>;

  /** identity has the parameters group, prefix, member and run_id. */
  constructor(endpoints: readonly Endpoint[], private readonly identity: string) {
    this.route = new Route(endpoints);
    this.keepAlives = this.sendKeepAlives();
  }

  private createSender(cursors: string[], isLeaving: boolean): Attempt<object> {
    const body = `${this.identity}&${encodeForm({ cursor: cursors.join(), is_leaving: isLeaving })}`;
    return (endpoint, timeoutMs) => endpoint.requestJSON("/v1/confirm", undefined, { body, timeoutMs });
  }

  private async sendKeepAlives(): Promise<void> {
    let confirmed = new Set<string>();
    for (let sentCount = 1; !this.lifetime.signal.aborted; sentCount++) {
      const cursors = sentCount % KEEP_ALIVES_PER_CONFIRMATION === 0 ? new Set(this.appliedCursors.values()) : confirmed;
      let delayMs = KEEP_ALIVE_INTERVAL_MS;
      try {
        await this.route.attemptRequest(this.createSender([...cursors].filter((cursor) => !confirmed.has(cursor)), false), KEEP_ALIVE_TIMEOUT_MS);
        confirmed = cursors;
      } catch {
        delayMs /= 5; // The polls report every lasting cause.
      }
      await sleep(delayMs, this.lifetime.signal);
    }
  }

  stopKeepAlives(): Promise<void> {
    this.lifetime.abort();
    return this.keepAlives;
  }

  async leaveGroup(cursors: Iterable<string>, timeoutMs: number): Promise<void> {
    await this.route.retryRequest(this.createSender([...cursors], true), timeoutMs);
  }
}
