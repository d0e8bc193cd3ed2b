// Looks up receipts.

import { createElement, formatCount, setContent } from "./elements.js";
import { LatestRequest } from "./request.js";

const receiptRequest = new LatestRequest();

// Only status 404 states that no receipt exists.
const refusalLabels = { 400: "Check the query", 404: "No receipt", 409: "Not known yet" };

const createAnswer = (className, label, ...details) =>
  createElement("p", { className }, createElement("b", {}, `${label}: `), ...details);

export function clearReceipt() {
  receiptRequest.cancel();
  setContent("receipt");
}

export async function lookUpReceipt(event) {
  event.preventDefault();
  const url = `api/receipt?${new URLSearchParams(new FormData(event.target))}`;
  setContent("receipt", createElement("p", { className: "muted" }, "Looking up…"));
  const response = await receiptRequest.send(url);
  if (!response) return;
  if (response.status === 200) {
    const receipt = JSON.parse(response.text);
    setContent("receipt",
      createAnswer("done", "Credited", createElement("bdi", {}, receipt.workstation), " of ", createElement("bdi", {}, receipt.hospital),
        ` is credited in round ${receipt.round} with ${formatCount(receipt.sample_count)} samples. `,
        `${response.headers.get("Fedledger-Round-Outcome")} `,
        createElement("a", { href: url, download: `receipt-${receipt.round}.json` }, "Download the receipt")),
      createElement("pre", { tabIndex: 0 }, `${receipt.entry}\n\n${receipt.proof}`));
  } else if (response.status in refusalLabels) {
    setContent("receipt", createAnswer("warning", refusalLabels[response.status], response.text));
  } else {
    setContent("receipt", createAnswer("critical", "Lookup failed",
      `the validator does not answer (${response.text}). A receipt may exist, so try again.`));
  }
}
