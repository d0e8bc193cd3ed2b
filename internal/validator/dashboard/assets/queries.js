// The answer to one query: a plot for each histogram and curve, and the other tables as text.

import { createElement, getElement, setContent, setTable } from "./elements.js";
import { createPlot, plotsByTable } from "./query_plots.js";
import { formatValue } from "./query_values.js";
import { LatestRequest } from "./request.js";

const maxRowCount = 500;
const retryDelayMillis = 5000;

const request = new LatestRequest();

function appendFigure(table, index, queryName) {
  const plot = plotsByTable[table.name];
  const exportHint = `'fedledger query result ${queryName} --csv' prints all.`;
  const caption = table.question === table.name ? table.name : `${table.question}: ${table.name}`;
  const cutNote = table.rows.length > maxRowCount ? `The first ${maxRowCount} of ${table.rows.length} rows. ${exportHint}` : "";
  const createTable = () => [createElement("p", { className: "muted" }, cutNote),
    createElement("div", { className: "scroller tall", tabIndex: 0, role: "group", ariaLabel: caption }, createElement("table", { id: `query-table-${index}` }))];
  getElement(plot ? "query-plots" : "query-tables").append(createElement("figure", {}, createElement("figcaption", {}, caption),
    ...(plot ? createPlot(table, plot, exportHint) : createTable())));
  if (plot) return;
  setTable(`query-table-${index}`, table.rows.slice(0, maxRowCount), [
    ...table.keys.map((key, position) => [key, (row) => row.labels[position]]),
    ...table.statistics.map((name, position) => [name.replaceAll("_", " "), (row) => formatValue(row.values[position])]),
  ]);
}

async function showSelectedQuery() {
  const name = getElement("query-name").value;
  const response = await request.send(`api/query?name=${encodeURIComponent(name)}`);
  if (!response) return;
  setContent("query-plots");
  setContent("query-tables");
  const result = response.status === 200 ? JSON.parse(response.text) : { note: `The answer cannot be shown: ${response.text}`, tables: [] };
  setContent("query-note", result.note);
  result.tables.forEach((table, index) => appendFigure(table, index, name));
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
