#pragma once

#include <map>
#include <variant>

#include "guest/kernel/core/timer.h"
#include "guest/kernel/net/inet/name_server.h"
#include "guest/kernel/net/tcp/tcp_endpoint.h"

namespace simclock::kernel {

class Kernel;

// Joins the name server to UDP and TCP, and holds its answers until they are due. It has no socket, so a program may
// have port 53 for itself.
class NameService final : private Timer {
 public:
  explicit NameService(Kernel& kernel);

  NameServer::State& state() { return server_.state; }
  void serve(const Flow& flow, ByteView datagram);
  // After each segment. The caller settles the endpoint.
  void serve(const EndpointPtr& endpoint);
  static OptionStore stream_options();
  void lose_power();

 private:
  struct Answer {
    std::variant<Flow, EndpointPtr> to;
    Bytes message;  // None stands for the end of a stream.
  };

  std::optional<Bytes> answer(ByteView query, bool is_by_tcp);
  void send_later(Answer answer);
  void on_expiry() override;

  Kernel& kernel_;
  NameServer server_;
  std::multimap<Instant, Answer> due_;
};

}  // namespace simclock::kernel
