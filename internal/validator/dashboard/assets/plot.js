// Stacked bar plots with one bar for each round.

import { formatCount, getElement, setContent } from "./elements.js";

const margin = { top: 10, right: 4, bottom: 20, left: 48 };
const minSlotCount = 12;
const maxSlotCount = 31;
const minLabelWidthPixels = 44;

export function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

/** Returns the smallest of 1, 2 and 5 times a power of ten that covers maximum in four steps. */
export function chooseTickStep(maximum) {
  const power = 10 ** Math.floor(Math.log10(maximum / 4));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => 4 * step >= maximum);
}

/**
 * Draws those of bars that are among the latest rounds up to lastRound, in the SVG element with id.
 * A bar is {round, description, segments: [[className, value]]}. The vertical axis reaches at least minMaximum.
 */
export function drawPlot(id, { bars, lastRound, unit, minMaximum, emptyText }) {
  const { width, height } = getElement(id).getBoundingClientRect();
  const slotCount = Math.min(maxSlotCount, Math.max(minSlotCount, lastRound));
  const firstRound = Math.max(1, lastRound - slotCount + 1);
  const visibleBars = bars.filter((bar) => bar.round >= firstRound);
  if (visibleBars.length === 0) {
    setContent(id, createShape("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, bars.length > 0 ? `None in the last ${slotCount} rounds` : emptyText));
    return;
  }
  const maximum = Math.max(minMaximum, ...visibleBars.map((bar) => bar.segments.reduce((sum, [, value]) => sum + value, 0)));
  const step = chooseTickStep(maximum);
  const tickCount = Math.ceil(maximum / step);
  const slotWidth = Math.max(1, width - margin.left - margin.right) / slotCount; // A hidden plot has no width.
  const getX = (round) => margin.left + (round - firstRound + 0.5) * slotWidth;
  const getY = (value) => margin.top + (height - margin.top - margin.bottom) * (1 - value / (tickCount * step));

  const shapes = [createShape("text", { x: 0, y: height - 4 }, "round")];
  for (let tick = 0; tick <= tickCount; tick++) {
    const y = getY(tick * step);
    shapes.push(createShape("line", { x1: margin.left, x2: width - margin.right, y1: y, y2: y }),
      createShape("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, formatCount(tick * step) + unit));
  }
  for (let round = lastRound; round >= firstRound; round -= Math.ceil(minLabelWidthPixels / slotWidth)) {
    shapes.push(createShape("text", { x: getX(round), y: height - 4, "text-anchor": "middle" }, round));
  }
  for (const { round, description, segments } of visibleBars) {
    let total = 0;
    shapes.push(createShape("g", {}, createShape("title", {}, `Round ${round}: ${description}`), ...segments.map(([className, value]) => {
      total += value;
      // A bar of value 0 keeps a height, since its color states the outcome.
      const barHeight = Math.max(segments.length === 1 ? 2 : 0, getY(0) - getY(value));
      return createShape("rect", { class: className, x: getX(round) - 0.35 * slotWidth, y: getY(total), width: 0.7 * slotWidth, height: barHeight });
    })));
  }
  setContent(id, ...shapes);
}
