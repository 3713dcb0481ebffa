// A worker whose guests are a few lines of C++, to test the engine alone. Each sends packets to random guests, answers
// some that it gets, and keeps a hash of everything that it has seen. Its first process's arguments are: the mean
// nanoseconds between its packets, when it stops sending, and optionally "fail" to make it fail then,
// "mute" to make it only wake when it would send, or "small" for only the smallest packets.

#include <netinet/ip.h>

#include <deque>

#include "base/random.h"
#include "engine/host/worker_main.h"

namespace simclock {
namespace {

class Chatter final : public guest::Guest {
 public:
  Chatter(GuestId id, ByteSource* image) : id_(id), spec_(guest::world().scenario().guests[id]) {
    const auto& arguments = spec_.processes.at(0).arguments;
    mean_gap_ = std::stoll(arguments.at(0));
    stop_at_ = at_ns(std::stoll(arguments.at(1)));
    fails_ = arguments.back() == "fail";
    is_mute_ = arguments.back() == "mute";
    is_terse_ = arguments.back() == "small";
    state_.random = Random(guest::world().scenario().seed, spec_.name);
    state_.next_send = std::min(at_ns(state_.random.below(2 * mean_gap_)), stop_at_);
    if (image != nullptr) {
      image->read(mutable_bytes_of(state_));
      inbox_.resize(state_.waiting);
      for (auto& arrival : inbox_) {
        image->read(mutable_bytes_of(arrival));
      }
    }
  }

  Instant deliver(Instant due, ByteView packet) override {
    inbox_.push_back({due, hash64(packet), Ipv4Address{ntohl(load<iphdr>(packet.data()).saddr)}.value});
    return std::max(due, state_.horizon);
  }

  guest::GrantResult run(Instant horizon, guest::Sink& sink) override {
    state_.horizon = std::max(state_.horizon, horizon);
    while (next() < horizon) {
      const Instant now = next();
      if (!inbox_.empty() && inbox_.front().at == now) {
        receive(now, sink);
      } else if (now == stop_at_) {
        state_.next_send = kNever;
        fails_ ? sink.failed(now, spec_.name + " failed") : sink.settled(now);
      } else {
        const auto& guests = guest::world().scenario().guests;
        send(now, guests[(id_ + 1 + state_.random.below(guests.size() - 1)) % guests.size()].address, sink);
        state_.next_send = std::min(now + Duration{state_.random.below(2 * mean_gap_)}, stop_at_);
      }
    }
    return {next(), kStart};
  }

  void save(ByteSink& image) override {
    state_.waiting = inbox_.size();
    image.write(bytes_of(state_));
    for (const auto& arrival : inbox_) {
      image.write(bytes_of(arrival));
    }
  }

  guest::Prospect prospect() override { return {}; }
  void export_files(guest::FileSink&) override {}
  guest::Report report() override { return {.system_calls = state_.received, .kernel_bytes = state_.hash}; }

 private:
  struct Arrival {
    Instant at;
    uint64_t hash;
    uint64_t from;
  };

  [[nodiscard]] Instant next() const { return std::min(state_.next_send, inbox_.empty() ? kNever : inbox_.front().at); }

  void receive(Instant now, guest::Sink& sink) {
    const Arrival arrival = inbox_.front();
    inbox_.pop_front();
    ++state_.received;
    state_.hash = mix64(state_.hash + arrival.hash) + to_ns(now);
    if (state_.hash % 2 == 0) {
      send(now, {static_cast<uint32_t>(arrival.from)}, sink);
    }
  }

  void send(Instant now, Ipv4Address to, guest::Sink& sink) {
    if (is_mute_) {
      return;
    }
    Bytes packet(28 + (is_terse_ || state_.random.chance(0.5) ? 0 : state_.random.below(kEthernetMtu - 27)));
    const iphdr header{.ihl = 5,
                       .version = 4,
                       .tos = IPTOS_ECN_ECT0,
                       .tot_len = htons(packet.size()),
                       .ttl = IPDEFTTL,
                       .protocol = IPPROTO_UDP,
                       .saddr = htonl(spec_.address.value),
                       .daddr = htonl(to.value)};
    std::memcpy(packet.data(), &header, sizeof header);
    std::memcpy(packet.data() + sizeof header, &state_.hash, sizeof state_.hash);
    state_.uplink_free = std::max(state_.uplink_free, now) + link_time(spec_.access.bandwidth, packet.size());
    sink.transmit(now, state_.uplink_free, packet);
  }

  GuestId id_;
  const scenario::Guest& spec_;
  int64_t mean_gap_;
  Instant stop_at_;
  bool fails_;
  bool is_mute_;
  bool is_terse_;
  struct {
    Random random;
    Instant next_send;
    Instant uplink_free;
    Instant horizon;
    uint64_t hash = 0;
    uint64_t received = 0;
    uint64_t waiting = 0;
  } state_;
  std::deque<Arrival> inbox_;
};

}  // namespace
}  // namespace simclock

int main(int argument_count, char** arguments) {
  using namespace simclock;
  engine::run_worker(argument_count, arguments, [] {
    return [](GuestId id, uint32_t, ByteSource* image) { return std::make_unique<Chatter>(id, image); };
  });
}
