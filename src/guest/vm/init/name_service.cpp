#include "guest/vm/init/name_service.h"

#include <arpa/nameser.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "guest/vm/init/init.h"

namespace simclock::vm {

NameService::NameService(const ServedNames& names)
    : book_(names.guests),
      own_(names.own),
      server_(names.state, Random(names.seed, "dns")),
      fault_seed_(names.fault_seed),
      socket_(check_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket")) {
  const sockaddr_in own{AF_INET, htons(kernel::kNameServer.port), {htonl(kernel::kNameServer.host.value)}};
  check_call(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own), "start the name server");
  check_call(fcntl(socket_.get(), F_SETOWN, getpid()), "start the name server");
  check_call(fcntl(socket_.get(), F_SETFL, O_ASYNC | O_NONBLOCK), "start the name server");
}

void NameService::obey(const Order& order) {
  scenario::NameService& settings = server_.state.settings;
  switch (order.kind) {
    case Order::Kind::kNamesLatency:
      settings.latency = std::chrono::microseconds(order.subject);
      return;
    case Order::Kind::kNamesErrors:
      settings.errors = order.subject / Order::kCertain;
      return;
    case Order::Kind::kNamesLoss:
      settings.loss = order.subject / Order::kCertain;
      return;
    default:
      server_.state.note_move(book_, {order.subject});
  }
}

Instant NameService::serve(Instant now) {
  std::array<uint8_t, NS_PACKETSZ> query;
  sockaddr_in asker{};
  socklen_t size = sizeof asker;
  for (ssize_t got = 0; (got = recvfrom(socket_.get(), query.data(), query.size(), 0,
                                        reinterpret_cast<sockaddr*>(&asker), &size)) >= 0;) {
    if (auto answer = server_.answer(book_, own_, ByteView(query).first(got), fault_seed_)) {
      answers_.emplace(now + server_.state.settings.latency, std::pair(asker, *std::move(answer)));
    }
  }
  for (; !answers_.empty() && answers_.begin()->first <= now; answers_.erase(answers_.begin())) {
    const auto& [to, answer] = answers_.begin()->second;
    sendto(socket_.get(), answer.data(), answer.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }
  return answers_.empty() ? kNever : answers_.begin()->first;
}

}  // namespace simclock::vm
