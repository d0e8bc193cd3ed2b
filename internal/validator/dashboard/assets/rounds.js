// Renders the table of past rounds, and the workstations that they lacked.

import {
  createElement, createFigure, createHospitalName, createTag, describeNoResult, formatCount, formatDuration, formatTime,
  getElement, setContent, setTable,
} from "./elements.js";
import { describeReplacement, formatMetric } from "./evaluation.js";
import { getStudyName } from "./studies.js";
import { describeWaits } from "./waits.js";

export const lossLabels = {
  dropout: "dropped out", absent: "absent", suspended: "suspended",
  no_roster: "round aborted before uploads",
};

export const describePeriod = ({ first_round: first, last_round: last }) =>
  last === 0 ? "" : first === last ? `in round ${last}` : `in rounds ${first} to ${last}`;

export const getOutcome = (result) => result.idle ? "idle" : result.repeated ? "repeated" : result.skipped ? "skipped" : result.outcome;

/** Returns a button that selects round. Its ID lets setContent keep the focus. */
export function createRoundButton(idPrefix, round, isSelected = false) {
  const button = createElement("button", {
    id: `${idPrefix}-${round}`, className: "link", ariaLabel: `Round ${round}`, ariaCurrent: isSelected ? "true" : null,
  }, round);
  button.dataset.round = round;
  return button;
}

function describeResult(result) {
  const { idle: isIdle, abort_reason: abortReason, evaluation } = result;
  if (isIdle) return "No training, for a pause or a governance change";
  // The rule names a workstation that did its part, which readers would otherwise take for the cause.
  if (abortReason?.includes(" has neighbors that ")) {
    return `Too many others were missing to hide the update of a healthy workstation (${abortReason})`;
  }
  if (!evaluation) return abortReason;
  const values = evaluation.metrics.map((metric) => `${metric.name} ${formatMetric(metric, result)}`);
  return `Model of round ${evaluation.model_round}: ${values.join(", ")}`;
}

/** Counts the credited updates that do not enter the mean as in plain federated averaging. */
function describeAdjustments(result) {
  return [[result.clipped_count, "clipped"], [result.weight_capped_count, "with a capped weight"], [result.weight_raised_count, "with a raised weight"]]
    .filter(([count]) => count > 0).map(([count, label]) => `${formatCount(count)} ${label}`)
    .concat(result.inexact ? ["inexact"] : []).join(", ");
}

export function renderPastRounds(state) {
  const { results, timings, missing } = state;
  const createSelector = ({ round }) => {
    const button = createRoundButton("round", round, round === missing.round);
    // The table is one stop of the Tab key, and the arrow keys move within it.
    button.tabIndex = round === (missing.round || results.at(-1).round) ? 0 : -1;
    return button;
  };
  const listReplacements = (result) => state.replacements.filter(({ round }) => round === result.round)
    .map((replacement) => describeReplacement(state, replacement));
  const listDetails = (result) => [describeResult(result), describeAdjustments(result), ...listReplacements(result)].filter(Boolean)
    .map((text) => createElement("div", {}, text)).concat(describeWaits(state, result.round, 1));
  const formatPhase = (phase) => (result) => {
    const timing = timings.find((candidate) => candidate.round === result.round);
    return timing && formatDuration(timing[`${phase}_s`]);
  };
  const formatNorm = ({ aggregate_norm: norm, norm_budget: budget }) =>
    budget ? `${formatCount(Number((100 * norm / budget).toPrecision(3)))}%` : "";
  setTable("rounds", results.toReversed(), [
    ["Round", createSelector],
    ...(results.some((result) => result.study) ? [["Study", (result) => getStudyName(state, result.study), "name"]] : []),
    ["Closed (UTC)", (result) => formatTime(result.time), "nowrap"],
    ["Outcome", (result) => createTag(getOutcome(result), getOutcome(result))],
    ["Credited", (result) => formatCount(result.contribution_count), "number"],
    ["Dropouts", (result) => formatCount(result.dropout_count), "number"],
    ...(state.status.light_gateway ? [] : [
      ["Check-in", formatPhase("check_in"), "number"],
      ["Submit", formatPhase("submit"), "number"],
      ["Recovery", formatPhase("recovery"), "number"],
    ]),
    ["Norm", formatNorm, "number"],
    ["Details", listDetails, "text"],
  ]);
}

function summarizeMissing(state, result) {
  const { round, known: isKnown, hospitals } = state.missing;
  if (round === 0) return createFigure("", `${describeNoResult(state, "No round with training has ended yet")}.`);
  if (result.idle) return createFigure("", "The round was idle, so nobody lost credit.");
  if (!isKnown) return createFigure(formatCount(result.dropout_count), "dropped out. Names are known only for rounds that this process has executed or fetched.");
  const missingCount = hospitals.reduce((sum, hospital) => sum + hospital.missing_count, 0);
  return createFigure(formatCount(missingCount), `missing at ${hospitals.length} ${hospitals.length === 1 ? "hospital" : "hospitals"} · ${formatCount(result.contribution_count)} credited · ${getOutcome(result)}`);
}

function listNames({ names: namesByState, missing_count: missingCount, enrolled_count: enrolledCount }) {
  const groups = Object.entries(namesByState).sort(([, left], [, right]) => left.length - right.length);
  return groups.map(([state, names], groupIndex) => {
    // If the whole hospital is missing, the names of its largest group add nothing.
    const isRemainder = missingCount === enrolledCount && groupIndex === groups.length - 1 && names.length > 1;
    const labels = isRemainder ? [groupIndex === 0 ? "all workstations" : "all others"] : names;
    return createElement("div", {}, createTag({ dropout: "warning", absent: "idle" }[state] ?? "critical", lossLabels[state]),
      ...labels.flatMap((label, index) => [index > 0 ? ", " : " ", createElement("bdi", {}, label)]));
  });
}

export function renderMissing(state) {
  const { missing, results } = state;
  setContent("missing-title", missing.round ? `Missing ${state.status.light_gateway ? "at this hospital " : ""}in round ${missing.round}` : "Missing");
  setContent("missing-note", ...summarizeMissing(state, results.find((result) => result.round === missing.round)));
  getElement("follow-latest").hidden = missing.round === (results.findLast((result) => !result.idle)?.round ?? 0);
  setTable("missing", missing.hospitals, [
    ["Hospital", (hospital) => createHospitalName(hospital.hospital, state), "name"],
    ["Missing", (hospital) => `${hospital.missing_count} of ${hospital.enrolled_count}`, "number"],
    ["Workstations", listNames, "text"],
  ]);
}

export function renderRepeatedDropouts(state) {
  const { repeated_dropouts: dropouts, own } = state;
  setContent("dropouts-note", `${dropouts.length ? "the most frequent" : "none"} at ${state.status.light_gateway ? "this" : "any"} hospital ${describePeriod(own)}`);
  setTable("repeated-dropouts", dropouts, [
    ["Workstation", (dropout) => createElement("bdi", {}, dropout.workstation), "name"],
    ["Hospital", (dropout) => createHospitalName(dropout.hospital, state), "text"],
    ["Dropped out", (dropout) => `${dropout.dropout_count} of ${dropout.roster_count}`, "number"],
    ["Last round", (dropout) => dropout.last_round, "number"],
  ]);
}
