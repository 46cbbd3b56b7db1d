// The lean cases that every subscriber must read alike; tests/traces/README.md has their format.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { expand, expandFollowers } from "../public/data/lean.js";

const cases = JSON.parse(
  readFileSync(new URL("../../tests/traces/lean/cases.json", import.meta.url)),
);
assert.ok(cases.length > 0);

for (const { name, sent, whole } of cases) {
  test(name, () => {
    let previous;
    const read = (message) =>
      message.type === "result" ? (previous = expand(message, previous)) : message;
    assert.deepEqual(sent.map(read), whole);
  });
}

test("followers may be edits of an earlier answer", () => {
  const bases = [{ id: 1, with: ["A", "B"], against: ["C"] }];
  const lean = [
    { id: 2, with: ["A"], against: [] },
    { id: 1, with_edits: [-1, 1, "D"], against_edits: [1] },
  ];
  assert.deepEqual(expandFollowers(lean, bases), [
    lean[0],
    { id: 1, with: ["B", "D"], against: ["C"] },
  ]);
  assert.throws(() => expandFollowers(lean, []), /do not fit/);
});
