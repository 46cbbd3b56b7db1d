import assert from "node:assert/strict";
import { test } from "node:test";

import { booksOf } from "../public/positions/book.js";
import {
  BY_SECTIONS,
  BY_SIGNS,
  COMMA,
  NONE,
  POINT,
  hasUnreadableSigns,
  propose,
} from "../public/positions/choices.js";
import { parseNumber } from "../public/positions/numbers.js";
import { readPositions } from "../public/positions/reading.js";
import { readSheets } from "../public/positions/sheet.js";

/** The file's only table. */
function readSheet(text) {
  const sheets = readSheets(text);
  assert.equal(sheets.length, 1);
  return sheets[0];
}

const asked = (text, picked = {}) => [...propose(readSheet(text), picked).questions.keys()];

/** The reading under the user's choices and answers, which must be just those that it asks for. */
function read(text, picked = {}, answers = {}) {
  const sheet = readSheet(text);
  const { choices, questions } = propose(sheet, picked);
  assert.deepEqual([...questions.values()], []);
  const reading = readPositions(sheet, choices, answers);
  const open = [...reading.questions].find(([doubt]) => !answers[doubt]);
  if (open) throw new Error(reading.fault || open[1]);
  assert.deepEqual([...reading.questions.keys()], Object.keys(answers));
  return reading;
}

function books(text, picked, answers) {
  const { positions, nets } = read(text, picked, answers);
  return booksOf(positions, nets);
}

const totals = (text, picked, answers) =>
  books(text, picked, answers).map((b) => [b.name, b.total.net, b.total.gross]);

function values(text, picked, answers) {
  const [book] = books(text, picked, answers);
  return Object.fromEntries(book.symbols.map((symbol) => [symbol, book.exposure([symbol]).net]));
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
    assert.deepEqual(values(content), { XOM: 1250000.5, "BRK.B": -3000, NA: 40 });
  });
}

test("so do a symbol's long and short rows, and an empty side, once they are answered for", () => {
  for (const [text, answers] of [
    ["Symbol,Value\nXOM,1250000\nBRK.B,1000\nxom,0.5\nBRK.B,-4000\nNA,40", { netting: "net" }],
    [
      "Symbol,Long/Short,Value\nXOM,Long,1250000.5\nBRK.B,SHORT,3000\nNA,,40",
      { "empty-side": "none" },
    ],
  ]) {
    assert.deepEqual(values(text, {}, answers), values(CLEAN));
  }
});

// Each of these sheets is long 80,000 and short 65,000.
const RIGHT = [["", 15_000, 145_000]];
const sheet = (...lines) => lines.join("\n");
const PLAIN = ["Symbol,Value", "AC,80000", "AD,-65000"];

const CLEAR = [
  ["Ticker,Market Value,Exposure (%)", "AC,80000,4", "AD,-65000,-3"],
  ["Ticker,% Market Value,Market Value", "AC,4,80000", "AD,-3,-65000"],
  ["Ticker,Exposure pct,Cost Value,Value Date,MV", "AC,4,1,1,80000", "AD,-3,1,1,-65000"],
  ["Symbol,Value,Exposure", "AC,80000,80000", "AD,-65000,-65000"],
  ["Symbol,Position,Value", "AC,Long,80000", "AD,Short,65000"],
  ["Symbol,Buy/Sell,Value", "AC,Buy,80000", "AD,Sell,65000"],
  ["Symbol,B/S,Value", "AC,B,80000", "AD,S,65000"],
  ["Symbol,Quantity,Value", "AC,800,80000", "AD,-650,65000"],
  ["Symbol,Side,Quantity,Value", "AC,L,800,80000", "AD,S,-650,65000"],
  ["Symbol,Quantity,Value,P&L", "AC,800,80000,-5", "AD,-650,-65000,7"],
  ["Symbol,Side,Qty,Price", "AC,Buy,800,100", "AD,Sell,650,100"],
  ["Symbol,Price,Amount (USD)", "AC,100,80000", "AD,130,-65000"],
  ["Symbol,Price,Amount", "AC,100,$80000", "AD,130,-$65000"],
  ["Symbol,Qty (Quantity),Mkt Val (Market Value)", "AC,8,80000", "AD,-6,-65000"],
  ["Symbol,Value,Currency,Multiplier", "AC,80000,USD,100", "AD,-65000,usd,1"],
  ["Symbol,Dir,Value", "AC,1,80000", "AD,-1,65000"],
  [...PLAIN, "Subtotal: Equities,15000", "TOTAL LONG,80000", "Net Position,15000"],
  ["Symbol,Position", "AC,80000", "AD,-65000"],
  ["Symbol,Value ($000)", "AC,80", "AD,-65"],
  ["Symbol,Value USD '000s", "AC,80", "AD,-65"],
  ["Symbol,MarketValue (in millions)", "AC,0.08", "AD,-0.065"],
  ["Symbol,Ccy,Market Value (Base)", "AC,USD,80000", "AD,JPY,-65000"],
  ["Account,Symbol,Value", "1,AC,80000", "1,AD,-65000"],
  [
    "Symbol,Value",
    "AC,80000",
    "AC Total,80000",
    "AD,-65000",
    "AD Total,-65000",
    "Grand Total,15000",
  ],
  [...PLAIN, "Total Long,80000", "Total Short,-65000", "Net exposure,15000", "Gross,145000"],
  [...PLAIN, "Total equities,15000", ",145000"],
  ["Symbol,Value", ",15000", "AC,80000", "AD,-65000"],
  ["Symbol,Value", "AC,50000", "AE,30000", ",80001", "AD,-65000", ",65000", ",15000"],
  ["Symbol,Qty,Price", "AC,800,100", "AD,-650,100", ",150"],
  ["Symbol,Value", "AC,50000", "NET,30000", "AD,-65000"],
  ["Symbol,Value", "AC,$80000", "AD,-65000", "Total,$15000"],
  ["Symbol,Value (USD)", "AC,$80000", "AD,-65000"],
  ["Symbol,Value", "AC,50000", "AD,-60000", "Symbol,Value", "AD,-5000", "AE,30000"],
];
for (const lines of CLEAR) {
  test(`${lines.join(" / ")} needs no question`, () =>
    assert.deepEqual(totals(sheet(...lines)), RIGHT));
}

test("two books that hold the same amount of a symbol need no question", () => {
  assert.deepEqual(totals(sheet("Book,Symbol,Value", "A,AC,40000", "B,AC,40000", "A,AD,-65000")), [
    ["All books", 15_000, 145_000],
    ["A", -25_000, 105_000],
    ["B", 40_000, 40_000],
  ]);
});

const UNCLEAR = [
  [
    { amount: 2 },
    "Symbol,Market Value (Local),Market Value (USD)",
    "AC,80000,80000",
    "AD,-9750000,-65000",
  ],
  [{ amount: 1 }, "Symbol,Market Value,Exposure", "AC,80000,40000", "AD,-65000,-30000"],
  [{ amount: 2 }, "Symbol,Value,Delta-adjusted value", "AC,9,80000", "AD,-9,-65000"],
  [{ amount: 2 }, "Symbol,Weight,Wert", "AC,0.5,80000", "AD,0.5,-65000"],
  [{ symbol: 1, amount: 0 }, "Wert;Kürzel", "80000;AC", "-65000;AD"],
  [{ symbol: 0, amount: 2 }, "AC,1,80000", "AD,1,-65000"],
  [{ price: NONE }, "Symbol,Price,Amount", "AC,100,80000", "AD,130,-65000"],
  [{ price: 2 }, "Symbol,Position,Price", "AC,800,100", "AD,-650,100"],
  [{ price: 2 }, "Symbol,Shares,Kurs", "AC,800,100", "AD,-650,100"],
  [{ factor: 3 }, "Symbol,Qty,Price,Multiplier", "AC,8,100,100", "AD,-65,100,10"],
  [{ factor: 3 }, "Symbol,Qty,Price,FX Rate", "AC,800,100,1", "AD,-650,400,0.25"],
  [{ side: 1 }, "Symbol,Kind,Value", "AC,1,80000", "AD,-1,65000"],
  [{ date: NONE }, "Date,Symbol,Value", "3 Jan,AC,70000", "4 Jan,AC,10000", "4 Jan,AD,-65000"],
  [{ scale: 1000 }, "Symbol,Value (M)", "AC,80", "AD,-65"],
  [{ scale: 1000 }, "Symbol,Value USDm", "AC,80", "AD,-65"],
  [{ scale: 1000 }, "Symbol,Value (TEUR)", "AC,80", "AD,-65"],
  [{ scale: 1000 }, "All figures in thousands", "Symbol,Value", "AC,80", "AD,-65"],
  [{ scale: 1000 }, "Positions ($000)", "Symbol,Value", "AC,80", "AD,-65"],
  [{ scale: 0.01 }, "Symbol,Qty,Price (GBp)", "AC,800,10000", "AD,-650,10000"],
  [{ side: 1 }, "Symbol,Long/Short,Buy/Sell,Value", "AC,Long,Sell,80000", "AD,Short,Buy,65000"],
  [{ side: 1 }, "Symbol,Type,Value", "AC,Long,80000", "AD,Short,65000"],
  [{ side: NONE }, "Symbol,Rating,Value", "AC,Sell,80000", "AD,Buy,-65000"],
  [{ side: NONE }, "Symbol,Qty,Exposure", "AC,-8,80000", "AD,6,-65000"],
  [{ side: 2 }, "Symbol,Value,Weight", "AC,80000,4%", "AD,65000,-3%"],
  [{ currency: NONE }, "Symbol,Currency,Value", "AC,USD,80000", "AD,JPY,-65000"],
  [{ currency: NONE }, "Symbol,Value (Local)", "AC,80000", "AD,-65000"],
  [{ book: NONE }, "Fund,Desk,Symbol,Value", "A,X,AC,50000", "A,Y,AC,30000", "B,Y,AD,-65000"],
  [{ decimals: COMMA }, "Symbol;Qty;Price", "AC;80;1.000", "AD;-65;1.000"],
];
for (const [picked, ...lines] of UNCLEAR) {
  test(`${lines.join(" / ")} needs a choice`, () => {
    assert.deepEqual(asked(sheet(...lines)), Object.keys(picked));
    assert.deepEqual(totals(sheet(...lines), picked), RIGHT);
  });
}

for (const name of ["Long-Short", "Long Value", "US Equity Total", "Net Long", "Cash Equities"]) {
  test(`the rows of a book named ${name} are positions`, () => {
    const text = sheet("Book,Symbol,Value", "A,AC,30000", `${name},AC,50000`, `${name},AD,-65000`);
    assert.deepEqual(totals(text).at(-1), [name, -15_000, 115_000]);
  });
}

// Under these choices and answers each is long 80,000 and short 65,000, and each must be asked for.
const HELD = ["AC,80000", "AC,-65000"];
const DOUBTFUL = [
  [{ book: 0 }, {}, "Portfolio Code,Symbol,Value", "P1,AC,80000", "P2,AC,-65000"],
  [{ book: 2 }, {}, "Symbol,Value,ClientAccountID", "AC,80000,17", "AC,-65000,18"],
  [{ book: 0 }, {}, "Depot,Symbol,Side,Value", "P1,AC,Long,80000", "P2,AC,Short,65000"],
  [{ book: BY_SECTIONS }, {}, "Symbol,Value", "Alpha", HELD[0], "Beta", HELD[1]],
  [
    { book: BY_SECTIONS },
    {},
    "Symbol,Value",
    "Book: Alpha Fund",
    HELD[0],
    "Book: Beta Fund",
    HELD[1],
  ],
  [{ book: BY_SECTIONS }, {}, "Symbol,Value", "Account:,17", HELD[0], "Account:,18", HELD[1]],
  [{ book: BY_SECTIONS }, {}, "Alpha", "Symbol,Value", HELD[0], "Beta", "Symbol,Value", HELD[1]],
  [{}, { netting: "both" }, "Symbol,Value", ...HELD],
  [{}, { netting: "both" }, "Symbol,Value", HELD[0], "Alpha Total,80000", HELD[1]],
  [{}, { netting: "net" }, ...PLAIN, "AC,7", "AC,-7"],
  [
    {},
    { netting: "both" },
    "Fund,Sleeve,Symbol,Value",
    "A,X,AC,70000",
    "A,Y,AC,-65000",
    "B,X,AC,10000",
  ],
  [
    {},
    { "empty-book": "above" },
    "Book,Symbol,Value",
    "A,AD,1",
    ",AC,79999",
    "B,AD,-1",
    ",AC,-64999",
  ],
  [{}, { "empty-book": "above" }, "Book,Symbol,Value", "A", ",AC,80000", "B", ",AC,-65000"],
  [
    {},
    { "empty-side": "above" },
    "Side,Symbol,Value",
    "Long,AC,80000",
    "Short,AD,60000",
    ",AE,5000",
  ],
  [{}, { "empty-side": "none" }, "Side,Symbol,Value", "Short,AD,65000", ",AC,80000"],
  [{}, { "empty-symbol": "above" }, "Symbol,Value", "AC,40000", ",40000", "AD,-60000", ",-5000"],
  [{}, { "empty-symbol": "above" }, "Symbol,Book,Value", "AC,A,40000", ",B,40000", "AD,A,-65000"],
  [{}, { "empty-symbol": "out" }, ...PLAIN, ",5000"],
  [{}, { cash: "out" }, ...PLAIN, "Cash & Equivalents,5000", "Total,20000"],
  [{}, { cash: "out" }, "Symbol,Name,Value", "AC,A,80000", ",USD cash,5000", "AD,D,-65000"],
  [{}, { cash: "out" }, "Symbol,Qty,Price", "AC,800,100", "AD,-650,100", "CASH,--,--"],
  [{}, { cash: "out" }, ...PLAIN, "USD,5000"],
  [{}, { totals: "out" }, ...PLAIN, "Summe,15000"],
  [{}, { totals: "out" }, "Symbol,Value", "Alpha,15000", "AC,80000", "AD,-65000"],
  [
    { book: BY_SECTIONS },
    {},
    "Symbol,Value,Name",
    ",80000,Alpha",
    HELD[0],
    ",-65000,Beta",
    HELD[1],
  ],
  [{}, { cash: "in" }, "Symbol,Value", "CASH,80000", "AD,-65000"],
  [
    { side: 1 },
    { words: "second" },
    "Symbol,売買,Value",
    "AC,買,50000",
    "AD,売,65000",
    "AE,買,30000",
  ],
  [
    { amount: 2, side: 1 },
    { words: "first" },
    "Ticker;Sens;Valeur",
    "AD;Vente;65 000",
    "AC;Achat;50 000",
    "AE;Achat;30 000",
  ],
  [{ side: 1 }, { words: "second" }, "symbol,is_short,value", "AC,False,80000", "AD,True,65000"],
  [{ side: 1 }, {}, "Symbol,Nominal,Market Value", "AC,800,80000", "AD,-650,65000"],
  [
    { side: BY_SECTIONS },
    {},
    "Symbol,Value",
    "Securities owned,",
    "AC,80000",
    '"Securities sold, not yet purchased",',
    "AD,65000",
  ],
  [{}, { unreadable: "out" }, "Symbol,Qty,Price", "AC,800,100", "SWEEP,5000", "AD,-650,100"],
  [{}, { disagreeing: "in" }, "Symbol,Value", "TOTAL,80000", "AD,-65000"],
  [{}, { disagreeing: "in" }, "Symbol,Value", "Total SA,50000", "NET,30000", "AD,-65000"],
  [{}, { disagreeing: "out" }, ...PLAIN, "Grand Total,1"],
  [{}, { totals: "in" }, "Symbol,Value", "AC,40000", "AC,40000", "AD,-65000"],
  [{}, { totals: "in" }, "Symbol,Value", "AC,40000", "AC,40000", "AD,-65000", "Total,15000"],
  [{}, { totals: "out" }, ...PLAIN, ...PLAIN.slice(1), "Total,30000"],
  [{}, { totals: "out" }, ...PLAIN, "AC,50000", "AC,30000", "Total,95000"],
  [{}, { lists: "out" }, "Symbol,Value", "AC,79000", "AD,-64000", ...PLAIN],
  [{}, { words: "second" }, "Symbol,Side,Value", "AC,1,80000", "AD,2,65000"],
  [{}, { words: "second" }, "Symbol,Direction,Value", "AC,1,80000", "AD,0,65000"],
  [{}, { words: "first" }, "Symbol,Side,Value", "AD,-,65000", "AC,,80000"],
  [{}, { words: "second" }, "Symbol,Side,Value", "AD,,65000", "AC,1,80000"],
  ...[
    ["Bestand", "Leerverkauf"],
    ["LNG", "SHT"],
    ["+", "-"],
  ].map(([long, short]) => [
    { side: 1 },
    { words: "second" },
    "Symbol,Type,Value",
    `AC,${long},50000`,
    `AD,${short},65000`,
    `AE,${long},30000`,
  ]),
  [{ factor: 3 }, {}, "Symbol,Qty,Price,Conversion", "AC,800,100,1", "AD,-650,400,0.25"],
  [{}, { totals: "in" }, "Symbol,Value", "AC,40000", "Total SA,40000", "AD,-65000"],
  [{}, { totals: "in" }, "Book,Symbol,Value", "A,AC,80000", "Total,AD,-65000"],
  [{}, { totals: "out" }, "Book,Symbol,Value", "A,AC,80000", "B,AD,-65000", "Firm Total,AC,80000"],
  [
    { amount: 1, shorts: 2 },
    {},
    "Symbol,Long Market Value,Short Market Value",
    "AC,80000,0",
    "AD,0,65000",
  ],
  [
    { amount: 1, shorts: 2 },
    { "empty-symbol": "out" },
    "Symbol,Long MV,Short MV",
    "AC,80000,",
    "AD,,(65000)",
    ",80000,(65000)",
  ],
  [{ amount: 1, shorts: 2 }, {}, "Symbol,Long,Short", "AC,$80000,n/a", "AD,-,$65000"],
  [{ amount: 1, shorts: 2 }, {}, "Symbol,Debit,Credit", "AC,80000,0", "AD,0,65000"],
  [{ amount: 1, shorts: 2 }, {}, "Symbol,Long Qty,Short Qty,Price", "AC,800,0,100", "AD,0,650,100"],
  [
    { amount: 1, shorts: 2 },
    { netting: "both" },
    "Symbol,Long Value,Short Value",
    "AC,80000,65000",
  ],
];
for (const [picked, answers, ...lines] of DOUBTFUL) {
  test(`${lines.join(" / ")} waits for ${Object.keys({ ...picked, ...answers })}`, () => {
    const text = sheet(...lines);
    for (const role of Object.keys(picked)) {
      assert.ok(asked(text, { ...picked, [role]: undefined }).includes(role), role);
    }
    assert.deepEqual(totals(text, picked, answers)[0].slice(1), RIGHT[0].slice(1));
  });
}

/** The totals under choices that must each be asked for. */
function totalsOnceAsked(picked, answers, ...lines) {
  for (const role of Object.keys(picked)) {
    assert.ok(asked(sheet(...lines), { ...picked, [role]: undefined }).includes(role), role);
  }
  return totals(sheet(...lines), picked, answers);
}

for (const [headings, long, other] of [
  ["Holding", "Exxon Mobil", "Vanguard Short-Term Bond ETF"],
  ["Holding,Quantity", "Long-term,10", "Short-term,5"],
  ["Position", "Exxon Mobil", "ProShares UltraPro Short QQQ"],
  ["Direction", "Long-term", "Short-term"],
  ["Size", "XL", "S"],
  ["Size", "L", "S"],
  ["Position,Buy/Sell", "Long,Buy", "Long,Sell"],
  ["Quantity,Pending Quantity", "1000,0", "500,-100"],
  ["Shares,Shares Traded", "1000,50", "500,-100"],
  ["Shares,Units", "1000,50", "500,-100"],
  ["Quantity (Pending)", "50", "-100"],
  ["Net", "12", "-30"],
]) {
  test(`${other} under ${headings} makes no short unasked`, () => {
    const lines = [`Symbol,${headings},Value`, `AC,${long},1000`, `AD,${other},500`];
    assert.deepEqual(totalsOnceAsked({ side: NONE }, {}, ...lines), [["", 1500, 1500]]);
  });
}

test("an unknown word among longs and shorts is not taken for a long", () => {
  const text = sheet("Symbol,Position,Value", "AC,Long,1000", "AD,Short,500", "AE,Written,70");
  assert.deepEqual(asked(text), ["side"]);
  assert.throws(() => read(text, { side: 1 }), /“Written” is neither/);
});

const HEADINGS = "Symbol,Quantity,Value";
for (const above of [
  (says) => [`Statement:,${says}`, HEADINGS],
  (says) => [`Statement,${says}`, HEADINGS],
  (says) => [`Statement ${says}`, "All positions held overnight", HEADINGS],
  (says) => [`Statement ${says}`, HEADINGS, "Equities,,"],
]) {
  const two = (a, b) => [...above(a), "AC,1,1000", "AD,1,500", ...above(b), "AC,1,1100", "AD,1,70"];
  test(`statements under ${above("...").join(" / ")} are not added unasked`, () => {
    const [days, day] = [two("2027-01-04", "2027-01-05"), "2027-01-04"];
    const [dated, headed] = [{ date: BY_SECTIONS }, { currency: BY_SECTIONS }];
    assert.deepEqual(totalsOnceAsked(dated, { day }, ...days), [["", 1500, 1500]]);
    assert.deepEqual(totalsOnceAsked(headed, {}, ...two("USD", "JPY")), [
      ["USD", 1500, 1500],
      ["JPY", 1170, 1170],
    ]);
  });
}

test("a side may head its rows in two cells", () => {
  const lines = [HEADINGS, "Side:,Long", "AC,8,80000", "Side:,Short", "AD,6,65000"];
  assert.deepEqual(totalsOnceAsked({ side: BY_SECTIONS }, {}, ...lines), RIGHT);
});

test("a side may be the first of two titles", () => {
  const lines = ["Shorts", "Overnight", HEADINGS, "AD,6,65000", "Longs", HEADINGS, "AC,8,80000"];
  assert.deepEqual(totalsOnceAsked({ side: BY_SECTIONS }, {}, ...lines), RIGHT);
});

test("a currency or date that only some rows have is asked about", () => {
  for (const [currency, answers, name, ...lines] of [
    [BY_SECTIONS, {}, "JPY", "Symbol,Value", "AC,80", "Holdings in JPY", "AD,9000"],
    [2, { "empty-currency": "none" }, "JPY", "Symbol,Value,Currency", "AC,80,", "AD,9000,JPY"],
    [BY_SIGNS, {}, "¥", "Symbol,Value", "AC,80", "AD,¥9000"],
  ]) {
    assert.deepEqual(totalsOnceAsked({ currency }, answers, ...lines), [
      ["No currency", 80, 80],
      [name, 9000, 9000],
    ]);
  }
  const lines = ["Symbol,Value", "AC,7", "As of 5 Jan", ...PLAIN];
  assert.deepEqual(totalsOnceAsked({ date: BY_SECTIONS }, { day: "5 Jan" }, ...lines), RIGHT);
});

test("a foreign sign on the first amount alone is asked about", () => {
  assert.deepEqual(asked(sheet("Symbol,Value", "AD,¥9000", "AC,80")), ["currency"]);
  const text = "sep=;\nCode;Exposure\nXOM;1\u202f250\u00a0000,5 €\nBRK.B;−3 000\nNA;40";
  assert.deepEqual(values(text, { currency: NONE }), values(CLEAN));
});

test("currencies are found by their cells, under any heading or between the rows", () => {
  for (const names of ["USD JPY", "usd krw", "$ ¥", "Euro Yen", "PLN ZAR"]) {
    const [a, b] = names.split(" ");
    const lines = ["Symbol,Value,Denom.", `AC,80,${a}`, `AD,9000,${b}`];
    assert.deepEqual(totalsOnceAsked({ currency: 2 }, {}, ...lines), [
      [a.toUpperCase(), 80, 80],
      [b.toUpperCase(), 9000, 9000],
    ]);
  }
  const lines = ["Symbol,Value", "Held in USD", "AC,80", "JPY", "AD,9000"];
  assert.deepEqual(totalsOnceAsked({ currency: BY_SECTIONS }, {}, ...lines), [
    ["USD", 80, 80],
    ["JPY", 9000, 9000],
  ]);
});

test("pence are asked about, also when every row is in them", () => {
  for (const [unit, other] of [
    ["GBp", "-650,100,GBP"],
    ["GBX", "-650,10000,GBX"],
    ["ZAc", "-650,10000,"],
  ]) {
    const text = sheet("Symbol,Qty,Price,Quoted", `AC,800,10000,${unit}`, `AD,${other}`);
    assert.deepEqual(totals(text, {}, { hundredths: "divide" }), RIGHT);
  }
  const inPounds = sheet("Symbol,Value,Ccy", "AC,80000,GBp", "AD,-65000,GBP");
  assert.deepEqual(totals(inPounds, {}, { hundredths: "whole" }), RIGHT);
});

test("dates are found by their cells, and only the chosen one counts", () => {
  for (const days of [
    "2027-01-04;2027-01-05",
    "1/4/27;1/5/27",
    "04.01.2027;05.01.2027",
    "20270104;20270105",
    "4-Jan-27;5-Jan-27",
    "Jan 4;Jan 5",
    "09:30;16:00",
  ]) {
    const [old, day] = days.split(";");
    const rows = [`${old},X,AC,80000`, `${old},Y,AE,-7`, `${day},X,AC,80000`, `${day},Y,AD,-65000`];
    assert.deepEqual(totalsOnceAsked({ date: 0 }, { day }, "Cob,Book,Symbol,Value", ...rows), [
      ["All books", 15_000, 145_000],
      ["X", 80_000, 80_000],
      ["Y", -65_000, 65_000],
    ]);
  }
  const lines = [
    "As of 4 Jan",
    PLAIN[0],
    "AC,7",
    "Total,7",
    "As of 5 Jan",
    ...PLAIN,
    "Total,15000",
  ];
  assert.deepEqual(totalsOnceAsked({ date: BY_SECTIONS }, { day: "5 Jan" }, ...lines), RIGHT);
});

test("a unit in any title, heading, note or column is asked about", () => {
  const units = [
    "USD million",
    "in 1000 USD",
    "x1000",
    "USD 1,000",
    "EURm",
    "kCHF",
    "TSEK",
    "Mio. EUR",
    "$ in M",
    "£'000",
    "百万円",
    "en milliers",
  ];
  for (const unit of units) {
    for (const lines of [
      [`Values ${unit}`, "Symbol,Value", "AC,80", "AD,-65"],
      ["Symbol,Value", "AC,80", "AD,-65", `"All values are ${unit}"`],
      [`Symbol,Value,"${unit}"`, "AC,80", "AD,-65"],
    ]) {
      assert.deepEqual(asked(sheet(...lines)), ["scale"], lines.join());
    }
    const { choices } = propose(readSheet(`Symbol,"Value ${unit}"\nAC,80`), { amount: 1 });
    assert.notEqual(choices.scale, 1, unit);
  }
  assert.deepEqual(asked(sheet("Symbol,Value,Unit", "AC,80,thousands")), ["scale"]);
  assert.deepEqual(asked(sheet("In millions", "Symbol,Value ($000)", "AC,80")), ["scale"]);
  assert.deepEqual(asked(sheet("In thousands", "Symbol,Value ($000)", "AC,80")), []);
  assert.deepEqual(
    asked(sheet("Account 1000 at 10:00", "Symbol,Value", "AC,$1000", "Total,$1000")),
    [],
  );
});

test("every factor is asked about and applied", () => {
  const lines = [
    "Symbol,Qty,Price,Multiplier,FX Rate,Lot Size",
    "AC,8,100,10,2,5",
    "AD,-65,100,20,0.5,1",
  ];
  assert.deepEqual(totalsOnceAsked({ factor: 4, factor2: 3, factor3: 5 }, {}, ...lines), RIGHT);
});

test("a currency that is named only on its first row is asked about", () => {
  const text = sheet("Ccy,Symbol,Local Value", "USD,AC,1", ",AD,2", "JPY,AE,4", ",AF,8");
  assert.deepEqual(totals(text, {}, { "empty-currency": "above" }), [
    ["USD", 3, 3],
    ["JPY", 12, 12],
  ]);
});

test("a column of shorts is not taken for longs", () => {
  const text = sheet("Symbol,Short Market Value", "AC,80", "AD,65");
  assert.deepEqual(asked(text, { amount: 1 }), ["shorts"]);
  assert.deepEqual(totals(text, { amount: 1, shorts: 1 }), [["", -145, 145]]);
  assert.deepEqual(asked(sheet("Symbol,Long Qty,Short Qty,Value", "AC,8,0,80", "AD,0,6,65")), [
    "side",
  ]);
  assert.deepEqual(asked(sheet("Symbol,Value", "LONGS", "AC,80", "SHORTS", "AD,65")), ["side"]);
  const net = sheet("Symbol,Long Value,Net Value", "AC,5,5", "AD,0,-6", "AE,4,4");
  assert.deepEqual(asked(net, { amount: 1 }), ["shorts"]);
  const two = (...lines) => read(sheet(...lines), { amount: 1, shorts: 2 });
  assert.throws(() => two("Symbol,Short,Long", "AC,8,0", "AD,0,6"), /Choose “Long” under Value/);
  assert.throws(() => two("Symbol,Long,Short", "AC,0,8", "AD,0,-6"), /has both signs/);
  assert.throws(() => two("Symbol,Long,Short ($000)", "AC,8,0", "AD,0,6"), /not in the same unit/);
});

test("a total or a flag of shorts beside unsigned values is not passed over", () => {
  const text = sheet(
    "Symbol,Value",
    "AC,80000",
    "Total Long,80000",
    "AD,65000",
    "Total Short,65000",
  );
  assert.deepEqual(asked(text), ["side"]);
  assert.deepEqual(asked(sheet("Symbol,Short?,Value", "AC,N,80000", "AD,Y,65000")), ["side"]);
});

test("a total in another language that equals no sum betrays the sides", () => {
  const rows = ["AC;Bestand;50000", "AD;Leerverkauf;65000", "AE;Bestand;30000", "Summe;;15000"];
  const text = sheet("Symbol;Art;Value", ...rows);
  assert.deepEqual(asked(text), ["side"]);
  assert.throws(() => read(text, { side: NONE }), /They net \+145,000.*line 5 \(Summe 15000\)/);
  assert.deepEqual(totals(text, { side: 1 }, { words: "second", totals: "out" }), RIGHT);
});

test("two lists of the same symbols are not added, under any heading", () => {
  const rows = ["Vortag;AC;78000", "Vortag;AD;-61000", "Heute;AC;80000", "Heute;AD;-65000"];
  const text = sheet("Stichtag;Symbol;Value", ...rows);
  assert.deepEqual(asked(text), ["book"]);
  assert.deepEqual(totals(text, { book: 0 }).at(-1), ["Heute", 15_000, 145_000]);
});

test("longs alone need no question about their kinds, profits or lots", () => {
  const rows = ["AC,Cash,-5,3 Jan,70", "AC,Margin,7,4 Jan,20", "AD,Cash,9,5 Jan,41"];
  const text = sheet("Symbol,Type,Gain,Acquired,Value", ...rows);
  assert.deepEqual(values(text), { AC: 90, AD: 41 });
  const undated = ["AC,Cash,-5,70", "AC,Margin,7,20", "AD,Cash,9,41"];
  assert.deepEqual(values(sheet("Symbol,Type,Gain,Value", ...undated)), { AC: 90, AD: 41 });
});

test("unknown sides beside a negative value are asked about", () => {
  const rows = ["AC,Bestand,800", "AD,Leerverkauf,650", "AE,Bestand,-20", "AF,Leerverkauf,300"];
  assert.deepEqual(asked(sheet("Symbol,Art,Value", ...rows)), ["side"]);
});

test("a Position beside pence under an unknown heading is asked about", () => {
  const rows = ["AC,800,110.5p", "AD,650,98.2p", "AE,200,310p"];
  assert.notDeepEqual(asked(sheet("Symbol,Position,Kurs", ...rows)), []);
});

test("unknown sides in a file of two rows are asked about", () => {
  const text = sheet("Symbol,Art,Value", "AC,Bestand,80000", "AD,Leerverkauf,65000");
  assert.deepEqual(asked(text), ["side"]);
});

for (const [heading, marks, answers] of [
  ["Side Code", "1;2;1;2", { words: "second" }],
  ["L/S Ind", "1;2;1;2", { words: "second" }],
  ["Kz", "01;02;01;02", { words: "second" }],
  ["Leerverkauf", ";x;;x", { words: "first" }],
  ["Position", "Kauf;Verkauf;Kauf;Verkauf", { words: "second" }],
  ["Description", "Kauf;Verkauf;Kauf;Verkauf", { words: "second" }],
  ["Action", "Buy to Open;Sell to Open;Buy;Sell to Open", {}],
  ["Tag 54", "1;2;1;5", { "mark-0": "long", "mark-1": "short", "mark-2": "short" }],
  ["Richtung", "Kauf;Verkauf;Buy;Leer", { "mark-0": "long", "mark-1": "short", "mark-2": "short" }],
  ["Kind", "Stock;Leerverkauf;Stock;Leerverkauf", { words: "second" }],
  ["Kind", "1-Kauf;2-Verkauf;1-Kauf;2-Verkauf", { words: "second" }],
  ["Kind", "Options bought;Options written;Options bought;Options written", { words: "second" }],
  ["Kind", "Stock owned;Stock borrowed;Stock owned;Stock borrowed", { words: "second" }],
  ["Kind", "10;20;10;20", { words: "second" }],
  ["Code", "1;2;1;2", { words: "second" }],
  ["Pos", "1;0;1;0", { words: "second" }],
  ["Action", "BTO;Sell;BTO;STO", { "mark-0": "long", "mark-1": "short" }],
  ["Position", "Long;Short;Long;Written", { "mark-0": "short" }],
]) {
  test(`${marks} under ${heading} is asked about, and the answers give the sides`, () => {
    const [a, b, c, d] = marks.split(";");
    const rows = [`AC,${a},50000`, `AD,${b},61000`, `AE,${c},30000`, `AF,${d},4000`];
    const lines = [`Symbol,${heading},Value`, ...rows];
    assert.deepEqual(totalsOnceAsked({ side: 1 }, answers, ...lines), RIGHT);
  });
}

test("every column that may hold sides is named, unless another plainly does", () => {
  const rows = ["AC,Nord,Kauf,80000", "AD,Süd,Verkauf,65000"];
  const { questions } = propose(readSheet(sheet("Symbol,Ort,Art,Value", ...rows)), {});
  assert.match(questions.get("side"), /“Ort” or “Art”/);
  const plain = ["Symbol,Ort,Side,Value", "AC,Nord,L,80000", "AD,Süd,S,65000"];
  assert.deepEqual(totals(sheet(...plain)), RIGHT);
});

test("names, sectors and sides that are all 1 need no question", () => {
  for (const one of ["1", "1.0", "+1"]) {
    const rows = [`AC,Exxon,Energy,${one},70`, `AD,Coke,Staples,${one},41`];
    assert.deepEqual(values(sheet("Symbol,Name,Sector,Side,Value", ...rows)), { AC: 70, AD: 41 });
  }
  assert.deepEqual(asked(sheet("Symbol,Name,Value", "AC,Exxon,70", "AD,Coke,41")), []);
});

for (const price of ["PX_LAST", "Closing Price", "Avg Price", "Unit Cost", "Kurs", "終値"]) {
  test(`an amount beside ${price} may count shares`, () => {
    for (const amount of ["Position", "Holding", "Amount", "Stück"]) {
      const text = sheet(`Symbol,${amount},${price}`, "AC,800,100", "AD,-500,130");
      assert.deepEqual(asked(text, { amount: 1 }), ["price"]);
      assert.deepEqual(totals(text, { amount: 1, price: 2 }), RIGHT);
    }
  });
}

test("of two prices that differ, neither is taken unasked", () => {
  for (const headings of ["Price,Last", "Last,Price", "Price,PX_LAST", "Price,Kurs"]) {
    const lines = [`Symbol,Qty,${headings}`, "AC,800,40,100", "AD,-500,70,130"];
    assert.deepEqual(totalsOnceAsked({ price: 3 }, {}, ...lines), RIGHT);
  }
  const lines = [
    "Symbol,Qty,Cost,Last,Close,Volume",
    "AC,800,40,100,100,9e6",
    "AD,-500,70,130,130,7e6",
  ];
  assert.deepEqual(totals(sheet(...lines)), RIGHT);
});

test("snapshots of one row a day are not added unasked", () => {
  const lines = ["Cob,Symbol,Value", "3 Jan,AC,70", "4 Jan,AD,41", "5 Jan,AC,71"];
  assert.deepEqual(totalsOnceAsked({ date: 0 }, { day: "5 Jan" }, ...lines), [["", 71, 71]]);
  const serial = ["Cob,Symbol,Value", "46000,AC,70", "46001,AD,41", "46002,AC,71"];
  assert.deepEqual(totalsOnceAsked({ date: 0 }, { day: "46002" }, ...serial), [["", 71, 71]]);
});

test("a contract's size is asked about under any heading", () => {
  const lines = ["Symbol,Qty,Price,Kontrakt", "AC,800,1,100", "AD,-50,13,100"];
  assert.deepEqual(totalsOnceAsked({ factor: 3 }, {}, ...lines), RIGHT);
});

test("a ticker that is spelled like a heading starts no table", () => {
  for (const ticker of ["SYM", "CODE", "stock"]) {
    const rows = ["AC,50000", "AD,-65000"];
    assert.deepEqual(totals(sheet(...rows, `${ticker},29000`, "AE,1000")), RIGHT);
    assert.deepEqual(totals(sheet(`${ticker},30000`, ...rows)), RIGHT);
  }
  for (const headings of ["Symbol,2027", "Code,7", "CODE,2025", "sym,20270104"]) {
    assert.deepEqual(totalsOnceAsked({ amount: 1 }, {}, headings, ...PLAIN.slice(1)), RIGHT);
  }
});

test("the rows above the headings are listed as left out", () => {
  const { leftOut } = read(sheet("AE,7", ...PLAIN));
  assert.deepEqual(leftOut[0].cells, ["AE", "7"]);
});

test("two days' lists are asked about although each row has its own time", () => {
  const rows = ["4 Jan 16:01,AC,70", "4 Jan 16:02,AD,41", "5 Jan 16:01,AC,71", "5 Jan 16:02,AD,40"];
  assert.ok(asked(sheet("Taken,Symbol,Value", ...rows)).includes("date"));
});

test("books are never netted against each other", () => {
  const text = sheet("Book,Symbol,Value", "A,AC,80000", "B,AC,-80000", "B,AC,15000", "Total,AC,1");
  assert.deepEqual(totals(text, {}, { totals: "out", netting: "net" }), [
    ["All books", 15_000, 145_000],
    ["A", 80_000, 80_000],
    ["B", -65_000, 65_000],
  ]);
});

test("currencies are never added to each other", () => {
  const local = sheet("Symbol,Ccy,Local Value", "AC,USD,80000", "AD,JPY,-9750000");
  assert.deepEqual(totals(local), [
    ["USD", 80_000, 80_000],
    ["JPY", -9_750_000, 9_750_000],
  ]);
  const signs = sheet("Symbol,Value", "AC,$80", "AD,-¥97");
  assert.deepEqual(asked(signs), ["currency"]);
  assert.deepEqual(totals(signs, { currency: BY_SIGNS }), [
    ["$", 80, 80],
    ["¥", -97, 97],
  ]);
});

test("an undecoded character that could be a minus sign is noticed", () => {
  const isUnclear = (text, western = text.replaceAll("\ufffd", "£")) =>
    hasUnreadableSigns(readSheet(text), readSheet(western), { symbol: 0, amount: 1 });
  const alike = "Symbol,Value\nAC,\ufffd80\nAD,\ufffd65";
  assert.ok(isUnclear(alike, "Symbol,Value\nAC,£80\nAD,€65"));
  assert.ok(isUnclear(alike, "Symbol,Value\nAC,–80\nAD,–65"));
  assert.ok(isUnclear("Symbol,Value\nAC,80\nAD,\ufffd65"));
  assert.ok(isUnclear("Symbol,Value\nAC,\ufffd80\nAD,\ufffd\ufffd65"));
  const pounds = "Symbol,Value\nAC,£80\nAD,-£6\xa0500";
  assert.ok(!isUnclear("Symbol,Value\nAC,\ufffd80\nAD,-\ufffd6\ufffd500", pounds));
});

test("positions in no instrument are named, largest first, and totalled", () => {
  const [book] = books(sheet("Symbol,Value", "BRK B,-5", "AC US Equity,80", "AD,7", "ZERO,0"));
  const { symbols, net, gross } = book.unmatched(new Set(["AC", "AD", "BRK.B"]));
  assert.deepEqual([symbols, net, gross], [["AC US EQUITY", "BRK B"], 75, 85]);
});

const REFUSED = [
  ["", /at least two columns/],
  ["Symbol,Value\n", /^Line 1: no positions/],
  ["Symbol,Value\nXOM,1\n\nCVX,#N/A", /^Line 4: “#N\/A” is not a number/],
  ['Name,Symbol,Value\n"a\nb",XOM,1\nc,CVX,5%', /^Line 4: “5%” is not a number/],
  ['Symbol,Value,Name\nXOM,1,"Exxon\nCVX,2,Chevron', /^Line 2: a quotation mark is not closed/],
  ["Symbol,Value\nXOM,1\nCVX", /^Line 3: “Value” is empty/],
  ["Symbol,Value\nXOM,1,250,000", /^Line 2: 4 cells, but 2 columns/],
  ["Symbol,Value\nXOM,700\n,100", /^“Symbol” is empty: line 3 \(100\)/],
  ["Symbol;Value\nXOM;1,5\nCVX;2.5", /^Line 3: “2.5” does not use “,”/],
  ["Symbol,Side,Value\nXOM,Long,-5", /^Line 2: the side “Long” does not fit -5/],
  ["Symbol,Side,Value\nXOM,Kauf,5", /^Line 2: the side “Kauf” is neither/],
  ["Symbol,Side,Value\nXOM,1,5\nCVX,2,7\nBP,5,9", /^Line 2: the side “1” is neither/],
  ["Symbol,Qty,Price\nXOM,-1,-5", /^Line 2: the price is negative/],
  ["PK\x03\x04", /workbook/],
];
for (const [content, message] of REFUSED) {
  test(`${JSON.stringify(content)} is refused`, () =>
    assert.throws(() => read(content), { message }));
}

test("amounts with three digits after every mark are asked about", () => {
  for (const [text, inThousands, inDecimals] of [
    ["Symbol;Value\nXOM;250.000", COMMA, POINT],
    ["Symbol\tValue\nXOM\t250,000", POINT, COMMA],
  ]) {
    assert.deepEqual(asked(text), ["decimals"]);
    assert.deepEqual(values(text, { decimals: inThousands }), { XOM: 250000 });
    assert.deepEqual(values(text, { decimals: inDecimals }), { XOM: 250 });
  }
  assert.deepEqual(values("Symbol;Value\nXOM;250,000\nCVX;0,5"), { XOM: 250, CVX: 0.5 });
});

test("misplaced separators are no number", () => {
  assert.equal(parseNumber("12,34,567.5", "."), 1234567.5);
  for (const text of ["1,23", "1,2345", "1.2.3", "0x10", "--1", "1e999", ".", "", "(-1)", "1M"]) {
    assert.equal(parseNumber(text, "."), null, text);
  }
});

test("exposure nets a symbol's rows first, and ignores the feed's letter case", () => {
  const text = "Symbol,Value\nA,100\nA,-40\nB,-25\nC,7\nTotal,42";
  const [book] = books(text, {}, { netting: "net" });
  const exposure = { long: 60, short: 25, net: 35, gross: 85, held: 2 };
  assert.deepEqual(book.exposure(["a", "B", "Z"]), exposure);
  assert.deepEqual([book.total.gross, read(text, {}, { netting: "net" }).leftOut[0].line], [92, 6]);
});
