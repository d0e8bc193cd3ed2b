// Each function renders one panel from the body of api/state.

import {
  createBar, createElement, createHospitalName, createStatementCommand, createTag, describeNoResult, formatCount,
  formatDuration, getElement, setContent,
} from "./elements.js";
import { drawPlot } from "./plot.js";
import { createRoundButton, getOutcome } from "./rounds.js";

const getSecondsBetween = (start, end) => (Date.parse(end) - Date.parse(start)) / 1000;

function classifyPeer(peer, status) {
  if (!peer.connected) return "disconnected";
  // A heartbeat can be 2 s old, so the previous round is normal.
  return peer.round + 1 < status.round ? "lagging" : "connected";
}

export function renderHeader({ consortium, status, notices, version }) {
  document.title = `${status.hospital || "Not a member"} · fedledger`;
  setContent("identity", createElement("bdi", {}, consortium), " · ",
    createElement("b", {}, createElement("bdi", {}, status.hospital || "not a member")), status.standby ? " (standby gateway)" : "");
  document.body.classList.toggle("light-gateway", Boolean(status.light_gateway));
  setContent("ledger", status.light_gateway ? `Epoch ${status.epoch}` : `Epoch ${status.epoch} · height ${formatCount(status.height)} · ${formatCount(status.checkpoint_size)} certified log entries`);
  setContent("version", `fedledger ${version}`);
  renderNotices(notices);
}

/** Shows notices, of which the first is the most severe. */
export function renderNotices(notices) {
  getElement("readiness").className = `badge ${notices[0]?.severity ?? "connected"}`;
  setContent("readiness", notices[0]?.label ?? "Ready");
  setContent("problem", ...notices.map(({ severity, label, text }) =>
    createElement("li", { className: severity }, createElement("b", {}, `${label}: `), text)));
}

export function renderRound({ status, deadline, paused, results }) {
  const round = status.rounds.at(-1);
  const notes = [status.round === 0 ? "waiting for the validators" : `open for ${formatDuration(getSecondsBetween(round.opened_at, status.time))}`];
  if (status.light_gateway) notes.push("counts of this hospital");
  if (paused) notes.push("training is paused");
  if (deadline) {
    const remainingSeconds = getSecondsBetween(status.time, deadline);
    notes.push(remainingSeconds > 0 ? `deadline in ${formatDuration(remainingSeconds)}` : "the deadline has passed");
  }
  for (const { subject, done_bytes, total_bytes } of status.transfers ?? []) {
    notes.push(`${subject}: ${(done_bytes / 1e6).toFixed(1)} of ${(total_bytes / 1e6).toFixed(1)} MB`);
  }
  setContent("round", status.round === 0 ? "No round yet" : `Round ${status.round}${status.study ? ` · ${status.study}` : ""}`);
  setContent("round-note", notes.join(" · "));
  const phases = [
    { name: "check_in", label: "Check-in", start: round.opened_at, end: round.roster_at, count: round.roster_count, total: round.eligible_count, noun: "checked in" },
    { name: "submit", label: "Submit", start: round.roster_at, end: round.closed_at, count: round.credited_count, total: round.roster_count, noun: "credited" },
    { name: "recovery", label: "Recovery", start: round.closed_at, count: round.recovery_message_count, total: status.peers.length, noun: "sent shares" },
  ];
  const activeIndex = phases.findIndex((phase) => phase.name === status.phase);
  setContent("phases", ...phases.map(({ label, start, end, count, total, noun }, index) => {
    const className = index < activeIndex ? "done" : index === activeIndex ? "active" : "pending";
    return createElement("li", { className, ariaCurrent: index === activeIndex ? "step" : null },
      createElement("div", { className: "heading" }, createElement("b", {}, label),
        createElement("span", {}, start ? formatDuration(getSecondsBetween(start, end ?? status.time)) : "")),
      createElement("p", { className: label === "Recovery" ? "figure validator-only" : "figure" }, createElement("strong", {}, formatCount(count)), " ",
        createElement("span", { className: "muted" }, `of ${formatCount(total)} ${noun}`)),
      createBar(["", count / total]));
  }));
  const last = results.at(-1);
  setContent("last-result", last
    ? `Round ${last.round} ${getOutcome(last)}: ${formatCount(last.contribution_count)} credited, ${formatCount(last.dropout_count)} dropped out.`
    : `${describeNoResult({ status, results }, "No ended round yet")}.`);
  const unpublished = results.filter((result) => result.abort_reason && !result.idle && !result.repeated);
  setContent("last-abort", ...(unpublished.length === 0 ? [] : [
    `${unpublished.length} of the last ${results.length} ${last.round - results[0].round < results.length ? "" : "known "}rounds aborted or failed, most recently round `,
    createRoundButton("last-abort", unpublished.at(-1).round), "."]));
}

export function renderValidators({ status, members, tolerable_failure_count: tolerableCount }) {
  const listPeers = (state) => status.peers.filter((peer) => classifyPeer(peer, status) === state);
  const connectedCount = status.peers.length - listPeers("disconnected").length;
  setContent("connected-count", connectedCount);
  setContent("committee-size", `of ${status.peers.length} connected · ` +
    (tolerableCount < 0 ? `${-tolerableCount} short of the quorum` : tolerableCount === 0 ? "one more failure stalls the ledger" : `${tolerableCount} more may fail`));
  setContent("quorum-note", `view ${formatCount(status.view)} · leader `, createElement("bdi", {}, status.peers[status.leader]?.hospital ?? "unknown"));
  const threshold = createElement("span", { className: "threshold" }, `quorum ${status.quorum}`);
  threshold.style.left = `${100 * status.quorum / status.peers.length}%`;
  setContent("quorum-meter", ...["connected", "lagging", "disconnected"].flatMap((state) =>
    listPeers(state).map((peer) => createElement("span", { className: `cell ${state}`, title: `${peer.hospital}: ${state}` }))), threshold);
  const problems = [["disconnected", "Disconnected"], ["lagging", "Lagging"]].filter(([state]) => listPeers(state).length > 0)
    .map(([state, label]) => `${label}: ${listPeers(state).map((peer) => peer.hospital).join(", ")}.`);
  setContent("unhealthy-peers", problems.join(" ") || "All validators are connected and current.");
  const disconnectedNames = members.filter((member) => !member.connected).map((member) => member.hospital);
  setContent("members", members.length === 0 ? "" : `${members.length - disconnectedNames.length} of ${members.length} member gateways are connected.`,
    disconnectedNames.length === 0 ? "" : ` Disconnected: ${disconnectedNames.join(", ")}.`);
}

export function renderPlots({ status, timings, results }) {
  const lastRound = status.round - 1;
  drawPlot("time-plot", {
    lastRound, unit: " s", minMaximum: 0.1, emptyText: "No whole round since this process started",
    bars: timings.map((timing) => {
      const segments = ["check_in", "submit", "recovery"].map((phase) => [phase, timing[`${phase}_s`]]);
      return { round: timing.round, segments, description: segments.map(([phase, seconds]) => `${phase} ${formatDuration(seconds)}`).join(", ") };
    }),
  });
  drawPlot("dropout-plot", {
    lastRound, unit: "", minMaximum: 4, emptyText: describeNoResult({ status, results }, "No ended round with training yet"),
    bars: results.filter((result) => !result.idle).map((result) => ({
      round: result.round, segments: [[result.outcome, result.dropout_count]],
      description: `${result.outcome}, ${result.dropout_count} of ${result.dropout_count + result.contribution_count} dropped out`,
    })),
  });
}

/** Removes the case and the accents, which a search ignores. */
const foldText = (text) => text.toLowerCase().normalize("NFD").replace(/\p{Diacritic}/gu, "");

export function renderCredits(pageState) {
  const { status, members, results, credits } = pageState;
  const peersByName = new Map([...status.peers, ...members].map((peer) => [peer.hospital, peer]));
  const filter = getElement("credit-filter").value.trim();
  const matches = credits.filter((credit) => foldText(credit.hospital).includes(foldText(filter)));
  setContent("no-credits", matches.length === 0 ? `No hospital's name contains "${filter}".` : "");
  const [first, last] = [results[0], results.at(-1)];
  setContent("credit-period", ...(first
    ? [`Samples${pageState.studies ? " of all studies" : ""} in rounds ${first.round} to ${last.round}, as in `, createStatementCommand(first.round, last.round)]
    : [describeNoResult(pageState, "No ended round yet")]));
  const countUnpublished = (credit) => credit.aborted_samples + credit.failed_samples;
  const maximum = Math.max(...credits.map((credit) => credit.published_samples + countUnpublished(credit)));
  const formatCredit = (credit) => formatCount(credit.published_samples) + (countUnpublished(credit) ? ` + ${formatCount(countUnpublished(credit))}` : "");
  getElement("credits").style.setProperty("--count-width", `${Math.max(...credits.map((credit) => formatCredit(credit).length))}ch`);
  setContent("credits", ...matches.map((credit) => {
    const { hospital, published_samples: publishedCount, aborted_samples: abortedCount, failed_samples: failedCount } = credit;
    const state = peersByName.has(hospital) ? classifyPeer(peersByName.get(hospital), status) : "former";
    const name = createHospitalName(hospital, pageState);
    if (state === "former") name.append(" ", createTag("former", "removed"));
    return createElement("li", { className: hospital === status.hospital ? "own" : "", title: `${hospital} (${state}): ${publishedCount} samples in published rounds, ${abortedCount} in aborted rounds, ${failedCount} in failed rounds` },
      createElement("span", { className: `marker ${state}` }), name,
      createBar(["published", publishedCount / maximum], ["aborted", abortedCount / maximum], ["failed", failedCount / maximum]),
      createElement("span", { className: "count" }, formatCredit(credit)));
  }));
}
