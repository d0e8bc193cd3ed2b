// Renders the credit that this hospital loses, what endangers it, and the proposals that await its approval.

import { createElement, createFigure, createStatementCommand, createTag, formatCount, formatTime, getElement, setContent, setTable } from "./elements.js";
import { describePeriod, lossLabels } from "./rounds.js";

// The arguments of createTag for each state in the round in progress.
const progressTags = {
  credited: ["done", "credited"], dropout: ["info", "checked in"], no_roster: ["info", "checked in"],
  absent: ["idle", "no check-in"], suspended: ["critical", "suspended"], paused: ["idle", "paused"],
  excluded: ["idle", "not in this round"], "": ["idle", "unknown"],
};

function describeLoss({ consecutive_lost_count: lostCount, last_lost_round: round, last_lost_state: state, report }, isStandby) {
  const lines = [];
  if (round) {
    lines.push(createElement("div", {}, `Round ${round}: ${lossLabels[state]} `,
      lostCount > 1 ? createTag("critical", `${lostCount} in a row`) : ""));
  }
  if (report) {
    lines.push(createElement("div", { className: "muted" },
      `Agent, round ${report.round}: ${report.outcome.replace("_", " ")}: `, createElement("bdi", {}, report.reason)));
  } else if (!isStandby && lostCount > 1 && (state === "absent" || state === "dropout")) {
    lines.push(createElement("div", { className: "muted" }, "No report: check that the agent runs and serves the study"));
  }
  return lines;
}

function renderOwnSamples({ credit, credit_first_round: firstRound, last_round: lastRound }, hasStudies) {
  const unpublished = ["aborted", "failed"].filter((outcome) => credit[`${outcome}_samples`] > 0)
    .map((outcome) => ` · ${formatCount(credit[`${outcome}_samples`])} in ${outcome} rounds`);
  setContent("own-samples", ...(firstRound ? createFigure(formatCount(credit.published_samples), `samples in published rounds${hasStudies ? " of all studies" : ""}${unpublished.join("")}`) : []));
  setContent("own-statement", ...(firstRound ? ["As in ", createStatementCommand(firstRound, lastRound)] : []));
}

export function renderOwnHospital({ own, status, paused: isPaused, studies }) {
  renderOwnSamples(own, Boolean(studies));
  const { credited: creditedCount = 0, ...lostCounts } = own.counts;
  const totalCount = Object.values(own.counts).reduce((sum, count) => sum + count, 0);
  const losses = Object.entries(lostCounts).map(([state, count]) => `${formatCount(count)} ${lossLabels[state]}`);
  setContent("own-note", describePeriod(own));
  setContent("own-credit", ...(totalCount === 0
    ? createFigure("", own.workstations.length ? "No ended round with training is known yet." : "No workstation is enrolled.")
    : createFigure(formatCount(creditedCount), `of ${formatCount(totalCount)} possible credits · ${losses.join(", ") || "none lost"}`)));
  const createProgressTag = ({ current_state: state }) =>
    state === "dropout" && status.phase === "recovery" ? createTag("warning", lossLabels.dropout) : createTag(...progressTags[isPaused ? "paused" : state]);
  setTable("own-workstations", own.workstations, [
    ["Workstation", (workstation) => createElement("bdi", {}, workstation.name), "name"],
    ["This round", createProgressTag],
    ["Lost", (workstation) => workstation.lost_count, "number"],
    ["Latest loss", (workstation) => describeLoss(workstation, status.standby), "text"],
  ]);
}

/** Returns the arguments of createTag and a description. */
function describeStandby(standby) {
  if (!standby) return [["idle", "none"], "No standby gateway is enrolled"];
  const service = standby.served_round
    ? `It served ${standby.served_count} of this hospital's workstations in round ${standby.served_round}`
    : "It has served no workstation in recent rounds";
  return [!standby.up ? ["critical", "down"] : standby.serving ? ["warning", "serving"] : ["done", "ready"], service];
}

export function renderResources({ resources, own, status }) {
  const createItem = (name, tag, detail) => createElement("div", { id: name.replace(" ", "-") },
    createElement("dt", {}, `${name} `, createTag(...tag)), createElement("dd", {}, detail));
  setContent("resources",
    ...resources.map(({ name, detail, at_risk: isAtRisk }) => createItem(name, isAtRisk ? ["warning", "credit at risk"] : ["done", "ok"], detail)),
    status.light_gateway && !own.standby ? "" : createItem("standby", ...describeStandby(own.standby)));
}

export function renderProposals({ own, status }) {
  getElement("approvals").hidden = own.proposals.length === 0;
  setTable("proposals", own.proposals, [
    ["ID", (proposal) => proposal.id],
    ["Change", (proposal) => proposal.change, "text"],
    ["Proposer", (proposal) => createElement("bdi", {}, proposal.proposer), "name"],
    ["Approvals", (proposal) => `${proposal.approval_count} of ${status.quorum}`, "nowrap"],
    ["Expires (UTC)", (proposal) => formatTime(proposal.expires_at), "nowrap"],
  ]);
}
