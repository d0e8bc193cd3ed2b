// Renders the norms of the aggregates and the findings of investigations from the body of api/state.

import { createElement, describeNoResult, formatCount, setContent } from "./elements.js";
import { drawPlot } from "./plot.js";

// Garbage is thousands of times the budget, and would flatten all other bars.
const maxPlottedPercent = 150;

export function renderNorms({ status, results, norm_limit: normLimit }) {
  const skippedCount = results.filter((result) => result.skipped).length;
  setContent("norm-note", `update limit ${Number(normLimit.toPrecision(3)) || "from the model"} · ${skippedCount} of the last ${results.length} rounds skipped`);
  drawPlot("norm-plot", {
    lastRound: status.round - 1, unit: "%", minMaximum: 1, emptyText: describeNoResult({ status, results }, "No published round yet"),
    bars: results.filter((result) => result.norm_budget > 0).map((result) => {
      const percent = 100 * result.aggregate_norm / result.norm_budget;
      const effect = result.skipped ? "skipped" : percent > 100 ? "scaled" : "applied";
      return {
        round: result.round, segments: [[effect, Math.min(percent, maxPlottedPercent)]],
        description: `${effect}, ${formatCount(Number(percent.toPrecision(3)))}% of its budget`,
      };
    }),
  });
}

export function renderFindings({ results, findings, mask_layer_count: maskLayerCount }) {
  const layers = maskLayerCount > 1 ? "two mask layers" : "off with one mask layer";
  setContent("findings-note", `${layers} · ${results.filter((result) => result.investigated).length} of the last ${results.length} rounds`);
  const rows = [...Map.groupBy(findings, (finding) => finding.round)].map(([round, group]) => createElement("li", {},
    createElement("span", { className: "badge guilty" }, "Guilty"), createElement("span", {}, `Round ${round}`),
    createElement("span", {}, ...group.flatMap(({ hospital }, index) => [index > 0 ? ", " : "", createElement("bdi", {}, hospital)]))));
  setContent("findings", ...rows);
  setContent("no-findings", rows.length === 0 ? results[0]?.round > 1 ? `No hospital has a verdict since round ${results[0].round}.` : "No hospital has a verdict." : "");
}
