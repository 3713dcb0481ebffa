// Waits on shared memory that a worker sets 20 ms after it has started. Prints how late it saw that.
const { Worker, isMainThread, workerData } = require("worker_threads");

if (isMainThread) {
  const shared = new BigInt64Array(new SharedArrayBuffer(16));
  const flag = new Int32Array(shared.buffer);
  new Worker(__filename, { workerData: shared }).on("online", () => {
    let rounds = 0;
    while (Atomics.load(flag, 0) === 0) ++rounds;
    console.log(`${process.hrtime.bigint() - shared[1]} ${rounds}`);
  });
} else {
  setTimeout(() => {
    workerData[1] = process.hrtime.bigint();
    Atomics.store(new Int32Array(workerData.buffer), 0, 1);
  }, 20);
}
