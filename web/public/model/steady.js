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
 * The order of a list that the pointer is over. Rows keep their places as far as they can, and the
 * one that is pointed at keeps its place whatever happens, even once it is no longer listed.
 * @template K
 * @param {K[]} previous
 * @param {K[]} current
 * @param {K | undefined} pointed
 * @returns {K[]}
 */
export function underPointer(previous, current, pointed) {
  const upTo = pointed === undefined ? 0 : previous.indexOf(pointed) + 1;
  const [present, known] = [new Set(current), new Set(previous)];
  const newcomers = current.filter((key) => !known.has(key));
  let next = 0;
  const above = previous
    .slice(0, upTo)
    .map((key) => (present.has(key) || key === pointed ? key : (newcomers[next++] ?? key)));
  const placed = new Set(above);
  const rest = current.filter((key) => !placed.has(key));
  return [...above, ...keepPlaces(previous.slice(upTo), rest)];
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
