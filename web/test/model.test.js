import assert from "node:assert/strict";
import { test } from "node:test";

import { duration, inputTime, money, signed } from "../public/model/format.js";
import { Directory, turnover } from "../public/model/members.js";
import { formatPlace, parsePlace } from "../public/model/place.js";
import { line, meanPath, ticks } from "../public/model/plot.js";
import { seriate, steadySeriation } from "../public/model/seriation.js";
import { SIZE_STEPS, Sizes } from "../public/model/sizes.js";
import { noticesOf, stateOf } from "../public/model/status.js";
import { keepPlaces, steadyOrder } from "../public/model/steady.js";

test("newcomers take the places of those who left", () => {
  assert.deepEqual(keepPlaces([..."abc"], [..."xcay"]), [..."axcy"]);
  assert.deepEqual(keepPlaces([..."abc"], [..."ca"]), [..."ac"]);
});

test("a row passes another only when it is clearly larger", () => {
  const order = (sizes) => steadyOrder([..."abc"], new Map(Object.entries(sizes))).join("");
  assert.equal(order({ c: 66, b: 63, a: 60 }), "abc");
  assert.equal(order({ c: 4, b: 3, a: 3 }), "abc");
  assert.equal(order({ a: 100, b: 60, c: 80 }), "acb");
  assert.equal(order({ a: 100, b: 60, x: 300 }), "xab");
});

test("seriation brings scattered blocks together, and holds still through noise", () => {
  const symbols = Array.from({ length: 30 }, (_, row) => `S${row}`);
  const matrix = (blockOf, salt) =>
    symbols.map((_, a) =>
      symbols.map((_, b) => (blockOf(a) === blockOf(b) ? 0.8 : 0.5) + Math.sin(a * b + salt) / 100),
    );
  const runs = (order, blockOf) =>
    order.filter((row, at) => at === 0 || blockOf(row) !== blockOf(order[at - 1])).length;
  const [thirds, fifths] = [(row) => row % 3, (row) => row % 5];

  const order = seriate(matrix(thirds, 0));
  assert.deepEqual([new Set(order).size, runs(order, thirds)], [30, 3]);
  const shown = order.map((row) => symbols[row]);
  assert.deepEqual(steadySeriation(shown, symbols, matrix(thirds, 2)), order);
  assert.equal(runs(steadySeriation(shown.slice(2), symbols, matrix(thirds, 2)), thirds), 3);
  assert.equal(runs(steadySeriation(shown, symbols, matrix(fifths, 0)), fifths), 5);
});

test("a day of sizes is forgotten as it passes", () => {
  const sizes = new Sizes();
  for (let version = 60; version <= 86_400; version += 60) {
    sizes.advance({ version, step: 60, groups: [{ id: version / 60, members: ["A", "B"] }] });
  }
  sizes.fill([{ version: 86_280, groups: [{ id: 1440, size: 7 }] }]);
  assert.equal(sizes.versions.size, SIZE_STEPS);
  assert.deepEqual(sizes.of(1440).slice(-4), [0, 7, 0, 2]);
});

test("search ranks the exact symbol, then prefixes with members first, then names", () => {
  const names = { CAT: "Caterpillar", CATY: "Cathay", BOB: "Bobcat", DE: "Deere" };
  const directory = new Directory(
    Object.entries(names).map(([symbol, name]) => ({ symbol, name, sector: "Industrials" })),
  );
  const found = directory.search(" cat", [{ id: 4, members: ["CATZ", "BOB"] }], 8);
  assert.deepEqual(
    found.map(({ symbol, group }) => `${symbol} ${group?.id ?? "-"}`),
    ["CAT -", "CATZ 4", "CATY -", "BOB 4"],
  );
  assert.deepEqual([...directory.sectors(["CAT", "DE", "__proto__"])], [["Industrials", 2]]);
});

test("turnover names who joined and who left", () => {
  assert.deepEqual(turnover([..."abc"], [..."bcd"]), { joined: ["d"], left: ["a"] });
});

const calm = { version: 6000, step: 60, late: false, searchers: 8, missing_lines: [], groups: [] };
const labels = (scene) => [stateOf(scene), ...noticesOf(scene).map(({ label }) => label)].join();

test("every fault has its notice, and stale hides the rest", () => {
  const result = { ...calm, late: true, age_ms: 2500, searchers: 0, missing_lines: ["b"] };
  const scene = { result: { ...result, warming_up: true }, skipped: { from: 5820, to: 5940 } };
  assert.equal(labels({}), "connecting");
  assert.equal(labels({ result: calm }), "live");
  assert.equal(labels({ result: calm, unsearched: true }), "live,No searchers");
  assert.equal(labels(scene), "late,Late,Missing feed,No searchers,Warming up,Skipped");
  assert.match(noticesOf(scene).at(-1).text, /^3 versions/);
  assert.equal(labels({ ...scene, stale: { reason: "no quorum" } }), "stale,Stale");
  assert.equal(labels({ result, history: true }), "history,History,Missing feed,No searchers");
});

test("history says when it is not the time that was asked for", () => {
  const text = (asked) => noticesOf({ history: true, result: calm, asked })[0].text;
  assert.doesNotMatch(text(6059), /no result/);
  assert.match(text(6060), /no result/);
  assert.match(text(10), /no result/);
});

test("a place survives the address bar, and nonsense in it is ignored", () => {
  const place = { view: "b", at: 1644611400, group: 17 };
  assert.deepEqual(parsePlace(formatPlace(place), ["a", "b"]), place);
  assert.equal(formatPlace(parsePlace("?view=z&at=1644611400000&group=-1", ["a"])), "?view=a");
});

test("axes are round and include 0, even for flat data", () => {
  assert.deepEqual(ticks(-30, 260), [-50, 0, 50, 100, 150, 200, 250, 300]);
  assert.deepEqual(ticks(0.1, 0.5), [0, 0.2, 0.4, 0.6]);
  assert.deepEqual(ticks(0, 0), [0, 0.2]);
  assert.equal(
    line(
      meanPath([
        [0, 4],
        [0, 0],
      ]),
      0,
      4,
    ),
    "M0.0,1000L1000.0,500",
  );
});

test("figures are short, and zero has no sign", () => {
  assert.deepEqual([59, 60, 3600, 3900].map(duration), ["59 s", "1 min", "1 h", "1 h 05"]);
  assert.deepEqual(
    [signed(-0.04), signed(-1.26), signed(2_200_000, money)],
    ["0.0", "−1.3", "+2.20M"],
  );
  assert.equal(new Date(inputTime(1644611400)).getTime(), 1644611400_000);
});
