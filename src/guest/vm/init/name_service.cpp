#include "guest/vm/init/name_service.h"

#include <arpa/nameser.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>

#include "guest/vm/init/init.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {
namespace {

FileDescriptor with_signals(FileDescriptor socket) {
  check_call(fcntl(socket.get(), F_SETOWN, getpid()), "start the name server");
  check_call(fcntl(socket.get(), F_SETFL, O_ASYNC | O_NONBLOCK), "start the name server");
  return socket;
}

FileDescriptor name_servers_socket(int type) {
  FileDescriptor made(check_call(socket(AF_INET, type | SOCK_CLOEXEC, 0), "open a socket"));
  const sockaddr_in own{AF_INET, htons(kernel::kNameServer.port), {htonl(kernel::kNameServer.host.value)}};
  check_call(bind(made.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own), "start the name server");
  return with_signals(std::move(made));
}

}  // namespace

NameService::NameService(const ServedNames& names)
    : book_(names.guests),
      own_(names.own),
      server_(names.state, Random(names.seed, "dns")),
      fault_seed_(names.fault_seed),
      socket_(name_servers_socket(SOCK_DGRAM)),
      listener_(name_servers_socket(SOCK_STREAM)) {
  const int on = 1;
  check_call(setsockopt(listener_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "start the name server");
  check_call(listen(listener_.get(), SOMAXCONN), "start the name server");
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

std::optional<Bytes> NameService::answer(ByteView query, bool is_by_tcp) {
  const auto is_listed = [&](GuestId guest) {
    return !book_.entries()[guest].is_service ||
           check_call(ioctl(kControlDescriptor, SIMCLOCK_ASK_IF_LISTED, uint64_t{guest}), "ask for a service") != 0;
  };
  return server_.answer(book_, is_listed, {own_, query, is_by_tcp}, fault_seed_);
}

void NameService::read_datagrams(Instant due) {
  std::array<uint8_t, NS_PACKETSZ> query;
  sockaddr_in asker{};
  socklen_t size = sizeof asker;
  for (ssize_t got = 0; (got = recvfrom(socket_.get(), query.data(), query.size(), 0,
                                        reinterpret_cast<sockaddr*>(&asker), &size)) >= 0;) {
    if (auto message = answer(ByteView(query).first(got), false)) {
      answers_.emplace(due, Answer{asker, *std::move(message)});
    }
  }
}

void NameService::read_streams(Instant due) {
  for (int accepted = 0; (accepted = accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
    streams_.push_back(std::make_shared<Stream>(Stream{with_signals(FileDescriptor(accepted))}));
  }
  std::array<uint8_t, NS_PACKETSZ> piece;
  for (const std::shared_ptr<Stream>& stream : streams_) {
    ssize_t got = 0;
    while ((got = read(stream->socket.get(), piece.data(), piece.size())) > 0) {
      append(stream->input, ByteView(piece).first(got));
    }
    stream->has_ended = got == 0 || errno != EAGAIN;
    while (const std::optional<Bytes> query = kernel::NameServer::take_message(stream->input)) {
      if (const auto message = answer(*query, true)) {
        answers_.emplace(due, Answer{stream, kernel::NameServer::with_size(*message)});
      }
    }
  }
}

// An answer that is not yet due keeps its stream open.
void NameService::write_streams() {
  std::erase_if(streams_, [](const std::shared_ptr<Stream>& stream) {
    Bytes& output = stream->output;
    const ssize_t sent = output.empty() ? 0 : send(stream->socket.get(), output.data(), output.size(), MSG_NOSIGNAL);
    output.erase(output.begin(), sent >= 0 ? output.begin() + sent : errno == EAGAIN ? output.begin() : output.end());
    return stream->has_ended && output.empty() && stream.use_count() == 1;
  });
}

Instant NameService::serve(Instant now) {
  read_datagrams(now + server_.state.settings.latency);
  read_streams(now + server_.state.settings.latency);
  for (; !answers_.empty() && answers_.begin()->first <= now; answers_.erase(answers_.begin())) {
    const auto& [to, message] = answers_.begin()->second;
    if (const auto* asker = std::get_if<sockaddr_in>(&to)) {
      sendto(socket_.get(), message.data(), message.size(), 0, reinterpret_cast<const sockaddr*>(asker), sizeof *asker);
    } else {
      append(std::get<std::shared_ptr<Stream>>(to)->output, message);
    }
  }
  write_streams();
  return answers_.empty() ? kNever : answers_.begin()->first;
}

}  // namespace simclock::vm
