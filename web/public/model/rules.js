// Rules in words, and positions as a book that the cluster can keep.

import { counted, whole } from "./format.js";
import { labelOf } from "./list-views.js";

/** @import { Rule, Unmatched } from "../data/risk-api.js" */
/** @import { Book } from "../positions/book.js" */

/** @param {number} value Without the noise that a multiplication by 100 leaves. */
export const tidy = (value) => Number(value.toPrecision(12));

/** @type {(rule: Rule, cluster: {user?: string}) => string} */
export function describeRule(rule, cluster) {
  const { when, view, to, above = 0, book, symbols, events, unmatched = [] } = rule;
  const { steps = 0, deviations, size } = rule;
  const label = book && labelOf(book, cluster);
  const lost = deviations === undefined ? whole(above) : `${deviations} deviations`;
  const watched = [symbols?.join(", "), label && `a name of ${label}`].filter(Boolean);
  const group = watched.length > 0 ? `A group with ${watched.join(" or ")}` : "A group";
  const cause = {
    pnl: `${label || "Any book"} loses over ${lost} in ${counted(steps, "step")}`,
    share: `A group holds over ${tidy(100 * above)}% of ${label || "any book"}`,
    sensitivity: `One deviation of a group moves ${label || "any book"} by over ${whole(above)}`,
    crowd: `${group} is new, with ${size} or more members`,
    move: `${group} moves over ${above} deviations`,
    event: `${group} ${events?.join(" or ").replace("_", " ")}`,
  }[when];
  const sent = to.length > 0 ? `; sent to ${to.join(", ")}` : "";
  const lacking = unmatched.length > 0 ? `. No instrument matches ${unmatched.join(", ")}` : "";
  return `${cause}, in the view ${labelOf(view, cluster)}${sent}${lacking}`;
}

/** @param {Rule} rule Gives why it is not being checked, or "". */
export function describeFault({ fault }) {
  const lost = /^no such (book|view)$/.exec(fault ?? "")?.[1];
  if (lost)
    return `Not checked: its ${lost} was deleted, or is no longer shared. Edit the rule, or delete it.`;
  return fault ? `Not checked now: ${fault}.` : "";
}

/** @type {(unmatched: Unmatched, gross: number) => number} */
export const unmatchedShare = (unmatched, gross) => unmatched.gross / (gross || 1);

/** @param {string} label Gives the nearest name that the cluster allows. */
export function nameFor(label) {
  const plain = label.normalize("NFKD").replace(/\p{M}/gu, "").replaceAll("ß", "ss");
  return (plain.match(/[\w.-]+/g) ?? []).join("-").slice(0, 64);
}

/**
 * A symbol gets the feed's spelling, or else keeps the file's, which may be an alias.
 * @param {Book} book
 * @param {{symbol: string}[]} rows The file's.
 * @param {Map<string, string>} carried
 * @returns {Record<string, number>} The net of each symbol.
 */
export function positionsOf(book, rows, carried) {
  const spelled = new Map(rows.map(({ symbol }) => [book.keyOf(symbol), symbol]));
  const nets = book.symbols.map((key) => {
    return [carried.get(key) ?? spelled.get(key), book.exposure([key]).net];
  });
  return Object.fromEntries(nets.filter(([, net]) => net !== 0));
}
