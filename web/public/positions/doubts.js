// Questions about particular rows, which can be put only once the columns are chosen.

import { counted } from "../model/format.js";

/** @import { Row } from "./table.js" */

/** Each doubt's label, and its answers in words. None has an answer until the user gives one. */
export const DOUBTS = {
  totals: { label: "Totals", options: { out: "Leave out", in: "Count as positions" } },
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

/** @typedef {keyof typeof DOUBTS} Doubt */
/** @typedef {Partial<Record<Doubt, string>>} Answers Each is a key of its doubt's options. */

/** Notes the questions that a reading raises, and gives the answers that the user has given. */
export class Doubts {
  /** @type {Map<Doubt, string>} Answered or not. */
  questions = new Map();
  #answers;

  /** @param {Answers} answers */
  constructor(answers) {
    this.#answers = answers;
  }

  get areSettled() {
    return [...this.questions.keys()].every((doubt) => this.#answers[doubt]);
  }

  /**
   * @param {Doubt} doubt
   * @param {string} question
   */
  ask(doubt, question) {
    this.questions.set(doubt, question);
    return this.#answers[doubt];
  }

  /**
   * Asks only if there are such rows.
   * @param {Doubt} doubt
   * @param {Row[]} rows
   * @param {string} remark What is said of them.
   */
  askAbout(doubt, rows, remark) {
    return rows.length > 0 ? this.ask(doubt, `${remark}: ${nameRows(rows, 3)}.`) : undefined;
  }
}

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
