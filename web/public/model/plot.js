// The geometry of charts. Paths fill a square of side 1000, which the page stretches.

const SIDE = 1000;

/**
 * An axis with round ticks that spans the values and 0.
 * @param {number} low
 * @param {number} high
 * @returns {number[]} Its ticks, rising.
 */
export function ticks(low, high) {
  const [from, to] = [Math.min(low, 0), Math.max(high, 0)];
  const rough = Math.max(to - from, 1) / 8;
  const power = 10 ** Math.floor(Math.log10(rough));
  const gap = power * ([1, 2, 5].find((factor) => factor * power >= rough) ?? 10);
  const first = Math.floor(from / gap);
  const last = Math.max(Math.ceil(to / gap), first + 1);
  return Array.from({ length: last - first + 1 }, (_, index) =>
    Number(((first + index) * gap).toPrecision(6)),
  );
}

/**
 * An SVG path through evenly spaced values.
 * @param {number[]} values
 * @param {number} low
 * @param {number} high
 */
export function line(values, low, high) {
  const points = values.map((value, index) => {
    const x = (SIDE * index) / Math.max(values.length - 1, 1);
    return `${x.toFixed(1)},${Math.round((SIDE * (high - value)) / (high - low))}`;
  });
  return `M${points.join("L")}`;
}

/**
 * The area under the values, with a column for each. It starts from 0, so that noise looks small.
 * @param {number[]} values
 */
export function area(values) {
  const high = Math.max(1, ...values);
  const columns = values.map((value, index) => {
    const right = ((SIDE * (index + 1)) / values.length).toFixed(1);
    return value === values[index + 1] ? "" : `V${Math.round(SIDE * (1 - value / high))}H${right}`;
  });
  return `M0,${SIDE}${columns.join("")}V${SIDE}Z`;
}
