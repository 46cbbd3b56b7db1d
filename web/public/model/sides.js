// The two sides of a residual view's group: the names that rise against their factors, and those
// that fall.

import { signed } from "./format.js";

/** @import { Group } from "../data/types.js" */

export const [RISING, FALLING] = ["▲", "▼"];

/** @type {(group: Group) => (symbol: string) => string} Gives "" in a group without sides. */
export function sideIn({ falling }) {
  const fallen = new Set(falling);
  return (symbol) => (!falling ? "" : fallen.has(symbol) ? FALLING : RISING);
}

/** @type {(group: Group, symbols: string[], most: number) => string[]} Such as "▲ A B" and "▼ C". */
export function sidesOf(group, symbols, most) {
  if (!group.falling) return [symbols.slice(0, most).join(" ")];
  const sideOf = sideIn(group);
  return [RISING, FALLING].flatMap((side) => {
    const own = symbols.filter((symbol) => sideOf(symbol) === side);
    return own.length > 0 ? [side, ...own.slice(0, most)].join(" ") : [];
  });
}

/** @param {Group} group Gives each side's median move in basis points, or else the group's. */
export function moveText({ falling, rising_bp, falling_bp, return_bp }) {
  if (!falling) return signed(return_bp);
  const whole = (/** @type {number} */ size) => size.toFixed(0);
  return [rising_bp, falling_bp]
    .map((bp) => (bp === undefined ? "–" : signed(bp, whole)))
    .join(" / ");
}

/**
 * Its correlations as if the falling side had the opposite moves, so that all are positive.
 * @param {Group} group
 * @param {{shown: string[], correlations: number[][]}} detail
 */
export const unsigned = ({ falling }, { correlations }) =>
  falling ? correlations.map((row) => row.map(Math.abs)) : correlations;
