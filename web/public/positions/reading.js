// Turns a sheet's rows into positions under the chosen columns. A row counts by itself only if it is
// the one plain row of an instrument in its book. Any other counts only if the user says so.

import { counted, percent, signed, whole } from "../model/format.js";
import { groupBy } from "../model/group-by.js";
import { NONE } from "./columns.js";
import { entriesOf } from "./entries.js";
import { isNumber } from "./numbers.js";
import { addsUp, findSums, findTotals } from "./sums.js";
import { findContainingBooks } from "./total-books.js";

/** @import { KeyOf } from "../model/spelling.js" */
/** @import { Choices } from "./columns.js" */
/** @import { Entry } from "./entries.js" */
/** @import { Sheet } from "./sheet.js" */

/**
 * @typedef {object} Position
 * @property {number} line
 * @property {string} symbol As the file spells it.
 * @property {number} value Negative for a short.
 * @property {string} book "" unless books are kept apart.
 * @property {string} currency "" unless currencies are kept apart.
 */

/**
 * @typedef {object} Question It waits for the user if it has no answer.
 * @property {string} key
 * @property {string} label
 * @property {string[][]} options The value and the text of each.
 * @property {string | undefined} value
 * @property {string} question
 */

/** @typedef {Record<string, string>} Answers By the questions' keys. */
/** @typedef {Record<string, boolean>} Ticks By id, the rows that the user has put in or left out. */
/** @typedef {{carried: {has: (key: string) => boolean} | null, keyOf: KeyOf}} Feed */

const LEAVE_OUT = [["out", "Leave out"]];
const OUT_OR_IN = [...LEAVE_OUT, ["in", "Count"]];
const REPEATS = Object.entries({
  net: "Add them",
  both: "Add longs and shorts apart",
  first: "Count the first only",
  last: "Count the last only",
});
const SIDES = Object.entries({ long: "Long", short: "Short" });
const KNOWN_SIDES = Object.entries({
  long: /^(?:l|b|longs?|buy|bought|bot|\+)$/i,
  short: /^(?:s|ss|shorts?|sell|sold|sld|sell short|−)$/i,
});
const MOST_SIDE_WORDS = 12;
const ROWS_NAMED = 4;
/** Each may take a pass over all rows, so only the last so many are. */
const TOTALS_CHECKED = 100;
/** These are tickers too. */
const TOTAL_BOOK =
  /(?<![a-z\d])(?:totals?|subtotal|sum|all|overall|consolidated|combined|aggregate|firm|firmwide)(?![a-z\d])/i;
const SUMMARY_WORD = /^(?:cash|usd|net|total|sum)$/i;
const TOTAL_LABEL =
  /^(?:(?:grand|sub)[ -]?)?totals?\b|\btotals?:?$|^(?:gesamt|(?:zwischen)?summe)/i;
const CASH_LABEL = /\bcash\b/i;
const DERIVATIVE = /^(?:(?:equity |stock )?(?:put|call|option|warrant)s?|opt)$/i;

export class Reading {
  /** @type {Question[]} */
  questions = [];
  /** @type {Map<string, string>} By a row's id, why it does not count. */
  reasons = new Map();
  /** @type {Entry[]} Those that count, if every open question is answered by leaving rows out. */
  entries;
  /** @type {string[]} The symbols with money that were left out for matching no instrument. */
  unmatched = [];
  /** @type {string[]} The ids of the rows that match none, and are named as totals or cash. */
  summaries;
  /** How much they are, as a sentence, or "". */
  unmatchedSize = "";
  /** Whether a symbol's longs and shorts in one book offset each other. */
  nets = true;
  /** Why no answers could make the reading right, or "". */
  error = "";
  /** @type {Answers} */
  #answers;
  /** @type {Ticks} */
  #ticks;

  /**
   * @param {Sheet} sheet
   * @param {Choices} choices
   * @param {{answers: Answers, ticks: Ticks, isToBeSaved?: boolean}} said
   * @param {Feed} feed
   */
  constructor(sheet, choices, { answers, ticks, isToBeSaved }, { carried, keyOf }) {
    [this.#answers, this.#ticks] = [answers, ticks];
    this.entries = entriesOf(sheet, choices, keyOf);
    const all = this.entries;
    this.#refuseNamesOfShorts(sheet, choices, (text) => carried?.has(keyOf(text)));
    this.#drop(({ id }) => ticks[id] === false, "unticked");
    this.#keepOnly();
    const isKnown = (/** @type {Entry} */ { key }) => carried?.has(key);
    this.#drop((one) => !one.symbol && !one.amount && !one.fault, "no position");
    this.#drop((one) => one.isRemark && !isKnown(one), "no position");
    const isTotal = (/** @type {Entry} */ one) =>
      !isKnown(one) && (one.symbol ? [one.symbol] : one.cells).some((c) => TOTAL_LABEL.test(c));
    const before = this.entries;
    this.#askAbout("unnamed", "No symbol", "No symbol", (one) => !one.symbol, "out");
    const isStranger = (/** @type {Entry} */ one) => one.symbol && !isKnown(one);
    this.summaries = this.entries
      .filter((one) => isStranger(one) && (isTotal(one) || CASH_LABEL.test(one.symbol)))
      .map(({ id }) => id);
    const remark = carried ? "No instrument matches" : "The feed's symbols are not known yet";
    // The cluster's books need the positions among them, or every share of a book is too high.
    if (isToBeSaved) {
      const isSummary = (/** @type {Entry} */ { id }) => this.summaries.includes(id) && !ticks[id];
      this.#drop(isSummary, "no instrument");
    }
    const asks = isToBeSaved ? "Count those that are positions, and untick any others. " : "";
    this.#askAbout(
      "unmatched",
      "No instrument",
      asks + remark,
      isStranger,
      asks ? undefined : "out",
    );
    const kept = new Set(this.entries);
    const gone = before.filter((one) => !kept.has(one) && one.symbol && one.amount);
    this.unmatched = [...new Set(gone.map(({ symbol }) => symbol))];
    this.#dropUnreadable();
    this.#askAbout("other", "Not shares", "May be cash, a total or an option", (one) => {
      const words = one.cells.filter((_, at) => at !== choices.symbol);
      return SUMMARY_WORD.test(one.symbol) || words.some((cell) => DERIVATIVE.test(cell));
    });
    this.#applySides();
    this.#askAboutSums();
    this.#askAboutRepeats();
    this.#askAboutFootings(all, isTotal);
    this.#sizeUp(gone.filter((one) => !isTotal(one)));
  }

  get isSettled() {
    return !this.error && this.entries.length > 0 && this.questions.every(({ value }) => value);
  }

  /** @returns {Position[]} */
  get positions() {
    return this.entries.map(({ line, symbol, amount, book, currency }) => {
      return { line, symbol, value: amount, book, currency };
    });
  }

  /** @type {(question: Omit<Question, "value">, proposal?: string) => string | undefined} */
  #ask(question, proposal) {
    const given = this.#answers[question.key];
    const value = question.options.some(([option]) => option === given) ? given : proposal;
    this.questions.push({ ...question, value });
    return value;
  }

  /** @type {(test: (entry: Entry) => unknown, reason: string) => void} */
  #drop(test, reason) {
    this.entries = this.entries.filter((one) => !(test(one) && this.reasons.set(one.id, reason)));
  }

  /**
   * A tick answers for its row.
   * @type {(key: string, label: string, remark: string, test: (entry: Entry) => unknown,
   *   proposal?: string) => void}
   */
  #askAbout(key, label, remark, test, proposal) {
    const rows = new Set(this.entries.filter((one) => !this.#ticks[one.id] && test(one)));
    if (rows.size === 0) return;
    const question = `${remark}: ${nameRows([...rows])}.`;
    if (this.#ask({ key, label, options: OUT_OR_IN, question }, proposal) === "in") return;
    this.#drop((one) => rows.has(one), label.toLowerCase());
  }

  #askAboutSums() {
    const held = () => this.entries.filter(({ amount }) => amount);
    const wholes = findContainingBooks(held());
    const sums = findSums(held(), wholes);
    const other = wholes.size > 0 ? ", or in a book that contains others" : "";
    this.#askAbout("sums", "Sums", `Equal to a sum of its symbol's rows${other}`, (one) =>
      sums.has(one),
    );
    const totals = findTotals(held());
    this.#askAbout("totals", "Totals", "Equal to a sum of other rows", (one) => totals.has(one));
    const hasBooks = new Set(this.entries.map(({ book }) => book)).size > 1;
    this.#askAbout("total-books", "Total books", "Its book is named as a total", (one) => {
      return hasBooks && !sums.has(one) && !totals.has(one) && TOTAL_BOOK.test(one.book);
    });
  }

  #keepOnly() {
    const texts = new Set(this.entries.flatMap(({ only, amount }) => (amount && only) || []));
    if (texts.size === 0) return;
    const options = [...texts].map((text) => [text, text]);
    const question = "The other rows are left out.";
    const kept = this.#ask({ key: "kept", label: "Rows to count", options, question });
    this.#drop(({ id, only }) => only !== kept && !this.#ticks[id], "not chosen");
  }

  #dropUnreadable() {
    const [first, ...more] = this.entries.filter(({ fault }) => fault);
    if (!first) return;
    const others = more.length > 0 ? ` So are ${counted(more.length, "more row")}.` : "";
    const question = `Line ${first.line} is unreadable: ${first.fault}.${others}`;
    this.#ask({ key: "unreadable", label: "Unreadable", options: LEAVE_OUT, question });
    this.#drop(({ fault }) => fault, "unreadable");
  }

  /** As with no side at all, a long's amount keeps its own sign. */
  #applySides() {
    const held = this.entries.filter(({ side, amount }) => amount && side !== undefined);
    const byWord = groupBy(held, ({ side }) => side ?? "");
    if (byWord.size > MOST_SIDE_WORDS) {
      this.error = `What was chosen under Long or short has ${byWord.size} texts, too many for sides.`;
      return;
    }
    for (const [word, rows] of byWord) {
      const label = word ? `“${word}”` : "No side";
      const hint = word ? "" : " If it is that of the row above, say so under Empty cells.";
      const question = `The side of ${nameRows(rows)}.${hint}`;
      const side =
        KNOWN_SIDES.find(([, form]) => form.test(word))?.[0] ??
        this.#ask({ key: `side:${word}`, label, options: SIDES, question });
      if (side === "short") for (const one of rows) one.amount = -Math.abs(one.amount);
    }
  }

  /**
   * Such shorts would count under the symbols of the longs beside them.
   * @type {(sheet: Sheet, choices: Choices, isCarried: (text: string) => unknown) => void}
   */
  #refuseNamesOfShorts({ headings, rows }, { symbol, amount, shorts }, isCarried) {
    if (shorts === NONE || shorts === amount) return;
    const has = (/** @type {string[]} */ cells, /** @type {number} */ at) =>
      /[1-9]/.test(cells[at] ?? "");
    const held = rows.map(({ cells }) => cells).filter((cells) => has(cells, shorts));
    if (!held.some((cells) => has(cells, amount) || !cells[symbol])) return;
    const names = headings.find(({ kind }, at) => {
      if (at === symbol || !["symbol", "other"].includes(kind)) return false;
      const texts = held.flatMap((cells) => (cells[at] !== cells[symbol] && cells[at]) || []);
      const isBeside = (at - amount) * (at - shorts) < 0 && !texts.some(isNumber);
      return new Set(isBeside ? texts : texts.filter(isCarried)).size * 2 > held.length;
    });
    if (!names) return;
    this.error = `The shorts have symbols of their own, under “${names.text}”. Put them below the longs, or give both tables the same headings.`;
  }

  /**
   * A total that no rows come to shows that some are missing, or that they are misread.
   * @type {(all: Entry[], isTotal: (entry: Entry) => boolean) => void}
   */
  #askAboutFootings(all, isTotal) {
    const held = all.filter(({ amount }) => amount);
    const plain = held.filter((one) => !isTotal(one));
    const without = (/** @type {string[]} */ ...reasons) =>
      plain.filter(({ id }) => !reasons.includes(this.reasons.get(id) ?? ""));
    const once = ["sums", "totals", "repeats", "not chosen", "no symbol"];
    const lists = [this.entries, plain, without(...once), without(...once, "no instrument")];
    const odd = held
      .filter(isTotal)
      .slice(-TOTALS_CHECKED)
      .find((one) => !this.#ticks[one.id] && !lists.some((list) => addsUp(one, list)));
    if (!odd) return;
    const question = `No rows add up to ${nameRows([odd])}. The file may be cut off.`;
    const options = [["rows", "Go by the rows"]];
    this.#ask({ key: "footing", label: "File's total", options, question });
  }

  /** @param {Entry[]} rows Those that match no instrument. Currencies are never added. */
  #sizeUp(rows) {
    const sizes = [...groupBy(rows, ({ currency }) => currency)].map(([currency, own]) => {
      const gross = grossOf(own);
      const rest = grossOf(this.entries.filter((one) => one.currency === currency));
      const size = `${whole(gross)} ${currency}`.trim();
      return `${size} (${percent(gross / (gross + rest))} of the whole)`;
    });
    if (sizes.length > 0) this.unmatchedSize = `Their gross is ${sizes.join(" and ")}.`;
  }

  /** They may be lots, which add up, or several dates or lists, which do not. */
  #askAboutRepeats() {
    const held = this.entries.filter(({ amount }) => amount);
    const holdings = groupBy(held, ({ key, book, currency }) => `${currency}\n${book}\n${key}`);
    const repeated = [...holdings.values()].filter((rows) => rows.length > 1);
    if (repeated.length === 0) return;
    const question = `A symbol has several rows in one book: ${nameRows(repeated.flat())}.`;
    const answer = this.#ask({ key: "repeats", label: "Repeats", options: REPEATS, question });
    this.nets = answer !== "both";
    if (answer === "net" || answer === "both") return;
    const extra = repeated.flatMap((rows) => rows.toSpliced(answer === "last" ? -1 : 0, 1));
    const gone = new Set(extra.filter(({ id }) => !this.#ticks[id]));
    this.#drop((one) => gone.has(one), "repeats");
  }
}

/** @type {(rows: Entry[]) => number} */
const grossOf = (rows) => rows.reduce((sum, { amount }) => sum + Math.abs(amount), 0);

/** @param {Entry[]} rows The largest are named, since they matter most. */
function nameRows(rows) {
  const largest = rows.toSorted((a, b) => Math.abs(b.amount) - Math.abs(a.amount));
  const named = largest.slice(0, ROWS_NAMED).map(({ line, symbol, amount }) => {
    return `line ${line} (${[symbol, amount && signed(amount, whole)].filter(Boolean).join(" ")})`;
  });
  if (rows.length <= ROWS_NAMED) return named.join(", ");
  const gross = whole(grossOf(rows));
  return `${named.join(", ")} and ${whole(rows.length - ROWS_NAMED)} more, gross ${gross} in all`;
}
