// Plots the histograms and curves of a query's answer. A line shows only published estimates, a shaded box the interval
// of each, and an outlined box the range of a value without one.

import { createElement } from "./elements.js";
import { chooseTickStep, createShape } from "./plot.js";
import { formatNumber, formatValue, hasInterval } from "./query_values.js";

const size = { width: 480, height: 220 };
const margin = { top: 10, right: 16, bottom: 34, left: 48 };
const maxSeriesCount = 6;
const missingLabel = "(missing)";

const isKnown = (cell) => cell.value !== null;

/** Returns the bounds of cell, which is between 0 and maximum. */
const getBounds = (cell, maximum) =>
  hasInterval(cell) || !isKnown(cell) ? [cell.low ?? 0, cell.high ?? maximum] : [cell.value, cell.value];

/** Returns the box of cell from start to end, or nothing if it is exact. */
const listBoxes = (cell, start, end, maximum) => isKnown(cell) && !hasInterval(cell) ? []
  : [{ x: [start, end], y: getBounds(cell, maximum), isEstimated: isKnown(cell) }];

function listHistogramMarks(rows) {
  const bins = rows.filter((row) => row.label !== missingLabel);
  const parseEdges = (text) => text.slice(1, -1).split(", ").map(Number);
  return bins.map(({ label, count }) => {
    const [firstStart, firstEnd] = parseEdges(bins[0].label);
    const [start, edge] = parseEdges(label);
    const end = edge > start ? edge : start + firstEnd - firstStart; // The last bin may hold only the maximum.
    const points = isKnown(count) ? [[start, count.value], [end, count.value]] : [];
    // Bars down to 0 would hide the intervals, so only exact counts have them.
    return { points: hasInterval(count) || !isKnown(count) ? points : [[start, 0], ...points, [end, 0]], boxes: listBoxes(count, start, end, count.low ?? 0) };
  });
}

function listSurvivalMarks(rows) {
  if (!rows.some((row) => isKnown(row.survival))) return [];
  const times = rows.map((row) => Number(row.label));
  const lastWidth = times.length > 1 ? times.slice(1).reduce((width, time, index) => Math.min(width, time - times[index]), Infinity) : Math.abs(times[0]) || 1;
  return [{ points: [[Math.min(0, times[0]), 1], [times[0], 1]], boxes: [] }, ...rows.map(({ survival }, index) => {
    const [start, end] = [times[index], times[index + 1] ?? times[index] + lastWidth];
    return { points: isKnown(survival) ? [[start, survival.value], [end, survival.value]] : [], boxes: listBoxes(survival, start, end, 1) };
  })];
}

function listROCMarks(rows) {
  if (!rows.some((row) => isKnown(row.sensitivity) && isKnown(row.specificity))) return [];
  return [...rows.map(({ sensitivity, specificity }) => {
    const isEstimated = isKnown(sensitivity) && isKnown(specificity);
    const isExact = isEstimated && !hasInterval(sensitivity) && !hasInterval(specificity);
    return {
      points: isEstimated ? [[1 - specificity.value, sensitivity.value]] : [],
      boxes: isExact ? [] : [{ x: getBounds(specificity, 1).map((bound) => 1 - bound).reverse(), y: getBounds(sensitivity, 1), isEstimated }],
    };
  }), { points: [[0, 0]], boxes: [] }];
}

// listMarks turns the rows of one group into {points, boxes}. A mark without points interrupts the line.
export const plotsByTable = {
  "histogram": { yName: "count", listMarks: listHistogramMarks },
  "survival curve": { yName: "survival", listMarks: listSurvivalMarks },
  "ROC curve": { xName: "1 - specificity", yName: "sensitivity", listMarks: listROCMarks },
};

/** Returns {name, rows, marks} for each group of table. Each row has its last label, and its values by statistic. */
function listSeries(table, plot) {
  const getGroupName = ({ labels }) => labels.slice(0, table.group_key_count).map((label, index) => `${table.keys[index]} ${label}`).join(", ");
  const convertRow = ({ labels, values }) =>
    ({ label: labels.at(-1), ...Object.fromEntries(table.statistics.map((name, index) => [name, values[index]])) });
  return [...Map.groupBy(table.rows, getGroupName)].map(([name, group]) => {
    const rows = group.map(convertRow);
    return { name, rows, marks: plot.listMarks(rows) };
  });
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

function createPaths(marks, className, x, y) {
  const formatPoint = (point) => `${x.getPixel(point[0])},${y.getPixel(point[1])}`;
  const formatBox = ({ x: [left, right], y: [bottom, top] }) =>
    `M${[[left, bottom], [right, bottom], [right, top], [left, top]].map(formatPoint).join(" ")}Z`;
  const boxes = marks.flatMap((mark) => mark.boxes);
  const line = marks.map(({ points }, index) => points.length === 0 ? ""
    : (marks[index - 1]?.points.length ? "L" : "M") + points.map(formatPoint).join(" "));
  return [
    ["interval", boxes.filter((box) => box.isEstimated).map(formatBox)],
    ["unknown", boxes.filter((box) => !box.isEstimated).map(formatBox)],
    [boxes.length > 0 ? "line estimated" : "line", line],
  ].filter(([, parts]) => parts.some(Boolean)).map(([kind, parts]) => createShape("path", { class: `${kind} ${className}`, d: parts.join("") }));
}

function listLegend(series, omittedCount, exportHint) {
  const boxes = series.flatMap(({ marks }) => marks.flatMap((mark) => mark.boxes));
  const notes = [
    boxes.some((box) => box.isEstimated) && "Shaded: the interval of each value.",
    boxes.some((box) => !box.isEstimated) && "Dashed box: the range of a suppressed or unknown value.",
    ...series.flatMap(({ name, rows }) => rows.filter((row) => row.label === missingLabel)
      .map((row) => `Without a value${name && ` (${name})`}: ${formatValue(row.count)}.`)),
    omittedCount > 0 && `Groups that are not shown: ${omittedCount}. ${exportHint}`,
  ];
  return [
    ...series.flatMap(({ name, marks }, index) =>
      name ? [createElement("span", { className: `series-${index}` }, marks.length > 0 ? name : `${name}: no estimate`)] : []),
    ...notes.filter(Boolean).map((note) => createElement("div", {}, note)),
  ];
}

/** exportHint is a sentence with the command that prints all rows. */
export function createPlot(table, plot, exportHint) {
  const allSeries = listSeries(table, plot);
  const series = allSeries.slice(0, maxSeriesCount);
  const points = series.flatMap(({ marks }) => marks.flatMap((mark) =>
    [...mark.points, ...mark.boxes.flatMap((box) => [[box.x[0], box.y[0]], [box.x[1], box.y[1]]])]));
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
    ...series.flatMap(({ marks }, index) => createPaths(marks, `series-${index}`, x, y)),
  ];
  const attributes = { class: "plot", role: "img", "aria-label": `${plot.yName} by ${xName}`, viewBox: `0 0 ${size.width} ${size.height}` };
  return [createShape("svg", attributes, ...shapes),
    createElement("div", { className: "legend" }, ...listLegend(series, allSeries.length - series.length, exportHint))];
}
