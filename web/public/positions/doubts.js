// Questions about particular rows, which can be put only once the columns are chosen.

import { counted } from "../model/format.js";

/** @import { Row } from "./table.js" */

/** Each doubt's label, and its answers in words. None has an answer until the user gives one. */
export const DOUBTS = {
  // The reading gives its options, which are the file's dates.
  day: { label: "Date to use", options: {} },
  "empty-date": { label: "No date", options: { above: "As the row above", none: "Count them" } },
  hundredths: {
    label: "Pence or cents",
    options: { divide: "Divide by 100", whole: "Take as they are" },
  },
  words: { label: "Shorts are", options: { first: "The first", second: "The second" } },
  mark: { label: "This side is", options: { long: "Long", short: "Short", neither: "Neither" } },
  totals: { label: "Totals", options: { out: "Leave out", in: "Count as positions" } },
  disagreeing: { label: "File's total", options: { out: "Leave out", in: "Count as positions" } },
  lists: { label: "Earlier lists", options: { out: "Leave out", in: "Count as positions" } },
  cash: { label: "Cash", options: { out: "Leave out", in: "Count as positions" } },
  "empty-symbol": { label: "No symbol", options: { out: "Leave out", above: "As the row above" } },
  "empty-book": { label: "No book", options: { above: "As the row above", none: "In no book" } },
  "empty-side": { label: "No side", options: { above: "As the row above", none: "Long" } },
  "empty-currency": {
    label: "No currency",
    options: { above: "As the row above", none: "Apart from the rest" },
  },
  unreadable: { label: "Unreadable rows", options: { out: "Leave out" } },
  netting: { label: "Both sides", options: { net: "Net them", both: "Count both in the gross" } },
};

/** @typedef {keyof typeof DOUBTS | `mark-${number}`} Doubt Each unknown side has its own. */
/** @typedef {Partial<Record<Doubt, string>>} Answers Each is a key of its doubt's options. */

/** @param {Doubt} doubt */
export const wordingOf = (doubt) =>
  DOUBTS[/** @type {keyof typeof DOUBTS} */ (doubt.replace(/-\d+$/, ""))];

/**
 * @param {Row[]} rows
 * @param {number} limit
 */
export function nameRows(rows, limit) {
  const lines = [...new Map(rows.map((row) => [row.line, row])).values()];
  const named = lines
    .slice(0, limit)
    .map(({ line, cells }) => `line ${line} (${cells.filter(Boolean).join(" ")})`);
  if (lines.length > limit) named.push(counted(lines.length - limit, "other"));
  return named.join(", ");
}
