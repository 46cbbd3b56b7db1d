import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import {
  advisedPublisher,
  nextPublisher,
  placesOf,
  secondPublisher,
  zonesOf,
} from "../public/data/rotation.js";

test("a list view's second link starts at the first of its publishers that the page is not of", () => {
  const publishers = Array.from({ length: 10 }, (_, i) => `https://node${i}:7400`);
  const second = (own, view) => {
    const place = secondPublisher({ publisher: publishers[own], publishers }, view);
    return publishers.filter((_, i) => i !== own)[place - 1];
  };
  assert.equal(second(0, "oil@ann"), publishers[9]);
  assert.equal(second(9, "oil"), publishers[8]);
  assert.equal(second(0, null), publishers[1]);
});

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
