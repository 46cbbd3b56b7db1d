// Orders that change only when they must, so that the eye keeps its place.

/** One item passes another only when it is this much larger, and by more than 1. */
const PASSING_RATIO = 1.1;

/**
 * The keys of `current`, where those in `previous` keep their places and newcomers fill vacancies.
 * @template K
 * @param {K[]} previous
 * @param {K[]} current
 * @returns {K[]}
 */
export function keepPlaces(previous, current) {
  const present = new Set(current);
  const known = new Set(previous);
  const newcomers = current.filter((key) => !known.has(key));
  let next = 0;
  const places = previous.map((key) => (present.has(key) ? key : newcomers[next++]));
  return [...places.filter((key) => key !== undefined), ...newcomers.slice(next)];
}

/**
 * Largest first, except that near equals stay in their previous order.
 * @template K
 * @param {K[]} previous
 * @param {Map<K, number>} sizes
 * @returns {K[]}
 */
export function steadyOrder(previous, sizes) {
  const size = (/** @type {K} */ key) => sizes.get(key) ?? 0;
  const ranked = [...sizes.keys()].sort((a, b) => size(b) - size(a));
  /** @type {K[]} */
  const order = [];
  for (const key of keepPlaces(previous, ranked)) {
    const passed = order.findIndex(
      (above) => size(key) > Math.max(size(above) * PASSING_RATIO, size(above) + 1),
    );
    order.splice(passed < 0 ? order.length : passed, 0, key);
  }
  return order;
}
