#include "forwarding.h"

#include <fmt/format.h>
#include <malloc.h>
#include <netinet/ip.h>

#include <bit>
#include <ctime>
#include <deque>

#include "base/random.h"
#include "engine/worker/forwarder.h"
#include "scenario/units.h"

namespace simclock::engine {
namespace {

// Corvid's traffic.
constexpr size_t kPacketBytes = 200;
constexpr Duration kBetweenAGuestsPackets = 570us;
constexpr uint64_t kPeersOfAGuest = 333;

constexpr size_t kPackets = 300'000;
constexpr Duration kLongestRound = 24us;

size_t bytes_in_use() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

class Network final : public Forwarder::Exits {
 public:
  Network(const scenario::Scenario& scenario, const Plan& plan, const HostLayout& layout)
      : plan_(plan), decisions_(scenario, {}) {
    for (WorkerId worker = 0; worker < plan.workers.size(); ++worker) {
      forwarders_.emplace_back(scenario, layout, worker, decisions_, *this);
      for (const auto& [to, lookahead] : layout.lookahead.from[worker]) {
        round_ = std::min(round_, lookahead.least());
      }
    }
    guests_ = scenario.guests.size();
  }

  // Sends the same packets each time.
  void run() {
    random_ = Random(1, "forwarding");
    launched_ = delivered_ = crossings_ = 0;
    for (; delivered_ < kPackets; now_ += round_) {
      for (WorkerId worker = 0; worker < forwarders_.size(); ++worker) {
        forwarders_[worker].run_inbound(now_ + round_, now_ + round_);
        launch(worker);
        forwarders_[worker].run_outbound(now_ + round_);
        forwarders_[worker].run_shared(now_ + round_);
      }
    }
  }

  void print(double seconds) {
    double all_hops = 0;
    double most_hops = 0;
    for (Forwarder& forwarder : forwarders_) {
      double hops = 0;
      for (const auto& sample : forwarder.save(now_, 0).unsampled) {
        hops += std::bit_cast<records::PortSample>(sample).packets;
      }
      all_hops += hops;
      most_hops = std::max(most_hops, hops);
    }
    fmt::print("a packet takes {:.2f} us, {:.1f} hops and {:.1f} changes of worker; ", seconds * 1e6 / kPackets,
               all_hops / kPackets / 2, static_cast<double>(crossings_) / kPackets);
    fmt::print("the busiest worker has {:.2f} times its share\n", most_hops * forwarders_.size() / all_hops);
  }

  void to_worker(WorkerId worker, Instant /*due*/, network::Transit& packet) override {
    ++crossings_;
    forwarders_[worker].enqueue(network::copy_first_transit(packet.with_bytes()));
  }
  void expect(Instant /*due*/, network::Transit& /*packet*/) override {}
  void to_guest(network::OwnedTransit /*packet*/) override { ++delivered_; }

 private:
  void launch(WorkerId worker) {
    const std::vector<GuestId>& guests = plan_.workers[worker].guests;
    const Duration between = kBetweenAGuestsPackets / guests.size();
    for (Instant at = now_ + Duration{random_.below(between.count())}; at < now_ + round_ && launched_ < kPackets;
         at += between, ++launched_) {
      const GuestId source = guests[random_.below(guests.size())];
      const uint64_t peer = mix64(source * kPeersOfAGuest + random_.below(kPeersOfAGuest));
      const GuestId destination = (source + 1 + peer % (guests_ - 1)) % guests_;
      const iphdr header{.ihl = sizeof(iphdr) / 4, .ttl = IPDEFTTL, .saddr = source, .daddr = destination};
      std::memcpy(packet_.data(), &header, sizeof header);
      forwarders_[worker].launch(source, destination, at, 0, packet_);
    }
  }

  const Plan& plan_;
  events::Decisions decisions_;
  std::deque<Forwarder> forwarders_;
  size_t guests_ = 0;
  Duration round_ = kLongestRound;
  Instant now_;
  Random random_;
  std::array<uint8_t, kPacketBytes> packet_{};
  size_t launched_ = 0;
  size_t crossings_ = 0;
  size_t delivered_ = 0;
};

}  // namespace

void time_forwarding(const scenario::Scenario& scenario, const Plan& plan, const HostLayout& layout) {
  const size_t bytes_before = bytes_in_use();
  Network network(scenario, plan, layout);
  network.run();  // Whatever is made on first use is not timed.
  const std::clock_t began = std::clock();
  network.run();
  fmt::print("the forwarders hold {}; ", scenario::format_bytes(bytes_in_use() - bytes_before));
  network.print(static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
}

}  // namespace simclock::engine
