// Files whose money is in doubt for one cell or heading, and their neighbours that are not.

import assert from "node:assert/strict";
import { test } from "node:test";

import { hasUnreadableSigns, propose } from "../public/positions/choices.js";
import { readPositions } from "../public/positions/reading.js";
import { readSheets } from "../public/positions/sheet.js";

const sheetOf = (lines) => readSheets(lines.join("\n"))[0];
const asked = (lines, picked = {}) => [...propose(sheetOf(lines), picked).questions.keys()];
/** As a file in Windows-1252 is decoded at first. */
const undecoded = (lines) => lines.map((line) => line.replace(/[^ -~]/g, "\ufffd"));

function read(lines, picked = {}) {
  const { choices, questions } = propose(sheetOf(lines), picked);
  assert.deepEqual([...questions.values()], []);
  return readPositions(sheetOf(lines), choices);
}
const values = (lines, picked) => read(lines, picked).positions.map(({ value }) => value);

test("a letter that is not UTF-8 names no currency", () => {
  for (const heading of ["Quantité", "Stück", "Quantité à livrer", "Количество", "Qté"]) {
    const lines = [`Ticker;${heading};Cours`, "AC;1000;110,5", "AD;-500;150,2"];
    assert.deepEqual(asked(undecoded(lines), { amount: 1 }), ["price"], heading);
  }
  const lines = ["Symbol;Valuta;Marknadsvärde", "AC;USD;1105", "AD;JPY;-270000"];
  assert.deepEqual(asked(undecoded(lines), { amount: 2 }), ["currency"]);
});

test("a letter that is not UTF-8 cuts no unit off its word", () => {
  assert.deepEqual(values(undecoded(["Symbol;Köpesumma", "AC;80"]), { amount: 1 }), [80]);
});

test("a sign that is not UTF-8 still names a currency", () => {
  for (const heading of ["Amount (£)", "Amount €", "Value£"]) {
    assert.deepEqual(values(undecoded([`Symbol,Qty,${heading}`, "AC,7,80"])), [80], heading);
  }
});

test("the encoding is asked about if it changes a choice", () => {
  const isUnclear = (...lines) =>
    hasUnreadableSigns(sheetOf(undecoded(lines)), sheetOf(lines), { symbol: 0, amount: 1 });
  assert.ok(isUnclear("Symbol,Value,Ccy", "AC,80,£", "AD,-65,€"));
  assert.ok(isUnclear("Symbol,Value Kè", "AC,80", "AD,-65"));
  for (const heading of ["£ Amount", "Amount€"]) {
    const lines = [`Symbol,Value,${heading}`, "AC,88,80", "AD,-9000,-65"];
    assert.ok(hasUnreadableSigns(sheetOf(undecoded(lines)), sheetOf(lines), {}), heading);
  }
  assert.ok(!isUnclear("Symbol,Value (k€),Name", "AC,80,Nestlé", "AD,-65,Société Générale"));
});

const held = (heading, ...cells) => [
  `Symbol,${heading},Value`,
  ...["AC,#,80", "AD,#,65", "AE,#,31"].map((row, at) => row.replace("#", cells[at])),
];

test("a side in the quantity's cell is asked about, and can be used", () => {
  for (const lines of [
    held("Quantity", "1000", "500 S", "70"),
    held("Quantity", "1000", "500 (S)", "70"),
    held("Quantity", "1000", "S: 500", "70"),
    held("Position", "L 1000", "S 500", "L 70"),
    held("Anzahl", "1000L", "500S", "70L"),
  ]) {
    assert.deepEqual(asked(lines), ["side"], lines[2]);
    assert.deepEqual(values(lines, { side: 1 }), [80, -65, 31]);
  }
  for (const short of ["500 V", "<500>", "▲500", "—500"]) {
    assert.deepEqual(asked(held("Quantity", "1000", short, "70")), ["side"], short);
  }
  assert.deepEqual(asked(held("Anzahl", "1000 K", "500 V", "70 K")), ["side"]);
  assert.deepEqual(asked(held("Cap", "$900M", "$4.5B", "$1.2T")), []);
  assert.deepEqual(asked(held("Id", "US0378331005", "JP3633400001", "US5949181045")), []);
  assert.deepEqual(asked(held("Quantity", "1000 shs", "-500 shs", "70 shs")), ["side"]);
  assert.deepEqual(values(held("Quantity", "1000 sh", "500 sh", "70 sh")), [80, 65, 31]);
  assert.deepEqual(values(held("Quantity", "1000", "n/a", "70")), [80, 65, 31]);
});

test("quantities bought and sold are asked about, under any headings", () => {
  for (const headings of ["Buy Qty,Sell Qty", "Bought,Sold", "Kauf,Verkauf"]) {
    assert.deepEqual(asked(held(headings, "1000,", "0,500", "700,0")), ["side"], headings);
  }
  assert.deepEqual(asked(held("Bought,Sold", "1000,200", "100,600", "700,0")), ["side"]);
  const stray = [...held("Long Qty,Short Qty", "1000,", ",500", "700,"), "AF,9,,-3"];
  assert.deepEqual(asked(stray), ["side"]);
  assert.deepEqual(asked(stray.map((line) => line.replace(",65", ",-65"))), []);
  assert.deepEqual(asked(held("Gain,Loss", "1000,", ",500", "700,")), []);
  assert.deepEqual(asked(held("Sell Price", "10.5", "50.2", "70.1")), []);
});

test("a stray negative value does not hide sides in unknown words", () => {
  const lines = held("Art", "Kauf", "Verkauf", "Kauf");
  assert.deepEqual(asked([...lines, "AF,Kauf,-3"]), ["side"]);
  assert.deepEqual(asked([...lines, "AF,Verkauf,-3"]), ["side"]);
  const flags = held("Short Flag", "N", "Y", "N");
  assert.deepEqual(asked([...flags, "AF,N,-3", "AG,Y,-4"]), ["side"]);
  const styles = held("Style", "Growth", "Income", "Growth");
  assert.deepEqual(asked([...styles, "AF,Growth,-3", "AG,Income,-4"]), []);
  assert.deepEqual(asked([...styles, "AF,Hedge,-3"]), []);
  assert.deepEqual(asked([...styles, "AF,Growth,-3", "AG,Growth,-4"]), []);
  assert.deepEqual(asked([...held("Sector", "Oil", "Tech", "Oil"), "AF,Oil,-3"]), []);
  const classes = held("Class", "Equity", "Fixed Income", "Equity");
  assert.deepEqual(asked([...classes, "AF,Equity,-3"]), []);
});

test("prices that carry their unit may be prices under any heading", () => {
  const beside = (...cells) => ["Symbol,Position,Kurs", `AC,800,${cells[0]}`, `AD,-50,${cells[1]}`];
  for (const prices of [
    ["110.5p", "95p"],
    ["110 kr", "95 kr"],
    ["PLN 110", "PLN 95"],
    ["Rs. 110", "Rs. 95"],
    ["110.5 USD/sh", "95 USD/sh"],
    ["HK$110", "HK$95"],
    ["99-31", "101-08+"],
    ["99.5%", "101.25%"],
    ["R110.5", "R95.2"],
  ]) {
    assert.deepEqual(asked(beside(...prices)), ["price"], prices[0]);
  }
  assert.deepEqual(values(beside("US0378331005", "US5949181045")), [800, -50]);
  assert.deepEqual(values(beside("4.5%", "12.1%")), [800, -50]);
  assert.deepEqual(values(beside("Tier 1", "Tier 2")), [800, -50]);
});

test("a first position is not taken for a dated heading, or else is listed as left out", () => {
  for (const amount of [200000, 2000, 205000, 20250000]) {
    assert.deepEqual(values([`SYM,${amount}`, "AC,80"]), [amount, 80]);
  }
  const { leftOut } = read(["SYM,2025", "AC,80"], { amount: 1 });
  assert.deepEqual(leftOut[0].cells, ["SYM", "2025"]);
});

test("kinds of holding in several words are no sides", () => {
  assert.deepEqual(asked(held("Type", "US Equity", "Intl. Equity", "Bond ETF")), []);
  assert.deepEqual(asked(held("Type", "Cash Account", "Margin Account", "Cash Account")), []);
  assert.deepEqual(asked(held("Type", "Equity - US", "Cash & Equivalents", "1-Cash")), []);
  for (const short of ["Equity (-)", "-Equity", "Equity -", "(Equity)", "Equity*"]) {
    assert.deepEqual(asked(held("Type", "Equity", short, "Equity")), ["side"], short);
  }
  assert.deepEqual(asked(held("Type", "US Equity", "Options written", "US Equity")), ["side"]);
});

test("unknown sides with a negative value under each are asked about", { todo: true }, () => {
  const lines = held("Art", "Kauf", "Verkauf", "Kauf");
  assert.deepEqual(asked([...lines, "AF,Kauf,-3", "AG,Verkauf,-4"]), ["side"]);
});
