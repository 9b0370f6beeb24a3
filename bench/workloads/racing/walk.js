// Random walks that make much garbage, so that V8's helper threads have work: SEED.
let state = Number(process.argv[2]), total = 0;
const random = () => (state = (Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32;
for (let walk = 0; walk < 120000; walk++) {
  const track = [];
  for (let step = 0, x = 0; step < 2000; step++) track.push({ x: (x += random() - 0.5), step });
  for (const point of track) total += point.x * point.x;
}
console.log(process.argv[2], total);
