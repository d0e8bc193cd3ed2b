// Line plots of the global model's aggregated metrics.

import { createElement, getElement, setContent } from "./elements.js";
import { chooseTickStep, createShape } from "./plot.js";
import { getStudyName } from "./studies.js";

const margin = { top: 10, right: 16, bottom: 20, left: 56 };
const minLabelWidthPixels = 56;

/** Returns {round, value, text, className} for each evaluation of the metric with name, by the round of its model. */
function listPoints(state, name) {
  return state.study_results.flatMap((result) => {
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

/** Returns a sentence about the replacement of a model, which may be of another study than its round. */
export function describeReplacement(state, { round, study, rollback: isRollback, restored_round: restoredRound }) {
  const suffix = state.studies ? ` in study ${getStudyName(state, study)}` : "";
  return `Round ${round} ended with ${isRollback ? `a rollback to the model of round ${restoredRound}` : "a replacement of the model"}${suffix}.`;
}

function describeEmptyCurve({ study_results: results, earlier_results: hasEarlierResults }) {
  if (results.some((result) => result.outcome === "published")) return "Too few reports";
  if (!hasEarlierResults) return "No published round yet";
  return results.length === 0 ? "No result is known here yet" : `No published round since round ${results[0].round}`;
}

/** Draws the metric with name, and a vertical line for each of replacements. */
function drawCurve(id, state, name, replacements) {
  const points = listPoints(state, name);
  const { width, height } = getElement(id).getBoundingClientRect();
  if (points.length === 0) {
    setContent(id, createShape("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, describeEmptyCurve(state)));
    return;
  }
  const values = points.map((point) => point.value);
  const step = chooseTickStep(Math.max(...values) - Math.min(...values) || 1);
  const firstTick = Math.floor(Math.min(...values) / step);
  const tickCount = Math.max(1, Math.ceil(Math.max(...values) / step) - firstTick);
  const rounds = [...points, ...replacements].map(({ round }) => round);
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
  for (const replacement of replacements) {
    const x = getX(replacement.round);
    const y = margin.top + plotHeight;
    const label = x > width / 2 ? { x: x - 5, "text-anchor": "end" } : { x: x + 5 };
    shapes.push(createShape("g", { class: "replacement" }, createShape("title", {}, describeReplacement(state, replacement)),
      createShape("line", { x1: x, x2: x, y1: margin.top, y2: y }),
      createShape("text", { ...label, y: y - 5 }, replacement.rollback ? "rollback" : "replaced")));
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

/** Returns a sentence if the plots lack the study's first rounds. */
function describeCut(state) {
  const { study_results: [first], earlier_results: hasEarlierResults, selected_study: id } = state;
  if (!hasEarlierResults || !first) return "";
  return `The plots begin with round ${first.round}; 'fedledger model history --last 0${id ? ` --study ${getStudyName(state, id)}` : ""}' has all.`;
}

export function renderEvaluation(state) {
  const id = state.selected_study;
  setContent("evaluation-title", state.studies || id ? `Model quality of ${getStudyName(state, id)}` : "Model quality");
  const names = state.evaluation.metric_names;
  getElement("evaluation").hidden = names.length === 0;
  getElement("evaluation-note").className = state.evaluation.lasting_drop ? "drop" : "muted";
  setContent("evaluation-note", describeSummary(state));
  const firstRound = state.earlier_results ? state.study_results[0]?.round ?? 0 : 0;
  const replacements = state.replacements.filter(({ study, round }) => study === id && round >= firstRound);
  const notes = replacements.slice(-1).map((replacement) => `${describeReplacement(state, replacement)} The best model is chosen from then on.`);
  setContent("replacements", [...notes, describeCut(state)].join(" ").trim());
  const plots = getElement("metric-plots");
  if (plots.dataset.names !== names.join()) {
    plots.dataset.names = names.join();
    plots.replaceChildren(...names.map((name, index) => createElement("figure", {},
      createElement("figcaption", {}, name),
      createShape("svg", { id: `metric-${index}`, class: "plot", role: "img", "aria-label": `${name} by round` }))));
  }
  names.forEach((name, index) => drawCurve(`metric-${index}`, state, name, replacements));
}
