// Renders the table of studies.

import { createElement, createTag, formatCount, getElement, setTable } from "./elements.js";

const stateClasses = { active: "active", waiting: "warning", out_of_budget: "warning", paused: "idle", ended: "idle" };
const participationClasses = { joined: "done", invited: "warning", left: "idle" };

/** Returns the name of the study with id, or its number if this process does not know it. */
export const getStudyName = ({ studies = [] }, id = 0) =>
  studies.find((study) => study.id === id)?.name ?? (id === 0 ? "default" : `study ${id}`);

function createStudyButton({ id, name }, selectedId) {
  const button = createElement("button", { id: `study-${id}`, className: "link", ariaCurrent: id === selectedId ? "true" : null }, name);
  button.dataset.study = name;
  return button;
}

function describeBudget({ spent_epsilon: spent, paid_epsilon: paid, max_epsilon: maximum }) {
  return `epsilon ${spent} of ${maximum} spent${paid > spent ? `, or up to ${paid} at a workstation that has uploaded to aborted rounds` : ""}`;
}

function listNotes(study) {
  const { query: isQuery, without_answer: lacksAnswer, reason, unpublished_count: unpublishedCount, evaluation, state } = study;
  return [
    isQuery && (lacksAnswer ? `query, ended without an answer${reason ? ` (${reason})` : ""}` : "query"),
    study.privacy_budget && describeBudget(study),
    state === "active" && unpublishedCount > 0 && `${unpublishedCount} unpublished in a row`,
    evaluation.lasting_drop && "model degraded",
  ].filter(Boolean).join(" · ");
}

function createStateTag({ state, aborting: isAborting, unpublished_count: unpublishedCount, without_answer: lacksAnswer }) {
  if (state === "active" && unpublishedCount > (isAborting ? 0 : 1)) return createTag("critical", "active, aborting");
  return createTag(lacksAnswer ? "warning" : stateClasses[state], state.replaceAll("_", " "));
}

export function renderStudies({ studies = [], selected_study: selectedId = 0 }) {
  getElement("studies-panel").hidden = studies.length === 0;
  setTable("studies", studies.toSorted((left, right) => (left.state === "ended") - (right.state === "ended")), [
    ["Study", (study) => createStudyButton(study, selectedId), "name"],
    ["State", createStateTag],
    ["This hospital", ({ participation }) => participation === "none" ? "" : createTag(participationClasses[participation], participation)],
    ["Joined", (study) => `${study.joined_count} of ${study.participant_count}`, "number"],
    ["Rounds", ({ release_count: count, rounds }) => formatCount(count) + (rounds ? ` of ${formatCount(rounds)}` : ""), "number"],
    ["Privacy", (study) => study.privacy],
    ["Lead", (study) => createElement("bdi", {}, study.lead ?? ""), "name"],
    ["Notes", listNotes, "text"],
  ]);
}
