// What browsers have, and Debian 12's Node 18 lacks.

for (const [copying, inPlace] of Object.entries({
  toReversed: "reverse",
  toSorted: "sort",
  toSpliced: "splice",
})) {
  Array.prototype[copying] ??= function (...given) {
    const copy = [...this];
    copy[inPlace](...given);
    return copy;
  };
}
