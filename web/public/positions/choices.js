// Proposes how to read a sheet. Where two readings would give different money, it asks instead.

import { opposed } from "./book.js";
import { PRICES, SYMBOLS } from "./headings.js";
import { filledDown, sectionsOf, withShorts } from "./layouts.js";
import { UNREADABLE, currencyOf, isAmbiguous, isNumber, markOf, signOf } from "./numbers.js";
import { isSideWord, sideOf } from "./sides.js";
import { rowKind } from "./totals.js";

/** @import { Kind } from "./headings.js" */
/** @import { Sheet } from "./sheet.js" */
/** @import { Row } from "./table.js" */

/**
 * @typedef {object} Choices Columns count from 0.
 * @property {number} symbol
 * @property {number} amount The column of money, or with a price, of shares.
 * @property {number} shorts The column that holds the amounts of shorts and no others, or NONE.
 * @property {number} price A column, or NONE.
 * @property {number} factor A column of contract sizes or exchange rates, or NONE.
 * @property {number} scale What the amounts are multiplied by.
 * @property {number} side A column of words or of signed numbers, or NONE for the amount's sign.
 * @property {number} currency A column that keeps currencies apart, BY_SIGNS, or NONE.
 * @property {number} book A column that keeps books apart, BY_SECTIONS, or NONE.
 * @property {number} decimals POINT or COMMA.
 */

/** @typedef {keyof Choices} Role */
/** @typedef {number | string} Proposal A choice, or the question that the user must answer. */

export const NONE = -1;
export const BY_SIGNS = -2;
export const BY_SECTIONS = -3;
export const [POINT, COMMA] = [0, 1];

/** @type {Role[]} Each choice may depend on those before it. */
export const ROLES = [
  "symbol",
  "amount",
  "shorts",
  "price",
  "factor",
  "scale",
  "side",
  "currency",
  "book",
  "decimals",
];

/** @type {Kind[]} */
const COULD_BE_AMOUNTS = ["value", "loose value", "shares", "value or shares", "other"];

const SCALED =
  /thousands|millions|billions|lakhs|crores|(?<![\d.,' ]{2})\b000s?\b|\p{Sc} ?(?:k|mm?|mn|bn)\b/iu;

/**
 * @param {Sheet} sheet
 * @param {Partial<Choices>} picked What the user has chosen, which is never overruled.
 * @returns {{choices: Partial<Choices>, questions: Map<Role, string>}} The choices are complete if
 *   there is no question.
 */
export function propose(sheet, picked) {
  const adviser = new Adviser(sheet);
  /** @type {Map<Role, string>} */
  const questions = new Map();
  for (const role of ROLES) {
    const proposal = picked[role] ?? adviser[role]();
    if (typeof proposal === "number") adviser.choose(role, proposal);
    else questions.set(role, proposal);
    // Nothing else can be judged without the symbols and all the amounts.
    if ((role === "amount" || role === "shorts") && questions.size > 0) break;
  }
  return { choices: adviser.chosen, questions };
}

/**
 * Whether characters that could not be decoded may change the money. They may if only some amounts
 * have them, or if in Windows-1252 they are minus signs or the signs of several currencies.
 * @param {Sheet} sheet
 * @param {Sheet} western The same file, decoded as Windows-1252.
 * @param {{symbol: number, amount: number, shorts?: number, price?: number}} columns
 */
export function hasUnreadableSigns(sheet, western, columns) {
  return [columns.amount, columns.shorts ?? NONE, columns.price ?? NONE].some((column) => {
    const cellsOf = (/** @type {Sheet} */ one) =>
      one.rows
        .filter((row) => rowKind(row, one, columns) === "position")
        .map(({ cells }) => cells[column] ?? "");
    const cells = cellsOf(sheet);
    if (!cells.some((cell) => currencyOf(cell).includes(UNREADABLE))) return false;
    const others = cellsOf(western);
    const mixes = (/** @type {string[]} */ some) => new Set(some.map(currencyOf)).size > 1;
    return mixes(cells) || mixes(others) || cells.map(signOf).join() !== others.map(signOf).join();
  });
}

/** Has a method for each role, which gives a Proposal. */
class Adviser {
  /** @type {Partial<Choices>} */
  chosen = {};
  #sheet;
  #headings;
  /** Once the symbol and the amount are chosen, only the rows that are surely positions. */
  #rows;

  /** @param {Sheet} sheet */
  constructor(sheet) {
    this.#sheet = sheet;
    this.#headings = sheet.headings;
    this.#rows = sheet.rows;
  }

  /**
   * @param {Role} role
   * @param {number} choice
   */
  choose(role, choice) {
    this.chosen[role] = choice;
    const { symbol, amount } = this.chosen;
    if ((role !== "amount" && role !== "shorts") || symbol === undefined || amount === undefined) {
      return;
    }
    if (role === "shorts" && choice !== NONE) this.#sheet = withShorts(this.#sheet, amount, choice);
    const isPosition = (/** @type {Row} */ row) =>
      rowKind(row, this.#sheet, { symbol, amount }) === "position" &&
      (role === "amount" || row.cells[amount]);
    this.#rows = this.#sheet.rows.filter(isPosition);
  }

  symbol() {
    return this.#preferred("symbol", SYMBOLS) ?? "Which column holds the symbols?";
  }

  amount() {
    const headings = this.#headings;
    const either = this.#numeric("value or shares");
    const inMoney = either.filter((column) => headings[column].oneCurrency);
    let columns = [...this.#of("value"), ...this.#numeric("loose value"), ...inMoney];
    if (columns.length === 0) columns = [...this.#of("shares"), ...either];
    columns = distinct(columns, (column) => this.#cells(column));
    if (columns.length > 1) return `${this.#names(columns)} could each be the value. Which is?`;
    const isSure = columns.length === 1 && headings[columns[0]].kind !== "loose value";
    return isSure ? columns[0] : "Which column holds each position's value?";
  }

  shorts() {
    const { text, side } = this.#headings[this.#amount];
    if (side === "short") {
      return `“${text}” may hold only shorts. Choose the longs, if any, under Value, and it here.`;
    }
    const own = this.#cells(this.#amount).map(signOf);
    const others = this.#headings.flatMap((heading, column) => {
      if (column === this.#amount || !COULD_BE_AMOUNTS.includes(heading.kind)) return [];
      const signs = this.#cells(column).map(signOf);
      const alone = signs.filter((sign, row) => sign && !own[row]).length;
      const beside = signs.filter((sign, row) => sign && own[row]).length;
      const isShorts = heading.side === "short" && (alone > 0 || (side === "long" && beside > 0));
      return isShorts || (alone > 0 && (side === "long" || alone >= beside)) ? [column] : [];
    });
    if (others.length === 0) return NONE;
    return `“${text}” may not hold every position. Are the shorts in ${this.#names(others, "or")}?`;
  }

  price() {
    const { kind, text, oneCurrency, local } = this.#headings[this.#amount];
    const price = this.#preferred("price", PRICES);
    if (kind === "shares") {
      return price ?? `“${text}” counts shares, and exposure needs money. Choose a price column.`;
    }
    const isMoney = kind.endsWith("value") || oneCurrency || local;
    if (isMoney || price === undefined || this.#cells(this.#amount).some(currencyOf)) return NONE;
    return `Is “${text}” money, or shares to multiply by ${this.#names([price])}?`;
  }

  factor() {
    const { oneCurrency } = this.#headings[this.#amount];
    const isMoney = this.chosen.price === NONE;
    const columns = this.#of("factor").filter((column) => {
      const isRate = /fx|rate/.test(this.#headings[column].name);
      const matters = this.#cells(column).some((cell) => !/^(1([.,]0*)?)?$/.test(cell));
      return matters && (!isMoney || (isRate && !oneCurrency));
    });
    return columns.length > 0 ? `Must each row be multiplied by ${this.#names(columns)}?` : NONE;
  }

  scale() {
    const headings = this.#moneyColumns.map((column) => this.#headings[column]);
    const unclear = headings.find(({ scale }) => scale === undefined);
    if (unclear) return `In what unit is “${unclear.text}”?`;
    const scale = headings.reduce((product, heading) => product * (heading.scale ?? 1), 1);
    const note = this.#remarks().find(({ cells }) => cells.some((cell) => SCALED.test(cell)));
    return note && scale === 1 ? `Line ${note.line} speaks of a unit. Which is it?` : scale;
  }

  side() {
    const signs = this.#cells(this.#amount).map((cell) => signOf(cell) ?? 0);
    const isSigned = signs.includes(-1);
    const outcome = (/** @type {number} */ column) =>
      this.#cells(column).map((cell, row) => signs[row] && (sideOf(cell) || signs[row]));
    const columns = this.#headings
      .map((_, column) => column)
      .filter((column) => this.#couldBeSide(column, isSigned))
      .sort((a, b) => Number(this.#isSurelySide(b)) - Number(this.#isSurelySide(a)));
    const readings = distinct(columns, outcome);
    if (readings.length > 1)
      return `${this.#names(readings)} disagree on the side. Which gives it?`;
    const [column] = readings;
    if (column !== undefined) {
      const isReadable = this.#cells(column).every((cell) => sideOf(cell) !== null);
      const agrees = isReadable && outcome(column).join() === signs.join();
      const inWords = this.#cells(column).some(isSideWord);
      if (this.#isSurelySide(column) && (inWords || !isSigned)) return column;
      return agrees ? NONE : `Does ${this.#names([column])} give the side, or the value's sign?`;
    }
    if (isSigned) return NONE;
    const note = this.#remarks().find(({ cells }) =>
      cells.some((cell) => /\bshorts?\b/i.test(cell)),
    );
    const heading = this.#headings.find(
      ({ side }, column) => side === "short" && this.#cells(column).some(signOf),
    );
    const where = note ? `Line ${note.line}` : heading && `“${heading.text}”`;
    if (!where) return NONE;
    const doubt = `${where} speaks of shorts, but no value is negative.`;
    return `${doubt} If there are shorts, the file needs a Side column or minus signs.`;
  }

  currency() {
    const money = this.#moneyColumns.slice(-1)[0];
    const { text, local, oneCurrency } = this.#headings[money];
    const signs = new Set(this.#cells(money).map(currencyOf).filter(Boolean));
    if (signs.size > 1) return `“${text}” mixes ${[...signs].join(" and ")}. Is it one currency?`;
    const columns = this.#of("currency");
    const mixed = columns.find((column) => this.#variety(column) > 1);
    if (local && mixed !== undefined && this.chosen.factor === NONE) return mixed;
    if (local && columns.length === 0) {
      return `“${text}” may be in several currencies. If it is, choose another value.`;
    }
    if (mixed === undefined || oneCurrency) return NONE;
    return `${this.#names([mixed])} has several currencies. Is “${text}” converted to one?`;
  }

  book() {
    const split = (/** @type {number} */ column) => {
      // A book may be named only in a row above its positions.
      const own = this.#cells(column);
      const cells = own.some(Boolean) ? own : this.#texts(filledDown(this.#sheet, column));
      const numbers = new Map([...new Set(cells)].map((cell, number) => [cell, number]));
      return cells.map((cell) => numbers.get(cell));
    };
    const symbol = this.chosen.symbol ?? NONE;
    const dates = this.#of("date").filter((column) => this.#variety(column) > 1);
    if (dates.length > 0 && this.#variety(symbol) < this.#rows.length) {
      return `Symbols repeat, and ${this.#names(dates)} varies. Choose it to keep the days apart.`;
    }
    const dividing = this.#of("book").filter((column) => split(column).includes(1));
    const columns = distinct(dividing, split);
    if (columns.length > 1) return `${this.#names(columns)} could each be the book. Which is?`;
    return columns[0] ?? this.#unknownBooks();
  }

  /** The first number that allows only one decimal mark decides for the whole file. */
  decimals() {
    const columns = [...this.#moneyColumns, this.chosen.factor ?? NONE];
    const cells = columns.flatMap((column) => this.#cells(column));
    const telling = cells.find(markOf);
    if (telling) return markOf(telling) === "." ? POINT : COMMA;
    if (this.#sheet.separator === ",") return POINT;
    // Nobody gives whole amounts of money three decimals, but prices and millions may have them.
    const unclear = cells.findLast(isAmbiguous);
    const prices = columns.slice(1).flatMap((column) => this.#cells(column));
    if (unclear && (this.chosen.scale !== 1 || prices.some(isAmbiguous))) {
      return `Does ${unclear} hold thousands or decimals?`;
    }
    return unclear?.includes(".") ? COMMA : POINT;
  }

  /** Under any heading, or between the rows, what parts a symbol's longs from its shorts. */
  #unknownBooks() {
    const { symbol = NONE, shorts, side = NONE, currency = NONE } = this.chosen;
    const positions = this.#rows.map(({ cells }) => {
      const sign = signOf(cells[this.#amount]) ?? 0;
      const value = sign && (sideOf(cells[side] ?? "") || sign);
      return { symbol: cells[symbol].toUpperCase(), value, book: "", currency: cells[currency] };
    });
    const together = opposed(positions);
    if (together.length === 0) return NONE;
    const parts = (/** @type {Map<Row, string>} */ names) => {
      const books = this.#texts(names);
      const apart = opposed(positions.map((one, row) => ({ ...one, book: books[row] })));
      return apart.flat().length < together.flat().length;
    };
    const columns = this.#of("other").filter(
      (column) =>
        ![symbol, shorts, side, ...this.#moneyColumns].includes(column) &&
        parts(filledDown(this.#sheet, column)),
    );
    const ways = columns.length > 0 ? [this.#names(columns, "or")] : [];
    if (parts(sectionsOf(this.#sheet, { symbol, amount: this.#amount }))) {
      ways.push("the headings between the rows");
    }
    if (ways.length === 0) return NONE;
    const doubt = `${together[0][0].symbol} is both long and short.`;
    return `${doubt} Are there several books, told apart by ${ways.join(", or ")}?`;
  }

  get #amount() {
    return this.chosen.amount ?? NONE;
  }

  /** The amount, and then the price if there is one. */
  get #moneyColumns() {
    return [this.#amount, this.chosen.price ?? NONE].filter((column) => column !== NONE);
  }

  /**
   * @param {number} column
   * @param {boolean} isSigned Whether some amounts are negative.
   */
  #couldBeSide(column, isSigned) {
    const { kind, name } = this.#headings[column];
    if ([this.#amount, this.chosen.symbol, this.chosen.shorts].includes(column)) return false;
    const cells = this.#cells(column).filter(Boolean);
    if (kind === "side") return cells.length > 0;
    const isFlag = cells.length > 0 && new Set(cells).size <= 2 && !cells.every(isSideWord);
    if (!isSigned && isFlag && /^(is)?(short|long)(flag)?$|side$|^sign$/.test(name)) return true;
    if (!cells.some((cell) => sideOf(cell) === -1)) return false;
    if (!isSigned && cells.every((cell) => /^[-+]?1$/.test(cell))) return true;
    if (2 * cells.filter(isSideWord).length >= cells.length) return true;
    if (kind === "shares" || kind === "value or shares") return true;
    return !isSigned && (kind === "share of book" || kind.endsWith("value"));
  }

  /** @param {number} column */
  #isSurelySide(column) {
    return ["side", "shares", "value or shares"].includes(this.#headings[column].kind);
  }

  /** The titles, notes and totals. */
  #remarks() {
    const positions = new Set(this.#rows);
    return [...this.#sheet.titles, ...this.#sheet.rows.filter((row) => !positions.has(row))];
  }

  /** @param {number} column */
  #cells(column) {
    return this.#rows.map(({ cells }) => cells[column] ?? "");
  }

  /** @param {Map<Row, string>} byRow */
  #texts(byRow) {
    return this.#rows.map((row) => byRow.get(row) ?? "");
  }

  /**
   * How many different texts the column holds, in any letter case.
   * @param {number} column
   */
  #variety(column) {
    return new Set(this.#cells(column).flatMap((cell) => cell.toUpperCase() || [])).size;
  }

  /** @param {Kind} kind */
  #of(kind) {
    return this.#headings.flatMap((heading, column) => (heading.kind === kind ? [column] : []));
  }

  /** @param {Kind} kind */
  #numeric(kind) {
    return this.#of(kind).filter((column) => this.#cells(column).some(isNumber));
  }

  /**
   * @param {Kind} kind
   * @param {string[]} names
   * @returns {number | undefined}
   */
  #preferred(kind, names) {
    const rank = (/** @type {number} */ column) => names.indexOf(this.#headings[column].name);
    return this.#of(kind).sort((a, b) => rank(a) - rank(b))[0];
  }

  /**
   * @param {number[]} columns
   * @param {"and" | "or"} joint
   */
  #names(columns, joint = "and") {
    const names = columns.map((column) => `“${this.#headings[column].text}”`);
    const type = joint === "or" ? "disjunction" : "conjunction";
    return new Intl.ListFormat("en-GB", { type }).format(names);
  }
}

/**
 * The first of each set of columns that come to the same.
 * @param {number[]} columns
 * @param {(column: number) => unknown[]} outcomeOf
 */
function distinct(columns, outcomeOf) {
  const outcomes = columns.map((column) => outcomeOf(column).join("\n"));
  return columns.filter((_, index) => outcomes.indexOf(outcomes[index]) === index);
}
