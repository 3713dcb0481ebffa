// HTTP, timers, the thread pool, workers and child processes.
const http = require('http');
const fs = require('fs/promises');
const zlib = require('zlib');
const crypto = require('crypto');
const {promisify} = require('util');
const {execFile} = require('child_process');
const {Worker} = require('worker_threads');
const {once} = require('events');

async function main() {
  const server = http.createServer((request, response) => setTimeout(() => response.end(request.url), 1000));
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const start = Date.now();
  const reply = await fetch(`http://127.0.0.1:${server.address().port}/hello`);
  console.log('http', await reply.text(), Math.round((Date.now() - start) / 1000));
  server.closeAllConnections();
  server.close();

  await fs.writeFile('data.gz', await promisify(zlib.gzip)('round trip'));
  console.log(zlib.gunzipSync(await fs.readFile('data.gz')).toString());
  console.log((await promisify(execFile)('echo', ['child'])).stdout.trim());
  const worker = new Worker('require("worker_threads").parentPort.postMessage(6 * 7)', {eval: true});
  console.log('worker', ...await once(worker, 'message'));

  let kept = [];
  for (let n = 0; n < 2e6; ++n) kept[n % 1e5] = {n, text: 'x' + n};
  console.log('heap', kept.reduce((sum, item) => sum + item.n, 0));
  console.log('chance', Math.random(), crypto.randomUUID(), process.hrtime.bigint());
}
main();
