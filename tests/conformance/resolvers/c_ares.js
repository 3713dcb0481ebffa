#!/usr/bin/node
// c-ares finds another guest both ways and misses a stranger, at once. libuv's interface list has the guest's own.
// beside: sleep infinity
// native-wrapper: as-second-guest
const assert = require("assert");
const dns = require("dns").promises;
const os = require("os");

async function main() {
  const start = Date.now();
  assert.deepStrictEqual(await dns.resolve4("guest0"), ["10.0.0.1"]);
  assert.deepStrictEqual(await dns.reverse("10.0.0.1"), ["guest0"]);
  await assert.rejects(dns.resolve4("nobody"), { code: "ENOTFOUND" });
  assert(Date.now() - start < 5000, "a question timed out");
  assert.strictEqual(os.networkInterfaces().eth0[0].address, "10.0.0.2");
}

main();
