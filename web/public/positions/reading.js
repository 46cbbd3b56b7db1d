// Turns a sheet's rows into positions, under the choices that the user has seen.

import { whole } from "../model/format.js";
import { nettingOf } from "./book.js";
import { BY_SECTIONS, BY_SIGNS, NONE, POINT } from "./choices.js";
import { Doubts } from "./doubts.js";
import { filledDown, headsSection, sectionsOf, withShorts } from "./layouts.js";
import { currencyOf, markOf, parseNumber, signOf } from "./numbers.js";
import { isSideWord, sideOf } from "./sides.js";
import { FileError } from "./table.js";
import { findTotals, rowKind } from "./totals.js";

/** @import { Choices } from "./choices.js" */
/** @import { Answers, Doubt } from "./doubts.js" */
/** @import { Sheet } from "./sheet.js" */
/** @import { Row } from "./table.js" */

/**
 * @typedef {object} Position
 * @property {number} line
 * @property {string} symbol In upper case.
 * @property {number} value Negative for a short.
 * @property {string} book "" unless books are kept apart.
 * @property {string} currency "" unless currencies are kept apart.
 */

/**
 * @typedef {object} Reading
 * @property {Map<Doubt, string>} questions
 * @property {boolean} isSettled All have answers. Until then the rest means nothing.
 * @property {string} fault Why the first row that cannot be read cannot, or "".
 * @property {Position[]} positions
 * @property {boolean} nets Whether a symbol's longs and shorts in one book offset each other.
 * @property {Row[]} leftOut The totals and notes.
 * @property {Row[]} skipped The rows that the user chose to leave out.
 */

/**
 * Asks rather than guess at a row. Throws FileError if no answer could help.
 * @param {Sheet} sheet
 * @param {Choices} choices
 * @param {Answers} answers
 * @returns {Reading}
 */
export function readPositions(sheet, choices, answers = {}) {
  if (choices.shorts === NONE) return new Reader(sheet, choices, answers).read();
  checkShorts(sheet, choices);
  return new Reader(withShorts(sheet, choices.amount, choices.shorts), choices, answers).read();
}

/**
 * @param {Sheet} sheet
 * @param {Choices} choices
 */
function checkShorts(sheet, choices) {
  const [longs, shorts] = [sheet.headings[choices.amount], sheet.headings[choices.shorts]];
  if (longs.side === "short" && shorts.side === "long") {
    throw new FileError(`Choose “${shorts.text}” under Value, and “${longs.text}” under Shorts.`);
  }
  if (longs.scale !== shorts.scale) {
    throw new FileError(`“${longs.text}” and “${shorts.text}” are not in the same unit.`);
  }
  const rows = sheet.rows.filter((row) => rowKind(row, sheet, choices) === "position");
  const signs = new Set(rows.map(({ cells }) => signOf(cells[choices.shorts] ?? "")));
  if (signs.has(1) && signs.has(-1)) {
    throw new FileError(`“${shorts.text}” has both signs, so it cannot hold only shorts.`);
  }
}

/** One reading. Its steps take rows away or complete them, each asking where it must. */
class Reader {
  #sheet;
  #choices;
  #doubts;
  /** Those that may yet be positions. */
  #rows;
  /** @type {Row[]} */
  #skipped = [];
  /** @type {Map<number, Map<Row, string>>} By column, the cells that stand in for empty ones. */
  #inherited = new Map();

  /**
   * @param {Sheet} sheet
   * @param {Choices} choices
   * @param {Answers} answers
   */
  constructor(sheet, choices, answers) {
    this.#sheet = sheet;
    this.#choices = choices;
    this.#doubts = new Doubts(answers);
    this.#rows = sheet.rows;
  }

  /** @returns {Reading} */
  read() {
    const [sheet, choices, doubts] = [this.#sheet, this.#choices, this.#doubts];
    // The sums that tell totals need the sides.
    this.#askAboutEmptySides();
    const leftOut = this.#dropTotals();
    const cash = this.#rows.filter((row) => rowKind(row, sheet, choices) === "cash");
    if (doubts.askAbout("cash", cash, "This may be cash") !== "in") this.#skip(cash);
    const unnamed = this.#emptyIn(choices.symbol);
    if (!this.#inherit("empty-symbol", choices.symbol, unnamed)) this.#skip(unnamed);
    if (choices.book === BY_SECTIONS) this.#inherited.set(BY_SECTIONS, sectionsOf(sheet, choices));
    for (const role of /** @type {const} */ (["book", "currency"])) {
      this.#inherit(`empty-${role}`, choices[role], this.#emptyIn(choices[role]));
    }
    const { positions, fault } = this.#positions();
    if (doubts.areSettled && positions.length === 0) throw new FileError("No row is a position.");
    const nets = !doubts.areSettled || this.#nets(positions);
    const skipped = this.#skipped.sort((a, b) => a.line - b.line);
    const { questions, areSettled: isSettled } = doubts;
    return { questions, isSettled, fault, positions, nets, leftOut, skipped };
  }

  /** An empty side under a short matters unless the values have signs of their own. */
  #askAboutEmptySides() {
    const { side, amount } = this.#choices;
    if (side === NONE) return;
    const rows = this.#rows.filter(
      (row) => rowKind(row, this.#sheet, this.#choices) === "position",
    );
    const signs = rows.map(({ cells }) => signOf(cells[amount] ?? ""));
    if (signs.includes(-1)) return;
    const above = filledDown(this.#sheet, side);
    const empty = rows.filter(
      (row, at) => signs[at] && !row.cells[side] && sideOf(above.get(row) ?? "") === -1,
    );
    this.#inherit("empty-side", side, empty);
  }

  /** @returns {Row[]} Those that surely were totals or notes. */
  #dropTotals() {
    const [sheet, choices] = [this.#sheet, this.#choices];
    const amountOf = (/** @type {Row} */ row) => {
      const amount = orFault(() => this.#amount(row));
      return amount instanceof FileError ? null : amount;
    };
    const { sure, doubtful } = findTotals(sheet, choices, amountOf);
    const asides = new Set(sure);
    const isLeftOut = (/** @type {Row} */ row) =>
      asides.has(row) || (choices.book === BY_SECTIONS && headsSection(row, sheet, choices));
    this.#rows = sheet.rows.filter((row) => !isLeftOut(row));
    const answer = this.#doubts.askAbout("totals", doubtful, "This may be a total or a position");
    if (answer !== "in") this.#skip(doubtful);
    return sheet.rows.filter(isLeftOut);
  }

  /**
   * @param {Doubt} doubt
   * @param {number} column
   * @param {Row[]} rows Those whose cell is empty.
   * @returns {boolean} Whether the user has them take the cell above.
   */
  #inherit(doubt, column, rows) {
    const remark = `“${this.#sheet.headings[column]?.text}” is empty`;
    if (this.#doubts.askAbout(doubt, rows, remark) !== "above") return false;
    // The label of a total or of cash is no symbol to hand down.
    const from = column === this.#choices.symbol ? this.#rows : this.#sheet.rows;
    this.#inherited.set(column, filledDown({ ...this.#sheet, rows: from }, column));
    return true;
  }

  #positions() {
    const outcomes = this.#rows.map((row) => orFault(() => this.#position(row)));
    const faults = outcomes.filter((outcome) => outcome instanceof FileError);
    const unread = this.#rows.filter((_, at) => outcomes[at] instanceof FileError);
    this.#doubts.askAbout("unreadable", unread, "Correct the file, or do without");
    this.#skip(unread);
    const positions = outcomes.flatMap((outcome) =>
      outcome instanceof FileError ? [] : [outcome],
    );
    return { positions, fault: faults[0]?.message ?? "" };
  }

  /** @param {Position[]} positions */
  #nets(positions) {
    const netting = nettingOf(positions);
    if (!netting) return true;
    const { symbol, netted, apart } = netting;
    const question =
      `${symbol} is both long and short in one book. ` +
      `The gross is ${whole(netted)} if such rows are netted, and ${whole(apart)} if not.`;
    return this.#doubts.ask("netting", question) !== "both";
  }

  /** @param {Row[]} rows */
  #skip(rows) {
    const gone = new Set(rows);
    this.#skipped = this.#skipped.concat(rows);
    this.#rows = this.#rows.filter((row) => !gone.has(row));
  }

  /** @param {number} column Or a choice that is none. */
  #emptyIn(column) {
    const { amount } = this.#choices;
    return column < 0 ? [] : this.#rows.filter(({ cells }) => cells[amount] && !cells[column]);
  }

  /**
   * @param {Row} row
   * @param {number} column
   */
  #cell(row, column) {
    return row.cells[column] || this.#inherited.get(column)?.get(row) || "";
  }

  /**
   * @param {Row} row
   * @returns {Position}
   */
  #position(row) {
    const { cells, line } = row;
    const { symbol, amount, price, factor, scale, book, currency } = this.#choices;
    if (!this.#cell(row, symbol)) throw new FileError(`${cells[amount]} has no symbol.`, line);
    const size = this.#amount(row);
    const [unit, times] = [price, factor].map((column) =>
      column === NONE ? 1 : this.#number(row, column),
    );
    if (unit < 0) throw new FileError("the price is negative; put the sign on the shares.", line);
    const money = cells[price === NONE ? amount : price];
    const named = currency === BY_SIGNS ? currencyOf(money) : this.#cell(row, currency);
    return {
      line,
      symbol: this.#cell(row, symbol).toUpperCase(),
      value: size * unit * times * scale,
      book: book === NONE ? "" : this.#cell(row, book) || "No book",
      currency: currency === NONE ? "" : named.toUpperCase() || "No currency",
    };
  }

  /**
   * The row's amount, negative if it is a short.
   * @param {Row} row
   */
  #amount(row) {
    const [{ cells, line }, { headings }, choices] = [row, this.#sheet, this.#choices];
    if (cells.length > headings.length) {
      const cause = `${cells.length} cells, but ${headings.length} columns.`;
      throw new FileError(`${cause} Put quotes around a cell that holds the separator.`, line);
    }
    const amount = this.#number(row, choices.amount);
    const text = this.#cell(row, choices.side);
    const side = sideOf(text);
    if (amount === 0) return 0;
    if (side === null) throw new FileError(`the side “${text}” is neither Long nor Short.`, line);
    if (side > 0 && amount < 0 && isSideWord(text)) {
      const cause = `the side “${text}” does not fit ${cells[choices.amount]}.`;
      throw new FileError(`${cause} Correct it, or take the side from the value's sign.`, line);
    }
    return side === 0 ? amount : side * Math.abs(amount);
  }

  /**
   * @param {Row} row
   * @param {number} column
   */
  #number(row, column) {
    const [text, line] = [row.cells[column], row.line];
    if (!text) {
      const heads = headsSection(row, this.#sheet, this.#choices);
      const hint = heads ? " If the row names a book, say so under Books." : "";
      throw new FileError(`“${this.#sheet.headings[column].text}” is empty.${hint}`, line);
    }
    const mark = this.#choices.decimals === POINT ? "." : ",";
    const value = parseNumber(text, mark);
    if (value !== null) return value;
    const why = markOf(text) ? `does not use “${mark}” for decimals` : "is not a number";
    throw new FileError(`“${text}” ${why}.`, line);
  }
}

/**
 * @template T
 * @param {() => T} read
 * @returns {T | FileError}
 */
function orFault(read) {
  try {
    return read();
  } catch (error) {
    if (error instanceof FileError) return error;
    throw error;
  }
}
