// Orders a correlation matrix so that its blocks show.

/** A new order replaces the one on show only if its neighbours are this much closer. */
const WORTH_REORDERING = 0.9;

/**
 * Average-linkage clustering, joining each two clusters at their most alike ends.
 * @param {number[][]} matrix
 * @returns {number[]} Its rows, in order.
 */
export function seriate(matrix) {
  const likeness = matrix.map((row) => [...row]);
  const clusters = new Map(matrix.map((_, row) => [row, [row]]));
  while (clusters.size > 1) {
    const [a, b] = closestPair([...clusters.keys()], likeness);
    const [first, second] = [clusters.get(a) ?? [], clusters.get(b) ?? []];
    const share = first.length / (first.length + second.length);
    for (const other of clusters.keys()) {
      const mean = share * likeness[a][other] + (1 - share) * likeness[b][other];
      likeness[a][other] = likeness[other][a] = mean;
    }
    clusters.set(a, join(first, second, matrix));
    clusters.delete(b);
  }
  return [...clusters.values()].flat();
}

/**
 * The previous order with each newcomer beside its closest match, until that is clearly worse
 * than starting afresh.
 * @param {string[]} previous The symbols as last ordered.
 * @param {string[]} symbols Those of the matrix.
 * @param {number[][]} matrix
 * @returns {number[]}
 */
export function steadySeriation(previous, symbols, matrix) {
  const fresh = seriate(matrix);
  const kept = previous.map((symbol) => symbols.indexOf(symbol)).filter((row) => row >= 0);
  if (2 * kept.length <= symbols.length) return fresh;
  for (const row of fresh.filter((other) => !kept.includes(other))) {
    const likeness = kept.map((other) => matrix[row][other]);
    kept.splice(likeness.indexOf(Math.max(...likeness)) + 1, 0, row);
  }
  return length(fresh, matrix) < WORTH_REORDERING * length(kept, matrix) ? fresh : kept;
}

/**
 * @param {number[]} keys
 * @param {number[][]} likeness
 */
function closestPair(keys, likeness) {
  let [a, b] = keys;
  for (let i = 0; i < keys.length; ++i) {
    for (let j = i + 1; j < keys.length; ++j) {
      if (likeness[keys[i]][keys[j]] > likeness[a][b]) [a, b] = [keys[i], keys[j]];
    }
  }
  return [a, b];
}

/**
 * @param {number[]} first
 * @param {number[]} second
 * @param {number[][]} matrix
 */
function join(first, second, matrix) {
  const bothWays = (/** @type {number[]} */ rows) => [rows, [...rows].reverse()];
  const seam = (/** @type {number[]} */ rows) => matrix[rows[first.length - 1]][rows[first.length]];
  return bothWays(first)
    .flatMap((head) => bothWays(second).map((tail) => [...head, ...tail]))
    .reduce((best, rows) => (seam(rows) > seam(best) ? rows : best));
}

/**
 * The sum of the distances between neighbours.
 * @param {number[]} order
 * @param {number[][]} matrix
 */
function length(order, matrix) {
  return order.slice(1).reduce((sum, row, before) => sum + 1 - matrix[order[before]][row], 0);
}
