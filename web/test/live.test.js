// One view's live state, over a made-up socket and clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";

import { Inquiries } from "../public/data/inquiries.js";
import { Navigation } from "../public/data/navigation.js";
import { noticesOf } from "../public/model/status.js";

const VIEWS = [{ name: "a" }, { name: "b", emerging: true }];
const CLUSTER = { id: "c", publisher: "p", publishers: ["p"], ticket: null, step: 1, views: VIEWS };
const QUIET = { missing_lines: [], silent_lines: [], late_quotes: {}, groups: [], age_ms: 5 };
const never = () => new Promise(() => {});

function openPage(context, api = {}) {
  const page = { now: 0, socket: undefined };
  context.mock.timers.enable();
  context.mock.method(performance, "now", () => page.now);
  Object.assign(globalThis, {
    location: new URL("http://desk.test/prefix/"),
    history: { pushState() {}, replaceState() {} },
    document: {},
    onpopstate: null,
    WebSocket: function (url) {
      return (page.socket = { url, close() {}, send() {} });
    },
  });
  page.navigation = new Navigation({ range: never, sizes: never, ...api }, CLUSTER, () => {});
  page.send = (message) => page.socket.onmessage({ data: JSON.stringify(message) });
  page.result = (version, fields, afterMs = 1000) => {
    page.now += afterMs;
    page.send({ type: "result", version, step: 1, searchers: 1, ...QUIET, ...fields });
    return noticesOf(page.navigation.scene).map(({ label }) => label);
  };
  return page;
}

test("a recovery blames neither graphs nor searchers, but their lasting absence is told", (context) => {
  const { result, socket, send } = openPage(context);
  socket.onopen();
  send({ type: "heartbeat", time_ms: 1 });
  const blamed = (...input) => result(...input).filter((label) => label !== "Late");
  assert.deepEqual(blamed(1), []);
  assert.deepEqual(blamed(2, { searchers: 0, unaided: true }), []);
  for (let at = 3; at < 9; ++at) assert.deepEqual(blamed(at, { searchers: 0 }, 10), []);
  assert.deepEqual([blamed(9, { searchers: 0 }), blamed(10)], [[], []]);
  const lasting = (from, fields) => [0, 1, 2, 3].map((at) => blamed(from + at, fields)).flat();
  assert.deepEqual(lasting(11, { searchers: 0 }), ["No searchers"]);
  assert.deepEqual(lasting(15, { searchers: 0, unaided: true }), ["Graph missing"]);
});

test("a switch of view during an outage still announces what was skipped", (context) => {
  const page = openPage(context);
  page.result(100);
  page.navigation.go({ view: "b" });
  assert.equal(page.socket.url.searchParams.get("after"), null);
  page.result(101);
  page.now += 2500;
  page.send({ type: "stale", reason: "no new version" });
  for (const view of ["a", "b"]) page.navigation.go({ view });
  assert.equal(page.socket.url.pathname, "/prefix/v1/stream");
  assert.equal(page.socket.url.searchParams.get("after"), "100");
  assert.ok(page.result(120).includes("Skipped"));
});

test("after a restore the newest version is read from the log again", async (context) => {
  const stored = { version: 100, step: 1, ...QUIET, groups: [{ id: 2, members: ["new"] }] };
  const page = openPage(context, {
    range: async () => ({ first: 1, last: 100 }),
    result: async () => ({ result: stored }),
    sizes: async () => [],
  });
  const shown = () => page.navigation.scene.result?.groups[0].members;
  page.result(100, { age_ms: 1e9, groups: [{ id: 1, members: ["lost"] }] });
  page.now += 2500;
  page.send({ type: "stale", reason: "no new version" });
  await settle();
  assert.deepEqual(shown(), ["lost"]);
  page.send({ type: "rewound" });
  await settle();
  assert.deepEqual(shown(), ["new"]);
});

test("nothing more is asked for a view or a cluster that has been left", async (context) => {
  let asked = 0;
  const events = async () => Promise.reject(new Error(`refusal ${++asked}`));
  const { navigation } = openPage(context, { events });
  navigation.events.follow(100, { first: 0 });
  navigation.go({ view: "b" });
  navigation.events.follow(100, { first: 0 });
  navigation.close();
  await settle();
  context.mock.timers.tick(60_000);
  await settle();
  assert.equal(asked, 2);
});

test("pieces of a crowd get one button once they have merged", async (context) => {
  openPage(context);
  const pieces = ["abcdefghij", "klmnopqrst"].map((text, id) => ({ id, members: [...text] }));
  const merged = [{ id: 7, members: pieces.flatMap(({ members }) => members) }];
  const events = pieces.map(({ id, members }) => {
    return { kind: "formed", id, version: 90, listed_at: 90, size: 10, sample: [members[0]] };
  });
  const buttonsAt = async (version) => {
    const api = {
      followers: never,
      events: async () => ({ events }),
      result: async (_, at) => ({ result: { groups: at < 95 ? pieces : merged } }),
    };
    const inquiries = new Inquiries(api, CLUSTER, () => {});
    const scene = { result: { view: "a", version, step: 1, ...QUIET } };
    inquiries.follow(scene, scene);
    await settle();
    return inquiries.crowds.length;
  };
  assert.deepEqual([await buttonsAt(91), await buttonsAt(99)], [2, 1]);
});

test("a list view is known by its id, keeps its button, and misses no searchers", (context) => {
  const page = openPage(context);
  const list = { name: "oil@user:ann", id: "oil@user:ann", definition: 7 };
  const settings = (...lists) => page.send({ type: "settings", views: [...VIEWS, ...lists] });
  context.after(() => (CLUSTER.views = VIEWS));
  page.navigation.go({ view: list.id });
  page.socket.onopen();
  page.send({ type: "heartbeat", time_ms: 1 });
  settings(list);
  const fields = { view: "oil", definition: 7, searchers: 0 };
  const labels = [1, 2, 3, 4, 5].flatMap((version) => page.result(version, fields));
  assert.deepEqual(
    labels.filter((label) => label !== "Late"),
    [],
  );
  assert.equal(page.navigation.scene.result.view, list.id);
  settings({ ...list, definition: 8 });
  const unknown = { ...fields, unknown_symbols: ["NONE"], unknown_count: 1 };
  assert.deepEqual(page.result(6, unknown).slice(-2), ["Unknown symbols", "Settings"]);
  page.navigation.go({ view: "a" });
  settings();
  assert.deepEqual(
    CLUSTER.views.map(({ name }) => name),
    ["a", "b", list.id],
  );
});
