import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";

import "./old-node.js";
import { anyCase } from "../public/model/spelling.js";
import { booksOf } from "../public/positions/book.js";
import { BY_SECTIONS, BY_SIGNS, COMMA, LABELS, NONE } from "../public/positions/columns.js";
import { POINT, SYMBOLS_TOO, propose } from "../public/positions/columns.js";
import { hasUnreadableSigns, layoutOf, recall, withLayout } from "../public/positions/draft.js";
import { parseNumber } from "../public/positions/numbers.js";
import { Reading } from "../public/positions/reading.js";
import { readSheets } from "../public/positions/sheet.js";

const SYMBOLS = "XOM CVX JPM KO PG SPY AAPL AMD DUK A01 B01 SYM BRK.B NA NET ALL CASH USD";
const FEED = { carried: new Set(SYMBOLS.split(" ")), keyOf: anyCase };

/** @param said A table, and choices and answers by their keys. A column may be given by heading. */
function read(text, { table = 0, ticks = {}, ...said } = {}) {
  const sheet = readSheets(text)[table];
  const picked = {};
  for (const role of Object.keys(propose(sheet, {}).choices).filter((one) => one in said)) {
    const column = sheet.headings.findIndex(({ text }) => text === said[role]);
    picked[role] = column < 0 ? said[role] : column;
  }
  const { choices, open } = propose(sheet, picked);
  if (choices.symbol === NONE || choices.amount === NONE) return { waits: [...open.keys()] };
  const reading = new Reading(sheet, choices, { answers: said, ticks }, FEED);
  const asked = reading.questions.filter(({ value }) => !value).map(({ key }) => key);
  const books = booksOf(reading.positions, reading.nets);
  return { waits: [...open.keys(), ...asked], reading, books };
}

/** Net and gross, of a reading that waits for nothing. */
function money(text, said) {
  const { waits, books, reading } = read(text, said);
  assert.deepEqual(waits, []);
  assert.ok(reading.isSettled);
  return [books[0].total.net, books[0].total.gross];
}

const CLEAN = "symbol,value\nXOM,1250000.5\nBRK.B,-3000\nNA,40\n";
const SAME_AS_CLEAN = {
  CRLF: CLEAN.replaceAll("\n", "\r\n"),
  "CR alone, and no last one": CLEAN.trim().replaceAll("\n", "\r"),
  tabs: CLEAN.replaceAll(",", "\t"),
  "signs that are not UTF-8":
    "Symbol;Value\nXOM;\ufffd1\ufffd250\ufffd000.5\nBRK.B;-\ufffd3000\nNA;\ufffd40",
  "semicolons and decimal commas": "Ticker;Value\nXOM;1.250.000,50\nBRK.B;-3.000\nNA;40,00",
  "quoted decimal commas": 'Ticker,Value\nXOM,"1250000,50"\nBRK.B,"-3.000"\nNA,40',
  "spaces in thousands":
    "sep=;\nCode;Exposure\nXOM;1\u202f250\u00a0000,5 €\nBRK.B;−3 000 €\nNA;40 €",
  apostrophes: "Symbol;Value CHF\nXOM;1'250'000.50\nBRK.B;3'000-\nNA;40",
  "brackets and currency": 'Symbol,MV\nXOM,"$1,250,000.50"\nBRK.B,"($3,000)"\nNA," $40 "',
  "letter case and spaces": ' SYMBOL , Market Value (USD)\n xom ,1250000.5\nbrk.b,-3e3\n="na",+40',
  "loose quotes":
    'Name,Symbol,Value\n"Big" Oil, "XOM" , "1,250,000.5" \n12" Pipe,BRK.B,-3000\n"",NA,40',
  "titles, blanks, totals and notes":
    'Positions, close of 4 Jan\n\nDesk:,"Risk"\n,,\nName,Ticker,Value\n"Exxon, ""X""\nCorp",XOM,1250000.5\n' +
    ",,\nB,BRK.B,-3000\nN,NA,40,,\nTotal,,1247040.5\nPrices are indicative only\n",
  "repeated symbols": "Symbol,Value\nXOM,1250000\nBRK.B,-1000\nxom,0.5\nBRK.B,-2000\nNA,40",
  "shares and a price": "Symbol,Qty,Last Price\nXOM,1,1250000.5\nBRK.B,(10),300\nNA,80,0.5",
  "a value beside shares":
    "Symbol,Shares,Price,Value\nXOM,1,1,1250000.5\nBRK.B,1,1,-3000\nNA,1,1,40",
  "a side": "Symbol,Long/Short,Value\nXOM,Long,1250000.5\nNA,,40\nBRK.B,SHORT,3000",
  "no headings": "XOM|1250000.5\nBRK.B|-3000\nNA|40",
};
for (const [name, content] of Object.entries(SAME_AS_CLEAN)) {
  test(`a file with ${name} reads like a clean one`, () => {
    const { waits, books } = read(content, { repeats: "net", "side:": "long" });
    assert.deepEqual(
      waits.filter((key) => key !== "side"),
      [],
    );
    const nets = books[0].symbols.map((symbol) => [symbol, books[0].exposure([symbol]).net]);
    assert.deepEqual(Object.fromEntries(nets), { XOM: 1250000.5, "BRK.B": -3000, NA: 40 });
  });
}

const SIGN = { side: NONE };
const OUT = { sums: "out" };
const LOTS = { ...OUT, repeats: "net" };
const sides = (side, longs, shorts) => ({
  side,
  ...Object.fromEntries(longs.map((word) => [`side:${word}`, "long"])),
  ...Object.fromEntries(shorts.map((word) => [`side:${word}`, "short"])),
});

// What its owner would say of each file, and then its net and gross.
const BOOKS = {
  "a-table-for-each-kind": [{ table: 2, ...SIGN }, 48_900, 104_100],
  "bucket-of-shorts": [{ side: "Bucket" }, 750_000, 1_750_000],
  "cash-fund": [SIGN, 150_000, 150_000],
  "combined-book-first": [OUT, 40_550, 139_930],
  "currency-heading": [{ ...SIGN, currency: "Instrument Ccy" }, 1000, 1000],
  "cut-off-export": [{ ...SIGN, footing: "rows" }, 90_240, 90_240],
  "desks-and-firm": [OUT, 39_500, 138_880],
  "desks-by-name": [OUT, 57_650, 157_030],
  "french-sides": [{ amount: "Valeur", ...sides("Sens", ["Achat"], ["Vente"]) }, 58_234, 136_394],
  "german-subtotals": [{ symbol: "Kürzel", amount: "Kurswert", ...SIGN }, 76_269.5, 131_470.5],
  "holdings-then-trades": [{ amount: "Total Value", ...SIGN }, 90_240, 90_240],
  "longs-beside-shorts": [
    sides("Table", ["1: Longs Ticker, Qty, Price, Column 4"], ["2: Shorts Ticker, Qty, Price"]),
    67_210,
    131_470,
  ],
  "lots-in-two-accounts": [{ ...SIGN, book: "Acct Ref", ...LOTS }, 119_601, 119_601],
  "margin-codes": [
    { ...sides("Sub-account", ["2-MARGIN", "1-CASH"], ["3-SHORT_SALE"]), book: 0, other: "out" },
    62_640,
    117_840,
  ],
  "multiplier-and-rate": [{ ...SIGN, factor: 3, factor2: 4 }, 2_232_500, 2_232_500],
  outline: [{}, 150_000, 150_000],
  "pence-and-pounds": [{ ...SIGN, currency: "Currency" }, 2_500_000, 2_500_000],
  "pivot-with-sums-above": [{}, 76_270, 131_470],
  put: [{ ...SIGN, other: "out" }, 42_000, 150_000],
  "rounded-lots-then-summary": [{ ...SIGN, ...LOTS, other: "out" }, 44_489, 99_689],
  "sections-of-shorts": [
    sides(BY_SECTIONS, ["Common stocks"], ["Securities sold short"]),
    58_110,
    122_370,
  ],
  "several-tables": [{ table: -2, ...SIGN }, 63_100, 96_900],
  "short-as-a-type": [sides("Type", ["Margin", "Cash"], []), 80_300, 135_500],
  "side-by-side": [
    sides("Table", ["1: Long Ticker, Long Value"], ["2: Short Ticker, Short Value"]),
    1_300_000,
    2_400_000,
  ],
  "subtotal-above": [OUT, 150_000, 150_000],
  "summary-and-lots": [LOTS, 63_100, 96_900],
  "ticker-as-heading": [{}, 1500, 1500],
  "total-after-cash": [{ other: "out" }, 1_050_000, 2_150_000],
  "total-betrays-the-side": [sides("DR/CR", ["DR"], ["CR"]), 62_640, 117_840],
  "total-for-each-symbol": [OUT, 300_000, 1_700_000],
  "total-of-absent-books": [{ "total-books": "out" }, 600, 1400],
  "total-of-some-absent-books": [OUT, 40_550, 139_930],
  "two-dates": [{ ...SIGN, repeats: "last" }, 1650, 1650],
  "two-dates-two-books": [{ ...SIGN, only: "Date", kept: "2027-01-05" }, 770, 1430],
  "two-heading-rows": [SIGN, 150_000, 150_000],
  "unit-in-heading": [{ scale: 1000 }, 750_000, 1_750_000],
  "unit-in-title": [{ scale: 1e6 }, 750_000, 1_750_000],
};
const FOLDER = new URL("books/", import.meta.url);
for (const file of readdirSync(FOLDER)) {
  const text = readFileSync(new URL(file, FOLDER), "utf-8");
  const [{ table = 0, ...answers }, ...right] = BOOKS[file.replace(".csv", "")];
  const at = table < 0 ? readSheets(text).length + table : table;
  test(`${file} gives the right money, and no other without a word from the user`, () => {
    assert.deepEqual(money(text, { table: at, ...answers }), right);
    if (read(text, { table: at }).waits.length === 0) assert.deepEqual(money(text), right);
  });
}

// Each is long 80,000 and short 65,000, once it has been told these things, which it waits for.
const PLAIN = "Symbol,Value/XOM,80000/CVX,-65000";
const TOLD = [
  [{}, `${PLAIN}/Total,15000/,145000/SPAXX**,7`],
  [{}, "Symbol,Side,Value/XOM,Buy,80000/CVX,Sell,65000"],
  [{}, "Symbol,Value ($000)/XOM,80/CVX,-65"],
  [{ other: "out" }, `${PLAIN}/Cash,5000/Net,20000`],
  [{ other: "in" }, "Symbol,Value/NET,80000/CVX,-65000"],
  [{ totals: "out" }, `${PLAIN}/ALL,15000`],
  [{ footing: "rows" }, `${PLAIN}/Grand Total,1`],
  [{ footing: "rows" }, "Book,Symbol,Value/A,XOM,80000/A,CVX,-65000/Total,,90000"],
  [{ sums: "in" }, "Book,Symbol,Value/A,XOM,40000/B,XOM,40000/A,CVX,-65000"],
  [OUT, "Book,Symbol,Value/A,XOM,50000/Firm,XOM,80000/B,XOM,30000/A,CVX,-65000"],
  [{ repeats: "both" }, "Symbol,Value/XOM,80000/XOM,-65000"],
  [{ repeats: "first" }, `${PLAIN}/Symbol,Value/XOM,7/CVX,-9`],
  [{ unreadable: "out" }, `${PLAIN}/KO,#REF!`],
  [{ side: "Qty" }, "Symbol,Qty,Value/XOM,800,80000/CVX,-650,65000"],
  [sides("Qty", [], ["V"]), "Symbol,Qty,Value/XOM,800,80000/CVX,650 V,65000"],
  [sides("Bought", [""], []), "Symbol,Bought,Value/XOM,,80000/CVX,-650,65000"],
  [{ "side:1": "long", "side:2": "short" }, "Symbol,Side,Value/XOM,1,80000/CVX,2,65000"],
  [sides("Art", ["K"], ["V"]), "Symbol,Art,Value/XOM,K,80000/CVX,V,-60000/KO,V,5000"],
  [sides("Zu", ["8"], [""]), "Symbol,Zu,Ab,Value/XOM,8,,80000/CVX,,6,65000"],
  [{ side: BY_SECTIONS }, "Longs/Symbol,Value/XOM,80000/Shorts/CVX,65000"],
  [{ amount: 1, shorts: 2 }, "Symbol,Long Value,Short Value/XOM,80000,/CVX,n.a.,65000"],
  [{ amount: 2, ...SIGN }, "Symbol,Value,Exposure/XOM,1,80000/CVX,-1,-65000"],
  [{ price: 2 }, "Symbol,Position,Kurs/XOM,800,100/CVX,-650,100"],
  [{ decimals: COMMA }, "Symbol;Value/XOM;80.000/CVX;-65.000"],
  [{ decimals: POINT }, "Symbol\tValue/XOM\t80,000/CVX\t-65,000"],
];
for (const [said, rows] of TOLD) {
  test(`${rows} waits for ${Object.keys(said).join() || "nothing"}`, () => {
    const text = rows.replaceAll("/", "\n");
    assert.equal(read(text).waits.length > 0, Object.keys(said).length > 0);
    assert.deepEqual(money(text, said), [15_000, 145_000]);
  });
}

test("rows that match no instrument count only if the user says so", () => {
  const text = "Symbol,Value\nXOM,80\nBRK B,-5\nSPAXX**,100";
  assert.deepEqual(money(text), [80, 80]);
  assert.deepEqual(read(text).reading.unmatched, ["BRK B", "SPAXX**"]);
  assert.deepEqual(money(text, { ticks: { 3: true } }), [75, 85]);
  assert.deepEqual(money(text, { unmatched: "in", ticks: { 2: false } }), [95, 105]);
});

const grossOf = (text, said) => read(text, said).books.map((b) => `${b.name} ${b.total.gross}`);

test("empty cells can be as the ones above, and books can head their rows", () => {
  const outline = "Symbol,Book,Value\nXOM,,90\n,A,60\n,B,30";
  const right = ["All books 90", "A 60", "B 30"];
  assert.deepEqual(grossOf(outline, { fill: SYMBOLS_TOO, ...OUT }), right);
  assert.deepEqual(
    grossOf("Book,Symbol,Value\nA,XOM,50\n,KO,10\nB,XOM,-30", { fill: LABELS }),
    right,
  );
  assert.deepEqual(grossOf("A\nSymbol,Value\nXOM,60\nB\nXOM,-30", { book: BY_SECTIONS }), right);
});

test("currencies are asked about, and those kept apart are never added", () => {
  const text = "Symbol,Value\nXOM,$80\nCVX,¥-97";
  assert.deepEqual(read(text).waits, ["currency"]);
  assert.deepEqual(grossOf(text, { currency: BY_SIGNS }), ["$ 80", "¥ 97"]);
});

test("an undecoded character that could be a minus sign is noticed", () => {
  const isUnclear = (western) => {
    const sheets = readSheets(western.replace(/[^ -~\n]/g, "\ufffd"));
    return hasUnreadableSigns({ sheets, western: readSheets(western) }, { amount: 1 });
  };
  assert.ok(isUnclear("Symbol,Value\nAC,£80\nAD,€65"));
  assert.ok(isUnclear("Symbol,Value\nAC,–80\nAD,–65"));
  assert.ok(isUnclear("Symbol,Value\nAC,80\nAD,–65"));
  assert.ok(!isUnclear("Symbol,Value\nAC,£80\nAD,-£6\xa0500"));
});

test("a layout keeps its columns and sides, and nothing about one file's rows", () => {
  const key = (text) => layoutOf(readSheets(text)[0]);
  const text = "As of 4 Jan 2027\nSymbol,Value\nXOM,1";
  assert.equal(key(text), key("As of 5 Jan 2027\nSymbol,Value\nKO,2"));
  assert.notEqual(key(text), key("In thousands\nSymbol,Value\nXOM,1"));
  assert.notEqual(key(text), key("Value,Symbol\n1,XOM"));
  const draft = { encoding: "utf-8", answers: { sums: "in", "side:V": "short" } };
  const picked = propose(readSheets(text)[0], {}).choices;
  assert.deepEqual(withLayout({}, { ...draft, sheets: readSheets(text) }, picked), {
    [key(text)]: {
      encoding: "utf-8",
      picked,
      answers: { "side:V": "short" },
      seen: { side: ["as of"] },
    },
  });
  assert.deepEqual(withLayout({}, { ...draft, sheets: readSheets("XOM,1\nKO,2") }, {}), {});
});

/** What a file waits for in a browser in which each of the files before it was confirmed. */
function waitsAfter(files, picked) {
  let [layouts, waits] = [{}, []];
  for (const file of files) {
    const sheets = readSheets(file.replaceAll("/", "\n"));
    const draft = recall({ sheets, western: sheets }, layouts);
    const sheet = sheets[draft.table ?? 0];
    const hasNews = draft.news?.length > 0;
    waits = [...propose(sheet, draft.picked, hasNews).open.keys(), ...(hasNews ? ["confirm"] : [])];
    if (draft.table === undefined && sheets.length > 1) waits = ["table"];
    layouts = withLayout(layouts, draft, propose(sheet, { ...draft.picked, ...picked }).choices);
  }
  return waits;
}

const LONGS = "Symbol,Value/XOM,80000/CVX,65000";
const TYPED = "As of 4 Jan/Symbol,Name,Type,Qty,Value/XOM,Exxon,Kauf,8,80/CVX,Chevron,Kauf,6,-65";
const PRICED = "Symbol,Ccy,Value/XOM,USD,80/CVX,USD,-65";
const SIDED = "Side,Symbol,Value/Long,XOM,80/,CVX,65";
const CODED = "Symbol,Art,Long Qty,Value/XOM,1,8,80/CVX,1,6,-65";
for (const [first, picked, next, waits] of [
  [LONGS, {}, `${LONGS}/KO,5`, []],
  [LONGS, {}, `${LONGS}/Ticker,Market Value/KO,5`, ["table"]],
  [LONGS, {}, `${LONGS}/Short positions/KO,5`, ["side"]],
  [LONGS, {}, `${LONGS}/USD,-9/Short positions/KO,5`, ["side"]],
  [LONGS, {}, `${LONGS}/KO,$5/PG,¥700`, ["currency"]],
  ["Symbol;Value/XOM;80/CVX;65", {}, "Symbol;Value/XOM;950.000", ["decimals"]],
  ["Symbol;Value/XOM;80.000", { decimals: COMMA }, "Symbol;Value/XOM;950.000", []],
  [TYPED, SIGN, `${TYPED.replace("4 Jan", "1 Feb")}/KO,Cola,Kauf,1,5`, []],
  [TYPED, SIGN, `${TYPED}/Leerverkäufe/KO,Cola,Kauf,1,5`, ["side"]],
  [TYPED, SIGN, `${TYPED}/KO,Cola,Verkauf,1,5`, ["side"]],
  [TYPED, SIGN, `${TYPED}/KO,Cola,Kauf,-1,5`, ["side"]],
  [TYPED, SIGN, `${TYPED}/PG,Procter,Kauf,pending,halted/KO,Cola,Kauf,1,5`, ["table"]],
  [PRICED, SIGN, `${PRICED}/KO,JPY,700`, ["currency"]],
  [SIDED, {}, `${SIDED}/Long,KO,5/,PG,7`, []],
  [SIDED, {}, `${SIDED}/Short,KO,5`, ["confirm"]],
  [`${SIDED}/Short,KO,5`, {}, `${SIDED}/Short,KO,5/,PG,7`, ["confirm"]],
  ["Side,Symbol,Value/Long,XOM,80", {}, SIDED, ["confirm"]],
  ...["Short Qty", "Short MV", "IsShort", "Flag"].flatMap((heading) =>
    ["", "0", "0.00", "-"].map((none) => {
      const first = `Symbol,${heading},Value/XOM,${none},80/CVX,${none},-65`;
      return [first, SIGN, `${first}/KO,1,5`, ["side"]];
    }),
  ),
  ["Side,Symbol,Borrow,Value/B,XOM,,80", {}, "Side,Symbol,Borrow,Value/B,XOM,x,80", ["side"]],
  [CODED, SIGN, `${CODED}/KO,1,5,7`, []],
  [CODED, SIGN, `${CODED}/KO,200,5,7`, ["side"]],
  [CODED, SIGN, CODED.replaceAll(",1,", ",2,"), ["side"]],
  [CODED, SIGN, `${CODED}/KO,1,,7`, ["side"]],
]) {
  test(`after ${first}, ${next} waits for ${waits.join() || "nothing"}`, () => {
    for (const key of waits) assert.ok(waitsAfter([first, next], picked).includes(key));
    if (waits.length === 0) assert.deepEqual(waitsAfter([first, next], picked), []);
    const namesShorts = /Short positions|Kauf,-1|Short( Qty| MV)?,Value/.test(next);
    assert.deepEqual(waitsAfter([first, next, next], picked), namesShorts ? ["side"] : []);
  });
}

test("what was said of an empty side holds only for the gaps that it was said of", () => {
  const sheetsOf = (file) => readSheets(file.replaceAll("/", "\n"));
  const confirm = (layouts, file, side) => {
    const sheets = sheetsOf(file);
    const draft = { sheets, encoding: "utf-8", answers: { "side:": side } };
    return withLayout(layouts, draft, propose(sheets[0], {}).choices);
  };
  const answersFor = (layouts, file) => {
    const sheets = sheetsOf(file);
    return recall({ sheets, western: sheets }, layouts).answers;
  };
  const both = `${SIDED}/Short,KO,5/,PG,7`;
  const longs = confirm({}, SIDED, "long");
  assert.deepEqual(answersFor(longs, SIDED), { "side:": "long" });
  assert.deepEqual(answersFor(longs, both), {});
  const shorts = confirm(longs, SIDED.replace("Long", "Short"), "short");
  for (const file of [SIDED, both]) assert.deepEqual(answersFor(shorts, file), {});
});

test("a layout of release 0.7.0 keeps its columns, and asks once about the shorts", () => {
  const sheets = readSheets("Symbol,Short Qty,MV,Exposure\nXOM,5,80,1");
  const picked = propose(sheets[0], { ...SIGN, amount: 2 }).choices;
  const layouts = { [layoutOf(sheets[0])]: { encoding: "utf-8", picked, answers: {}, seen: {} } };
  const draft = recall({ sheets, western: sheets }, layouts);
  const { choices, open } = propose(sheets[0], draft.picked, true);
  assert.deepEqual([choices, [...open.keys()]], [picked, ["shorts", "side"]]);
  assert.ok(draft.news.includes("“Short Qty” is filled"));
});

test("totals and cash are told from the positions that the feed lacks", () => {
  const text = "Symbol,Value\nXOM,25\nBRK B,-50\nCash & Deposits,125\nAccount Total,100";
  assert.deepEqual(read(text).reading.summaries, ["4", "5"]);
});

test("currencies that were accepted apart are asked about together", () => {
  const yen = PRICED.replaceAll("USD", "JPY");
  assert.ok(waitsAfter([PRICED, yen, `${PRICED}/KO,JPY,700`], SIGN).includes("currency"));
});

test("multipliers that were left out while all were 1 are asked about when one is not", () => {
  const plain = "Symbol,Quantity,Price,Multiplier/XOM,5,80,1/CVX,-3,65,1.00";
  const sized = `${plain}/KO,2,7,100`;
  assert.deepEqual(waitsAfter([plain, `${plain}/KO,2,7,1`], SIGN), []);
  assert.deepEqual(waitsAfter([plain, sized], SIGN), ["factor"]);
  assert.deepEqual(waitsAfter([sized, sized], SIGN), []);
});

test("the first minus in any column that is not used is asked about", () => {
  for (const heading of ["Quantity", "Position", "Net Position", "Weight", "Sign"]) {
    const long = `Symbol,${heading},Market Value/XOM,9000,1000/CVX,2000,300/KO,1,-1`;
    const short = long.replace("2000", "-5000");
    const picked = { ...SIGN, amount: 2, price: -1 };
    assert.deepEqual(waitsAfter([long, long], picked), [], heading);
    assert.deepEqual(waitsAfter([long, short], picked), ["side"], heading);
  }
});

test("a file that has no short, and more than the columns in use, is asked about each time", () => {
  const named = "Symbol,Name,Value/XOM,Exxon,80/CVX,Chevron,65";
  assert.deepEqual(waitsAfter([named, named], SIGN), ["side"]);
});

test("counting what the feed lacks counts no total", () => {
  const text = "Book,Symbol,Value\nA,XOM,500\nA,CVX,300\nA,BRK B,100\n";
  assert.deepEqual(money(`${text}Total,,900`, { unmatched: "in" }), [900, 900]);
  assert.deepEqual(read(`${text}Total,,900`, { unmatched: "in", unnamed: "in" }).waits, ["totals"]);
  assert.deepEqual(read(`${text},Firm,900`, { unmatched: "in" }).waits, ["totals"]);
});

test("what matches no instrument is sized, without the file's total", () => {
  const { reading } = read("Symbol,Value\nXOM,25\nBRK B,-50\nSPAXX**,25\nTotal,100");
  assert.equal(reading.unmatchedSize, "Their gross is 75 (75% of the whole).");
});

test("shorts with their own column of names never count under the longs' symbols", () => {
  const said = { symbol: 0, amount: 1, shorts: 3 };
  for (const rows of ["XOM,80,CVX,60\nKO,5,PG,7", "XOM,80,BRK B,60\nKO,5,,"]) {
    const { reading } = read(`Ticker,Value,Sold,Proceeds\n${rows}`, said);
    assert.match(reading.error, /symbols of their own, under “Sold”/);
    assert.ok(!reading.isSettled);
  }
  const both = "Ticker,Name,Long,Short\nXOM,Exxon,80,60\nKO,Cola,5,7";
  assert.deepEqual(money(both, { amount: 2, shorts: 3, repeats: "both" }), [18, 152]);
});

for (const [content, message] of [
  ["", /at least two columns/],
  ["Symbol,Value\n", /^Line 1: no positions/],
  ['Symbol,Value,Name\nXOM,1,"Exxon\nCVX,2,Chevron', /^Line 2: a quotation mark is not closed/],
  ["PK\x03\x04", /workbook/],
]) {
  test(`${JSON.stringify(content)} is refused`, () =>
    assert.throws(() => read(content), { message }));
}

for (const [content, message] of [
  ["Symbol,Value\nXOM,1\n\nCVX,#N/A", /^Line 4 .*“#N\/A” is not a number/],
  ['Name,Symbol,Value\n"a\nb",XOM,1\nc,CVX,5%', /^Line 4 .*“5%” is not a number/],
  ["Symbol,Value\nXOM,1\nCVX", /^Line 3 .*“Value” is empty/],
  ["Symbol,Value\nXOM,1,250,000", /^Line 2 .*4 cells, but 2 columns/],
  ["Symbol;Value\nXOM;1,5\nCVX;2.5", /^Line 3 .*“2.5” does not use “,”/],
  ["Symbol,Qty,Price\nXOM,-1,-5", /^Line 2 .*“Price” is negative/],
]) {
  test(`${JSON.stringify(content)} names its unreadable row`, () => {
    const { reading } = read(content);
    assert.match(reading.questions.find(({ key }) => key === "unreadable").question, message);
    assert.ok(!reading.isSettled);
  });
}

test("misplaced separators are no number", () => {
  assert.equal(parseNumber("12,34,567.5", "."), 1234567.5);
  for (const text of ["1,23", "1,2345", "1.2.3", "0x10", "--1", "1e999", ".", "", "(-1)", "1M"]) {
    assert.equal(parseNumber(text, "."), null, text);
  }
});

test("exposure nets a symbol's rows first, and ignores the feed's letter case", () => {
  const text = "Symbol,Value\nXOM,100\nXOM,-40\nKO,-25\nC US,7";
  const [book] = read(text, { repeats: "net", unmatched: "in" }).books;
  const exposure = { long: 60, short: 25, net: 35, gross: 85, held: 2 };
  assert.deepEqual(book.exposure(["xom", "KO", "Z"]), exposure);
  assert.deepEqual([book.total.gross, book.unmatched(FEED.carried).symbols], [92, ["C US"]]);
});
