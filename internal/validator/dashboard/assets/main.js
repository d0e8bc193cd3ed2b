// Polls the validator while the page is visible, and looks up receipts.

import { createElement, formatCount, getElement, setContent } from "./elements.js";
import { renderEvaluation } from "./evaluation.js";
import { renderFindings, renderNorms } from "./investigations.js";
import { renderCredits, renderHeader, renderPlots, renderReadiness, renderRound, renderValidators } from "./panels.js";

const pollIntervalMillis = 1000;
const requestTimeoutMillis = 10_000;

async function fetchJSON(url) {
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMillis) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

async function pollState() {
  // An animation frame waits while the page is hidden.
  const scheduleNextPoll = () => setTimeout(() => requestAnimationFrame(pollState), pollIntervalMillis);
  const state = await fetchJSON("api/state").catch((error) => renderReadiness("No answer", `The validator does not answer, so this page is outdated: ${error.message}`));
  scheduleNextPoll();
  document.body.classList.toggle("stale", !state);
  if (state) [renderHeader, renderRound, renderValidators, renderPlots, renderNorms, renderFindings, renderEvaluation, renderCredits].forEach((render) => render(state));
}

async function lookUpReceipt(event) {
  event.preventDefault();
  const url = `api/receipt?${new URLSearchParams(new FormData(event.target))}`;
  try {
    const receipt = await fetchJSON(url);
    setContent("receipt",
      createElement("p", {}, `${receipt.workstation} of ${receipt.hospital} is credited in round ${receipt.round} with ${formatCount(receipt.sample_count)} samples. `,
        createElement("a", { href: url, download: `receipt-${receipt.round}.json` }, "Download the receipt")),
      createElement("pre", {}, `${receipt.entry}\n\n${receipt.proof}`));
  } catch (error) {
    setContent("receipt", createElement("p", {}, `No receipt: ${error.message}.`));
  }
}

getElement("receipt-form").addEventListener("submit", lookUpReceipt);
pollState();
