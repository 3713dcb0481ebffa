#include "engine/plan/cost_model.h"

#include <algorithm>
#include <cmath>

namespace simclock::engine::cost {
namespace {

// To hear from the other workers: when each has a core to spin on, and when they must sleep.
constexpr double kSpinningRoundSeconds = 1.5e-6;
constexpr double kSleepingRoundSeconds = 20e-6;
// Where threads outnumber cores, some cores idle while a thread that others wait for is queued.
constexpr double kCrowdingFactor = 1.15;
// What the two relays add to a round trip.
constexpr double kRelaySeconds = 80e-6;
constexpr double kShareOfFarStalls = 0.25;
constexpr double kSurchargeOnADoubling = 0.1;

double seconds_of(Coupling coupling) { return in_seconds(std::max(coupling.lookahead, 1ns)); }

// Random wake-ups make the workers' clocks drift apart, until the lookahead stops the leader. Two such random walks
// lose half a wake-up in each lookahead, whatever their load, and more lose about ln n times that. At worst they all
// run in turn.
double unevenness(const Crew& crew, Coupling workers) {
  const double drift = kWakeUpSeconds / 2 / seconds_of(workers) * std::max(std::log(workers.parts), 1.0);
  const double in_turn = crew.total - crew.busiest;
  return drift * in_turn / (drift + in_turn);
}

// A relay takes the workers' cores at random times, so they end each round one after another, and the last leaves the
// other cores idle. That counts for less among many cores.
double beside_a_relay(const Crew& crew, uint32_t cores) {
  constexpr double kCoresDisturbed = 4;
  const double idle_part = (1 - 1.0 / cores) * std::min(kCoresDisturbed / cores, 1.0);
  return (crew.total + crew.relay_load) / cores + idle_part * crew.busiest;
}

}  // namespace

void Crew::add_worker(double load) {
  ++workers;
  busiest = std::max(busiest, load);
  total += load;
}

double on_one_host(const Crew& crew, Coupling workers) {
  const uint32_t cores = is_tight(workers.lookahead) ? crew.quiet_cores : crew.cores;
  const double threads_a_core = static_cast<double>(crew.workers + (crew.relay_load > 0 ? 1 : 0)) / cores;
  const bool crowded = threads_a_core > 1 && crew.workers > 1;
  const double even_share = (crew.total + crew.relay_load) / cores * (crowded ? kCrowdingFactor : 1);
  const double work = std::max(
      {crew.busiest, crew.relay_load, even_share, crowded && crew.has_far_peers ? beside_a_relay(crew, cores) : 0});
  if (crew.workers <= 1) {
    return work;
  }
  const double round = crowded ? kSleepingRoundSeconds * threads_a_core : kSpinningRoundSeconds;
  return work + unevenness(crew, workers) + round / seconds_of(workers);
}

double flight_seconds(Duration round_trip) { return (in_seconds(round_trip) + kRelaySeconds) / 2; }

// A host can advance by a lookahead for each message's flight, and waits for the slowest of its near peers' messages.
// A stall anywhere else reaches it too, though some of that is absorbed on the way.
double between_hosts(Coupling near, size_t hosts, Duration round_trip) {
  if (hosts <= 1) {
    return 0;
  }
  return flight_seconds(round_trip) * (1 + std::log2(near.parts) + kShareOfFarStalls * std::log2(hosts)) /
         seconds_of(near);
}

double rating(double slowdown, size_t parts) {
  return slowdown * (1 + kSurchargeOnADoubling * std::log2(std::max<size_t>(parts, 1)));
}

}  // namespace simclock::engine::cost
