#include "schedules/world/network.h"

#include <poll.h>

#include <optional>
#include <utility>

#include "schedules/world/world.h"

namespace simclock::schedules {

// What one kernel knows of a connection.
struct Endpoint {
  Machine& machine;
  Machine& other;
  uint16_t port = 0;  // That it calls.
  std::weak_ptr<Endpoint> peer;
  const Descriptor* socket = nullptr;
  bool is_open = false;
  bool is_closed = false;  // By its program, which reads no more.
  bool has_heard_end = false;
  int error = 0;
  std::string outbox;
  std::string inbox;
  bool is_sending = false;
  size_t booked_bytes = 0;  // On a slow line.
  bool is_kept_alive = false;
  Duration patience = 15min;
  std::optional<WallTime> unanswered_since;
};

namespace {

constexpr Duration kLeastRetry = 200ms;
constexpr Duration kProbeEvery = 1s;
constexpr size_t kPacketBytes = 1400;

}  // namespace

Socket::~Socket() {
  shut_down();
  process_.connections.add(end_ ? -1 : 0);
  if (end_) {
    end_->socket = nullptr;
  }
}

void Socket::attach(std::shared_ptr<Endpoint> end) {
  end_ = std::move(end);
  end_->socket = this;
  process_.connections.add(1);
}

long Socket::listen() {
  is_listening_ = network_.listeners_.try_emplace({&process_.machine, port}, this).second;
  return is_listening_ ? 0 : -EADDRINUSE;
}

void Socket::connect(Machine& to, uint16_t its_port) {
  attach(network_.make_end(process_.machine, to));
  end_->port = its_port;
  network_.send_soon(end_);
}

std::shared_ptr<Socket> Socket::accept() {
  if (backlog_.empty()) {
    return nullptr;
  }
  auto accepted = std::make_shared<Socket>(network_, process_);
  accepted->attach(std::move(backlog_.front()));
  backlog_.pop_front();
  return accepted;
}

long Socket::read(std::span<char> into) {
  if (end_->inbox.empty()) {
    return end_->error != 0 ? -end_->error : end_->has_heard_end || end_->is_closed ? 0 : -EAGAIN;
  }
  const size_t count = end_->inbox.copy(into.data(), into.size());
  end_->inbox.erase(0, count);
  if (const auto peer = end_->peer.lock(); peer && !peer->outbox.empty()) {
    network_.send_soon(peer);
  }
  return static_cast<long>(count);
}

long Socket::write(std::string_view bytes) {
  if (end_->error != 0 || end_->is_closed) {
    return end_->error != 0 ? -end_->error : -EPIPE;
  }
  bytes = bytes.substr(0, network_.buffer_bytes - end_->outbox.size());
  if (bytes.empty()) {
    return -EAGAIN;
  }
  end_->outbox += bytes;
  network_.send_soon(end_);
  return std::ssize(bytes);
}

short Socket::readiness() const {
  if (!end_) {
    return backlog_.empty() ? 0 : POLLIN;
  }
  if (end_->error != 0 || end_->is_closed) {
    return POLLIN | POLLOUT | POLLHUP | POLLRDHUP;
  }
  const size_t most_queued = network_.is_slow(*end_) ? network_.buffer_bytes * 2 / 3 : network_.buffer_bytes;
  return (end_->inbox.empty() ? 0 : POLLIN) | (end_->has_heard_end ? POLLIN | POLLRDHUP : 0) |
         (end_->is_open && end_->outbox.size() < most_queued ? POLLOUT : 0);
}

void Socket::shut_down() {
  if (std::exchange(is_listening_, false)) {
    network_.listeners_.erase({&process_.machine, port});
  }
  if (end_) {
    backlog_.push_back(end_);
  }
  for (const auto& end : std::exchange(backlog_, {})) {
    end->is_closed = true;
    network_.send_soon(end);
  }
  network_.scheduler_.wake(static_cast<Descriptor*>(this));
}

int Socket::error() const { return end_ ? end_->error : 0; }
size_t Socket::unacknowledged_bytes() const { return end_ ? end_->outbox.size() : 0; }
const Machine* Socket::peer() const { return end_ ? &end_->other : nullptr; }
void Socket::give_up_after(Duration limit) { end_->patience = limit; }

void Socket::keep_alive() {
  if (!std::exchange(end_->is_kept_alive, true)) {
    network_.probe(end_);
  }
}

Network::End Network::make_end(Machine& machine, Machine& other) {
  auto end = std::make_shared<Endpoint>(Endpoint{machine, other});
  ends_.push_back(end);
  return end;
}

bool Network::reaches(const Machine& from, const Machine& to) const {
  const auto cut = cut_until.find({&from, &to});
  return from.is_on && to.is_on && scheduler_.now >= std::max(from.frozen_until, to.frozen_until) &&
         (cut == cut_until.end() || scheduler_.now >= cut->second);
}

void Network::fail(Endpoint& end, int error) {
  end.error = end.error != 0 ? end.error : error;
  scheduler_.wake(end.socket);
}

bool Network::is_slow(const Endpoint& end) const {
  return &end.machine != &end.other && (uplink_bytes.contains(&end.machine) || downlink_bytes.contains(&end.other));
}

Duration Network::book_packet(Endpoint& end) {
  end.booked_bytes = std::min(end.outbox.size(), kPacketBytes);
  WallTime arrival = scheduler_.now;
  for (const bool is_uplink : {true, false}) {
    const Machine* machine = is_uplink ? &end.machine : &end.other;
    if (const auto& lines = is_uplink ? uplink_bytes : downlink_bytes; lines.contains(machine)) {
      WallTime& busy_until = line_busy_until_[{machine, is_uplink}];
      arrival = busy_until = std::max(arrival, busy_until) + Duration(1s) * end.booked_bytes / lines.at(machine);
    }
  }
  return arrival - scheduler_.now;
}

void Network::send_soon(const End& end) {
  constexpr double kChanceOfALoss = 0.001;
  if (!std::exchange(end->is_sending, true)) {
    const Duration delay = Duration(random_.below(latency.count())) + (is_slow(*end) ? book_packet(*end) : 0s);
    scheduler_.after(delay + (random_.chance(kChanceOfALoss) ? kLeastRetry : 0s), [this, end] { transmit(end); });
  }
}

void Network::transmit(const End& end) {
  end->is_sending = false;
  if (end->error != 0 || (end->is_open ? deliver(end) : open(end))) {
    return end->unanswered_since.reset();
  }
  const WallTime since = end->unanswered_since.value_or(scheduler_.now);
  const Duration waited = scheduler_.now - since;
  if (waited >= end->patience) {
    return fail(*end, ETIMEDOUT);
  }
  end->unanswered_since = since;
  end->is_sending = true;
  scheduler_.after(std::min(waited + kLeastRetry, end->patience - waited), [this, end] { transmit(end); });
}

bool Network::open(const End& end) {
  if (end->is_closed || !reaches(end->machine, end->other) || !reaches(end->other, end->machine)) {
    return end->is_closed;
  }
  const auto listener = listeners_.find({&end->other, end->port});
  if (listener == listeners_.end()) {
    fail(*end, ECONNREFUSED);
    return true;
  }
  const End far = listener->second->backlog_.emplace_back(make_end(end->other, end->machine));
  far->peer = end;
  end->peer = far;
  far->is_open = end->is_open = true;
  ++connections_made;
  scheduler_.wake(end->socket);
  scheduler_.wake(static_cast<Descriptor*>(listener->second));
  return true;
}

bool Network::deliver(const End& end) {
  const bool is_answered = reaches(end->other, end->machine);
  const End peer = end->peer.lock();
  if (!reaches(end->machine, end->other)) {
    return false;
  }
  if (!peer || peer->error != 0 || (peer->is_closed && !end->outbox.empty())) {
    // What the other end sent before it closed is ahead of its reset.
    if (peer && peer->error == 0 && is_answered) {
      end->inbox += std::exchange(peer->outbox, {}).substr(0, buffer_bytes);
    }
    if (is_answered) {
      fail(*end, ECONNRESET);
    }
    return is_answered;
  }
  size_t count = std::min(end->outbox.size(), buffer_bytes - std::min(buffer_bytes, peer->inbox.size()));
  const bool is_held_back = is_slow(*end) && count > end->booked_bytes;
  count = is_held_back ? end->booked_bytes : count;
  if (count > 1 && is_answered && !is_slow(*end) && random_.chance(0.05)) {
    count = 1 + random_.below(count - 1);
    send_soon(end);
  }
  if (count > 0 && (end->outbox.size() == buffer_bytes || is_slow(*end))) {
    scheduler_.wake(end->socket);
  }
  peer->inbox.append(end->outbox, 0, count);
  end->outbox.erase(0, count);
  if (is_held_back && is_answered) {
    send_soon(end);
  }
  peer->has_heard_end = end->is_closed && end->outbox.empty();
  scheduler_.wake(peer->socket);
  return is_answered;
}

void Network::probe(const End& end) {
  if (end->error != 0 || end->is_closed) {
    return;
  }
  send_soon(end);
  scheduler_.after(kProbeEvery, [this, end] { probe(end); });
}

void Network::reset_connections(const Machine& machine, double chance) {
  for (const End& end : ends_) {
    if (&end->machine == &machine && random_.chance(chance)) {
      fail(*end, ECONNRESET);
      if (const End peer = end->peer.lock()) {
        send_soon(peer);
      }
    }
  }
}

void Network::lose_power(const Machine& machine) {
  for (const End& end : ends_) {
    if (&end->machine == &machine) {
      fail(*end, ECONNRESET);
    }
  }
}

}  // namespace simclock::schedules
