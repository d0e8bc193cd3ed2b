// Formats the values of a query's answer, each of which is {value, low, high, suppressed}.

const digitCount = 4;

export const formatNumber = (number) => number === undefined || number === null ? "-"
  : String(Math.abs(number) >= 1e4 ? Math.round(number) : Number(number.toPrecision(digitCount)));

/** Rounds bound in direction, which is -1 or 1, so that the shown interval holds the exported one. */
function formatBound(bound, direction) {
  if (!bound) return formatNumber(bound);
  const unit = Math.min(1, 10 ** (Math.floor(Math.log10(Math.abs(bound))) + 1 - digitCount));
  const rounded = Math.round(bound / unit) * unit;
  return formatNumber(direction * (bound - rounded) > 1e-9 * unit ? rounded + direction * unit : rounded);
}

export const hasInterval = ({ low, high }) => low !== undefined || high !== undefined;

export const formatValue = (cell) => (cell.suppressed ? "suppressed" : formatNumber(cell.value)) +
  (hasInterval(cell) ? ` (${formatBound(cell.low, -1)} to ${formatBound(cell.high, 1)})` : "");
