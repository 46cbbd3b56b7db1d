// The traces that every subscriber must follow alike; tests/traces/README.md has their format.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";

import { Merger } from "../public/data/merger.js";

const FOLDER = new URL("../../tests/traces/", import.meta.url);

const ACTIONS = {
  dial: (merger, { link, at }) => merger.dialing(link, at),
  close: (merger, { link }) => merger.closed(link),
  probe: (merger, { link, at }) => assert.ok(merger.takeProbe(link, at)),
  receive: (merger, { link, message, at }) => merger.receive(link, message, at),
  advise: (merger, { link, at, leaves }) => assert.equal(merger.mayLeave(link, at), leaves),
  weigh: (merger, { link, at, leaves }) => assert.equal(merger.shouldMove(link, at), leaves),
  review: (merger, { link, leaves }) => assert.equal(merger.missesGraphs(link), leaves),
  check: (merger, { at }) => merger.check(at),
};

const traces = readdirSync(FOLDER)
  .filter((name) => name.endsWith(".json"))
  .map((name) => JSON.parse(readFileSync(new URL(name, FOLDER))))
  .filter(({ view }) => view !== "");
assert.ok(traces.length > 0);

for (const { about, step, after = 0, steps } of traces) {
  test(about, () => {
    const merger = new Merger(step, 0);
    merger.covered = after - (after % step);
    for (const action of steps) {
      const shown = ACTIONS[action.do](merger, action) ?? [];
      const wanted = (action.show ?? []).map((fields, index) => ({ ...shown[index], ...fields }));
      assert.deepEqual(shown, wanted, `at ${action.at} ms`);
      if ("graphs_after" in action) assert.equal(merger.graphsCovered, action.graphs_after);
    }
  });
}
