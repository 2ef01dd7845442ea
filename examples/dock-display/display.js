// Renders one depot's parcels. Keys and values are untrusted, so they reach the DOM as text only.
import { followPrefix } from "./follow.js";

/** @typedef {import("./follow.js").Change} Change */

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

// The settings are in the fragment, which the browser does not send to the page's server.
const settings = new URLSearchParams(location.hash.slice(1));
const depot = settings.get("depot") ?? "";
const nodeURLs = settings.getAll("node").map((url) => url.replace(/\/$/, ""));
const prefix = `{${depot}}/parcels/`;

/** @type {Map<string, HTMLTableRowElement>} */
const rowsByKey = new Map();

/**
 * Returns the cells after the parcel ID. A value that is not a JSON object is shown as it is.
 * @param {Change} change
 * @returns {string[]}
 */
function formatCells({ value = "(binary value)" }) {
  try {
    const parcel = JSON.parse(value);
    if (Object.getPrototypeOf(parcel) === Object.prototype) {
      const updatedAt = new Date(parcel.updated_at);
      const time = Number.isNaN(updatedAt.getTime()) ? "" : updatedAt.toLocaleTimeString();
      return [parcel.status, parcel.dock, parcel.destination, time].map((field) => String(field ?? ""));
    }
  } catch {
    // Use the raw value.
  }
  return [value, "", "", ""];
}

/**
 * @param {Change[]} changes
 * @param {boolean} isSnapshot
 */
function renderDiff(changes, isSnapshot) {
  const table = getElement("parcels");
  if (isSnapshot) {
    rowsByKey.clear();
    table.replaceChildren();
  }
  let hasNewRows = false;
  for (const change of changes) {
    const key = change.key ?? `base64:${change.key_base64}`;
    const previousRow = rowsByKey.get(key);
    if (change.kind === "delete") {
      previousRow?.remove();
      rowsByKey.delete(key);
      continue;
    }
    const row = document.createElement("tr");
    const cells = formatCells(change);
    for (const text of [change.key?.slice(prefix.length) ?? key, ...cells]) row.insertCell().textContent = text;
    row.dataset.status = cells[0];
    rowsByKey.set(key, row);
    previousRow?.replaceWith(row);
    hasNewRows ||= !previousRow;
  }
  if (hasNewRows) {
    /** @type {Element | null} */
    let nextRow = null;
    for (const [, row] of [...rowsByKey].sort(([left], [right]) => (left < right ? 1 : -1))) {
      if (!row.isConnected) table.insertBefore(row, nextRow);
      nextRow = row;
    }
  }
  getElement("summary").textContent = `${rowsByKey.size} ${rowsByKey.size === 1 ? "parcel" : "parcels"}`;
}

/** @type {Date | undefined} */
let lastLiveTime;

/** @param {string} staleReason */
function renderStatus(staleReason) {
  if (!staleReason) lastLiveTime = new Date();
  const banner = getElement("banner");
  banner.hidden = !staleReason;
  const text = `Not live${lastLiveTime ? ` since ${lastLiveTime.toLocaleTimeString()}` : ""}: ${staleReason}`;
  if (staleReason && banner.textContent !== text) banner.textContent = text;
}

addEventListener("hashchange", () => location.reload());
if (settings.get("token") && !nodeURLs.every((url) => /^(https:|http:\/\/(localhost|127\.0\.0\.1|\[::1\])(:\d+)?$)/.test(url))) {
  renderStatus("a token needs node=https://HOST:PORT, unless the node is on this machine");
} else if (/^[^{}]+$/.test(depot) && nodeURLs.length > 0) {
  document.title = getElement("depot").textContent = `${depot} docks`;
  followPrefix({ nodeURLs, token: settings.get("token") ?? "", prefix, onDiff: renderDiff, onStatus: renderStatus });
} else {
  renderStatus("the URL must end with #depot=NAME&node=https://HOST:PORT&token=TOKEN");
}
