import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";

import { EventLog, MAX_EVENTS } from "../public/data/event-log.js";
import { Paced } from "../public/data/paced.js";
import { Past } from "../public/data/past.js";

test("requests during a run make one further run", async () => {
  let runs = 0;
  const paced = new Paced(async () => void ++runs, 1);
  for (let asked = 0; asked < 5; ++asked) paced.now();
  await settle();
  assert.equal(runs, 2);
});

/** A publisher with an event at every multiple of `period`. */
function eventsEvery(period) {
  return {
    async events(_, from, to) {
      const versions = Array.from({ length: to - from + 1 }, (_, index) => from + index);
      assert.ok(versions.length <= 3600);
      return versions.filter((version) => version % period === 0).map((version) => ({ version }));
    },
  };
}

test("the event log has no gaps or repeats as it reaches back and jumps", async () => {
  const log = new EventLog(eventsEvery(1800), "a", 1, () => {});
  const versions = () => log.events.map(({ version }) => version);
  log.follow(90_000);
  log.showEarlier();
  await settle();
  assert.deepEqual(versions(), [90_000, 88_200, 86_400, 84_600]);
  log.follow(2000);
  await settle();
  assert.deepEqual(versions(), [1800, 0]);
});

test("the event log is bounded", async () => {
  const log = new EventLog(eventsEvery(1), "a", 1, () => {});
  log.follow(90_000);
  await settle();
  assert.deepEqual([log.events.length, log.from], [MAX_EVENTS, 90_001 - MAX_EVENTS]);
});

test("history jumps a night, stops at either end, and obeys the last request", async () => {
  const logged = [100, 101, 900];
  const api = {
    sizes: async () => [],
    async result(_, asked, side) {
      const version =
        side === "later" ? logged.find((v) => v >= asked) : logged.findLast((v) => v <= asked);
      return version ? { version, step: 1, groups: [] } : null;
    },
  };
  const past = new Past(api, "a", undefined, () => {});
  for (const [asked, side, found] of [
    [102, "later", 900],
    [899, "earlier", 101],
    [5, "earlier", 100],
    [901, "later", 900],
  ]) {
    past.seek(100, "later");
    past.seek(asked, side);
    await settle();
    assert.deepEqual([past.version, past.scene.result.version], [found, found]);
  }
});
