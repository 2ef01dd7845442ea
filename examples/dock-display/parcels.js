// The page's copy of one depot's parcels. It has no DOM, so its cost does not depend on what is shown.
import { isText } from "./rootdiff.js";

/** @typedef {import("./rootdiff.js").Change} Change */
/** @typedef {{shard: number, id: string, status: string, dock: string, destination: string, updatedAt: Date | string, searchText: string}} Parcel */

// More than a cell can show.
const MAX_FIELD_LENGTH = 200;

const ISO_TIME_PATTERN = /^\d{4}-\d\d-\d\d[T ]\d\d:\d\d/;

/** @param {unknown} field */
function formatField(field) {
  try {
    return (typeof field === "object" && field !== null ? JSON.stringify(field) : String(field ?? "")).slice(0, MAX_FIELD_LENGTH);
  } catch {
    return "(nested too deeply)"; // JSON.stringify overflows the stack on values that JSON.parse accepts.
  }
}

/**
 * Accepts ISO 8601, and Unix time in seconds (10 digits) or milliseconds (13 digits). Anything else stays text.
 * @param {string} text
 */
function parseTime(text) {
  if (/^\d{10}(\.\d+)?$/.test(text)) return new Date(1000 * Number(text));
  if (/^\d{13}(\.\d+)?$/.test(text)) return new Date(Number(text));
  if (!ISO_TIME_PATTERN.test(text) || Number.isNaN(Date.parse(text))) return text;
  // Date turns February 30 into a day of March.
  return new Date(text.slice(0, 10)).getUTCDate() === Number(text.slice(8, 10)) ? new Date(text) : text;
}

/**
 * A value that is not a JSON object becomes the status.
 * @param {string} value
 * @returns {Record<string, unknown>}
 */
function parseFields(value) {
  try {
    const fields = JSON.parse(value);
    if (Object.getPrototypeOf(fields) === Object.prototype) return fields;
  } catch {
    // Use the raw value.
  }
  return { status: value };
}

/**
 * @param {number} shard
 * @param {string} id The rest of the key, which is normally a tag.
 * @param {string} value
 * @returns {Parcel}
 */
function parseParcel(shard, id, value) {
  const fields = parseFields(value);
  const [status, dock, destination] = [fields.status, fields.dock, fields.destination].map(formatField);
  const updatedAt = parseTime(formatField(fields.updated_at));
  return { shard, id: formatField(id.replace(/^\{(.+)\}$/, "$1")), status, dock, destination, updatedAt, searchText: [id, status, dock, destination].join("\n").toLowerCase() };
}

export class ParcelList {
  /** @type {Map<string, Parcel>} */
  #parcelsByID = new Map();
  /** @type {string[]} Sorted, unless #needsSort. It may hold deleted and repeated IDs until then. */
  #ids = [];
  #needsSort = false;
  /** @type {Map<number, Set<string>>} */
  #idsByShard = new Map();

  get size() {
    return this.#parcelsByID.size;
  }

  /**
   * @param {number} shard
   * @param {Change[]} changes
   * @param {boolean} isSnapshot
   * @param {number} prefixLength
   */
  applyDiff(shard, changes, isSnapshot, prefixLength) {
    const shardIDs = this.#idsByShard.get(shard) ?? new Set();
    this.#idsByShard.set(shard, shardIDs);
    if (isSnapshot) {
      // After a restore to another shard count, another shard may have delivered an ID since.
      for (const id of shardIDs) if (this.#parcelsByID.get(id)?.shard === shard) this.#parcelsByID.delete(id);
      this.#needsSort ||= shardIDs.size > 0;
      shardIDs.clear();
    }
    for (const { kind, key, value } of changes) {
      const id = key.slice(prefixLength);
      if (kind === "delete") {
        this.#parcelsByID.delete(id);
        shardIDs.delete(id);
      } else {
        if (!this.#parcelsByID.has(id)) this.#ids.push(id);
        this.#parcelsByID.set(id, parseParcel(shard, id, isText(value) ? value : "(binary value)"));
        shardIDs.add(id);
      }
      this.#needsSort ||= kind !== "update";
    }
    // A hidden tab draws no frames, so it never searches.
    if (this.#ids.length > 2 * this.size) this.#sortIDs();
  }

  #sortIDs() {
    this.#ids = this.#ids.sort().filter((id, index, ids) => id !== ids[index - 1] && this.#parcelsByID.has(id));
    this.#needsSort = false;
  }

  /**
   * Returns the parcels that contain every word of query, in order of ID, except that one whose ID is a word comes first.
   * @param {string} query
   */
  findParcels(query) {
    if (this.#needsSort) this.#sortIDs();
    const words = query.toLowerCase().split(/\s+/).filter(Boolean);
    const parcels = this.#ids.map((id) => /** @type {Parcel} */ (this.#parcelsByID.get(id)));
    if (words.length === 0) return parcels;
    const matches = parcels.filter(({ searchText }) => words.every((word) => searchText.includes(word)));
    const exactMatches = new Set(matches.filter(({ id }) => words.includes(id.toLowerCase())));
    return [...exactMatches, ...matches.filter((parcel) => !exactMatches.has(parcel))];
  }
}
