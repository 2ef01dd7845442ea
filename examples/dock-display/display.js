// Shows one page of a depot's parcels. Keys and values are untrusted, so they reach the DOM as text only.
import { followPrefix } from "./follow.js";
import { ParcelList } from "./parcels.js";

/** @typedef {import("./parcels.js").Parcel} Parcel */

const PAGE_INTERVAL_MS = 8000;
// An unattended display returns to its configured search and to automatic paging after this time.
const IDLE_TIMEOUT_MS = 60_000;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

// The settings are in the fragment, which the browser does not send to the page's server.
const settings = new URLSearchParams(location.hash.slice(1));
const depot = settings.get("depot") ?? "";
const nodeURLs = settings.getAll("node").map((url) => url.replace(/\/$/, ""));
const defaultQuery = settings.get("search") ?? "";
const prefix = `docks/${depot}/`;

const parcels = new ParcelList();
const searchInput = /** @type {HTMLInputElement} */ (getElement("search"));
/** @type {Date | undefined} */
let lastLiveTime;
let pageIndex = 0;
let lastInputTime = -Infinity;
let isRenderScheduled = false;
/** @type {Map<Parcel, HTMLTableRowElement>} */
let shownRows = new Map();

const timeFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const dateTimeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** @param {Date | string} time */
const formatTime = (time) => (time instanceof Date ? (time.toDateString() === new Date().toDateString() ? timeFormat : dateTimeFormat).format(time) : time);

/**
 * @param {Node} node
 * @param {string} text
 */
function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

/**
 * @param {Parcel} parcel
 * @param {boolean} isChanged
 */
function createRow({ id, status, dock, destination }, isChanged) {
  const row = document.createElement("tr");
  for (const text of [id, status, dock, destination, ""]) row.insertCell().textContent = text;
  row.dataset.status = status;
  row.classList.toggle("changed", isChanged);
  return row;
}

/**
 * Shrinks the text of cell until all of it shows, since IDs can differ in any character.
 * @param {HTMLTableCellElement} cell
 */
function fitText(cell) {
  cell.style.fontSize = "";
  const text = document.createRange();
  text.selectNodeContents(cell);
  const availableWidth = cell.clientWidth - 2 * parseFloat(getComputedStyle(cell).paddingLeft) - 1;
  // Glyph widths are rounded, so they do not scale in proportion.
  for (let percent = 95; percent > 0 && text.getBoundingClientRect().width > availableWidth; percent -= 5) cell.style.fontSize = `${percent}%`;
}

function renderPage() {
  const table = getElement("parcels");
  const rowHeight = getElement("columns").getBoundingClientRect().height;
  const pageSize = Math.max(1, Math.floor((innerHeight - table.getBoundingClientRect().top) / rowHeight));
  const matches = parcels.findParcels(searchInput.value);
  const pageCount = Math.max(1, Math.ceil(matches.length / pageSize));
  pageIndex = ((pageIndex % pageCount) + pageCount) % pageCount;

  const shownIDs = new Set([...shownRows.keys()].map(({ id }) => id));
  const page = matches.slice(pageIndex * pageSize, (pageIndex + 1) * pageSize);
  const rows = new Map(page.map((parcel) => [parcel, shownRows.get(parcel) ?? createRow(parcel, shownIDs.has(parcel.id))]));
  // A row that stays attached keeps its animation.
  for (const [parcel, row] of shownRows) if (!rows.has(parcel)) row.remove();
  for (const [index, [parcel, row]] of [...rows].entries()) {
    setText(row.cells[4], formatTime(parcel.updatedAt));
    if (row.isConnected) continue;
    table.insertBefore(row, table.children[index] ?? null);
    fitText(row.cells[0]);
  }
  shownRows = rows;

  const total = `${parcels.size.toLocaleString()} ${parcels.size === 1 ? "parcel" : "parcels"}`;
  setText(getElement("summary"), searchInput.value.trim() ? `${matches.length.toLocaleString()} of ${total}` : total);
  setText(getElement("empty"), lastLiveTime && parcels.size === 0 ? `No parcels under ${prefix}` : "");
  setText(getElement("page"), `Page ${pageIndex + 1} of ${pageCount}`);
}

function scheduleRender() {
  if (isRenderScheduled) return;
  isRenderScheduled = true;
  requestAnimationFrame(() => {
    isRenderScheduled = false;
    renderPage();
  });
}

/** @param {number} index */
function selectPage(index) {
  lastInputTime = performance.now();
  pageIndex = index;
  renderPage();
}

/** @param {string} staleReason */
function renderStatus(staleReason) {
  const banner = getElement("banner");
  if (staleReason) setText(banner, `Not live${lastLiveTime ? ` since ${formatTime(lastLiveTime)}` : ""}: ${staleReason}`);
  else lastLiveTime = new Date();
  if (banner.hidden !== !staleReason) {
    banner.hidden = !staleReason;
    renderPage();
  }
}

searchInput.value = defaultQuery;
searchInput.addEventListener("input", () => selectPage(0));
getElement("previous").addEventListener("click", () => selectPage(pageIndex - 1));
getElement("next").addEventListener("click", () => selectPage(pageIndex + 1));
addEventListener("keydown", ({ key, target, ctrlKey, metaKey }) => {
  if (key === "PageDown" || key === "ArrowDown") selectPage(pageIndex + 1);
  else if (key === "PageUp" || key === "ArrowUp") selectPage(pageIndex - 1);
  else if (target === searchInput) {
    if (key === "Enter") searchInput.select(); // A scan ends with Enter or Tab, and the next one replaces it.
  } else if (key.length === 1 && key !== " " && !ctrlKey && !metaKey) {
    searchInput.focus(); // A barcode scanner types without selecting the field.
    searchInput.select();
  }
});
addEventListener("resize", () => {
  for (const row of shownRows.values()) fitText(row.cells[0]);
  scheduleRender();
});
addEventListener("hashchange", () => location.reload());
setInterval(() => {
  if (performance.now() - lastInputTime < IDLE_TIMEOUT_MS) return;
  searchInput.value = defaultQuery;
  searchInput.blur();
  pageIndex++;
  scheduleRender();
}, PAGE_INTERVAL_MS);

if (settings.get("token") && !nodeURLs.every((url) => /^(https:|http:\/\/(localhost|127\.0\.0\.1|\[::1\])(:\d+)?$)/.test(url))) {
  renderStatus("a token needs node=https://HOST:PORT, unless the node is on this machine");
} else if (depot && nodeURLs.length > 0) {
  document.title = getElement("depot").textContent = `${depot.replace(/[{}]/g, "")} docks`;
  followPrefix({
    nodeURLs,
    token: settings.get("token") ?? "",
    prefix,
    onDiff(shard, changes, isSnapshot) {
      parcels.applyDiff(shard, changes, isSnapshot, prefix.length);
      scheduleRender();
    },
    onStatus: renderStatus,
  });
} else {
  renderStatus("the URL must end with #depot=NAME&node=https://HOST:PORT&token=TOKEN");
}
