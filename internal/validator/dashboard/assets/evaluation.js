// Line plots of the global model's aggregated metrics.

import { createElement, getElement, setContent } from "./elements.js";
import { chooseTickStep, createShape } from "./plot.js";
import { getStudyName } from "./studies.js";

const margin = { top: 10, right: 16, bottom: 20, left: 56 };
const minLabelWidthPixels = 56;

/** Returns {round, value, text, className} for each evaluation of the metric with name, by the round of its model. */
function listPoints(state, name) {
  return state.results.flatMap((result) => {
    const { evaluation } = result;
    const metric = evaluation?.metrics.find((candidate) => candidate.name === name);
    if (!metric) return [];
    const isBest = evaluation.model_round === state.evaluation.summary?.best_round;
    const className = isBest ? "best" : evaluation.drop_round_count ? "drop" : "";
    return [{ round: evaluation.model_round, value: Number(metric.value), text: formatMetric(metric, result), className }];
  });
}

const formatValue = (value) => String(Number(value.toPrecision(4)));

/** Returns the value of a metric of result with its noise, which entries of protocol 2 lack. */
export const formatMetric = ({ value, noise }, result) =>
  formatValue(Number(value)) + (Number(noise) ? ` ± ${Number(Number(noise).toPrecision(2))}` : "") +
  (result.weight_capped_count + result.weight_raised_count > 0 ? " (adjusted weights)" : "");

/** Returns a sentence if a proposal has replaced the model at the end of the round of result. */
export function describeReplacement({ round, replacement }) {
  if (!replacement) return undefined;
  if (replacement.kind_unknown) return `Round ${round} ended with a rollback or a replacement of the model.`;
  return replacement.rollback
    ? `Round ${round} ended with a rollback to the model of round ${replacement.restored_round}.`
    : `Round ${round} ended with a replacement of the model.`;
}

/** Returns the label of a replacement. */
function formatReplacement(replacement) {
  if (replacement.kind_unknown) return "changed";
  return replacement.rollback ? "rollback" : "replaced";
}

/** Draws points, and a vertical line for each of replacedResults. */
function drawCurve(id, points, replacedResults) {
  const { width, height } = getElement(id).getBoundingClientRect();
  if (points.length === 0) {
    setContent(id, createShape("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, "Too few reports"));
    return;
  }
  const values = points.map((point) => point.value);
  const step = chooseTickStep(Math.max(...values) - Math.min(...values) || 1);
  const firstTick = Math.floor(Math.min(...values) / step);
  const tickCount = Math.max(1, Math.ceil(Math.max(...values) / step) - firstTick);
  const rounds = [...points, ...replacedResults].map(({ round }) => round);
  const firstRound = Math.min(...rounds);
  const lastRound = Math.max(firstRound + 1, ...rounds);
  const roundWidth = Math.max(1, width - margin.left - margin.right) / (lastRound - firstRound);
  const getX = (round) => margin.left + (round - firstRound) * roundWidth;
  const plotHeight = height - margin.top - margin.bottom;
  const getY = (value) => margin.top + plotHeight * (1 - (value / step - firstTick) / tickCount);

  const shapes = [createShape("text", { x: 0, y: height - 4 }, "round")];
  for (let tick = 0; tick <= tickCount; tick++) {
    const value = (firstTick + tick) * step;
    const y = getY(value);
    shapes.push(createShape("line", { x1: margin.left, x2: width - margin.right, y1: y, y2: y }),
      createShape("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, formatValue(value)));
  }
  for (let round = lastRound; round >= firstRound; round -= Math.ceil(minLabelWidthPixels / roundWidth)) {
    shapes.push(createShape("text", { x: getX(round), y: height - 4, "text-anchor": "middle" }, round));
  }
  for (const result of replacedResults) {
    const x = getX(result.round);
    const y = margin.top + plotHeight;
    const label = x > width / 2 ? { x: x - 5, "text-anchor": "end" } : { x: x + 5 };
    shapes.push(createShape("g", { class: "replacement" }, createShape("title", {}, describeReplacement(result)),
      createShape("line", { x1: x, x2: x, y1: margin.top, y2: y }),
      createShape("text", { ...label, y: y - 5 }, formatReplacement(result.replacement))));
  }
  const coordinates = points.map(({ round, value }) => `${getX(round)},${getY(value)}`);
  shapes.push(createShape("polyline", { points: coordinates.join(" ") }));
  for (const { round, value, text, className } of points) {
    const title = createShape("title", {}, `Model of round ${round}: ${text}`);
    const radius = className ? 4.5 : 2.5;
    shapes.push(createShape("circle", { class: className, cx: getX(round), cy: getY(value), r: radius }, title));
  }
  setContent(id, ...shapes);
}

function describeSummary(state) {
  const { metric_names: [name], summary, best_value: bestValue, lasting_drop: hasLastingDrop } = state.evaluation;
  if (!summary) return "";
  const value = listPoints(state, name).find((point) => point.className === "best")?.text ?? formatValue(bestValue);
  const best = `Best ${name}: ${value}, model of round ${summary.best_round}.`;
  return hasLastingDrop ? `${best} Lasting drop: for ${summary.drop_round_count} evaluations, ${name} has been well short of it.` : best;
}

export function renderEvaluation(ledgerState) {
  const id = ledgerState.selected_study;
  const state = { ...ledgerState, results: ledgerState.results.filter((result) => result.study === id) };
  setContent("evaluation-title", state.studies || id ? `Model quality of ${getStudyName(state, id)}` : "Model quality");
  const names = state.evaluation.metric_names;
  getElement("evaluation").hidden = names.length === 0;
  getElement("evaluation-note").className = state.evaluation.lasting_drop ? "drop" : "muted";
  setContent("evaluation-note", describeSummary(state));
  const replacedResults = state.results.filter((result) => result.replacement);
  setContent("replacements", ...replacedResults.slice(-1).map((result) => `${describeReplacement(result)} The best model is chosen from then on.`));
  const plots = getElement("metric-plots");
  if (plots.dataset.names !== names.join()) {
    plots.dataset.names = names.join();
    plots.replaceChildren(...names.map((name, index) => createElement("figure", {},
      createElement("figcaption", {}, name),
      createShape("svg", { id: `metric-${index}`, class: "plot", role: "img", "aria-label": `${name} by round` }))));
  }
  names.forEach((name, index) => drawCurve(`metric-${index}`, listPoints(state, name), replacedResults));
}
