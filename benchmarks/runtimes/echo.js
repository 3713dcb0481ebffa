// A server that echoes what it is sent.
require("net")
  .createServer({ noDelay: true }, (connection) => connection.on("data", (data) => connection.write(data)))
  .listen(8080, "0.0.0.0");
