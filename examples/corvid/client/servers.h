#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/histogram.h"
#include "options.h"
#include "values.h"

namespace corvid {

// group * kMembers + member. Member 0 is the primary.
using ServerId = uint32_t;

enum class Reply : uint8_t { kValue, kStored, kOneReplica, kAllReplicas, kBurstTaken };

struct Latencies {
  Histogram get;
  Histogram set;
  Histogram burst;
};

// Pipelined connections to Redis servers. Every reply is checked, and a wrong one throws.
class Servers {
 public:
  Servers(const Options& options, const Values& values);

  // Leaves alone those that are connected already.
  void connect(std::vector<ServerId> servers, Time deadline);

  // Call it once for each command, in order. Latency is counted from `issued`.
  void expect(ServerId server, Reply reply, Time issued, Key key = 0);
  // One write call, unless the socket is full.
  void send(ServerId server, std::string_view commands);

  // Waits until there are replies or `timeout` passes, and handles them. Returns the time at which it woke.
  Time poll(Duration timeout);
  // Waits for every reply; `what` they are goes in the error if `deadline` passes.
  void drain(Time deadline, const char* what);

  [[nodiscard]] uint32_t connections() const { return connections_; }
  [[nodiscard]] const Latencies& latencies() const { return latencies_; }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Awaited {
    Time issued;
    Key key = 0;
    uint32_t next = kNone;  // On the same connection, or in the free list.
    Reply reply = Reply::kValue;
  };

  // Few connections ever need these.
  struct Buffers {
    std::string unsent;
    std::string unparsed;
  };

  struct Connection {
    int socket = -1;
    uint32_t oldest = kNone;
    uint32_t newest = kNone;
    std::unique_ptr<Buffers> buffers;

    Buffers& buffered() { return *(buffers ? buffers : buffers = std::make_unique<Buffers>()); }
  };

  [[nodiscard]] std::string address_of(ServerId server) const;
  [[noreturn]] void fail(ServerId server, const std::string& cause) const;
  void watch(ServerId server, int operation, uint32_t events) const;
  [[nodiscard]] size_t write_some(ServerId server, std::string_view bytes) const;
  void flush(ServerId server);
  void receive(ServerId server, Time now);
  size_t take_reply(ServerId server, std::string_view bytes, Time now);
  bool accept(const Awaited& awaited, std::string_view line, std::string_view value, Time now);

  const Options& options_;
  const Values& values_;
  int epoll_;
  uint32_t connections_ = 0;
  uint32_t outstanding_ = 0;
  uint32_t first_free_ = kNone;
  std::vector<Connection> by_server_;
  std::vector<Awaited> awaited_;
  Latencies latencies_;
};

}  // namespace corvid
