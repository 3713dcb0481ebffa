// Does what look_around.go does, through c-ares.
const dns = require("dns").promises;
const os = require("os");

async function main(name, ownAddress) {
  const addresses = await dns.resolve4(name);
  console.log(...addresses, ...(await dns.reverse(addresses[0])));
  await dns.resolve4("nobody").catch((error) => console.log(error.code === "ENOTFOUND" ? "unknown" : error));
  for (const [device, [{ address }]] of Object.entries(os.networkInterfaces())) {
    if (address === ownAddress) console.log(device);
  }
}

main(...process.argv.slice(2));
