// Helpers that build the page. Strings only ever become text nodes or attribute values, never markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Replaces the content of the element with id, unless it is unchanged, which keeps selections and tooltips. */
export function setContent(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode(false);
  replacement.append(...children);
  if (replacement.isEqualNode(element)) return;
  const focusedId = element.contains(document.activeElement) ? document.activeElement.id : "";
  element.replaceChildren(...replacement.childNodes);
  if (focusedId) getElement(focusedId)?.focus({ preventScroll: true });
}

/** Fills the table with id, which stays empty without items. Each of columns is [heading, getCell, className]. */
export function setTable(id, items, columns) {
  const createRow = (item) => createElement("tr", {}, ...columns.map(([heading, getCell, className = ""]) => {
    const cell = createElement("td", { className }, ...[getCell(item) ?? ""].flat());
    cell.dataset.heading = heading;
    return cell;
  }));
  const headings = columns.map(([heading, , className = ""]) => createElement("th", { scope: "col", className }, heading));
  const parts = [createElement("thead", {}, createElement("tr", {}, ...headings)), createElement("tbody", {}, ...items.map(createRow))];
  setContent(id, ...(items.length > 0 ? parts : []));
}

export const createTag = (className, label) => createElement("span", { className: `tag ${className}` }, label);

export const createFigure = (value, caption) =>
  [createElement("strong", {}, value), " ", createElement("span", { className: "muted" }, caption)];

/** Returns the command with which an auditor gets the credit of the rounds from first to last, from its copy in log. */
export const createStatementCommand = (first, last) =>
  createElement("code", {}, "fedledger audit statement ", createElement("span", { className: "nowrap" }, `--rounds ${first}-${last}`), " log");

/** Returns noneText if all ended rounds are known. A light gateway fetches them after its start, and a log can have a gap. */
export function describeNoResult({ status, results }, noneText) {
  const firstKnownRound = results[0]?.round ?? status.round;
  if (firstKnownRound === 1) return noneText;
  if (results.length > 0) return `${noneText.replace(" yet", "")} since round ${firstKnownRound}`;
  return firstKnownRound === 0 ? "No result is known yet" : `Results before round ${firstKnownRound} are not known here`;
}

/** Returns the whole name of hospital, with a tag if it is the own one or suspended. */
export function createHospitalName(hospital, { status, suspended_hospitals: suspendedHospitals }) {
  return createElement("span", { className: "name" }, createElement("bdi", {}, hospital),
    ...(hospital === status.hospital ? [" ", createTag("info", "this hospital")] : []),
    ...(suspendedHospitals.includes(hospital) ? [" ", createTag("critical", "suspended")] : []));
}

/** Returns a horizontal bar. Each of segments is [className, fraction]. */
export function createBar(...segments) {
  return createElement("div", { className: "bar" }, ...segments.map(([className, fraction]) => {
    const segment = createElement("span", { className });
    segment.style.width = `${100 * (fraction || 0)}%`;
    return segment;
  }));
}

export const formatCount = (count) => count.toLocaleString("en-US");

export function formatDuration(seconds) {
  if (seconds < 59.95) return `${Math.max(0, seconds).toFixed(1)} s`;
  const wholeSeconds = Math.round(seconds);
  return `${Math.floor(wholeSeconds / 60)} min ${wholeSeconds % 60} s`;
}

export const formatTime = (time) => new Date(time).toISOString().slice(0, 16).replace("T", " ");
