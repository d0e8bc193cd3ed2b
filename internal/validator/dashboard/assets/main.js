// Polls the validator while the page is visible.

import { getElement } from "./elements.js";
import { renderEvaluation } from "./evaluation.js";
import { renderFindings, renderNorms } from "./investigations.js";
import { renderOwnHospital, renderProposals, renderResources } from "./own_hospital.js";
import { renderCredits, renderHeader, renderNotices, renderPlots, renderRound, renderValidators } from "./panels.js";
import { renderQueries } from "./queries.js";
import { clearReceipt, lookUpReceipt } from "./receipt.js";
import { LatestRequest } from "./request.js";
import { renderMissing, renderPastRounds, renderRepeatedDropouts } from "./rounds.js";
import { renderStudies } from "./studies.js";
import { renderWaits } from "./waits.js";

const pollIntervalMillis = 1000;
const renderers = [
  renderHeader, renderRound, renderValidators, renderProposals, renderStudies, renderOwnHospital, renderMissing, renderPastRounds,
  renderResources, renderRepeatedDropouts, renderWaits, renderPlots, renderNorms, renderFindings, renderEvaluation, renderCredits,
  renderQueries,
];

const stateRequest = new LatestRequest();
let pollTimer;
let updatedAt;
// An empty value selects the latest round.
let selectedRound = "";
let selectedStudy = "";

function markStale(severity, label, cause) {
  const time = updatedAt?.toISOString().slice(0, 19).replace("T", " ");
  document.body.classList.add("stale");
  renderNotices([{ severity, label, text: `${cause}. ${time ? `Last updated ${time} UTC.` : "No data has arrived."}` }]);
}

async function pollState() {
  clearTimeout(pollTimer);
  if (document.hidden) {
    stateRequest.cancel();
    // Without this, a tab that is shown again would claim its old state until the next response.
    markStale("idle", "Outdated", "a hidden tab does not refresh");
    return;
  }
  const response = await stateRequest.send(`api/state?round=${selectedRound}&study=${selectedStudy}`);
  if (!response) return;
  pollTimer = setTimeout(pollState, pollIntervalMillis);
  if (response.status !== 200) {
    markStale("critical", "No answer", `the validator does not answer (${response.text})`);
    return;
  }
  const state = JSON.parse(response.text);
  updatedAt = new Date();
  document.body.classList.remove("stale");
  for (const render of renderers) {
    try {
      render(state);
    } catch (error) {
      // One panel's failure must neither blank the others nor pass for current data.
      reportError(error);
      renderNotices([{ severity: "critical", label: "Page error", text: `${render.name} failed: ${error}` }, ...state.notices]);
    }
  }
}

function selectRound(event) {
  const round = event.target.dataset.round;
  if (round === undefined) return;
  selectedRound = round;
  getElement("missing-panel").scrollIntoView({ block: "nearest" });
  pollState();
}

function selectStudy(event) {
  selectedStudy = event.target.dataset.study ?? selectedStudy;
  pollState();
}

function moveSelection(event) {
  const buttons = [...event.currentTarget.querySelectorAll("button")];
  const index = buttons.indexOf(event.target);
  const button = buttons[{ ArrowUp: index - 1, ArrowDown: index + 1, Home: 0, End: buttons.length - 1 }[event.key]];
  if (!button) return;
  event.preventDefault();
  button.focus();
  selectedRound = button.dataset.round;
  pollState();
}

document.addEventListener("click", selectRound);
getElement("studies").addEventListener("click", selectStudy);
getElement("rounds").addEventListener("keydown", moveSelection);
getElement("credit-filter").addEventListener("input", pollState);
document.addEventListener("visibilitychange", pollState);
getElement("receipt-form").addEventListener("submit", lookUpReceipt);
getElement("receipt-form").addEventListener("input", clearReceipt);
pollState();
