// Lists of symbols as people paste or save them. docs/list-views.md has the rules.

const SEPARATORS = ",;\t|";
const MAX_SYMBOL_BYTES = 64;
const MAX_HEADING_LENGTH = 40;
const MAX_TITLE_ROWS = 50;

/** How surely a cell heads symbols. One of names heads them only if they look like symbols. */
const [NONE, NAMES, CODES, QUALIFIED, PLAIN] = [0, 1, 2, 3, 4];
const PLAIN_HEADING = /^((ticker[ _]?)?symbols?|tickers?)$/i;
/** @type {[number, RegExp, boolean?][]} With whether it counts only in the first row. */
const HEADINGS = [
  [PLAIN, PLAIN_HEADING],
  [QUALIFIED, /^(([a-z]+[ _.-]){0,2}ticker|([a-z]+[ _.-]){0,2}[a-z]*symbol)( ?[(/].*)?$/i],
  [QUALIFIED, /^[A-Za-z]+[a-z]Ticker$/],
  [QUALIFIED, /^(asx|local|scrip|security|share|stock|trading)[ _]code$/i],
  [CODES, /^instruments?$/i],
  [NAMES, /^(security|securities)$/i],
  // Not in capitals, since SYM is a symbol.
  [CODES, /^([Ss]ym|[Cc]odes?|[Rr]ic)$/, true],
  [NAMES, /^([Ss]tocks?|[Nn]ames?)$/, true],
];
const NOT_HELD = /^bm[ _.-]|bench|hedge|parent|proxy/i;
const FOREIGN = new RegExp(`${NOT_HELD.source}|currency|etf|index|sector`, "i");
const LABEL = new RegExp(
  "^(NYSE|NASDAQ|AMEX|ARCA|BATS|OTC|LSE|TSE|TSX|NSE|BSE|ASX|HKEX|XETRA|XNYS|XNAS|XLON|" +
    "USD|EUR|GBP|JPY|CHF|CAD|AUD|HKD|INR|CNY|LONG|SHORT|BUY|SELL)$",
);
const TRAIT = new RegExp(
  "^(US|USA|UK|GB|JP|CH|HK|CN|SEK|DKK|[A-Z]{2}[A-Z0-9]{9}[0-9]|ENERGY|TECHNOLOGY|FINANCE|" +
    "FINANCIALS?|BANKS|HEALTH( ?CARE)?|UTILITIES|INDUSTRIALS?|MATERIALS|TELECOMS?|" +
    "REAL[ _]?ESTATE|(CONSUMER|COMMUNICATION|INFORMATION)[A-Z _]*)$",
);
const SECTOR = new RegExp(
  "^(energy|(information )?technology|financ(e|ials?|ial services)|banks|health( ?care)?|" +
    "utilities|industrials?|(basic )?materials|telecoms?|real estate|" +
    "(consumer|communication) [a-z]+):?$",
  "i",
);
const TRAIT_OR_SYMBOL = /^(TECH|IT|DE|FR|NL|ES|SE|DK|NO|FI|BE|IE|CA|AU|IN|KR|TW|SG|BR|NOK)$/;
const LABELLED = /^(?!.*[(][^)]*:).*[a-z].*: *[A-Z][^a-z]*$/;
/** As in Tokyo, Hong Kong and Shanghai. */
const CODE = /^[0-9]{4,6}$/;
const FIGURE = /^[-+($]*[0-9][0-9.,]*([eE][-+][0-9]+)?[)%]?$/;
const NO_VALUE =
  /^(n\/?a|nan|none|null|-?inf|(about|approx[.]?|ca[.]|circa) [$]?[0-9][0-9.,]*%?)$/i;
/** What a table has in place of a symbol. */
const NO_SYMBOL = new RegExp(
  "^(-*|[Nn]/[Aa]|((Grand|Account) |Sub)?[Tt]otals?:?( .*)?|Cash( .*)?|" +
    "(Portfolio|Fund|PORTFOLIO|GRAND) ([Tt]otals?|TOTALS?):?|Weighted Average)$",
);

/** A text that has no sure reading as a list. The message is for the user. */
export class ListError extends Error {}

/**
 * Throws ListError.
 * @param {string} text
 * @returns {string[]} Sorted, and each once.
 */
export function parseList(text) {
  const plain = text
    .replace(/[\ufeff\u200b]/g, "")
    .replace(/[“”]/g, '"')
    .replace(/[‘’]/g, "'")
    .replaceAll("\u00a0", " ")
    .replaceAll("\r", "\n")
    .replace(/^[ \n]*(?:\[([^]*)\]|[({]([^)}]*)[)}])[ \n]*$/, "$1$2")
    .replace(/^[ \n]*([^:]*):/, (all, label) => (rankOf(label) > NONE ? "" : all));
  const lines = plain
    .split("\n")
    .filter((line) => cellsOf(line).some(Boolean) && !/^(# |```)/.test(line));
  const found = symbolsIn(lines).filter(Boolean);
  refuseSectors(found, lines);
  const labelled = found.find((one) => /:( |$)/.test(one) && !plain.includes(`"${one}"`));
  if (labelled) throw labelIn(labelled);
  const symbols = [...new Set(found)].sort();
  const long = symbols.find((one) => new TextEncoder().encode(one).length > MAX_SYMBOL_BYTES);
  if (long) throw noSymbol(long);
  return symbols;
}

/**
 * Text that `parseList` reads as just these symbols.
 * @param {string[]} symbols
 */
export function formatList(symbols) {
  const lines = symbols.map((one) =>
    /^[\w.-]+$/.test(one) && !SECTOR.test(one) ? one : `"${one.replaceAll('"', '""')}"`,
  );
  const hasHeading = symbols.some((one) => rankOf(one, true) > NONE);
  return (hasHeading ? ["Symbol", ...lines] : lines).join("\n");
}

/**
 * A sector's name with a line to itself, above a symbol in capitals. HEALTHCARE is a symbol.
 * @param {string[]} found
 * @param {string[]} lines
 */
function refuseSectors(found, lines) {
  for (const [at, name] of found.slice(0, -1).entries()) {
    if (!SECTOR.test(name) || !/[a-z]/.test(name) || /[a-z]/.test(found[at + 1])) continue;
    for (const line of lines) {
      if (cellsOf(line).filter(Boolean).join() !== name || line.trim() === `"${name}"`) continue;
      throw new ListError(
        `${shown(name)} may head a sector; remove its line, or quote it if it is a symbol`,
      );
    }
  }
}

/** @param {string} cell */
function rankOf(cell, isInFirstRow = false) {
  if (cell.length > MAX_HEADING_LENGTH) return NONE;
  const found = HEADINGS.find(([, form, first]) => (isInFirstRow || !first) && form.test(cell));
  return found?.[0] ?? NONE;
}

/**
 * The headings are the widest row that surely has one, since a title may have one too.
 * @param {string[]} lines
 */
function symbolsIn(lines) {
  let [top, topWeight] = [-1, 0];
  for (const [at, line] of lines.slice(0, MAX_TITLE_ROWS).entries()) {
    const row = cellsOf(line);
    const rank = row.reduce((most, cell) => Math.max(most, rankOf(cell, at === 0)), NONE);
    const weight = rank >= QUALIFIED ? 1 + row.filter(Boolean).length : Math.min(rank, 1);
    if (weight > topWeight) [top, topWeight] = [at, weight];
  }
  if (top < 0) return withoutHeading(lines);
  const row = cellsOf(lines[top]);
  const above = lines.slice(0, top).map((line) => cellsOf(line).filter(Boolean));
  if (above.flat().length > 1 && above.flat().every(isPlainSymbol)) {
    throw new ListError(`there are symbols above the heading ${shown(lines[top])}; remove it`);
  }
  const below = lines.slice(top + 1);
  if (row.length === 1) return withoutHeading(below);
  if (lines.length > 1) return fromTable(lines[top], top === 0, below);
  const rest = row.filter((cell) => rankOf(cell, true) === NONE);
  return rest.every(isName) ? [] : rest;
}

/** @typedef {{heading: string, symbols: string[], rank: number}} Column */

/**
 * The words before Ticker may speak of another instrument than the row's own.
 * @type {(other: Column, qualified: Column) => boolean}
 */
const isRival = (other, qualified) =>
  qualified.rank === QUALIFIED &&
  other.rank < QUALIFIED &&
  !areNames(other.symbols) &&
  new Set(other.symbols).size >= new Set(qualified.symbols).size;

/**
 * Some words surely do, if the row's own symbol is beside them.
 * @type {(qualified: Column, other: Column) => boolean}
 */
const yieldsTo = (qualified, other) =>
  isRival(other, qualified) &&
  FOREIGN.test(qualified.heading) &&
  !/^[Nn]ames?$/.test(other.heading) &&
  !other.symbols.every((cell) => FIGURE.test(cell));

/** @type {(head: string, isFirst: boolean, lines: string[]) => string[]} */
function fromTable(head, isFirst, lines) {
  const headings = cellsOf(head);
  const used = [...SEPARATORS].filter((one) => head.includes(one)).join("") || SEPARATORS;
  const rows = joinQuoted(lines).map((line) => {
    const row = cellsOf(line, used);
    const endsEmpty = new RegExp(`[${used}] *$`).test(line);
    return endsEmpty && row.length < headings.length ? [...row, ""] : row;
  });
  const isNote = (/** @type {string[]} */ row) =>
    isProse(row[0]) && (row.length < headings.length || row.filter(Boolean).length === 1);
  const holdings = rows.filter((row) => row.join() !== headings.join());
  const columns = headings.flatMap((heading, at) => {
    const rank = rankOf(heading, isFirst);
    if (rank === NONE) return [];
    const cells = holdings.map((row) => (isNote(row) && !isPlainSymbol(row[at]) ? "" : row[at]));
    const symbols = cells.filter((cell) => cell && !NO_SYMBOL.test(cell));
    if (rank === NAMES && areNames(symbols)) return [];
    // A fund's own ticker is the same in all its holdings' rows.
    const weight = rank + (new Set(symbols).size > 1 ? PLAIN : 0);
    return [{ heading, cells, symbols, rank, weight }];
  });
  if (columns.length === 0) throw noHeading(head);
  const [best, ...others] = columns
    .filter((column) => !columns.some((other) => yieldsTo(column, other)))
    .sort((a, b) => b.weight - a.weight);
  if (NOT_HELD.test(best.heading)) throw noHeading(head);
  for (const [at, heading] of headings.entries()) {
    const isHeld = best.rank === QUALIFIED && /^(holdings?|assets?|ric)$/i.test(heading);
    if (rankOf(heading, isFirst) !== NONE || !(isHeld || FOREIGN.test(best.heading))) continue;
    const tickers = new Set(holdings.map((row) => row[at]).filter(mayBeTicker));
    if (tickers.size > Math.max(1, new Set(best.symbols).size * 0.75)) throw noHeading(head);
  }
  for (const column of others) {
    const { heading, cells, weight } = column;
    const unlike = cells.filter((cell, at) => cell !== best.cells[at]).length;
    if ((weight < best.weight && !isRival(column, best)) || unlike * 2 <= cells.length) continue;
    const both = `${shown(best.heading)} and ${shown(heading)}`;
    throw new ListError(`both ${both} may hold the symbols; head the right column Symbol`);
  }
  const other = holdings.find((row) => row.some((cell) => PLAIN_HEADING.test(cell)));
  if (other) throw new ListError(`another table starts at ${shown(other.join())}; leave only one`);
  refuseMovedSymbols(holdings, headings.length, headings.indexOf(best.heading));
  const prose = best.symbols.find(isSentence);
  if (prose) throw noSymbol(prose);
  // A row that was taken for a note is a symbol's, if half of the others are such names.
  const symbols = [...best.symbols];
  const listsNames = symbols.length > 0 && symbols.filter(isProse).length * 2 >= symbols.length;
  for (const [at, [cell]] of best.heading === headings[0] ? holdings.entries() : []) {
    if (cell === best.cells[at] || isSentence(cell) || NO_SYMBOL.test(cell)) continue;
    if (cell.includes(":")) continue;
    if (!listsNames || SECTOR.test(cell)) {
      throw new ListError(
        `${shown(cell)} may be a symbol or a heading; remove its line, or fill in its row`,
      );
    }
    symbols.push(cell);
  }
  return symbols;
}

/**
 * A stray separator ahead of the symbol moves it to the right.
 * @type {(rows: string[][], width: number, at: number) => void}
 */
function refuseMovedSymbols(rows, width, at) {
  for (const row of rows) {
    if (at === 0 || row.length <= width || !isListable(row[at + row.length - width])) continue;
    const thousand = /^[0-9]{3}([.][0-9]+)?[)]?$/;
    const isSplit = row.some((left, n) => n > at && FIGURE.test(left) && thousand.test(row[n + 1]));
    const cell = row[at];
    if (isSplit && !/^[^ ]*[a-z]/.test(cell)) continue;
    if (!cell || CODE.test(cell) || (isInCapitals(cell) && !cell.endsWith("."))) continue;
    throw new ListError(
      `${shown(row.join())} has more cells than headings; put double quotes around text with a comma`,
    );
  }
}

/**
 * A quoted cell may hold line ends. A mark that no later line closes is an ordinary character.
 * @param {string[]} lines
 */
function joinQuoted(lines) {
  const isOdd = (/** @type {string} */ line) => line.split('"').length % 2 === 0;
  const joined = [];
  for (let at = 0; at < lines.length; ++at) {
    const opens = isOdd(lines[at]) && /(^|[,;\t|])"[^"]*$/.test(lines[at].replaceAll('""', ""));
    const end = opens ? lines.findIndex((line, other) => other > at && isOdd(line)) : -1;
    joined.push(lines.slice(at, Math.max(at, end) + 1).join(" "));
    at = Math.max(at, end);
  }
  return joined;
}

/** @param {string[]} lines */
function withoutHeading(lines) {
  const rows = lines.map((line) => cellsOf(line));
  if (rows.length === 1 && rows[0][0] === lines[0].trim()) return lines[0].split(" ");
  const columns = (rows.length > 1 ? rows[0] : [])
    .map((_, column) => rows.map((row) => row[column]))
    .filter((cells) => cells.every((cell) => cell !== undefined) && cells.some(Boolean));
  const isFigure = (/** @type {string} */ cell) => FIGURE.test(cell);
  if (columns.length > 1) {
    const isLabelled = (/** @type {string[]} */ [first, second]) =>
      first.length <= MAX_HEADING_LENGTH && LABELLED.test(first) && isInCapitals(second);
    if (rows.every(isLabelled)) throw labelIn(rows[0][0]);
    const isHeaded = (/** @type {string[]} */ [first, ...rest]) =>
      /[a-z]/.test(first) && !NO_VALUE.test(first) && rest.every(isFigure);
    if (columns.some(isHeaded)) throw noHeading(lines[0]);
    const count = (/** @type {string[]} */ cells) => new Set(cells.filter(isPlainSymbol)).size;
    const [symbols] = columns
      .filter((cells) => cells.every(isInCapitals))
      .sort((a, b) => count(b) - count(a));
    const others = columns.filter((cells) => !cells.some(isInCapitals));
    const mayBeSymbols = (/** @type {string[]} */ cells) =>
      cells.every((cell) => /^(?!(long|short|buy|sell)$)[a-z.]{1,5}([-./][a-z]{1,2})?$/.test(cell));
    const hasRival = columns.some(
      (cells, at) => cells.join() !== symbols?.join() && mayBeListed(cells, at === 0),
    );
    const width = rows.reduce((least, row) => Math.min(least, row.length), Infinity);
    const hasMore = rows.some((row) => row.slice(width).some(isListable));
    if (symbols && others.length > 0 && (hasRival || hasMore)) throw unclearRow(lines[0]);
    if (symbols && !others.every(mayBeSymbols)) return symbols;
    if (symbols ? others.length > 0 : others.some((cells) => cells.every(isFigure))) {
      throw unclearRow(lines[0]);
    }
  }
  const bare = rows.flatMap((row, at) => (/["']/.test(lines[at].trim()[0]) ? [] : row));
  const prose = bare.find(isSentence);
  if (prose) throw noSymbol(prose);
  const valued = lines.filter(
    (_, at) => rows[at].filter(Boolean).length > 1 && isFigure(rows[at].at(-1) ?? ""),
  );
  if (rows.length > 1 && valued.length * 2 > rows.length) throw unclearRow(valued[0]);
  return rows.flat();
}

/** @type {(cell: string) => boolean} */
const isInCapitals = (cell) => /[A-Z]/.test(cell) && !/[a-z]/.test(cell) && !FIGURE.test(cell);

/** @type {(cell?: string) => boolean} */
const isPlainSymbol = (cell = "") => isInCapitals(cell) && !cell.includes(" ");

/** Symbols with spaces look like BRK B, brk b or XOM US Equity. */
function isProse(cell = "") {
  const words = cell.split(" ").filter(Boolean);
  if (words.length > 4) return true;
  return words.length > 1 && /[a-z]/.test(words[0]) && !/ ([a-z]|equity)$/i.test(cell);
}

/** @type {(cell: string) => boolean} A feed may have such a symbol as Crude Oil. */
const isSentence = (cell) =>
  isProse(cell) && (cell.split(" ").length > 4 || /^[A-Z].* [a-z]{2}/.test(cell));

/** @type {(cell: string) => boolean} */
const isName = (cell) => /^[A-Z][a-z]| /.test(cell) && !/ equity$/i.test(cell);

/** @type {(cell: string) => boolean} Also such as RDSa.L. */
const isListable = (cell) =>
  (isPlainSymbol(cell) || /^[A-Z]{2}[^ ]*$/.test(cell)) && !LABEL.test(cell);

function mayBeTicker(cell = "") {
  if (FIGURE.test(cell)) return CODE.test(cell);
  return (
    /^(?![A-Z][a-z]+$)(?=.*[A-Za-z])[^ ]+( [A-Z]{2}( Equity)?)?$/.test(cell) && !LABEL.test(cell)
  );
}

/**
 * Countries, sectors or ISINs. Some are symbols too, so those do not show it by themselves.
 * @type {(cells: string[]) => boolean}
 */
function areTraits(cells) {
  const plain = cells.map((cell) => cell.replace(/[.]$/, "").toUpperCase());
  const rest = plain.filter((cell) => !TRAIT_OR_SYMBOL.test(cell));
  return rest.length > 0 && rest.every((cell) => TRAIT.test(cell));
}

/**
 * Numbers after a symbol are values, unless one starts with 0 or has symbols in its column.
 * @type {(cells: string[], isFirst: boolean) => boolean}
 */
function mayBeListed(cells, isFirst) {
  if (!isFirst && areTraits(cells)) return false;
  const listed = cells.filter(isListable);
  const leads = isFirst && !["0", "1"].includes(cells[0]); // Rows may be numbered.
  const form = leads && cells.some((cell) => CODE.test(cell)) ? FIGURE : CODE;
  const codes = cells.filter((cell) => form.test(cell));
  const hasCodes = listed.length > 0 || leads || codes.some((code) => code.startsWith("0"));
  return new Set(hasCodes ? [...listed, ...codes] : listed).size * 2 > cells.length;
}

/** @type {(cells: string[]) => boolean} */
const areNames = (cells) => cells.filter(isName).length * 2 > cells.length;

/** @type {(text: string) => string} */
const shown = (text) => `"${text.slice(0, 60)}${text.length > 60 ? "..." : ""}"`;

/** @type {(cell: string) => ListError} */
const noSymbol = (cell) => new ListError(`${shown(cell)} is not a symbol; remove its line`);

/** @type {(line: string) => ListError} */
const unclearRow = (line) =>
  new ListError(
    `${shown(line)} may be a row of a table, or several symbols; head the column of symbols Symbol, or give each its own line`,
  );

/** @type {(line: string) => ListError} */
const noHeading = (line) =>
  new ListError(`no heading in ${shown(line)} is that of symbols; head their column Symbol`);

/** @param {string} line */
function cellsOf(line, separators = SEPARATORS) {
  const plain = `(?:, Inc[.]|, Ltd[.]|[^${separators}])*`; // The comma of a company's name ends none.
  const cell = `(?=.) *(?:=?"((?:[^"]|"")*)"|'([^']*)'|(${plain})) *[${separators}]?`;
  return [...line.matchAll(new RegExp(cell, "g"))].map(([, double, single, bare]) =>
    (double?.replaceAll('""', '"') ?? single ?? bare).trim(),
  );
}

/** @type {(cell: string) => ListError} */
const labelIn = (cell) =>
  new ListError(
    `the text before the colon in ${shown(cell)} may be a label; remove it, or give each symbol ` +
      "its own line, in double quotes",
  );
