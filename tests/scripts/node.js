#!/usr/bin/node
// Node.js: worker threads, the thread pool, timers, a local server, a child process and WebAssembly.
const { execFileSync } = require("child_process");
const { createHash, pbkdf2 } = require("crypto");
const { once } = require("events");
const http = require("http");
const { promisify } = require("util");
const { Worker, isMainThread, parentPort, workerData } = require("worker_threads");
const zlib = require("zlib");

function longestCollatz(from, to) {
  let longest = 0;
  for (let start = from; start < to; start++) {
    let steps = 0;
    for (let n = start; n > 1; steps++) n = n % 2 ? 3 * n + 1 : n / 2;
    longest = Math.max(longest, steps);
  }
  return longest;
}

async function main() {
  const workers = [0, 1, 2, 3].map((part) => once(new Worker(__filename, { workerData: part }), "message"));
  console.log((await Promise.all(workers)).flat());
  console.log((await promisify(pbkdf2)("word", "salt", 500000, 16, "sha256")).toString("hex"));

  const body = await promisify(zlib.gzip)(Array.from({ length: 200000 }, (_, n) => n * n).join());
  const server = http.createServer((_, response) => setTimeout(() => response.end(body), 50));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const [response] = await once(http.get(`http://127.0.0.1:${server.address().port}`), "response");
  const hash = createHash("sha256");
  for await (const piece of response.pipe(zlib.createGunzip())) hash.update(piece);
  server.close();
  console.log(execFileSync("rev", { input: hash.digest("hex") }).toString());

  // A module whose one function adds two numbers.
  const adder = Buffer.from("0061736d0100000001070160027f7f017f030201000707010361646400000a09010700200020016a0b", "hex");
  console.log((await WebAssembly.instantiate(adder)).instance.exports.add(40, 2));
}

if (isMainThread) main();
else parentPort.postMessage(longestCollatz(1 + workerData * 800000, (workerData + 1) * 800000));
