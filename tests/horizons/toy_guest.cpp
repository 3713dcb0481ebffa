#include "horizons/toy_guest.h"

#include <fmt/format.h>
#include <netinet/ip.h>

#include "base/error.h"
#include "base/random.h"

namespace simclock::horizons {
namespace {

class ToyGuest final : public guest::Guest {
 public:
  ToyGuest(GuestId id, ByteSource* image) : id_(id), spec_(guest::world().scenario().guests[id]) {
    if (image != nullptr) {
      image->read(mutable_bytes_of(state_));
      std::vector<Chore> chores(state_.chores);
      image->read({reinterpret_cast<uint8_t*>(chores.data()), chores.size() * sizeof(Chore)});
      chores_ = {chores.begin(), chores.end()};
      return;
    }
    state_.random = Random(guest::world().scenario().seed, spec_.name);
    repeat(kStart, kSend, 1);
    repeat(kStart, kPrint, 2);
    chores_.insert({at_ns(argument(3)), kSettle});
    for (uint32_t place = 0; place < spec_.events.size(); ++place) {
      if (!spec_.events[place].cued) {
        chores_.insert({spec_.events[place].at, kEvent, place});
      }
    }
  }

  Instant deliver(Instant due, ByteView packet) override {
    chores_.insert({due, kReceive, ++state_.packets, ntohl(load<iphdr>(packet.data()).saddr), hash64(packet)});
    return std::max(due, state_.horizon);
  }

  guest::GrantResult run(Instant horizon, guest::Sink& sink) override {
    state_.horizon = std::max(state_.horizon, horizon);
    while (!chores_.empty() && chores_.begin()->at < horizon) {
      carry_out(chores_.extract(chores_.begin()).value(), sink);
    }
    return {chores_.empty() ? kNever : chores_.begin()->at, kStart};
  }

  void note_picked(uint32_t pick) override { state_.picks |= uint64_t{1} << pick; }

  void note_cue(uint32_t cue, Instant at) override {
    if ((std::exchange(state_.cues, state_.cues | uint64_t{1} << cue) & uint64_t{1} << cue) != 0) {
      return;
    }
    ensure(at >= state_.horizon, "a guest heard of a cue in its past");
    for (uint32_t place = 0; place < spec_.events.size(); ++place) {
      if (const scenario::Cued cued = spec_.events[place].cued; cued && cued.cue == cue) {
        chores_.insert({at + cued.delay, kEvent, place});
      }
    }
  }

  void save(ByteSink& image) override {
    state_.chores = chores_.size();
    image.write(bytes_of(state_));
    std::ranges::for_each(chores_, [&](const Chore& chore) { image.write(bytes_of(chore)); });
  }

  guest::Prospect prospect() override { return {}; }
  void export_files(guest::FileSink& /*sink*/) override {}
  guest::Report report() override { return {.system_calls = state_.seen, .kernel_bytes = state_.hash}; }

 private:
  enum Kind : uint64_t { kEvent, kReceive, kSend, kPrint, kSettle };
  struct Chore {
    Instant at;
    Kind kind;
    uint64_t number = 0;
    uint64_t sender = 0;
    uint64_t hash = 0;

    auto operator<=>(const Chore&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  };

  [[nodiscard]] int64_t argument(size_t place) const { return std::stoll(spec_.processes.at(0).arguments.at(place)); }

  void repeat(Instant now, Kind kind, size_t place_of_gap) {
    if (const Instant next = now + 1ns + Duration{state_.random.below(2 * argument(place_of_gap))};
        next < at_ns(argument(3))) {
      chores_.insert({next, kind});
    }
  }

  void see(Instant now, uint64_t what) {
    ++state_.seen;
    state_.hash = mix64(state_.hash + what) + to_ns(now);
  }

  void carry_out(const Chore& chore, guest::Sink& sink) {
    switch (chore.kind) {
      case kEvent:
        if (const auto pick = spec_.events[chore.number].pick;
            pick == scenario::kNoPick || (state_.picks >> pick & 1) != 0) {
          see(chore.at, chore.number);
          send(chore.at, draw_neighbour(), sink);
        }
        break;
      case kReceive:
        see(chore.at, chore.hash);
        // No real guest answers sooner, and plans count on that.
        if (state_.hash % 5 < 3) {
          chores_.insert(
              {chore.at + guest::world().scenario().network.receive_delay, kSend, state_.seen, chore.sender});
        }
        break;
      case kSend:
        send(chore.at, chore.sender != 0 ? Ipv4Address{static_cast<uint32_t>(chore.sender)} : draw_neighbour(), sink);
        if (chore.sender == 0) {
          repeat(chore.at, kSend, 1);
        }
        break;
      case kPrint:
        sink.output(chore.at, guest::OutputStream::kStdout, as_view(fmt::format("line {}.\n", state_.lines++)));
        repeat(chore.at, kPrint, 2);
        break;
      case kSettle:
        argument(4) != 0 ? sink.failed(chore.at, spec_.name + " failed") : sink.settled(chore.at);
        break;
    }
  }

  Ipv4Address draw_neighbour() {
    const auto& guests = guest::world().scenario().guests;
    return guests[(id_ + 1 + state_.random.below(guests.size() - 1)) % guests.size()].address;
  }

  void send(Instant now, Ipv4Address to, guest::Sink& sink) {
    Bytes packet(28 + (state_.random.chance(0.5) ? 0 : state_.random.below(kEthernetMtu - 27)));
    const iphdr header{.ihl = 5,
                       .version = 4,
                       .tot_len = htons(packet.size()),
                       .ttl = IPDEFTTL,
                       .protocol = IPPROTO_UDP,
                       .saddr = htonl(spec_.address.value),
                       .daddr = htonl(to.value)};
    std::memcpy(packet.data(), &header, sizeof header);
    std::memcpy(packet.data() + sizeof header, &state_.hash, sizeof state_.hash);
    sink.transmit(now, now, packet);
  }

  GuestId id_;
  const scenario::Guest& spec_;
  struct {
    Random random;
    Instant horizon;
    uint64_t hash = 0;
    uint64_t seen = 0;
    uint64_t packets = 0;
    uint64_t lines = 0;
    uint64_t cues = 0;
    uint64_t picks = 0;
    uint64_t chores = 0;
  } state_;
  std::set<Chore> chores_;
};

}  // namespace

std::unique_ptr<guest::Guest> make_toy_guest(GuestId id, uint32_t /*slot*/, ByteSource* image) {
  return std::make_unique<ToyGuest>(id, image);
}

}  // namespace simclock::horizons
