import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle, setTimeout as sleep } from "node:timers/promises";

import { EventLog, MAX_EVENTS } from "../public/data/event-log.js";
import { Inquiry } from "../public/data/inquiry.js";
import { Paced } from "../public/data/paced.js";
import { LINGER_MS, Past } from "../public/data/past.js";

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
      const due = versions.filter((version) => version % period === 0);
      return { events: due.map((version) => ({ version, listed_at: version - 15 })), gaps: [] };
    },
  };
}

const ALL = { first: 0 };

test("the event log has no gaps or repeats as it reaches back and jumps", async () => {
  const log = new EventLog(eventsEvery(1800), "a", 1, () => {});
  const versions = () => log.events.map(({ version }) => version);
  log.follow(90_000, ALL);
  log.showEarlier();
  await settle();
  assert.deepEqual(versions(), [90_000, 88_200, 86_400, 84_600]);
  log.follow(2000, ALL);
  await settle();
  assert.deepEqual(versions(), [1800, 0]);
});

test("the event log takes the stream's events only where they leave no gap", async () => {
  const log = new EventLog(eventsEvery(1000), "a", 1, () => {});
  log.follow(1000, ALL);
  await settle();
  log.follow(1001, ALL, [{ version: 1001 }]);
  log.follow(1001, ALL, [{ version: 1001 }]);
  log.follow(1003, ALL, [{ version: 1003 }]);
  assert.deepEqual([log.to, log.events.map(({ version }) => version)], [1001, [1001, 1000, 0]]);
});

test("an answer is never kept for another subject, a past version, or for long", async () => {
  const ask = async ({ version }, subject) => `${subject} at ${version}`;
  const inquiry = new Inquiry(ask, 1, () => {});
  const follow = (version, history, subject) => {
    inquiry.follow({ view: "a", step: 1, version }, history, subject);
    return inquiry.outcome?.answer;
  };
  const settled = async (...question) => {
    assert.equal(follow(...question), undefined);
    await settle();
    return inquiry.outcome.answer;
  };
  assert.equal(await settled(1, true, "A"), "A at 1");
  assert.equal(await settled(2, true, "A"), "A at 2");
  assert.equal(await settled(2, false, "A"), "A at 2");
  assert.equal(await settled(2, false, "B"), "B at 2");
  inquiry.close();
  assert.deepEqual([follow(12, false, "B"), follow(13, false, "B")], ["B at 2", undefined]);
});

test("the event log is bounded", async () => {
  const log = new EventLog(eventsEvery(1), "a", 1, () => {});
  log.follow(90_000, ALL);
  await settle();
  assert.deepEqual([log.events.length, log.from], [MAX_EVENTS, 90_001 - MAX_EVENTS]);
});

test("the event log ends at the first result, and forgets what retention deletes", async () => {
  const log = new EventLog(eventsEvery(100), "a", 1, () => {});
  log.follow(1300, { first: 1000 });
  await settle();
  assert.deepEqual([log.from, log.hasEarlier, log.events.length], [1000, false, 4]);
  log.follow(1300, { first: 1050, first_detail: 1090, deleted_before: true });
  assert.deepEqual(
    log.events.map(({ version }) => version),
    [1300, 1200],
  );
  assert.deepEqual(log.gaps, [{ from: 1000, to: 1100, cause: "deleted" }]);
});

test("a break-up whose old listing is deleted takes no other event with it", async () => {
  const log = new EventLog(eventsEvery(100), "a", 1, () => {});
  log.follow(1300, { first: 1000 });
  await settle();
  log.events[0].listed_at = 1000;
  log.follow(1300, { first: 1050, first_detail: 1090, deleted_before: true });
  assert.deepEqual(
    log.events.map(({ version }) => version),
    [1200],
  );
});

const LOGGED = [100, 101, 900];
const archive = {
  sizes: async () => [],
  async result(_, asked, side) {
    const earlier = LOGGED.findLast((v) => (side ? v <= asked : v === asked));
    const version = side === "later" ? LOGGED.find((v) => v >= asked) : earlier;
    return version ? { result: { version, step: 1, groups: [] } } : { cause: "no quotes" };
  },
};

test("history jumps a night, stops at either end, and obeys the last request", async () => {
  const past = new Past(archive, "a", () => {});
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
  past.seek(102, undefined);
  await settle();
  assert.equal(past.scene.result, undefined);
  assert.deepEqual(past.scene.missing, { version: 102, cause: "no quotes" });
});

test("the last version does not stay on show while the next is slow to come", async () => {
  const past = new Past({ result: () => new Promise(() => {}) }, "a", () => {});
  past.seek(100, "earlier", { result: { version: 101 } });
  await sleep(LINGER_MS + 1);
  assert.deepEqual([past.scene.result, past.scene.pending], [undefined, 100]);
});
