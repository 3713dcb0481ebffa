// Real relays and pacers take their steps in a drawn order, around workers whose events only lead to other events.

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/random.h"
#include "base/serialize.h"
#include "engine/sync/pacer.h"
#include "engine/sync/relay.h"
#include "engine/sync/sent_packets.h"
#include "unit/engine/test_cluster.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

using network::Transit;

constexpr Instant kLastEvent = kStart + 230ms;

// Each worker begins chains of events, which go on within it or by packets.
class ToyWorker {
 public:
  ToyWorker(const Plan& plan, const PlanLayout& layout, const Exchange::Descriptors& memory, WorkerId id,
            Duration mean_gap, uint32_t chains)
      : layout_(layout),
        exchange_(plan, plan.workers[id].host, memory),
        id_(id),
        mean_gap_(mean_gap),
        pacer_(exchange_, layout, id, Grid(0ns)),
        sent_(layout.lookahead, id) {
    for (uint32_t chain = 0; chain < chains; ++chain) {
      events_.emplace(kStart + 1us * id + mean_gap * chain, id + chain * plan.workers.size());
    }
  }

  [[nodiscard]] uint64_t history() const { return history_; }
  [[nodiscard]] uint64_t handled() const { return handled_; }
  [[nodiscard]] bool is_done() const { return clock_ >= kNever; }

  // Like a real one, it leaves its clock behind while it rests, unless it is called.
  void step() {
    const Instant next = next_event();
    if (clock_ < horizon_ && horizon_ >= kNever && next == kNever) {
      pacer_.stopped(sent_.outlook(clock_ = kNever, kNever), kNever);
    } else if (clock_ < horizon_) {
      for (; next < horizon_ && next_event() == next; events_.erase(events_.begin())) {
        handle(next, events_.begin()->second);
      }
      pacer_.publish(clock_ = std::min(next + 1ns, horizon_));
    } else if (!is_done()) {
      pacer_.stopped(sent_.outlook(clock_, next), kNever);
      const bool is_stirred = receive();
      const uint32_t calls = exchange_.desk(local()).calls.load();
      const Instant horizon = pacer_.horizon(clock_, next_event());
      const bool is_called = std::exchange(calls_, calls) != calls;
      const bool has_made_room = std::exchange(has_made_room_, false);
      if (receive() || is_stirred || has_made_room || is_called ||
          horizon >= std::min(next, exchange_.board(id_).quiet_until.load())) {
        horizon_ = std::max(horizon_, horizon);
      }
    }
  }

  // For a relay that finds its ring full, as in a long feed.
  void make_room() { has_made_room_ |= receive(); }

 private:
  [[nodiscard]] LocalIndex local() const { return exchange_.local_index_of(id_); }
  [[nodiscard]] Instant next_event() const { return events_.empty() ? kNever : events_.begin()->first; }

  [[nodiscard]] network::PortId port_of(WorkerId worker) const {
    const WorkerId owner = layout_.copies.is_copier(worker) ? layout_.copies.copiers.front() : worker;
    return std::ranges::find(layout_.ports, owner, &PortPlace::worker) - layout_.ports.begin();
  }

  void handle(Instant now, uint32_t name) {
    ++handled_;
    history_ = mix64(history_ + to_ns(now)) + name;
    Random random(history_, "event");
    const auto& [to, lookahead] = layout_.lookahead.from[id_][random.below(layout_.lookahead.from[id_].size())];
    const Duration gap{random.chance(0.5) ? 0 : random.below(4 * mean_gap_.count())};
    if (now > kLastEvent) {
      return;
    }
    if (to == id_ || random.chance(0.3)) {
      events_.emplace(now + gap + 1ns, name);
      return;
    }
    const Instant due = now + lookahead.least() + gap;
    const auto& by_rank = layout_.copies.copier_by_rank;
    // A large one does not ride the tree.
    Bytes packet(sizeof(Transit) + (random.chance(0.5) ? kIpHeaderBytes : kLargestMtu));
    const Transit header{.at = due + layout_.ports[port_of(to)].offset,
                         .turn = name,
                         .port = port_of(to),
                         .came_from = port_of(id_),
                         .destination = static_cast<network::Rank>(std::ranges::find(by_rank, to) - by_rank.begin()) %
                                        static_cast<network::Rank>(layout_.order.guests.size()),
                         .size = static_cast<uint16_t>(packet.size() - sizeof(Transit)),
                         .checkpoint_mark = network::mark_of(0)};
    copy_bytes(bytes_of(header), packet.data());
    sent_.add(to, due, clock_);
    exchange_.send(local(), exchange_.local_index_of(to), packet, [] {});
  }

  bool receive() {
    const bool is_stirred = pacer_.take_stamp();
    exchange_.receive(local(), [&](ByteView bytes) {
      const auto packet = load<Transit>(bytes.data());
      const Instant due = packet.at - layout_.ports[packet.port].offset;
      EXPECT_GE(due, std::max(clock_, horizon_)) << "at worker " << id_;
      if (!packet.is_ghost()) {
        events_.emplace(due, packet.turn);
      }
    });
    return is_stirred;
  }

  const PlanLayout& layout_;
  Exchange exchange_;
  WorkerId id_;
  Duration mean_gap_;
  Pacer pacer_;
  SentPackets sent_;
  std::set<std::pair<Instant, uint32_t>> events_;
  Instant clock_ = kStart;
  Instant horizon_ = kNotStarted;
  uint32_t calls_ = 0;
  bool has_made_room_ = false;
  uint64_t history_ = 0;
  uint64_t handled_ = 0;
};

class ToyCluster {
 public:
  ToyCluster(const Plan& plan, Duration mean_gap, uint32_t chains = 1)
      : plan_(plan), mean_gap_(mean_gap), chains_(chains) {
    for (const auto& [host, neighbours] : plan.neighbours) {
      hosts_.try_emplace(host, *this, host, std::nullopt);
    }
  }

  // Some parts are far slower than others for a while. Up to `most_lost` hosts are lost together, once `lost_after`
  // events have been handled.
  std::vector<uint64_t> run(Random random, uint64_t lost_after = UINT64_MAX, size_t most_lost = 1) {
    constexpr uint64_t kMostSteps = 5'000'000;
    uint64_t salt = 0;
    const auto is_held_up = [&](uint64_t part) { return mix64(salt + part) % 4 == 0; };
    for (uint64_t step = 0; !is_done() && step < kMostSteps && !::testing::Test::HasFailure(); ++step) {
      salt = step % 400 == 0 ? random.next() : salt;
      const uint32_t number = random.below(hosts_.size());
      const uint32_t other = random.below(hosts_.size());
      Host& host = hosts_.at(number);
      if (const uint64_t choice = random.below(4); choice == 0 && !is_held_up(number)) {
        host.relay.tell_peers(sender(number));
      } else if (choice == 1 && !is_held_up(100 * (other + 1) + number)) {
        deliver(other, number);
      } else if (const size_t local = random.below(host.workers.size()); !is_held_up(10'000 * (number + 1) + local)) {
        host.workers[local].step();
      }
      if (step % 16 == 0 && handled() >= lost_after) {
        lost_after = UINT64_MAX;
        std::set<uint32_t> lost{number};
        for (size_t more = 1; more < most_lost; ++more) {
          lost.insert(random.below(hosts_.size()));
        }
        replace(lost, random);
      }
    }
    EXPECT_TRUE(is_done());
    std::vector<uint64_t> histories;
    for_each_worker([&](const ToyWorker& worker) { histories.push_back(worker.history()); });
    return histories;
  }

  [[nodiscard]] uint64_t messages() const { return messages_; }
  [[nodiscard]] uint64_t handled() const {
    uint64_t all = 0;
    for_each_worker([&](const ToyWorker& worker) { all += worker.handled(); });
    return all;
  }

 private:
  struct Host {
    Host(ToyCluster& cluster, uint32_t host, std::optional<network::CheckpointNumber> replays_from,
         const std::set<uint32_t>& fellows = {})
        : memory(Exchange::create(cluster.plan_, host, {})),
          exchange(cluster.plan_, host, memory),
          relay(exchange, cluster.plan_, host, cluster.layout_, Grid(0ns),
                {[] { return 1 << 28; }, replays_from, kStart, fellows},
                [this] { std::ranges::for_each(workers, &ToyWorker::make_room); }) {
      for (const WorkerId worker : exchange.local_workers()) {
        workers.emplace_back(cluster.plan_, cluster.layout_, memory, worker, cluster.mean_gap_, cluster.chains_);
      }
    }

    Exchange::Descriptors memory;
    Exchange exchange;
    Relay relay;
    std::deque<ToyWorker> workers;
  };

  void for_each_worker(const std::function<void(const ToyWorker&)>& visit) const {
    for (const auto& [number, host] : hosts_) {
      std::ranges::for_each(host.workers, visit);
    }
  }
  [[nodiscard]] bool is_done() const {
    return std::ranges::all_of(
        hosts_, [](const auto& host) { return std::ranges::all_of(host.second.workers, &ToyWorker::is_done); });
  }

  Relay::Send sender(uint32_t from) {
    return [this, from](uint32_t to, ByteView message) {
      ++messages_;
      links_[{from, to}].emplace_back(message.begin(), message.end());
    };
  }
  void deliver(uint32_t from, uint32_t to) {
    if (std::deque<Bytes>& link = links_[{from, to}]; !link.empty()) {
      hosts_.at(to).relay.hear(from, link.front());
      hosts_.at(to).relay.show_what_was_heard();
      link.pop_front();
    }
  }

  // The others turn away from them one by one, and hear each other meanwhile. Each misses some of their last messages.
  void replace(const std::set<uint32_t>& lost, Random& random) {
    const size_t count = hosts_.size();
    std::erase_if(hosts_, [&](const auto& host) { return lost.contains(host.first); });
    std::erase_if(
        links_, [&](const auto& link) { return lost.contains(link.first.first) && lost.contains(link.first.second); });
    for (const uint32_t gone : lost) {
      for (const uint32_t peer : peers_of(plan_, gone)) {
        if (lost.contains(peer)) {
          continue;
        }
        std::deque<Bytes> feed;
        hosts_.at(peer).relay.feed(gone, 0, sender(peer), [&](uint32_t, ByteView message) {
          feed.emplace_back(message.begin(), message.end());
        });
        links_[{peer, gone}] = std::move(feed);
        links_.erase({gone, peer});
        for (int step = 0; step < 200; ++step) {
          if (const uint32_t host = random.below(count); !lost.contains(host)) {
            deliver(random.below(count), host);
            std::ranges::for_each(hosts_.at(host).workers, &ToyWorker::step);
            hosts_.at(host).relay.tell_peers(sender(host));
          }
        }
      }
    }
    for (const uint32_t gone : lost) {
      std::set<uint32_t> fellows = lost;
      fellows.erase(gone);
      hosts_.try_emplace(gone, *this, gone, 0, fellows);
    }
  }

  const Plan& plan_;
  const PlanLayout layout_ = decode<PlanLayout>(plan_.details);
  Duration mean_gap_;
  uint32_t chains_;
  std::map<uint32_t, Host> hosts_;
  std::map<std::pair<uint32_t, uint32_t>, std::deque<Bytes>> links_;
  uint64_t messages_ = 0;
};

Plan plan_of_racks(uint32_t racks, uint32_t hosts, uint32_t cores) {
  testing::Sketch sketch{{.duration = 1s}};
  const auto spine = sketch.router();
  for (uint32_t rack = 0; rack < racks; ++rack) {
    const auto leaf = sketch.router();
    sketch.link(leaf, spine, {.latency = 10us});
    for (int guest = 0; guest < 6; ++guest) {
      sketch.guest(leaf).access.latency = 100us;
    }
  }
  return plan_for(sketch.scenario, hosts, cores, 20ms);
}

// The first guest is far from the others, which share a switch. Each has a host of its own.
Plan plan_of_a_far_client(uint32_t hosts, Duration distance) {
  testing::Sketch sketch{{.duration = 1s}};
  const auto office = sketch.router();
  const auto centre = sketch.router();
  sketch.link(office, centre, {.latency = distance});
  for (uint32_t guest = 0; guest < hosts; ++guest) {
    sketch.guest(guest == 0 ? office : centre).host = guest;
  }
  return plan_for(sketch.scenario, hosts, 1);
}

class PromiseSchedules : public ::testing::TestWithParam<uint64_t> {};

TEST_P(PromiseSchedules, LetNoPacketComeLateAndLoseNoneWithAHost) {
  Random random(GetParam(), "schedule");
  const uint32_t hosts = 3 + random.below(3);
  const Plan plan = plan_of_racks(random.chance(0.5) ? hosts : 2, hosts, 1 + random.below(3));
  const Duration mean_gap = 500us * (1 << random.below(7));
  ToyCluster calm(plan, mean_gap);
  const std::vector<uint64_t> expected = calm.run(Random(random.next(), "calm"));
  const uint64_t lost_after = random.below(calm.handled());
  EXPECT_EQ(ToyCluster(plan, mean_gap).run(Random(random.next(), "hurt"), lost_after), expected);
}

TEST_P(PromiseSchedules, DoLikewiseWithOnlyClocksThroughTheTree) {
  Random random(GetParam(), "schedule");
  const uint32_t hosts = 4 + random.below(3);
  Plan plan = plan_of_racks(random.chance(0.5) ? hosts : 2, hosts, 1 + random.below(2));
  const Duration mean_gap = 4ms * (1 << random.below(4));
  ToyCluster calm(plan, mean_gap);
  const std::vector<uint64_t> expected = calm.run(Random(random.next(), "calm"));
  plan.tree = {plan.lookahead_between_hosts, 2};
  const uint64_t lost_after = random.below(calm.handled());
  EXPECT_EQ(ToyCluster(plan, mean_gap).run(Random(random.next(), "hurt"), lost_after), expected);
}

TEST_P(PromiseSchedules, DoLikewiseWithSeveralHostsLostTogether) {
  Random random(GetParam(), "schedule");
  const uint32_t hosts = 4 + random.below(4);
  Plan plan = plan_of_racks(random.chance(0.5) ? hosts : 2, hosts, 1 + random.below(2));
  const Duration mean_gap = 2ms * (1 << random.below(5));
  ToyCluster calm(plan, mean_gap);
  const std::vector<uint64_t> expected = calm.run(Random(random.next(), "calm"));
  if (GetParam() % 2 == 0) {
    plan.tree = {plan.lookahead_between_hosts, 2};
  }
  const uint64_t lost_after = random.below(calm.handled());
  EXPECT_EQ(ToyCluster(plan, mean_gap).run(Random(random.next(), "hurt"), lost_after, hosts - 1), expected);
}

TEST_P(PromiseSchedules, NeedNoTimeoutWhereAFarClientSendsToNearServers) {
  Random random(GetParam(), "schedule");
  const uint32_t hosts = 3 + random.below(3);
  const Plan plan = plan_of_a_far_client(hosts, 5ms * (1 << random.below(4)));
  const Duration mean_gap = 500us * (1 << random.below(3));
  constexpr uint32_t kChains = 8;
  ToyCluster calm(plan, mean_gap, kChains);
  const std::vector<uint64_t> expected = calm.run(Random(random.next(), "calm"));
  const uint64_t lost_after = random.below(calm.handled());
  EXPECT_EQ(ToyCluster(plan, mean_gap, kChains).run(Random(random.next(), "hurt"), lost_after), expected);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PromiseSchedules, ::testing::Range<uint64_t>(0, 20));

// Clocks would have to pass a thousand lookaheads, and a skip takes a message from every host to every other.
TEST(SparseEvents, CostOneMessageToEachHost) {
  constexpr uint32_t kHosts = 8;
  const Plan plan = plan_of_racks(kHosts, kHosts, 1);
  ToyCluster cluster(plan, 10ms);
  cluster.run(Random(1, "sparse"));
  EXPECT_GT(cluster.handled(), 100);
  EXPECT_LT(cluster.messages(), 2 * (kHosts - 1) * cluster.handled());
}

}  // namespace
}  // namespace simclock::engine
