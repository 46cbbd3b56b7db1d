// A sheet once its symbols and amounts are chosen. A row may not stand alone: its book is named
// further up, or its value is in one of two columns. This gives what a plain sheet would have held.

import { dateIn, isCurrency } from "./contents.js";
import { CURRENCY_CODES } from "./headings.js";
import { isNumber, signOf } from "./numbers.js";
import { isSideWord } from "./sides.js";

/** @import { Sheet } from "./sheet.js" */
/** @import { Row } from "./table.js" */

/** @typedef {"position" | "cash" | "total" | "unnamed" | "aside"} RowKind An aside is a note. */

export const TOTAL = /^(?:grand|sub)?[ -]?totals?\b|\b(?:sub)?totals?:?$/i;
export const TOTAL_WORDS =
  /^(?:(?:(?:sub)?total|sum|grand|net|gross|long|short|exposure|market|value|portfolio|position)s?\b[ :-]*)+$/i;
const SENTENCE = /\S\s+\S+\s+\S/;
const CASH = /(?:^|[^a-z])cash(?:$|[^a-z])/i;
const CURRENCIES = new Set(CURRENCY_CODES.split(" "));

export class Layout {
  /**
   * @param {Sheet} sheet
   * @param {{symbol: number, amount: number, shorts?: number}} columns The shorts may be in the
   *   column of amounts, if that holds nothing else.
   */
  constructor(sheet, { symbol, amount, shorts = -1 }) {
    this.sheet = sheet;
    this.symbol = symbol;
    this.amount = amount;
    this.rows = shorts < 0 ? sheet.rows : sheet.rows.flatMap((row) => this.#withShort(row, shorts));
    this.positions =
      amount < 0 ? this.rows : this.rows.filter((row) => this.kindOf(row) === "position");
  }

  /** @param {Row} row A ticker may be spelled like its heading, but has an amount beside it. */
  #repeatsHeadings({ cells }) {
    const isAlike = cells[this.symbol] === this.sheet.headings[this.symbol]?.text;
    return isAlike && !isNumber(cells[this.amount] ?? "");
  }

  /**
   * What a row is, as far as its words tell. A book may have any name, and NET is a ticker.
   * @param {Row} row
   * @returns {RowKind}
   */
  kindOf(row) {
    const { cells } = row;
    const label = cells[this.symbol] ?? "";
    const says = (/** @type {RegExp} */ form) =>
      (label ? [label] : cells).some((c) => form.test(c));
    const isTotal = says(TOTAL) || (TOTAL_WORDS.test(label) && /[^A-Z]/.test(label));
    const isNote = !label || isTotal || (cells.length === 1 && SENTENCE.test(label));
    if ((isNote && !cells[this.amount]) || this.#repeatsHeadings(row)) return "aside";
    if (isTotal) return "total";
    if (label.endsWith(":")) return "aside";
    if (says(CASH) || CURRENCIES.has(label)) return "cash";
    return label ? "position" : "unnamed";
  }

  /** @param {Row} row It could if it has a text and no position. It may give the section's sum. */
  headsSection(row) {
    const label = row.cells[this.symbol] ?? "";
    if (this.#repeatsHeadings(row)) return false;
    const texts = row.cells.filter(Boolean);
    // A label and its date or currency, such as "As of" and "5 Jan", need no colon.
    const isPair = texts.length === 2 && /\p{Ll}/u.test(texts[0]);
    const states = isPair && (dateIn(texts[1]) || isCurrency(texts[1]));
    if (states && !isNumber(row.cells[this.amount] ?? "")) return true;
    if (!row.cells[this.amount]) {
      return !label || texts.length === 1 || (texts[0].endsWith(":") && !TOTAL.test(texts[0]));
    }
    if (label ? !label.endsWith(":") : this.kindOf(row) !== "unnamed") return false;
    const words = row.cells.filter((cell) => cell && !isNumber(cell));
    return words.length > 0 && !words.some((word) => /total|\bnet\b|gross/i.test(word));
  }

  /** For each row, how often the headings have come again above it. */
  listNumbers() {
    let number = 0;
    return new Map(this.rows.map((row) => [row, (number += Number(this.#repeatsHeadings(row)))]));
  }

  /** The name of each row's section. The first may stand above the headings. */
  sections() {
    const textOf = (/** @type {Row} */ row) => this.#textOf(row);
    const titles = this.sheet.titles.map(textOf);
    let isInHeading = false;
    return handDown(this.rows, titles.findLast(isSideWord) ?? titles.at(-1) ?? "", (row, above) => {
      const heads = this.headsSection(row);
      // A heading of several rows is all kept, as any of them may be what tells two books apart.
      const name = !heads ? above : isInHeading ? `${above}, ${textOf(row)}` : textOf(row);
      isInHeading = heads && !/total:?$/i.test(name);
      return name;
    });
  }

  /**
   * All that is found in the lines that head each row's section. The titles head the first.
   * @param {(text: string) => string} findIn
   * @param {boolean} lasts Whether it holds on under later headings in which nothing is found.
   */
  stated(findIn, lasts = false) {
    let found = new Set(this.sheet.titles.map((row) => findIn(this.#textOf(row))));
    const all = () => [...found].filter(Boolean).join(", ");
    return handDown(this.rows, all(), (row, above) => {
      if (this.headsSection(row)) {
        found.add(findIn(this.#textOf(row)));
        return all() || (lasts ? above : "");
      }
      if (this.kindOf(row) !== "aside") found = new Set();
      return above;
    });
  }

  /** @param {Row} row A heading, which is given without its sum. */
  #textOf({ cells }) {
    const hasSum = !cells[this.symbol] && cells[this.amount];
    return cells.filter((cell) => cell && !(hasSum && isNumber(cell))).join(" ");
  }

  /**
   * Each row's cell, or if that is empty, the nearest above that is not.
   * @param {number} column
   */
  filledDown(column, rows = this.rows) {
    const { text } = this.sheet.headings[column];
    return handDown(
      rows,
      "",
      ({ cells }, above) => (cells[column] !== text && cells[column]) || above,
    );
  }

  /**
   * Moves a short into the column of amounts, as a negative number. A row with both becomes two.
   * @param {Row} row
   * @param {number} shorts
   */
  #withShort(row, shorts) {
    const [long, short] = [row.cells[this.amount] ?? "", row.cells[shorts] ?? ""];
    const moved = { ...row, cells: [...row.cells] };
    while (moved.cells.length < this.amount) moved.cells.push("");
    moved.cells[this.amount] = signOf(short) === 1 ? short.replace(/^\+?/, "-") : short;
    if (!short || signOf(short) === 0) return long ? row : moved;
    // Beside an amount on the other side, a mark such as "n/a" means that there is none.
    if (shorts === this.amount || !signOf(long)) return moved;
    return signOf(short) === null && !short.startsWith("#") ? row : [row, moved];
  }
}

/** @type {(rows: Row[], text: string, next: (row: Row, above: string) => string) => Map<Row, string>} */
const handDown = (rows, text, next) => new Map(rows.map((row) => [row, (text = next(row, text))]));
