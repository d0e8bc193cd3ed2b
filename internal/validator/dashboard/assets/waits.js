// Renders the hospitals and steps that rounds waited for.

import { createElement, createHospitalName, formatDuration, setContent, setTable } from "./elements.js";

const stepLabels = {
  check_in: "slow check-ins", absence: "absent workstations", upload: "slow uploads", dropout: "dropouts",
  result_vote: "slow result vote", leader: "replaced as leader", quorum: "no quorum",
  check_in_hold: "held check-in past its deadline", upload_hold: "held the uploads past their deadline",
};

const describeStep = ({ step, served_hospital: servedHospital }) =>
  stepLabels[step] + (servedHospital ? `, by its own account for a workstation of ${servedHospital}` : "");

const joinNames = (elements) => elements.flatMap((element, index) => index > 0 ? [", ", element] : [element]);

function describeWait(wait) {
  const { step, hospital, silent_hospitals: silentHospitals, other_hospitals: otherHospitals = [] } = wait;
  const createName = (name) => createElement("bdi", {}, name);
  if (step !== "quorum") return [...joinNames([hospital, ...otherHospitals].map(createName)), `: ${describeStep(wait)}.`];
  if (!silentHospitals) return ["a quorum: validators sent heartbeats, but too few voted."];
  return ["a quorum: ", ...joinNames(silentHospitals.map(createName)), silentHospitals.length > 1 ? " were" : " was", " out of contact, or had a hung disk."];
}

/** Returns the waits of round, the longest first, or undefined unless this validator has followed all of it. */
function findWaits({ status, timings }, round) {
  if (!timings.some((timing) => timing.round === round)) return undefined;
  return status.rounds.find((record) => record.round === round).waits ?? [];
}

/** Returns a line for each of the maxCount longest waits of round. */
export function describeWaits(state, round, maxCount) {
  return (findWaits(state, round) ?? []).slice(0, maxCount).map((wait) => createElement("div", {},
    `Waited ${formatDuration(wait.duration_ns / 1e9)} for `, ...describeWait(wait)));
}

export function renderWaits(state) {
  const { round } = state.missing;
  const waits = findWaits(state, round);
  // Some workstation is absent from most rounds, and that wait would hide the one for a slow hospital.
  setContent("last-wait", ...describeWaits(state, state.results.at(-1)?.round, 2));
  setContent("waits-title", round ? `Waits in round ${round}` : "Waits");
  setContent("waits-note", !waits ? "known for the last 31 rounds that this validator followed" : waits.length ? "" : "none of 0.25 s or more");
  setTable("waits", waits ?? [], [
    ["Hospital", (wait) => wait.hospital ? joinNames([wait.hospital, ...wait.other_hospitals ?? []].map((name) => createHospitalName(name, state)))
      : wait.silent_hospitals ? joinNames(wait.silent_hospitals.map((name) => createHospitalName(name, state))) : "unknown", "name"],
    ["Step", describeStep],
    ["Waited", (wait) => formatDuration(wait.duration_ns / 1e9), "number"],
  ]);
}
