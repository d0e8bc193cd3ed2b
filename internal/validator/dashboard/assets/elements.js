// Helpers that build the page. Strings only ever become text nodes or attribute values, never markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Replaces the content of the element with id, unless it is unchanged, which keeps selections and tooltips. */
export function setContent(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode(false);
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}

/** Returns a horizontal bar. Each of segments is [className, fraction]. */
export function createBar(...segments) {
  return createElement("div", { className: "bar" }, ...segments.map(([className, fraction]) => {
    const segment = createElement("span", { className });
    segment.style.width = `${100 * (fraction || 0)}%`;
    return segment;
  }));
}

export const formatCount = (count) => count.toLocaleString("en-US");

export function formatDuration(seconds) {
  if (seconds < 59.95) return `${Math.max(0, seconds).toFixed(1)} s`;
  const wholeSeconds = Math.round(seconds);
  return `${Math.floor(wholeSeconds / 60)} min ${wholeSeconds % 60} s`;
}

export const formatTime = (time) => new Date(time).toISOString().slice(0, 16).replace("T", " ");
