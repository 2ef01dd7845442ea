import { RootdiffError } from "./errors.js";
import type { Data } from "./text.js";
import type { WriteQueue } from "./write-queue.js";
import type { WriteRequest } from "./write-request.js";
import type { Write, WriteOptions } from "./writes.js";

// A loop that awaits only resolved promises would keep Node.js from sending the requests.
const WRITES_PER_TURN = 256;
const yieldToEventLoop = () => new Promise((resolve) => (typeof setImmediate === "function" ? setImmediate(resolve) : resolve(undefined)));

/**
 * Queues writes without waiting for their results. Await each call, which resolves once the client's queue has room.
 * Once one of its writes has failed, every later call rejects with that error.
 */
export class Writer {
  /** The unfinished requests, each with the indexes of this writer's writes. */
  private readonly unchecked = new Map<WriteRequest, number[]>();
  private writeCount = 0;
  private error: RootdiffError | undefined;

  /** Use Client.openWriter. */
  constructor(private readonly queue: WriteQueue) {}

  put(key: Data, value: Data, options?: WriteOptions): Promise<void> {
    return this.write({ kind: "put", key, value, ...options });
  }

  delete(key: Data, options?: WriteOptions): Promise<void> {
    return this.write({ kind: "delete", key, ...options });
  }

  async write(write: Write): Promise<void> {
    if (this.error) throw this.error;
    const request = this.queue.submitWrite(write, true);
    const indexes = this.unchecked.get(request);
    if (indexes) {
      indexes.push(request.writeCount - 1);
    } else {
      this.unchecked.set(request, [request.writeCount - 1]);
      void request.done.promise.then(() => (this.checkResults(request), this.unchecked.delete(request)));
      await request.backPressure;
    }
    if (++this.writeCount % WRITES_PER_TURN === 0) await yieldToEventLoop();
  }

  private checkResults(request: WriteRequest): void {
    for (const index of this.unchecked.get(request) ?? []) if (request.outcomes[index] instanceof RootdiffError) this.error ??= request.outcomes[index];
  }

  /** Resolves only once every write of this writer is saved. */
  async flush(): Promise<void> {
    for (const [request, indexes] of [...this.unchecked]) {
      await request.waitForWrites(indexes);
      this.checkResults(request);
    }
    if (this.error) throw this.error;
  }
}
