// The answer to one query: a plot for each histogram and curve, and the other tables as text.

import { createElement, getElement, setContent, setTable } from "./elements.js";
import { chooseTickStep, createShape } from "./plot.js";
import { LatestRequest } from "./request.js";

const size = { width: 480, height: 220 };
const margin = { top: 10, right: 16, bottom: 34, left: 48 };
const maxSeriesCount = 6;
const maxRowCount = 40;
const retryDelayMillis = 5000;
const missingLabel = "(missing)";

const request = new LatestRequest();
const formatNumber = (number) => number === undefined || number === null ? "-"
  : String(Math.abs(number) >= 1e4 ? Math.round(number) : Number(number.toPrecision(4)));

function formatValue({ value, low, high, suppressed }) {
  if (suppressed) return "suppressed";
  return formatNumber(value) + (low === undefined && high === undefined ? "" : ` (${formatNumber(low)} to ${formatNumber(high)})`);
}

// listPoints turns the rows of one group into the [x, y] of a line. Each row has its last label, and values by name.
const plotsByTable = {
  "histogram": {
    yName: "count",
    listPoints: (rows) => rows.filter((row) => row.label !== missingLabel).flatMap(({ label, count }) => {
      const parseEdges = (text) => text.slice(1, -1).split(", ").map(Number);
      const [firstStart, firstEnd] = parseEdges(rows[0].label);
      const [start, edge] = parseEdges(label);
      const end = edge > start ? edge : start + firstEnd - firstStart; // The last bin may hold only the maximum.
      return [[start, 0], [start, count ?? 0], [end, count ?? 0], [end, 0]];
    }),
  },
  "survival curve": {
    yName: "survival",
    listPoints: (rows) => rows.filter((row) => row.survival !== null).flatMap(({ label, survival }, index, known) =>
      [...(index === 0 ? [[Math.min(0, label), 1]] : []), [Number(label), known[index - 1]?.survival ?? 1], [Number(label), survival]]),
  },
  "ROC curve": {
    xName: "1 - specificity",
    yName: "sensitivity",
    listPoints: (rows) => [...rows.filter((row) => row.sensitivity !== null && row.specificity !== null)
      .map((row) => [1 - row.specificity, row.sensitivity]), [0, 0]],
  },
};

/** Returns [name, points] for each group of table that has a line. */
function listSeries(table, plot) {
  const getGroupName = ({ labels }) => labels.slice(0, table.group_key_count).map((label, index) => `${table.keys[index]} ${label}`).join(", ");
  const convertRow = ({ labels, values }) =>
    ({ label: labels.at(-1), ...Object.fromEntries(table.statistics.map((name, index) => [name, values[index].value])) });
  return [...Map.groupBy(table.rows, getGroupName)].map(([name, rows]) => [name, plot.listPoints(rows.map(convertRow))])
    .filter(([, points]) => points.length > 1);
}

/** Returns the ticks that cover values, and the function that maps them to the pixels from start to end. */
function createAxis(values, start, end) {
  const lowest = values.reduce((left, right) => Math.min(left, right));
  const highest = values.reduce((left, right) => Math.max(left, right));
  const step = chooseTickStep((highest - lowest || 1) * 0.7);
  const firstTick = Math.floor(lowest / step);
  const tickCount = Math.max(1, Math.ceil(highest / step) - firstTick);
  return {
    ticks: Array.from({ length: tickCount + 1 }, (_, index) => (firstTick + index) * step),
    getPixel: (value) => start + (end - start) * (value / step - firstTick) / tickCount,
  };
}

function createPlot(table, plot) {
  const allSeries = listSeries(table, plot);
  const series = allSeries.slice(0, maxSeriesCount);
  const points = series.flatMap(([, line]) => line);
  if (points.length === 0) return [createElement("p", { className: "muted" }, "Too few rows")];
  const x = createAxis(points.map((point) => point[0]), margin.left, size.width - margin.right);
  const y = createAxis([0, ...points.map((point) => point[1])], size.height - margin.bottom, margin.top);
  const xName = plot.xName ?? table.keys.at(-1);
  const shapes = [
    ...y.ticks.flatMap((tick) => [
      createShape("line", { x1: margin.left, x2: size.width - margin.right, y1: y.getPixel(tick), y2: y.getPixel(tick) }),
      createShape("text", { x: margin.left - 8, y: y.getPixel(tick) + 4, "text-anchor": "end" }, formatNumber(tick))]),
    ...x.ticks.map((tick) => createShape("text", { x: x.getPixel(tick), y: size.height - 19, "text-anchor": "middle" }, formatNumber(tick))),
    createShape("text", { x: (margin.left + size.width) / 2, y: size.height - 4, "text-anchor": "middle" }, xName),
    createShape("text", { transform: `translate(10 ${size.height / 2 - 12}) rotate(-90)`, "text-anchor": "middle" }, plot.yName),
    ...series.map(([, line], index) => createShape("polyline", {
      class: `series-${index}`, points: line.map((point) => `${x.getPixel(point[0])},${y.getPixel(point[1])}`).join(" "),
    })),
  ];
  const legend = series.filter(([name]) => name).map(([name], index) => createElement("span", { className: `series-${index}` }, name));
  if (allSeries.length > series.length) legend.push(`${allSeries.length - series.length} more groups are not shown`);
  if (table.name === "histogram" && table.rows.some((row) => row.values[0].suppressed)) legend.push("Suppressed bins are drawn empty");
  const attributes = { class: "plot", role: "img", "aria-label": `${plot.yName} by ${xName}`, viewBox: `0 0 ${size.width} ${size.height}` };
  return [createShape("svg", attributes, ...shapes), createElement("div", { className: "legend" }, ...legend)];
}

function appendFigure(table, index) {
  const plot = plotsByTable[table.name];
  const isCut = !plot && table.rows.length > maxRowCount;
  const caption = `${table.question}: ${table.name}${isCut ? ` (${maxRowCount} of ${table.rows.length} rows)` : ""}`;
  getElement(plot ? "query-plots" : "query-tables").append(createElement("figure", {}, createElement("figcaption", {}, caption),
    ...(plot ? createPlot(table, plot) : [createElement("table", { id: `query-table-${index}` })])));
  if (plot) return;
  setTable(`query-table-${index}`, table.rows.slice(0, maxRowCount), [
    ...table.keys.map((key, position) => [key, (row) => row.labels[position]]),
    ...table.statistics.map((name, position) => [name.replaceAll("_", " "), (row) => formatValue(row.values[position])]),
  ]);
}

async function showSelectedQuery() {
  const response = await request.send(`api/query?name=${encodeURIComponent(getElement("query-name").value)}`);
  if (!response) return;
  setContent("query-plots");
  setContent("query-tables");
  const result = response.status === 200 ? JSON.parse(response.text) : { note: `No answer: ${response.text}`, tables: [] };
  setContent("query-note", result.note);
  result.tables.forEach(appendFigure);
  if (response.status === 0 || response.status === 503) setTimeout(showSelectedQuery, retryDelayMillis);
}

/** An answer never changes, so it is fetched only when it is selected. A new one is selected at once. */
export function renderQueries({ queries = [] }) {
  const select = getElement("query-name");
  getElement("queries").hidden = queries.length === 0;
  if ((select.dataset.names ?? "") === queries.join()) return;
  select.dataset.names = queries.join();
  select.replaceChildren(...queries.toReversed().map((name) => createElement("option", {}, name)));
  select.onchange = showSelectedQuery;
  if (queries.length > 0) showSelectedQuery();
}
