#include "guest/kernel/net/name_service.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/net/inet/udp.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/net/socket/options.h"
#include "guest/kernel/net/tcp/tcp_protocol.h"
#include "guest/listings.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

struct QuerySink final : tcp::Sink {
  Status copy_out(ByteView from) override {
    append(bytes, from);
    return {};
  }
  Bytes bytes;
};

struct AnswerSource final : tcp::Source {
  explicit AnswerSource(ByteView all) : rest(all) {}
  Status copy_in(MutableByteView to) override {
    std::ranges::copy(rest.first(to.size()), to.begin());
    rest = rest.subspan(to.size());
    return {};
  }
  ByteView rest;
};

// A client that reads too few of its answers is cut off.
void send_on_stream(Instant now, TcpEndpoint& endpoint, ByteView message) {
  tcp::Connection& connection = endpoint.connection();
  AnswerSource source(message);
  if (tcp::is_over(connection.state())) {
    return;
  }
  if (message.empty()) {
    connection.close(now);
  } else if (!connection.send(now, source, message.size()) || !source.rest.empty()) {
    connection.abort(now);
  }
  endpoint.settle();
}

}  // namespace

NameService::NameService(Kernel& kernel)
    : Timer(kernel.timers(), TimeBase::kTrue),
      kernel_(kernel),
      server_({kernel.spec().dns}, Random(guest::world().scenario().seed, "dns " + kernel.spec().name),
              guest::FaultDice("dns " + kernel.spec().name)) {}

OptionStore NameService::stream_options() {
  OptionStore options;
  options.put(option::kSendBuffer, 4 << 20);
  options.put(option::kNoDelay, 1);
  return options;
}

std::optional<Bytes> NameService::answer(ByteView query, bool is_by_tcp) {
  const auto is_listed = [&](GuestId guest) { return guest::listings::is_listed(guest, kernel_.now()); };
  return server_.answer(guest::world().names(), is_listed, {kernel_.id(), query, is_by_tcp},
                        guest::world().scenario().fault_seed);
}

void NameService::serve(const Flow& flow, ByteView datagram) {
  if (std::optional<Bytes> message = answer(datagram, false)) {
    send_later({flow, *std::move(message)});
  }
}

void NameService::serve(const EndpointPtr& endpoint) {
  tcp::Connection& connection = endpoint->connection();
  QuerySink unread;
  if (connection.unread_bytes() > 0) {
    std::ignore = connection.peek(unread, connection.unread_bytes());
  }
  while (const std::optional<Bytes> query = NameServer::take_message(unread.bytes)) {
    QuerySink taken;
    std::ignore = connection.receive(kernel_.own_now(), taken, sizeof(uint16_t) + query->size());
    if (const std::optional<Bytes> message = answer(*query, true)) {
      send_later({endpoint, NameServer::with_size(*message)});
    }
  }
  if (connection.state() == tcp::State::kCloseWait) {
    // To close with half a query unread would reset the client, and take its earlier answers.
    if (QuerySink rest; connection.unread_bytes() > 0) {
      std::ignore = connection.receive(kernel_.own_now(), rest, connection.unread_bytes());
    }
    send_later({endpoint, {}});
  }
}

void NameService::send_later(Answer answer) {
  due_.emplace(kernel_.now() + server_.state.settings.latency, std::move(answer));
  on_expiry();
}

void NameService::on_expiry() {
  for (; !due_.empty() && due_.begin()->first <= kernel_.now(); due_.erase(due_.begin())) {
    if (const auto& [to, message] = due_.begin()->second; std::holds_alternative<Flow>(to)) {
      kernel_.network().udp().send(std::get<Flow>(to), message);
    } else {
      send_on_stream(kernel_.own_now(), *std::get<EndpointPtr>(to), message);
    }
  }
  set(due_.empty() ? kNever : due_.begin()->first);
}

void NameService::lose_power() {
  due_.clear();
  cancel();
}

}  // namespace simclock::kernel
