// Shows one page of a depot's parcels. Keys and values are untrusted, so they reach the DOM as text only.
import { followPrefix } from "./follow.js";
import { ParcelList } from "./parcels.js";
import { Client } from "./rootdiff.js";

/** @typedef {import("./parcels.js").Parcel} Parcel */

const PAGE_INTERVAL_MS = 8000;
// An unattended display returns to its configured search and to automatic paging after this time.
const IDLE_TIMEOUT_MS = 60_000;
// After a pause, a scanner types at least MIN_SCAN_LENGTH characters, on average faster than a person can.
const MIN_PAUSE_MS = 300;
const MAX_SCAN_KEY_INTERVAL_MS = 50;
const MIN_SCAN_LENGTH = 4;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

// The settings are in the fragment, which the browser does not send to the page's server.
const settings = new URLSearchParams(location.hash.slice(1));
const depot = settings.get("depot") ?? "";
const nodeURLs = settings.getAll("node");
const defaultQuery = settings.get("search") ?? "";
const prefix = `docks/${depot}/`;

const parcels = new ParcelList();
const searchInput = /** @type {HTMLInputElement} */ (getElement("search"));
/** @type {Date | undefined} */
let lastLiveTime;
let pageIndex = 0;
let lastInputTime = -Infinity;
/** The characters since the last pause, Enter or Tab. */
let burst = { text: "", startTime: 0, endTime: -Infinity };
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

/** Shrinks each ID and dock until all of it shows, since those can differ in any character. The columns' widths follow the rows. */
function fitRows() {
  const cells = [...shownRows.values()].flatMap((row) => [row.cells[0], row.cells[2]]);
  for (const cell of cells) cell.style.fontSize = "";
  // Glyph widths are rounded, so they do not scale in proportion.
  for (let percent = 95, cut = cells; percent > 0 && cut.length > 0; percent -= 5) {
    cut = cells.filter(isCut);
    for (const cell of cut) cell.style.fontSize = `${percent}%`;
  }
}

/** @param {HTMLTableCellElement} cell */
function isCut(cell) {
  const text = document.createRange();
  text.selectNodeContents(cell);
  return text.getBoundingClientRect().width > cell.getBoundingClientRect().width - 2 * parseFloat(getComputedStyle(cell).paddingLeft) + 0.01;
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
    if (table.children[index] !== row) table.insertBefore(row, table.children[index] ?? null);
  }
  shownRows = rows;
  fitRows();

  const total = `${parcels.size.toLocaleString()} ${parcels.size === 1 ? "parcel" : "parcels"}`;
  const query = searchInput.value.trim();
  // An empty copy says nothing before it has been live.
  setText(getElement("summary"), !lastLiveTime && parcels.size === 0 ? "" : query ? `${matches.length.toLocaleString()} of ${total}` : total);
  setText(getElement("empty"), !lastLiveTime || matches.length > 0 ? "" : parcels.size === 0 ? `No parcels under ${prefix}` : `No parcel matches "${query}"`);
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
for (const type of ["focus", "pointerdown"]) searchInput.addEventListener(type, () => (lastInputTime = performance.now()));
getElement("previous").addEventListener("click", () => selectPage(pageIndex - 1));
getElement("next").addEventListener("click", () => selectPage(pageIndex + 1));
addEventListener("keydown", ({ key, target, ctrlKey, metaKey, repeat, timeStamp }) => {
  if (timeStamp - burst.endTime >= MIN_PAUSE_MS || repeat) burst = { text: "", startTime: timeStamp, endTime: timeStamp };
  if (key.length === 1) burst = { ...burst, text: burst.text + key, endTime: timeStamp };
  if (key === "Enter" || key === "Tab") {
    if (burst.text.length >= MIN_SCAN_LENGTH && timeStamp - burst.startTime <= burst.text.length * MAX_SCAN_KEY_INTERVAL_MS) {
      searchInput.value = burst.text; // A scan replaces whatever was typed before it.
      selectPage(0);
    }
    burst.endTime = -Infinity;
  }
  if (key === "PageDown" || key === "ArrowDown") selectPage(pageIndex + 1);
  else if (key === "PageUp" || key === "ArrowUp") selectPage(pageIndex - 1);
  else if (target === searchInput) {
    if (key === "Enter") searchInput.select(); // A scan ends with Enter or Tab, and the next one replaces it.
  } else if (key.length === 1 && key !== " " && !ctrlKey && !metaKey) {
    searchInput.focus(); // A barcode scanner types without selecting the field.
    searchInput.select();
  }
});
addEventListener("resize", scheduleRender);
addEventListener("hashchange", () => location.reload());
setInterval(() => {
  if (performance.now() - lastInputTime < IDLE_TIMEOUT_MS) return;
  searchInput.value = defaultQuery;
  searchInput.blur();
  pageIndex++;
  scheduleRender();
}, PAGE_INTERVAL_MS);

try {
  if (!depot || nodeURLs.length === 0) throw new Error("the URL must end with #depot=NAME&node=https://HOST:PORT&token=TOKEN");
  const store = new Client({ endpoints: nodeURLs, token: settings.get("token") ?? undefined });
  document.title = getElement("depot").textContent = `${depot.replace(/[{}]/g, "")} docks`;
  followPrefix({
    store,
    nodeCount: nodeURLs.length,
    prefix,
    onDiff(shard, changes, isSnapshot) {
      parcels.applyDiff(shard, changes, isSnapshot, prefix.length);
      scheduleRender();
    },
    onStatus: renderStatus,
  });
} catch (error) {
  renderStatus(/** @type {Error} */ (error).message);
}
