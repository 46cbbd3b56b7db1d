import assert from "node:assert/strict";
import { test } from "node:test";

import { nextPublisher, zonesOf } from "../public/data/rotation.js";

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
