#include "servers.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <span>
#include <stdexcept>
#include <system_error>
#include <utility>

#include "common/dial.h"
#include "common/flags.h"

namespace corvid {
namespace {

constexpr std::string_view kLineEnd = "\r\n";

int checked(int result, const char* call) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), call);
  }
  return result;
}

// The number in a line such as $256 or :2, or -1 if the line has another type.
int64_t number_after(char type, std::string_view line) {
  int64_t number = -1;
  if (line.starts_with(type)) {
    std::from_chars(line.begin() + 1, line.end(), number);
  }
  return number;
}

}  // namespace

Servers::Servers(const Options& options, const Values& values)
    : options_(options),
      values_(values),
      epoll_(checked(epoll_create1(0), "epoll_create1")),
      by_server_(size_t{options.groups} * kMembers) {}

std::string Servers::address_of(ServerId server) const {
  return numbered(options_.members[server % kMembers], options_.first_group + server / kMembers);
}

void Servers::fail(ServerId server, const std::string& cause) const {
  throw std::runtime_error(address_of(server) + ": " + cause);
}

void Servers::watch(ServerId server, int operation, uint32_t events) const {
  epoll_event event{events, {.u32 = server}};
  checked(epoll_ctl(epoll_, operation, by_server_[server].socket, &event), "epoll_ctl");
}

void Servers::connect(std::vector<ServerId> servers, Time deadline) {
  std::erase_if(servers, [&](ServerId server) { return by_server_[server].socket >= 0; });
  std::vector<std::string> addresses(servers.size());
  std::ranges::transform(servers, addresses.begin(), [&](ServerId server) { return address_of(server); });
  const std::vector<int> sockets = dial(addresses, deadline);
  for (size_t i = 0; i < servers.size(); ++i) {
    by_server_[servers[i]].socket = sockets[i];
    watch(servers[i], EPOLL_CTL_ADD, EPOLLIN);
  }
  connections_ += servers.size();
}

void Servers::expect(ServerId server, Reply reply, Time issued, Key key) {
  if (first_free_ == kNone) {
    first_free_ = awaited_.size();
    awaited_.emplace_back();
  }
  const uint32_t slot = std::exchange(first_free_, awaited_[first_free_].next);
  awaited_[slot] = {issued, key, kNone, reply};
  Connection& connection = by_server_[server];
  (connection.oldest == kNone ? connection.oldest : awaited_[connection.newest].next) = slot;
  connection.newest = slot;
  ++outstanding_;
}

size_t Servers::write_some(ServerId server, std::string_view bytes) const {
  const ssize_t written = write(by_server_[server].socket, bytes.data(), bytes.size());
  if (written < 0 && errno != EAGAIN) {
    fail(server, std::strerror(errno));
  }
  return std::max<ssize_t>(written, 0);
}

void Servers::send(ServerId server, std::string_view commands) {
  Connection& connection = by_server_[server];
  if (!connection.buffers || connection.buffers->unsent.empty()) {
    commands.remove_prefix(write_some(server, commands));
    if (commands.empty()) {
      return;
    }
    watch(server, EPOLL_CTL_MOD, EPOLLIN | EPOLLOUT);
  }
  connection.buffered().unsent += commands;
}

void Servers::flush(ServerId server) {
  std::string& unsent = by_server_[server].buffered().unsent;
  unsent.erase(0, write_some(server, unsent));
  if (unsent.empty()) {
    unsent.shrink_to_fit();
    watch(server, EPOLL_CTL_MOD, EPOLLIN);
  }
}

Time Servers::poll(Duration timeout) {
  std::array<epoll_event, 32> events;  // Not cleared: this is the hot path.
  const timespec limit{timeout / 1s, (timeout % 1s).count()};
  const int ready = epoll_pwait2(epoll_, events.data(), events.size(), &limit, nullptr);
  const size_t count = ready < 0 && errno == EINTR ? 0 : checked(ready, "epoll_pwait2");
  const Time now = Clock::now();
  for (const epoll_event& event : std::span(events.data(), count)) {
    if ((event.events & ~EPOLLOUT) != 0) {
      receive(event.data.u32, now);
    }
    if ((event.events & EPOLLOUT) != 0) {
      flush(event.data.u32);
    }
  }
  return now;
}

void Servers::drain(Time deadline, const char* what) {
  for (Time now = Clock::now(); outstanding_ > 0; now = poll(deadline - now)) {
    if (now >= deadline) {
      throw std::runtime_error("timed out waiting for " + std::string(what) + ", with " + std::to_string(outstanding_) +
                               " replies missing");
    }
  }
}

void Servers::receive(ServerId server, Time now) {
  Connection& connection = by_server_[server];
  std::array<char, 8192> block;  // Not cleared: this is the hot path.
  const ssize_t got = read(connection.socket, block.data(), block.size());
  if (got < 0 && errno == EAGAIN) {
    return;
  }
  if (got <= 0) {
    fail(server, got == 0 ? "the server closed the connection" : std::strerror(errno));
  }
  std::string_view bytes(block.data(), got);
  const bool continues = connection.buffers && !connection.buffers->unparsed.empty();
  if (continues) {
    bytes = connection.buffers->unparsed.append(bytes);
  }
  size_t parsed = 0;
  while (const size_t size = take_reply(server, bytes.substr(parsed), now)) {
    parsed += size;
  }
  if (continues) {
    connection.buffers->unparsed.erase(0, parsed);
  } else if (parsed < bytes.size()) {
    connection.buffered().unparsed = bytes.substr(parsed);
  }
}

// Returns the size of the first reply, or 0 if it is not all there yet.
size_t Servers::take_reply(ServerId server, std::string_view bytes, Time now) {
  const size_t line_size = bytes.find(kLineEnd);
  if (line_size == std::string_view::npos) {
    return 0;
  }
  const std::string_view line = bytes.substr(0, line_size);
  size_t size = line_size + kLineEnd.size();
  std::string_view value;
  if (const int64_t value_size = number_after('$', line); value_size >= 0) {
    value = bytes.substr(size, value_size);
    size += value_size + kLineEnd.size();
  }
  if (size > bytes.size()) {
    return 0;
  }
  Connection& connection = by_server_[server];
  if (connection.oldest == kNone) {
    fail(server, "a reply to nothing: " + std::string(line));
  }
  Awaited& awaited = awaited_[connection.oldest];
  if (!accept(awaited, line, value, now)) {
    fail(server, (line == "$-1" ? "missing value" : "wrong reply " + std::string(line)) + " for key " +
                     std::to_string(awaited.key) + " " + std::string(value.substr(0, Values::kLabelBytes)));
  }
  const uint32_t slot = std::exchange(connection.oldest, awaited.next);
  awaited.next = std::exchange(first_free_, slot);
  --outstanding_;
  return size;
}

bool Servers::accept(const Awaited& awaited, std::string_view line, std::string_view value, Time now) {
  switch (awaited.reply) {
    case Reply::kValue:
      latencies_.get.add(now - awaited.issued);
      return values_.is_valid(awaited.key, value);
    case Reply::kStored:
      return line == "+OK";
    case Reply::kOneReplica:
      latencies_.set.add(now - awaited.issued);
      return number_after(':', line) >= 1;
    case Reply::kAllReplicas:
      return number_after(':', line) >= kMembers - 1;
    case Reply::kBurstTaken:
      latencies_.burst.add(now - awaited.issued);
      return line == ":0";
  }
  return false;
}

}  // namespace corvid
