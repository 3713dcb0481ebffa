#pragma once

// The client's side of a few servers' protocols: just enough to repeat one request and know when it is answered.

#include <memory>
#include <string>
#include <vector>

namespace simclock::benchmark {

// Has one request under way at a time. Failures throw.
class Requester {
 public:
  virtual ~Requester() = default;

  virtual void begin() = 0;
  // For when the socket is readable. Returns whether the request is over.
  virtual bool advance() = 0;
  [[nodiscard]] virtual int socket() const = 0;
};

// `words` are one of:
//   redis REPLY_BYTES COMMAND...
//   tls                              a new connection, with one PING to Redis
//   http PATH BODY                   a POST
//   postgresql STATEMENT...          each in a round trip of its own; a # stands for a random number below 100,000
//   zookeeper get|set                of the root node
std::unique_ptr<Requester> make_requester(const std::string& host, const std::string& port,
                                          const std::vector<std::string>& words);

}  // namespace simclock::benchmark
