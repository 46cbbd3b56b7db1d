import assert from "node:assert/strict";
import { test } from "node:test";

import { Alerts, REARM_RESULTS, byGravity } from "../public/model/alerts.js";
import { circlesOf, stakeIn } from "../public/model/circles.js";
import { heirOf, ofEachCrowd } from "../public/model/crowds.js";
import {
  duration,
  inputTime,
  money,
  parseInputTime,
  setZone,
  signed,
} from "../public/model/format.js";
import { eventRemarks } from "../public/model/gaps.js";
import { Directory, turnover, whereIs } from "../public/model/members.js";
import { formatPlace, parsePlace } from "../public/model/place.js";
import { area, line, ticks } from "../public/model/plot.js";
import { seriate, steadySeriation } from "../public/model/seriation.js";
import { SIZE_STEPS, Sizes } from "../public/model/sizes.js";
import { isOffLive, noticesOf, stateOf } from "../public/model/status.js";
import { keepPlaces, steadyOrder, underPointer } from "../public/model/steady.js";
import { booksOf } from "../public/positions/book.js";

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

test("a version with no result has no size, and is drawn apart", () => {
  const sizes = new Sizes();
  for (const version of [1, 3]) sizes.advance({ version, step: 1, groups: [] });
  assert.deepEqual(sizes.of(1).slice(-3), [0, null, 0]);
  assert.equal(area([0, 1, 1, 0]), "M0,1000V1000H250.0V0H750.0V1000H1000.0V1000Z");
});

test("events of one crowd are told by all their members, and not by samples or strays", () => {
  const rise = (id, members) => ({ view: "a", id, members: [...members], sample: [members[0]] });
  const rises = [rise(3, "abcdefghijklmnopqrst"), rise(2, "klmnopqrst"), rise(1, "aBCDEFGHIJ")];
  assert.deepEqual(ofEachCrowd(rises), [rises[0], rises[2]]);
});

test("a view that raises no break-ups does not claim that there were none", () => {
  const log = { from: 1, to: 9, gaps: [], events: [] };
  assert.deepEqual(eventRemarks(log, 1, { break_ups: false }), [
    "No group has formed or grown.",
    "This view reports no break-ups: its window has too few returns to tell one from chance.",
  ]);
});

test("search ranks the exact symbol, then prefixes with members first, then names", () => {
  const names = { CAT: "Caterpillar", CATY: "Cathay", BOB: "Bobcat", DE: "Deere" };
  const directory = new Directory(
    Object.entries(names).map(([symbol, name]) => ({ symbol, name, sector: "Industrials" })),
  );
  const found = directory.search(" cat", [{ id: 4, members: ["CATZ", "BOB"] }], ["CATX"], 8);
  assert.deepEqual(
    found.map(({ symbol, group }) => `${symbol} ${group?.id ?? "-"}`),
    ["CAT -", "CATZ 4", "CATX -", "CATY -", "BOB 4"],
  );
  assert.deepEqual([...directory.sectors(["CAT", "DE", "__proto__"])], [["Industrials", 2]]);
});

test("turnover names who joined and who left", () => {
  assert.deepEqual(turnover([..."abc"], [..."bcd"]), { joined: ["d"], left: ["a"] });
});

const timely = { missing_lines: [], silent_lines: [], late_quotes: {} };
const calm = { version: 6000, step: 60, late: false, searchers: 8, groups: [], ...timely };
const labels = (scene) => [stateOf(scene), ...noticesOf(scene).map(({ label }) => label)].join();

test("every fault has its notice, and stale hides the rest", () => {
  const result = { ...calm, late: true, age_ms: 2500, searchers: 0, missing_lines: ["b"] };
  const scene = { result: { ...result, warming_up: true }, skips: [{ from: 5820, to: 5940 }] };
  assert.equal(labels({}), "connecting");
  assert.equal(labels({ result: calm }), "live");
  assert.equal(labels({ result: calm, unsearched: true }), "live,No searchers");
  assert.equal(
    labels({ ...scene, unsearched: true }),
    "late,Late,Missing feed,No searchers,Warming up,Skipped",
  );
  assert.match(noticesOf(scene).at(-1).text, /^3 versions/);
  assert.equal(labels({ ...scene, stale: { reason: "no quorum" } }), "stale,Stale");
  const rough = { ...calm, late_quotes: { a: 1200 }, silent_lines: ["b"] };
  assert.equal(labels({ result: rough }), "live,Late quotes,Silent feed");
  assert.match(noticesOf({ result: rough })[0].text, /1,200 on a/);
  assert.equal(labels({ result, history: true }), "history,History,Missing feed,No searchers");
});

test("history says why the version that was asked for is not on show", () => {
  const missing = { version: 6060, cause: "deleted" };
  const text = (scene) => noticesOf({ history: true, ...scene })[0].text;
  assert.doesNotMatch(text({ result: calm }), /no result/);
  assert.match(text({ result: calm, missing }), /no result for .*deleted by retention/);
  assert.match(text({ missing }), /deleted by retention/);
  assert.equal(stateOf({ history: true, missing }), "no result");
});

test("a delayed feed is live, and history being fed is not", () => {
  const aged = (age_ms) => ({ ...calm, late: true, age_ms });
  assert.ok(!isOffLive({}));
  assert.ok(!isOffLive({ result: aged(59_000), joined: true }));
  assert.ok(!isOffLive({ result: aged(900_000) }));
  assert.ok(!isOffLive({ result: calm, stale: {} }));
  assert.ok(isOffLive({ stale: {} }));
  assert.ok(!isOffLive({ result: aged(900_000), joined: true }));
  assert.ok(isOffLive({ result: aged(900_000), joined: true, stale: {} }));
  assert.ok(isOffLive({ result: aged(86_400_000) }));
});

test("nothing is said of a symbol that is not known", () => {
  const result = { groups: [{ id: 4, members: ["Xom"] }] };
  const carried = new Map([["KO", "KO"]]);
  const where = (...given) => whereIs(...given).text;
  assert.equal(where("XOM", { result }, null), "in #4");
  assert.equal(where("XOM", { result, stale: {} }, null), "was in #4");
  assert.equal(where("KO", { result }, carried), "in no group");
  assert.equal(where("PG", { result }, carried), "not seen in the feed");
  assert.equal(where("KO", {}, carried), "no result to look in");
  assert.equal(where("XOM", { result, pending: 60 }, carried), "no result to look in");
});

test("an empty list of events speaks only for the versions outside its gaps", () => {
  const remarks = (...gaps) => eventRemarks({ from: 60, to: 600, events: [], gaps }, 60).join(" ");
  const gap = (from, to, cause) => ({ from, to, cause });
  assert.equal(remarks(gap(60, 120, "no quotes")), "No group has formed, grown or broken up.");
  assert.match(remarks(gap(60, 120, "deleted")), /deleted by retention\. No .* other versions/);
  assert.match(remarks(gap(60, 120, "never computed"), gap(240, 240, "never computed")), /3 vers/);
  for (const cause of ["never computed", "no quotes"]) {
    assert.doesNotMatch(remarks(gap(60, 600, cause)), /No group/);
  }
});

const bookOf = (values) =>
  booksOf(
    Object.entries(values).map(([symbol, value]) => ({ symbol, value, book: "", currency: "" })),
  );

test("an alert comes when its cause begins, and not again while that flickers", () => {
  const books = bookOf({ A: 60, B: -10, C: 30 });
  const alerts = new Alerts();
  let version = 0;
  const next = (...members) =>
    alerts
      .next({ version: ++version }, circlesOf([{ id: 7, members }]), {
        books,
        share: 0.65,
        watched: ["a", "B"],
      })
      .map(({ text }) => text);
  assert.deepEqual(next("A"), []);
  assert.deepEqual(next("A", "B"), ["B joined #7", "#7 holds 70% of the book"]);
  assert.deepEqual([next("A", "B"), next("A"), next("A", "B")], [[], [], []]);
  for (let result = 0; result < REARM_RESULTS; ++result) next("C");
  assert.deepEqual(next("A", "C"), ["a joined #7", "#7 holds 90% of the book"]);
});

test("followers alert once, and the members alone alert again", () => {
  const interests = { books: bookOf({ A: 40, B: -30, C: 30 }), share: 0.5, watched: [] };
  const alerts = new Alerts();
  const next = (members, against) =>
    alerts
      .next({}, circlesOf([{ id: 7, members }], [{ id: 7, with: [], against }]), interests)
      .map(({ text }) => text);
  assert.deepEqual(next(["A"], []), []);
  assert.deepEqual(next(["A"], ["B"]), ["#7 holds 40% of the book, or 70% with its followers"]);
  assert.deepEqual(next(["A"], ["B"]), []);
  assert.deepEqual(next(["A", "C"], []), ["#7 holds 70% of the book"]);
});

test("an alert that could not wait for the followers is completed once, at the same version", () => {
  const interests = { books: bookOf({ A: 60, B: -30, C: 10 }), share: 0.5, watched: [] };
  const alerts = new Alerts();
  const next = (followers) =>
    alerts.next(
      { view: "a", version: 1 },
      circlesOf([{ id: 7, members: ["A"] }], followers),
      interests,
    );
  const [first] = next(undefined);
  assert.deepEqual([first.lacksFollowers, next(undefined)], [true, []]);
  const followers = [{ id: 7, with: ["B"], against: [] }];
  const [{ key, text, completes, lacksFollowers }] = next(followers);
  assert.deepEqual([key, completes, lacksFollowers], [first.key, true, false]);
  assert.deepEqual(
    [text, next(followers)],
    ["#7 holds 60% of the book, or 90% with its followers", []],
  );
});

test("the largest breach comes first, however old", () => {
  const alerts = [
    { version: 3 },
    { version: 2, share: 0.3 },
    { version: 4 },
    { version: 1, share: 0.9 },
  ];
  assert.deepEqual(
    alerts.sort(byGravity).map(({ version }) => version),
    [1, 2, 4, 3],
  );
});

test("the row under the pointer stays, whoever leaves", () => {
  const order = (current, pointed) => underPointer([..."abcd"], [...current], pointed).join("");
  assert.deepEqual(
    [order("dcba", "c"), order("xdcb", "c"), order("xyda", "c")],
    ["abcd", "xbcd", "axcdy"],
  );
  assert.deepEqual([order("d", "c"), order("dxa", undefined)], ["abcd", "axd"]);
});

test("a follower that has since joined a group is counted once", () => {
  const groups = [
    { id: 1, members: ["A"] },
    { id: 3, members: ["B"] },
  ];
  const older = [
    { id: 1, with: ["B", "C"], against: ["D"] },
    { id: 2, with: ["E"], against: [] },
  ];
  const circles = circlesOf(groups, older);
  assert.deepEqual(
    circles.map(({ isKnown }) => isKnown),
    [true, false],
  );
  const { gross, bet } = stakeIn(bookOf({ A: 1, B: 10, C: 100, D: -1000, E: 10_000 })[0], circles);
  assert.deepEqual([gross, bet], [1111, 1111]);
});

test("a crowd goes where most of its members go, and not after strays", () => {
  const heir = (...groups) =>
    heirOf(
      [..."abcdefghijkl"],
      groups.map((members, id) => ({ id, members: [...members] })),
    )?.id;
  assert.deepEqual([heir("stuvwxyz", "xabcde"), heir("defghxyz", "abc")], [1, 0]);
  assert.deepEqual([heir("abxyz"), heir()], [undefined, undefined]);
});

test("a place survives the address bar, and nonsense in it is named", () => {
  const cluster = { id: "c1", views: [{ name: "a" }] };
  const place = { view: "b", at: 1644611400, group: 17 };
  assert.deepEqual(parsePlace(formatPlace({ ...place, cluster: "c1" }), cluster), place);
  assert.deepEqual(parsePlace("", cluster), { view: "a" });
  for (const query of ["at=1644611400000", "at=15:30", "at=", "group=-1", "cluster=c2"]) {
    assert.match(parsePlace(query, cluster).problem, /^This link/, query);
  }
});

test("axes are round and include 0, even for flat data", () => {
  assert.deepEqual(ticks(-30, 260), [-50, 0, 50, 100, 150, 200, 250, 300]);
  assert.deepEqual(ticks(0.1, 0.5), [0, 0.2, 0.4, 0.6]);
  assert.deepEqual(ticks(0, 0), [0, 0.2]);
  assert.equal(line([0, 2], 0, 4), "M0.0,1000L1000.0,500");
});

test("figures are short, and zero has no sign", () => {
  assert.deepEqual([59, 60, 3600, 3900].map(duration), ["59 s", "1 min", "1 h", "1 h 05"]);
  assert.deepEqual(
    [signed(-0.04), signed(-1.26), signed(2_200_000, money)],
    ["0.0", "−1.3", "+2.20M"],
  );
});

test("a time is typed in the chosen zone, also on the day that its clocks change", () => {
  setZone("America/New_York");
  for (const [text, version] of [
    ["2022-02-11T15:30:00", 1644611400],
    ["2022-03-13T03:30:00", 1647156600],
  ]) {
    assert.deepEqual([inputTime(version), parseInputTime(text)], [text, version]);
  }
  assert.ok(Number.isNaN(parseInputTime("")));
  setZone("");
});
