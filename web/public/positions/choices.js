// Proposes how to read a sheet. Where two readings would give different money, it asks instead.

import { opposed } from "./book.js";
import {
  currencyIn,
  currencyNamed,
  dateIn,
  dayIn,
  hundredthOf,
  isCurrency,
  speaksOfUnit,
} from "./contents.js";
import {
  AMOUNTS,
  DESCRIBES,
  OF_A_LOT,
  OF_A_PRICE,
  OF_A_SIDE,
  OF_SALES,
  PRICES,
  SYMBOLS,
  readHeading,
} from "./headings.js";
import { Layout } from "./layouts.js";
import {
  UNREADABLE,
  besideFigure,
  currencyOf,
  isAmbiguous,
  isNumber,
  isOne,
  likelyNumber,
  markOf,
  signOf,
} from "./numbers.js";
import { isSideWord, mayBeMarks, sideIn, sideOf } from "./sides.js";

/** @import { Heading, Kind } from "./headings.js" */
/** @import { Sheet } from "./sheet.js" */

/**
 * @typedef {object} Choices Columns count from 0.
 * @property {number} symbol
 * @property {number} amount The column of money, or with a price, of shares.
 * @property {number} shorts The column that holds the amounts of shorts and no others, or NONE.
 * @property {number} price A column, or NONE.
 * @property {number} factor A column of contract sizes or exchange rates, or NONE.
 * @property {number} factor2 Another.
 * @property {number} factor3
 * @property {number} scale What the amounts are multiplied by.
 * @property {number} side A column of words or signed numbers, BY_SECTIONS, or NONE for the sign.
 * @property {number} currency A column that keeps currencies apart, BY_SIGNS, BY_SECTIONS, or NONE.
 * @property {number} date A column of dates of which only one counts, BY_SECTIONS, or NONE.
 * @property {number} book A column that keeps books apart, BY_SECTIONS, or NONE.
 * @property {number} decimals POINT or COMMA.
 */

/** @typedef {keyof Choices} Role */
/** @typedef {Heading & {at: number, cells: string[]}} Column */
/** @typedef {ReturnType<typeof viewOf>} View */
/** @typedef {(view: View, choices: Partial<Choices>) => number | string} Adviser Chooses or asks. */

export const NONE = -1;
export const BY_SIGNS = -2;
export const BY_SECTIONS = -3;
export const [POINT, COMMA] = [0, 1];

/** Each choice may depend on those before it. */
export const ROLES = /** @type {Role[]} */ (
  "symbol amount shorts price factor factor2 factor3 scale side currency date book decimals".split(
    " ",
  )
);

/** Each is offered once the one before it is taken. */
export const FACTORS = /** @type {const} */ (["factor", "factor2", "factor3"]);

/**
 * @param {Sheet} sheet
 * @param {Partial<Choices>} picked What the user has chosen, which is never overruled.
 * @returns {{choices: Partial<Choices>, questions: Map<Role, string>}} The choices are complete if
 *   there is no question.
 */
export function propose(sheet, picked) {
  /** @type {Partial<Choices>} */
  const choices = {};
  /** @type {Map<Role, string>} */
  const questions = new Map();
  let view = viewOf(sheet, choices);
  for (const role of ROLES) {
    const proposal = picked[role] ?? ADVISERS[role](view, choices);
    if (typeof proposal === "number") choices[role] = proposal;
    else questions.set(role, proposal);
    if (role !== "amount" && role !== "shorts") continue;
    // Nothing else can be judged without the symbols and all the amounts.
    if (questions.size > 0) break;
    view = viewOf(sheet, choices);
  }
  return { choices, questions };
}

/**
 * Whether characters that could not be decoded may change the money. They may if only some amounts
 * have them, if in Windows-1252 they are minus signs or the signs of several currencies, or if
 * other choices would then be proposed.
 * @param {Sheet} sheet
 * @param {Sheet} western The same file, decoded as Windows-1252.
 * @param {Partial<Choices>} picked What the user has chosen.
 */
export function hasUnreadableSigns(sheet, western, picked) {
  if (sheet === western) return false;
  const proposals = [sheet, western].map((one) => propose(one, picked).choices);
  const { symbol, amount, shorts, price } = proposals[0];
  if (symbol === undefined || amount === undefined) return false;
  if (differ(proposals.map((choices) => JSON.stringify(choices)))) return true;
  const views = [sheet, western].map((one) => viewOf(one, { symbol, amount }));
  return [amount, shorts ?? NONE, price ?? NONE].some((column) => {
    const [cells, others] = views.map(({ columns }) => columns[column]?.cells ?? []);
    if (!cells.some((cell) => currencyOf(cell).includes(UNREADABLE))) return false;
    const mixes = (/** @type {string[]} */ some) => new Set(some.map(currencyOf)).size > 1;
    return mixes(cells) || mixes(others) || cells.map(signOf).join() !== others.map(signOf).join();
  });
}

/**
 * The sheet as the choices so far show it. Its rows are those that are surely positions.
 * @param {Sheet} sheet
 * @param {Partial<Choices>} choices
 */
function viewOf(sheet, { symbol = NONE, amount = NONE, shorts }) {
  const layout = new Layout(sheet, { symbol, amount, shorts });
  const rows = layout.positions.filter(({ cells }) => shorts === undefined || cells[amount]);
  /** @type {Column[]} */
  const columns = sheet.headings.map((heading, at) => {
    return { ...heading, at, cells: rows.map(({ cells }) => cells[at] ?? "") };
  });
  const used = new Set(rows);
  return {
    layout,
    columns,
    symbol: columns[symbol],
    amount: columns[amount],
    signs: columns[amount]?.cells.map((cell) => signOf(cell) ?? 0),
    /** The titles, notes and totals. */
    remarks: [...sheet.titles, ...layout.rows.filter((row) => !used.has(row))],
    of: (/** @type {Kind[]} */ ...kinds) =>
      kinds.flatMap((kind) => columns.filter((column) => column.kind === kind)),
    /** @param {number} by A column, whose empty cells are as the one above, or BY_SECTIONS. */
    labels(by) {
      const labels = by === BY_SECTIONS ? layout.sections() : layout.filledDown(by);
      return rows.map((row) => labels.get(row) ?? "");
    },
    /** @param {Parameters<Layout["stated"]>} what Sections differ too if only some state it. */
    variesBySection(...what) {
      const stated = layout.stated(...what);
      return new Set(rows.map((row) => stated.get(row))).size > 1;
    },
  };
}

/** @type {Record<Role, Adviser>} */
const ADVISERS = {
  symbol: ({ of }) => preferred(of("symbol"), SYMBOLS)?.at ?? "Which column holds the symbols?",

  amount({ of }) {
    const isNumeric = (/** @type {Column} */ { cells }) => cells.some(isNumber);
    const either = of("value or shares").filter(isNumeric);
    const inMoney = either.filter(({ oneCurrency }) => oneCurrency);
    const values = [...of("value"), ...of("loose value").filter(isNumeric), ...inMoney];
    const columns = distinct(
      values.length > 0 ? values : [...of("shares"), ...either],
      (one) => one.cells,
    );
    if (columns.length > 1) return `${names(columns)} could each be the value. Which is?`;
    const isSure = columns.length === 1 && columns[0].kind !== "loose value";
    return isSure ? columns[0].at : "Which column holds each position's value?";
  },

  shorts({ of, signs: own, amount: { at, text, side } }) {
    if (side === "short") {
      return `“${text}” may hold only shorts. Choose the longs, if any, under Value, and it here.`;
    }
    const others = of(...AMOUNTS, "aside", "other").filter((other) => {
      const signs = other.at === at ? [] : other.cells.map(signOf);
      const alone = signs.filter((sign, row) => sign && !own[row]).length;
      const beside = signs.filter((sign, row) => sign && own[row]).length;
      const isShorts = other.side === "short" && (alone > 0 || (side === "long" && beside > 0));
      return isShorts || (alone > 0 && (side === "long" || alone >= beside));
    });
    if (others.length === 0) return NONE;
    return `“${text}” may not hold every position. Are the shorts in ${names(others, "or")}?`;
  },

  price(view, choices) {
    const { kind, text, oneCurrency, local, cells } = view.amount;
    const prices = unused(view, choices).filter(mayBePrice);
    if (kind === "shares") {
      const price = preferred(view.of("price"), PRICES);
      if (!price)
        return `“${text}” counts shares, and exposure needs money. Choose a price column.`;
      const rivals = prices.filter((one) => isRival(one, price));
      const readings = distinct([price, ...rivals], (one) => one.cells.map(likelyNumber));
      return readings.length > 1
        ? `${names(readings)} could each be the price. Which is?`
        : price.at;
    }
    const isMoney = kind.endsWith("value") || oneCurrency || local || cells.some(currencyOf);
    if (isMoney || prices.length === 0) return NONE;
    return `Is “${text}” money, or shares to multiply by ${names(prices, "or")}?`;
  },

  factor: askForFactor,
  factor2: (view, choices) => ((choices.factor ?? NONE) < 0 ? NONE : askForFactor(view, choices)),
  factor3: (view, choices) => ((choices.factor2 ?? NONE) < 0 ? NONE : askForFactor(view, choices)),

  scale({ layout, columns, symbol, amount, remarks }, { price = NONE, shorts }) {
    const money = [amount, columns[price]].filter(Boolean);
    const unclear = money.find(({ scale }) => scale === undefined);
    if (unclear) return `In what unit is “${unclear.text}”?`;
    const scale = money.reduce((product, column) => product * (column.scale ?? 1), 1);
    const differs = (/** @type {string} */ text) =>
      speaksOfUnit(text) && (scale === 1 || scale !== unitIn(text));
    // A title's own commas cut it into cells, and a total's "$1,000" is no unit.
    const { titles, separator } = layout.sheet;
    const note =
      titles.find(({ cells }) => differs(cells.join(separator))) ??
      remarks.find(({ cells }) => cells.some((cell) => !signOf(cell) && differs(cell)));
    if (note) return `Line ${note.line} speaks of a unit. Which is it?`;
    const isUnit = (/** @type {string} */ cell) =>
      !signOf(cell) && !isCurrency(cell) && (differs(cell) || /^[kKM]$/.test(cell));
    const other = columns.find((one) => {
      if (money.includes(one) || one.at === shorts) return false;
      return (scale === 1 && differs(one.text)) || (one !== symbol && mostly(one, isUnit));
    });
    return other ? `“${other.text}” speaks of a unit. Which is that of all the values?` : scale;
  },

  /** Any column that would make a short of a row is used, or is asked about. */
  side(view, choices) {
    const [{ columns, of, labels, symbol, amount, signs, remarks }, { shorts }] = [view, choices];
    const isSigned = signs.includes(-1);
    const agrees = (/** @type {Column} */ one) =>
      isSigned && sidedBy(signs, one).join() === signs.join();
    const sure = of("side", "shares", "value or shares");
    const sides = [...new Set([...sure, ...columns])]
      .filter((one) => ![symbol.at, amount.at, shorts].includes(one.at))
      .filter((one) => couldBeSide(one, isSigned) && (sure.includes(one) || !agrees(one)));
    const readings = distinct(sides, (one) => sidedBy(signs, one));
    if (readings.length > 1) return `${names(readings)} disagree on the side. Which gives it?`;
    const [column] = readings;
    if (column) {
      const plain = sure.filter(isPlainSide);
      const giver = plain.find((one) => sides.includes(one));
      const inWords = giver?.cells.some(sideIn);
      const saysSide = (/** @type {Column} */ one) => one.kind === "side" || one.cells.some(sideIn);
      // A quantity with no minus gainsays another quantity, but not a column of sides.
      const heard = giver && saysSide(giver) ? plain.filter(saysSide) : plain;
      const isAgreed = distinct(heard, (one) => sidedBy(signs, one)).length === 1;
      if (giver && (inWords || !isSigned) && isAgreed) return giver.at;
      if (agrees(column)) return NONE;
      const short = column.cells.find((cell) => sideIn(cell) < 0);
      const says = short ? `A row says “${short}”. ` : "";
      return `${says}Does “${column.text}” give the side, or the value's sign?`;
    }
    const section = labels(BY_SECTIONS).find((name, row) => sideIn(name) < 0 && signs[row] > 0);
    if (section) return `Values under “${section}” are positive. Do such headings give the side?`;
    const others = unused(view, choices);
    const coded = others.filter((one) => mayBeCodedSide(one, symbol) && mayOverrule(one, signs));
    if (coded.length > 0) return `Does ${names(coded, "or")} give the side, or the value's sign?`;
    const pair = takingTurns(others);
    const remedy = "If there are shorts, the file needs a Side column or minus signs.";
    if (isSigned) {
      const sold = pair.find(speaksOfShorts);
      const isUnsigned = sold?.cells.some((cell, row) => signOf(cell) && signs[row] > 0);
      return isUnsigned ? `Rows under “${sold?.text}” have positive values. ${remedy}` : NONE;
    }
    const note = remarks.find(({ cells }) => cells.some((cell) => /\bshorts?\b/i.test(cell)));
    const heading = columns.find((one) => speaksOfShorts(one) && one.cells.some(signOf));
    const where = note ? `Line ${note.line}` : heading && `“${heading.text}”`;
    if (!where && pair.length === 0) return NONE;
    const hint = where ? `${where} speaks of shorts` : `${names(pair)} may be longs and shorts`;
    return `${hint}, but no value is negative. ${remedy}`;
  },

  currency(view, choices) {
    const { price = NONE, factor } = choices;
    const { at, text, local, oneCurrency, cells } = view.columns[price] ?? view.amount;
    const signs = new Set(cells.map(currencyOf).filter(Boolean));
    if (signs.size > 1) return `“${text}” mixes ${[...signs].join(" and ")}. Is it one currency?`;
    // Accounts put the sign on the first amount alone, and again on the total.
    const [first, ...rest] = cells.filter(signOf).map(currencyOf);
    const isOfAll =
      (oneCurrency && !local) ||
      view.remarks.some((row) => currencyOf(row.cells[at] ?? "") === first);
    if ((rest.some(Boolean) || (first && !isOfAll)) && [first, ...rest].includes("")) {
      return `Only some of “${text}” are marked ${[...signs]}. Is it one currency?`;
    }
    const named = unused(view, choices).filter(
      (one) => one.kind === "currency" || mostly(one, isCurrency),
    );
    const currenciesOf = (/** @type {Column} */ one) => one.cells.map(currencyNamed);
    // An empty cell may be the home currency. Hundredths get a question of their own.
    const isPartial = (/** @type {Column} */ one) =>
      one.cells.includes("") && one.cells.some((cell) => cell && !hundredthOf(cell));
    const mixed = distinct(named, currenciesOf).filter(
      (one) => differ(currenciesOf(one)) || isPartial(one),
    );
    if (local && mixed.length === 1 && mixed[0].kind === "currency" && factor === NONE)
      return mixed[0].at;
    if (local && named.length === 0) {
      return `“${text}” may be in several currencies. If it is, choose another value.`;
    }
    if (oneCurrency && !local) return NONE;
    const where = whereVaries(mixed, view.variesBySection(currencyIn));
    return where
      ? `There are several currencies in ${where}. Is “${text}” converted to one?`
      : NONE;
  },

  date(view, choices) {
    // Lots have a day each. So have snapshots of one row, which only a heading tells from lots.
    const symbols = variety(view.symbol);
    const areLots = (/** @type {Column} */ { name, cells }) =>
      (symbols === cells.length || (symbols > 1 && OF_A_LOT.test(name))) &&
      new Set(cells.map(dayIn)).size === cells.length;
    const isDates = (/** @type {Column} */ one) =>
      one.kind === "date" ||
      /^date|date$|^asof/.test(one.name) ||
      ((mostly(one, dateIn) || areSerialDays(one)) && !areLots(one));
    const dated = unused(view, choices).filter((one) => isDates(one) && differ(one.cells));
    const where = whereVaries(dated, view.variesBySection(dateIn, true));
    return where ? `There are several dates in ${where}. Does only one of them count?` : NONE;
  },

  book(view, choices) {
    const lists = listsOf(view, choices);
    if (lists.length > 0) {
      const doubt = `Symbols repeat, and ${names(lists)} varies.`;
      return `${doubt} Choose it here if it tells books, or under Date if only one list counts.`;
    }
    const split = (/** @type {Column} */ { at, cells }) => {
      // A book may be named only in a row above its positions.
      const books = cells.some(Boolean) ? cells : view.labels(at);
      const numbers = new Map([...new Set(books)].map((book, number) => [book, number]));
      return books.map((book) => numbers.get(book));
    };
    const dividing = view.of("book").filter((column) => split(column).includes(1));
    const columns = distinct(dividing, split);
    if (columns.length > 1) return `${names(columns)} could each be the book. Which is?`;
    return columns[0]?.at ?? unknownBooks(view, choices);
  },

  /** The first number that allows only one decimal mark decides for the whole file. */
  decimals({ layout, columns, amount }, choices) {
    const others = [choices.price, ...FACTORS.map((role) => choices[role])];
    const prices = others.flatMap((at) => columns[at ?? NONE]?.cells ?? []);
    const cells = amount.cells.concat(prices);
    const telling = cells.find(markOf);
    if (telling) return markOf(telling) === "." ? POINT : COMMA;
    if (layout.sheet.separator === ",") return POINT;
    const unclear = cells.findLast(isAmbiguous);
    return unclear ? `Does ${unclear} hold thousands or decimals?` : POINT;
  },
};

/** @type {Adviser} Asks about the columns that no earlier factor has taken. */
function askForFactor(view, choices) {
  const { of, amount } = view;
  const taken = FACTORS.map((role) => choices[role]);
  // Under any heading, a rate or a factor is 1 for some rows, and is no small count for others.
  const looksIt = (/** @type {Column} */ { cells }) =>
    cells.every(isNumber) &&
    cells.some(isOne) &&
    cells.some((cell) => !isOne(cell) && cell.length > 1);
  // A contract's size is a round number, and may be the same in every row.
  const areSizes = (/** @type {Column} */ { cells }) =>
    cells.every((cell) => /^(1|2|25|5|125)0*([.,]0+)?$/.test(cell)) &&
    cells.some((cell) => likelyNumber(cell) >= 10);
  const unnamed =
    (choices.price ?? NONE) === NONE
      ? []
      : unused(view, choices).filter(
          (one) => one.kind === "other" && (looksIt(one) || areSizes(one)),
        );
  const columns = [...of("factor"), ...unnamed].filter(({ at, name, cells }) => {
    const matters = !taken.includes(at) && cells.some((cell) => cell && !isOne(cell));
    return (
      matters && ((choices.price ?? NONE) !== NONE || (/fx|rate/.test(name) && !amount.oneCurrency))
    );
  });
  return columns.length > 0 ? `Must each row be multiplied by ${names(columns, "or")}?` : NONE;
}

/** @type {(column: Column) => boolean} As a spreadsheet numbers the days from 2009 to 2036. */
const areSerialDays = ({ kind, cells }) =>
  kind === "other" && cells.every((cell) => /^4\d{4}$/.test(cell));

/** @type {(column: Column) => boolean} Any numbers may be, but a profit's have both signs. */
function mayBePrice(column) {
  const { kind, name, cells } = column;
  // A bond's price is a percentage.
  if (kind === "price" || (kind === "share of book" && OF_A_PRICE.test(name))) return true;
  if (kind !== "other" && kind !== "aside") return false;
  if (kind === "aside" && cells.some((cell) => signOf(cell) === -1)) return false;
  return OF_A_PRICE.test(name) || (mostly(column, isQuote) && !cells.every(isOne));
}

/** @param {string} cell A number, even one that cannot be read for its unit, as 110.5p. */
function isQuote(cell) {
  // A bond's is in 32nds, or is a percentage near 100.
  if (/^\d{2,3}-[0-3]\d\+?$|^([6-9]|1[0-4])\d[.,]\d+ ?%$/.test(cell)) return true;
  const unit = besideFigure(cell);
  // An ISIN, or a label such as "Tier 1", is letters and then a whole number.
  const isCode = /^(\p{L}+|\p{L}{3,}[ -])\d+$/u.test(cell) && !isCurrency(unit);
  return isNumber(cell) || (unit && !unit.includes("%") && !isCode && !dateIn(cell));
}

/** @type {(column: Column, price: Column) => boolean} It is named like that price, or is near it. */
function isRival({ kind, name, cells }, price) {
  if (kind === "aside" || !cells.some(signOf)) return false;
  const near = cells.filter((cell, row) => {
    const ratio = likelyNumber(cell) / likelyNumber(price.cells[row]);
    return ratio > 1 / 5 && ratio < 5;
  });
  return OF_A_PRICE.test(name) || 2 * near.length > cells.length;
}

/** @type {(text: string) => number | undefined} What its words of scale come to, if known. */
const unitIn = (text) => readHeading(text.replace(/[()[\]]/g, " ")).scale;

/** @type {(view: View, choices: Partial<Choices>) => Column[]} Those that give no symbol or figure. */
function unused({ columns }, choices) {
  const { symbol, amount, shorts, price } = choices;
  const used = [symbol, amount, shorts, price, ...FACTORS.map((role) => choices[role])];
  return columns.filter(({ at }) => !used.includes(at));
}

/** @type {(column: Column, test: (cell: string) => unknown) => boolean} */
function mostly({ cells }, test) {
  const texts = [...new Set(cells)].filter(Boolean);
  return texts.length > 0 && 2 * texts.filter(test).length > texts.length - 1;
}

/** @type {(texts: string[]) => boolean} */
const differ = (texts) => new Set(texts.filter(Boolean)).size > 1;

/**
 * Names the columns, or else the headings between the rows if what is found in them differs.
 * @type {(columns: Column[], bySection: boolean) => string}
 */
function whereVaries(columns, bySection) {
  if (columns.length > 0) return names(columns);
  return bySection ? "the headings between the rows" : "";
}

/** @type {(column: Column) => boolean} Its heading and all its cells can only be read as sides. */
function isPlainSide({ kind, name, scale, cells: all }) {
  const cells = all.filter(Boolean);
  if (cells.length === 0) return false;
  // Under such a heading an unknown word is asked about with its row.
  if (kind === "side") return cells.filter(sideIn).every(isSideWord);
  // A size may be L or S.
  if (cells.every(isSideWord)) return name !== "size";
  // Shares that are pending or traded, or a day's net, are not what is held.
  const isHeld = /^(net)?(quantity|qty|shares|units|position|pos|holdings?)(held)?$/.test(name);
  return isHeld && scale !== undefined && !cells.some((cell) => sideIn(cell) || besideFigure(cell));
}

/** @type {(column: Column, isSigned: boolean) => boolean} */
function couldBeSide({ kind, cells: all }, isSigned) {
  const cells = all.filter(Boolean);
  if (kind === "side") return cells.length > 0;
  if (cells.some((cell) => sideIn(cell) < 0 && /short/i.test(cell))) return true;
  if (!cells.some((cell) => sideOf(cell) === -1)) return false;
  if (2 * cells.filter(sideIn).length >= cells.length || /shares$/.test(kind)) return true;
  return !isSigned && (kind === "other" || kind === "share of book" || kind.endsWith("value"));
}

/** @type {(column: Column, symbol: Column) => boolean} No cell is known to mark a short, but one may. */
function mayBeCodedSide({ kind, name, cells }, symbol) {
  if (cells.every((cell) => !cell || sideIn(cell))) return false;
  if (OF_A_SIDE.test(name) && (new Set(cells).size <= 2 || !cells.some(isNumber))) return true;
  if (hasMarkedCounts(kind, cells.filter(Boolean))) return true;
  const words = new Set(cells).size;
  const isFree =
    kind === "other" ||
    kind === "value or shares" ||
    (kind === "symbol" && words < variety(symbol));
  // A description is each row's own. One that comes again and again may be anything.
  const describes =
    DESCRIBES.test(name) && (words > 2 || words === cells.length || cells.includes(""));
  return isFree && !describes && mayBeMarks(cells);
}

/** @type {(kind: Kind, cells: string[]) => boolean} As 1000 and 500 V are, and 900M and 4B not. */
function hasMarkedCounts(kind, cells) {
  const marks = [...new Set(cells.map(besideFigure))];
  if (marks.length < 2) return false;
  const isSize = (/** @type {string} */ mark) =>
    /^([kmbt]n?|mm)?$/i.test(mark.replace(/\p{Sc}/u, "").trim());
  return /shares$/.test(kind) || (kind === "other" && cells.every(isQuote) && !marks.every(isSize));
}

/**
 * Whether a column of unknown marks may give the sides in spite of the values' signs. If those gave
 * them, shorts would be many, or lie under several marks, or under one that no long has.
 * @type {(column: Column, signs: number[]) => boolean}
 */
function mayOverrule({ name, cells }, signs) {
  const [positive, negative] = [1, -1].map(
    (sign) => new Set(cells.filter((_, row) => signs[row] === sign)),
  );
  if (negative.size === 0) return true;
  const areFew = signs.filter((sign) => sign < 0).length <= Math.max(1, signs.length / 5);
  const areStray = areFew && negative.size === 1 && positive.has([...negative][0]);
  return positive.size > 1 && (OF_A_SIDE.test(name) || (areStray && !DESCRIBES.test(name)));
}

/** @type {(heading: Heading) => boolean} */
const speaksOfShorts = ({ side, name }) => side === "short" || OF_SALES.test(name);

/** @type {(columns: Column[]) => Column[]} Two, if each row has a number in one and never in both. */
function takingTurns(columns) {
  const partial = columns.filter(({ kind, cells }) => {
    const isCount = kind === "other" || AMOUNTS.includes(kind);
    return isCount && cells.some(signOf) && !cells.every(signOf);
  });
  const pairs = partial.flatMap((one, at) => partial.slice(at + 1).map((other) => [one, other]));
  return (
    pairs.find(([a, b]) => a.cells.every((cell, row) => !signOf(cell) !== !signOf(b.cells[row]))) ??
    []
  );
}

/** @type {(view: View, choices: Partial<Choices>) => Column[]} Those that part several lists of the same symbols. */
function listsOf({ columns, of, symbol, amount }, { date = NONE }) {
  const key = [symbol, ...of("book"), columns[date]].filter(Boolean);
  const [rows, held] = [symbol.cells.length, variety(...key)];
  // Rows that repeat with their amounts are asked about as sums.
  if (3 * held > 2 * rows || variety(amount, ...key) === held) return [];
  return of("other").filter((one) => 2 * variety(one) <= rows && variety(one, ...key) === rows);
}

/** @type {Adviser} Under any heading, or between the rows, what parts a symbol's two sides. */
function unknownBooks({ columns, of, labels, symbol, amount, signs }, choices) {
  const { shorts, price, side = NONE, currency = NONE, date = NONE } = choices;
  const positions = sidedBy(signs, columns[side]).map((value, row) => {
    return {
      symbol: symbol.cells[row].toUpperCase(),
      value,
      currency: [currency, date].map((at) => columns[at]?.cells[row]).join(),
    };
  });
  const opposedIn = (/** @type {string[]} */ books) =>
    opposed(positions.map((one, row) => ({ ...one, line: row, book: books[row] }))).flat();
  const together = opposedIn([]);
  if (together.length === 0) return NONE;
  const parts = (/** @type {number} */ by) => opposedIn(labels(by)).length < together.length;
  const used = [symbol.at, amount.at, shorts, price, side];
  const books = of("aside", "other").filter(({ at }) => !used.includes(at) && parts(at));
  const ways = books.length > 0 ? [names(books, "or")] : [];
  if (parts(BY_SECTIONS)) ways.push("the headings between the rows");
  if (ways.length === 0) return NONE;
  const doubt = `${together[0].symbol} is both long and short.`;
  return `${doubt} Are there several books, told apart by ${ways.join(", or ")}?`;
}

/** @type {(signs: number[], side?: Column) => number[]} The side overrules each amount's sign. */
const sidedBy = (signs, side) =>
  signs.map((sign, row) => sign && (sideOf(side?.cells[row] ?? "") || sign));

/** @param {Column[]} columns How many different texts they hold together, in any letter case. */
function variety(...columns) {
  const texts = columns[0].cells.map((_, row) => columns.map(({ cells }) => cells[row]).join("\n"));
  return new Set(texts.flatMap((text) => text.toUpperCase() || [])).size;
}

/** @type {(columns: Column[], names: string[]) => Column | undefined} */
const preferred = (columns, names) =>
  columns.sort((a, b) => names.indexOf(a.name) - names.indexOf(b.name))[0];

/** @type {(columns: Column[], joint?: "and" | "or") => string} */
function names(columns, joint = "and") {
  const type = joint === "or" ? "disjunction" : "conjunction";
  return new Intl.ListFormat("en-GB", { type }).format(columns.map(({ text }) => `“${text}”`));
}

/**
 * The first of each set of columns that come to the same.
 * @param {Column[]} columns
 * @param {(column: Column) => unknown[]} outcomeOf
 */
function distinct(columns, outcomeOf) {
  const outcomes = columns.map((column) => outcomeOf(column).join("\n"));
  return columns.filter((_, index) => outcomes.indexOf(outcomes[index]) === index);
}
