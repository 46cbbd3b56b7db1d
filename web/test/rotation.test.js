import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { advisedPublisher, nextPublisher, placesOf, zonesOf } from "../public/data/rotation.js";

test("the second link starts in another zone than the page's own publisher", () => {
  const publishers = ["p", "q", "r", "s"];
  const zones = zonesOf({ publisher: "q", publishers, zones: ["a", "a", "b", "b"] });
  assert.deepEqual(zones, ["a", "a", "b", "b"]);
  assert.equal(nextPublisher(zones, 0, [0], 0), 2);
  assert.equal(nextPublisher(zonesOf({ publisher: "q", publishers }), 0, [0], 0), 1);
});

test("a link joins the other's zone only once all publishers elsewhere have failed it", () => {
  const zones = ["a", "a", "b", "b"];
  assert.equal(nextPublisher(zones, 3, [0], 1), 2);
  assert.equal(nextPublisher(zones, 3, [0], 2), 1);
});

const CASES = new URL("../../tests/traces/moves/cases.json", import.meta.url);
for (const { name, zones, own, taken, advised, goes_to } of JSON.parse(readFileSync(CASES))) {
  test(`advice: ${name}`, () =>
    assert.equal(advisedPublisher(zones, own, taken, advised), goes_to));
}

test("advice names publishers by host and port, and those that the page lacks are left out", () => {
  const publishers = ["https://p", "https://[::1]:7400", "https://r:7400"];
  const addresses = ["r:7400", "other:7400", "p:443", "[::1]:7400"];
  assert.deepEqual(placesOf({ publisher: publishers[1], publishers }, addresses), [2, 1, 0]);
});
