// Turns a sheet's rows into positions, under the choices that the user has seen.

import { signed, whole } from "../model/format.js";
import { groupBy } from "../model/group-by.js";
import { anyCase } from "../model/spelling.js";
import { Book, opposed } from "./book.js";
import { BY_SECTIONS, BY_SIGNS, FACTORS, NONE, POINT } from "./choices.js";
import { currencyIn, currencyNamed, dateIn, hundredthOf, isKindOfHolding } from "./contents.js";
import { nameRows } from "./doubts.js";
import { Layout } from "./layouts.js";
import { currencyOf, isOne, markOf, parseNumber, signOf } from "./numbers.js";
import { MOST_MARKS, isSideWord, sideIn, sideOf } from "./sides.js";
import { FileError } from "./table.js";
import { findTotals } from "./totals.js";

/** @import { Choices } from "./choices.js" */
/** @import { Answers, Doubt } from "./doubts.js" */
/** @import { Sheet } from "./sheet.js" */
/** @import { Row } from "./table.js" */
/** @import { Verdict } from "./totals.js" */

/**
 * @typedef {object} Position
 * @property {number} line
 * @property {string} symbol As the file spells it.
 * @property {number} value Negative for a short.
 * @property {string} book "" unless books are kept apart.
 * @property {string} currency "" unless currencies are kept apart.
 */

/**
 * @typedef {object} Reading
 * @property {Map<Doubt, string>} questions
 * @property {string[]} days The dates to choose from.
 * @property {boolean} isSettled All have answers. Until then the rest means nothing.
 * @property {string} fault Why the first row that cannot be read cannot, or "".
 * @property {Position[]} positions
 * @property {Row[]} counted The row of each position.
 * @property {boolean} nets Whether a symbol's longs and shorts in one book offset each other.
 * @property {Row[]} leftOut The totals, notes and titles.
 * @property {Row[]} skipped The rows that the user chose to leave out.
 */

/** @typedef {Record<string, boolean>} Ticks By id, the rows that the user has put in or left out. */

/**
 * Asks rather than guess at a row. Throws FileError if no answer could help.
 * @param {ConstructorParameters<typeof Reader>} input
 */
export const readPositions = (...input) => new Reader(...input).read();

/** @type {(sheet: Sheet, choices: Choices) => void} */
function checkShorts(sheet, choices) {
  const [longs, shorts] = [sheet.headings[choices.amount], sheet.headings[choices.shorts]];
  if (longs.side === "short" && shorts.side === "long") {
    throw new FileError(`Choose “${shorts.text}” under Value, and “${longs.text}” under Shorts.`);
  }
  if (longs.scale !== shorts.scale) {
    throw new FileError(`“${longs.text}” and “${shorts.text}” are not in the same unit.`);
  }
  const rows = new Layout(sheet, { ...choices, shorts: NONE }).positions;
  const signs = new Set(rows.map(({ cells }) => signOf(cells[choices.shorts] ?? "")));
  if (signs.has(1) && signs.has(-1)) {
    throw new FileError(`“${shorts.text}” has both signs, so it cannot hold only shorts.`);
  }
  const own = sheet.headings.find(({ kind, side }, column) => {
    const isBetween =
      column > choices.amount && column < choices.shorts && column !== choices.symbol;
    const hasNames = rows.some(({ cells }) => /^[A-Z]/.test(cells[column] ?? ""));
    return isBetween && hasNames && (kind === "symbol" || side === "short");
  });
  if (own)
    throw new FileError(`The shorts have their own “${own.text}”. Put them under the longs.`);
}

/** One reading. Its steps take rows away or complete them, each asking where it must. */
class Reader {
  #layout;
  #choices;
  #answers;
  #ticks;
  #keyOf;
  /** @type {(text: string) => number | null} The side that a cell of that column gives. */
  #sideOf = sideOf;
  /** @type {Map<Doubt, string>} Answered or not. */
  #questions = new Map();
  /** Those that may yet be positions. */
  #rows;
  /** @type {Row[]} */
  #skipped = [];
  /** @type {Map<number, Map<Row, string>>} By column, the cells that stand in for empty ones. */
  #inherited = new Map();
  /** @type {Set<Row>} Those whose money is in pence or cents. */
  #inHundredths = new Set();
  /** By row, those that its section's headings name. */
  #currencies;

  /**
   * @param {Sheet} sheet
   * @param {Choices} choices
   * @param {Answers} answers
   * @param {Ticks} ticks
   */
  constructor(sheet, choices, answers = {}, ticks = {}, keyOf = anyCase) {
    if (choices.shorts !== NONE) checkShorts(sheet, choices);
    this.#layout = new Layout(sheet, choices);
    this.#choices = choices;
    this.#answers = answers;
    this.#ticks = ticks;
    this.#keyOf = keyOf;
    this.#rows = this.#layout.rows;
    this.#currencies = this.#layout.stated(currencyIn);
  }

  /** @returns {Reading} */
  read() {
    const [layout, choices, questions] = [this.#layout, this.#choices, this.#questions];
    if ([choices.book, choices.side, choices.currency, choices.date].includes(BY_SECTIONS)) {
      this.#inherited.set(BY_SECTIONS, layout.sections());
    }
    const days = this.#keepOneDay();
    // The sums that tell totals need the sides.
    this.#learnSides();
    const leftOut = this.#dropTotals().concat(layout.sheet.titles);
    const cash = this.#rows.filter((row) => layout.kindOf(row) === "cash");
    this.#skipUnlessIn("cash", cash, "This may be cash");
    this.#skip(this.#fillDown("symbol"));
    this.#fillDown("book");
    this.#fillDown("currency");
    this.#dropEarlierLists();
    this.#findHundredths();
    const { positions, fault } = this.#positions();
    const areAnswered = () => [...questions.keys()].every((doubt) => this.#answers[doubt]);
    if (areAnswered() && positions.length === 0) throw new FileError("No row is a position.");
    const nets = !areAnswered() || this.#nets(positions);
    const [isSettled, skipped] = [areAnswered(), this.#skipped.sort((a, b) => a.line - b.line)];
    const counted = this.#rows;
    return { questions, days, isSettled, fault, positions, counted, nets, leftOut, skipped };
  }

  /** @returns {string[]} The file's dates. Rows of the others go, unless they are ticked. */
  #keepOneDay() {
    const [layout, { date }] = [this.#layout, this.#choices];
    if (date === NONE) return [];
    const undated = new Set(this.#fillDown("date", layout.positions));
    // A total is of the date above it.
    const above = date === BY_SECTIONS ? layout.sections() : layout.filledDown(date);
    const stated = date === BY_SECTIONS ? layout.stated(dateIn, true) : undefined;
    const dayOf = (/** @type {Row} */ row) => {
      if (stated) return stated.get(row) || above.get(row) || "No date";
      return undated.has(row) ? "" : (above.get(row) ?? "");
    };
    const days = [...new Set(layout.positions.map(dayOf))].filter(Boolean);
    if (days.length < 2) return days;
    this.#questions.set("day", "The rows of the other dates are left out.");
    const kept = ["", this.#answers.day ?? days[0]];
    this.#skip(this.#rows.filter((row) => !kept.includes(dayOf(row)) && !this.#ticks[row.id]));
    return days;
  }

  /** Some brokers give a price in pence beside a value in pounds, so nothing is assumed. */
  #findHundredths() {
    const { symbol, amount, price, scale, currency } = this.#choices;
    if (scale < 1) return;
    const { headings } = this.#layout.sheet;
    // An empty cell in a column of currencies is as the one above.
    const columns = [...headings.keys()]
      .filter(
        (at) =>
          at !== symbol && this.#layout.rows.some(({ cells }) => hundredthOf(cells[at] ?? "")),
      )
      .map((at) => this.#layout.filledDown(at));
    const rows = this.#rows.filter((row) => {
      const named = currency < 0 ? columns.map((one) => one.get(row)) : [this.#cell(row, currency)];
      const headed = this.#currencies.get(row)?.split(", ") ?? [];
      return [...named, ...headed].some((text) => hundredthOf(text ?? ""));
    });
    const remark = `“${headings[price === NONE ? amount : price].text}” may be in pence or cents`;
    if (this.#askAbout("hundredths", rows, remark) === "divide") this.#inHundredths = new Set(rows);
  }

  #learnSides() {
    const [{ side, amount }, { sheet, positions }] = [this.#choices, this.#layout];
    const words = [...new Set(positions.flatMap(({ cells }) => cells[side] || []))];
    // In a column of types or buckets, only the shorts need say what they are. One that also
    // names its longs leaves any other word in doubt.
    const saysLong = words.some((word) => isSideWord(word) && sideIn(word) > 0);
    const saysShort = sheet.rows.some(({ cells }) => sideIn(cells[side] ?? "") < 0);
    const isBucket = saysShort && !saysLong && sheet.headings[side].kind !== "side";
    if (isBucket || side === BY_SECTIONS) {
      // Of several unknown words, another may mark shorts too.
      const unknown = words.filter((word) => sideOf(word) === null && !isKindOfHolding(word));
      const doubted = unknown.length > 1 && unknown.length <= MOST_MARKS ? unknown : [];
      this.#sideOf = (text) => (doubted.includes(text) ? null : (sideOf(text) ?? 0));
    } else if (side >= 0 && !words.some((word) => sideOf(word) === -1)) {
      // The answer may have said what an empty cell is.
      if (this.#learnCodes(words) && words.length === 1) return;
    }
    this.#learnMarks(words);
    // An empty side under a short matters unless the values have signs of their own.
    if (side < 0 || positions.some(({ cells }) => signOf(cells[amount] ?? "") === -1)) return;
    const above = this.#layout.filledDown(side);
    const matters = (/** @type {Row} */ row) =>
      signOf(row.cells[amount] ?? "") && this.#sideOf(above.get(row) ?? "") === -1;
    this.#fillDown("side", positions.filter(matters));
  }

  /**
   * Numbers give sides by their signs only if some are negative. Otherwise they are codes, as 2 is
   * for a sale, and a lone dash or an empty cell may be one too.
   * @param {string[]} words Those in the column of sides, of which none is known to mark a short.
   * @returns {boolean} Whether it asks which does.
   */
  #learnCodes(words) {
    const [{ side }, { sheet, positions }] = [this.#choices, this.#layout];
    const hasEmpty = words.length === 1 && positions.some(({ cells }) => !cells[side]);
    const marks = hasEmpty ? [...words, ""] : words;
    if (marks.every(isOne)) return false;
    if (marks.length === 2 && !marks.some(sideIn)) {
      const [first, second] = marks.map((mark) => (mark ? `“${mark}”` : "an empty cell"));
      this.#questions.set("words", `Which marks a short, ${first} or ${second}?`);
      const short = marks[this.#answers.words === "first" ? 0 : 1];
      this.#sideOf = (text) => (text === short ? -1 : 0);
      return true;
    }
    const { kind } = sheet.headings[side];
    if (kind === "side" || (kind === "other" && words.length <= MOST_MARKS)) {
      this.#sideOf = (text) => (text ? sideIn(text) || null : 0);
    }
    return false;
  }

  /** @param {string[]} words Those in the column of sides. It asks about each that is unknown. */
  #learnMarks(words) {
    const known = this.#sideOf;
    const unknown = words.filter((word) => known(word) === null);
    if (unknown.length > MOST_MARKS) return;
    /** @type {Map<string, number>} */
    const told = new Map();
    for (const [at, word] of unknown.entries()) {
      this.#questions.set(`mark-${at}`, `Which side is “${word}”?`);
      const answer = this.#answers[`mark-${at}`];
      // As with no side at all, a long's amount keeps its own sign.
      if (answer === "long" || answer === "short") told.set(word, answer === "short" ? -1 : 0);
    }
    this.#sideOf = (text) => told.get(text) ?? known(text);
  }

  /** Asks about the lists that a later one may supersede, under the same headings again. */
  #dropEarlierLists() {
    const { symbol, side, book, currency, date } = this.#choices;
    const keyOf = (/** @type {Row} */ row) => {
      const cells = [symbol, side, book, currency, date].map((at) => this.#cell(row, at));
      return [...cells, this.#currencies.get(row)].join("\n");
    };
    const numbers = this.#layout.listNumbers();
    const lists = [...groupBy(this.#rows, (row) => numbers.get(row)).values()];
    const lastIn = new Map(lists.flatMap((rows) => rows.map((row) => [keyOf(row), rows])));
    const earlier = lists.filter((rows) => {
      const keys = [...new Set(rows.map(keyOf))];
      return 2 * keys.filter((key) => lastIn.get(key) !== rows).length > keys.length;
    });
    this.#skipUnlessIn("lists", earlier.flat(), "A later list has the same symbols");
  }

  /** @returns {Row[]} Those that surely were totals or notes. */
  #dropTotals() {
    const [layout, { book, currency, symbol }] = [this.#layout, this.#choices];
    const books = book < 0 ? this.#inherited.get(book) : layout.filledDown(book);
    const entries = this.#rows.map((row) => {
      const amount = orFault(() => this.#amount(row));
      const heads = this.#inherited.has(BY_SECTIONS) && layout.headsSection(row);
      return {
        row,
        kind: this.#ticks[row.id] ? "position" : heads ? "aside" : layout.kindOf(row),
        symbol: row.cells[symbol] ?? "",
        book: `${books?.get(row) ?? ""} ${this.#cell(row, currency)}`.trim(),
        amount: typeof amount === "string" ? 0 : amount,
      };
    });
    const { verdicts, sum } = findTotals(entries);
    const rowsThat = (/** @type {Verdict} */ is) => verdicts.get(is)?.map(({ row }) => row) ?? [];
    const asides = new Set(rowsThat("left out"));
    this.#rows = this.#rows.filter((row) => !asides.has(row));
    this.#skip(this.#rows.filter(({ id }) => this.#ticks[id] === false));
    this.#skipUnlessIn("totals", rowsThat("may be a total"), "This equals the sum of other rows");
    const [net, gross] = [signed(sum.long + sum.short, whole), whole(sum.long - sum.short)];
    const remark = `Are sides or rows misread? They net ${net}, gross ${gross}, but the file says`;
    this.#skipUnlessIn("disagreeing", rowsThat("disagrees"), remark);
    return [...asides];
  }

  /** @type {(doubt: Doubt, rows: Row[], remark: string) => string | undefined} The answer. */
  #askAbout(doubt, rows, remark) {
    if (rows.length === 0) return undefined;
    this.#questions.set(doubt, `${remark}: ${nameRows(rows, 3)}.`);
    return this.#answers[doubt];
  }

  /** @type {(doubt: Doubt, rows: Row[], remark: string) => void} A tick answers for its row. */
  #skipUnlessIn(doubt, rows, remark) {
    const open = rows.filter(({ id }) => !(id in this.#ticks));
    if (this.#askAbout(doubt, open, remark) !== "in") this.#skip(open);
  }

  /**
   * Asks whether empty cells are as the one above.
   * @param {"symbol" | "book" | "currency" | "side" | "date"} role
   * @returns {Row[]} Those that stay empty.
   */
  #fillDown(role, rows = this.#rows) {
    const [layout, column] = [this.#layout, this.#choices[role]];
    const empty = rows.filter(({ cells }) => column >= 0 && cells[layout.amount] && !cells[column]);
    const remark = `“${layout.sheet.headings[column]?.text}” is empty`;
    if (this.#askAbout(`empty-${role}`, empty, remark) !== "above") return empty;
    // The label of a total or of cash is no symbol to hand down.
    this.#inherited.set(column, layout.filledDown(column, role === "symbol" ? rows : layout.rows));
    return [];
  }

  #positions() {
    const outcomes = this.#rows.map((row) => orFault(() => this.#position(row)));
    const unread = this.#rows.filter((_, at) => typeof outcomes[at] === "string");
    this.#askAbout("unreadable", unread, "Correct the file, or do without");
    this.#skip(unread);
    const fault = outcomes.find((outcome) => typeof outcome === "string") ?? "";
    return { positions: outcomes.filter((outcome) => typeof outcome !== "string"), fault };
  }

  /** @param {Position[]} positions */
  #nets(positions) {
    const [first] = opposed(positions, this.#keyOf).flat();
    if (!first) return true;
    const held = positions.filter(({ currency }) => currency === first.currency);
    const [netted, apart] = [true, false].map(
      (nets) => new Book("", held, true, nets, this.#keyOf).total.gross,
    );
    const question =
      `${first.symbol} is both long and short in one book. ` +
      `The gross is ${whole(netted)} if such rows are netted, and ${whole(apart)} if not.`;
    this.#questions.set("netting", question);
    return this.#answers.netting !== "both";
  }

  /** @param {Row[]} rows */
  #skip(rows) {
    const gone = new Set(rows);
    this.#skipped = this.#skipped.concat(rows);
    this.#rows = this.#rows.filter((row) => !gone.has(row));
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
    const { symbol, amount, price, scale, book, currency } = this.#choices;
    if (!this.#cell(row, symbol)) throw new FileError(`${cells[amount]} has no symbol.`, line);
    const size = this.#amount(row);
    const factors = FACTORS.map((role) => this.#choices[role]);
    const [unit, ...times] = [price, ...factors].map((column) =>
      column === NONE ? 1 : this.#number(row, column),
    );
    if (unit < 0) throw new FileError("the price is negative; put the sign on the shares.", line);
    const money = cells[price === NONE ? amount : price];
    const label = currency === BY_SIGNS ? currencyOf(money) : this.#cell(row, currency);
    const named = (currency === BY_SECTIONS && this.#currencies.get(row)) || label;
    const value = times.reduce((product, one) => product * one, size * unit) * scale;
    return {
      line,
      symbol: this.#cell(row, symbol),
      value: this.#inHundredths.has(row) ? value / 100 : value,
      book: book === NONE ? "" : this.#cell(row, book) || "No book",
      currency: currency === NONE ? "" : currencyNamed(named) || "No currency",
    };
  }

  /**
   * The row's amount, negative if it is a short.
   * @param {Row} row
   */
  #amount(row) {
    const [{ cells, line }, { headings }, choices] = [row, this.#layout.sheet, this.#choices];
    if (cells.length > headings.length) {
      const cause = `${cells.length} cells, but ${headings.length} columns.`;
      throw new FileError(`${cause} Put quotes around a cell that holds the separator.`, line);
    }
    const amount = this.#number(row, choices.amount);
    const text = this.#cell(row, choices.side);
    const side = this.#sideOf(text);
    if (amount === 0) return 0;
    if (side === null) throw new FileError(`the side “${text}” is neither Long nor Short.`, line);
    if (side > 0 && amount < 0 && sideIn(text)) {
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
      const hint = this.#layout.headsSection(row)
        ? " If the row names a book, say so under Books."
        : "";
      throw new FileError(`“${this.#layout.sheet.headings[column].text}” is empty.${hint}`, line);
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
 * @returns {T | string} Or why the row cannot be read.
 */
function orFault(read) {
  try {
    return read();
  } catch (error) {
    if (error instanceof FileError) return error.message;
    throw error;
  }
}
