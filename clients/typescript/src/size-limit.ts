const MIN_BYTE_COUNT = 32_000;
// The limit nears the minimum after two timeouts.
const REDUCTION_FACTOR = 8;

/** Adapts the size of write requests to the link, since fetch and socket buffers hide the progress of an upload. */
export class SizeLimit {
  maxByteCount = Infinity;

  recordTimeout(byteCount: number): void {
    if (byteCount > MIN_BYTE_COUNT) this.maxByteCount = Math.max(byteCount / REDUCTION_FACTOR, MIN_BYTE_COUNT);
  }

  recordFastResponse(byteCount: number): void {
    this.maxByteCount = Math.max(this.maxByteCount, 2 * byteCount);
  }
}
