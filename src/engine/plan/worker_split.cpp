#include "engine/plan/worker_split.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

namespace simclock::engine {
namespace {

// A core's caches hold about this many busy guests, and one that has left them costs about twice as much.
constexpr size_t kGuestsThatStayWarm = 110;
constexpr double kCostOfAColdGuest = 2;
constexpr size_t kMostTurns = 4;

cost::Crew crew_of(const std::vector<Row>& workers, cost::Crew host) {
  for (const Row worker : workers) {
    host.add_worker(load_of(worker));
  }
  return host;
}

double warm_part_of(size_t guests) { return 1.0 * kGuestsThatStayWarm / std::max(guests, kGuestsThatStayWarm); }

// The factor by which cold guests slow a core. Between two wake-ups in one turn, only the guests of one worker have had
// the core; before a turn's first, those of all its workers. It only compares splits, since loads include a usual
// chill.
double chill_of(const std::vector<Row>& workers, const cost::Crew& crew, Duration turn) {
  size_t guests = 0;
  std::ranges::for_each(workers, [&](Row worker) { guests += worker.size(); });
  const size_t most = std::ranges::max(workers, {}, &Row::size).size();
  const double wake_ups_in_a_turn = crew.total / guests / cost::kWakeUpSeconds * in_seconds(turn);
  const double warm = std::lerp(warm_part_of(most), warm_part_of(std::max(guests / crew.cores, most)),
                                1 / std::max(wake_ups_in_a_turn, 1.0));
  return std::lerp(kCostOfAColdGuest, 1, warm);
}

// Half of a cut's gap is counted, as the ports that its two sides share may take the rest. Nor do those ports gain from
// a window, which would make a cut through a pod look cheap.
double rating_of(const std::vector<Row>& workers, const cost::Crew& host) {
  cost::Coupling coupling = coupling_of(workers);
  coupling.lookahead /= 2;
  const cost::Crew crew = crew_of(workers, host);
  return cost::rating(cost::on_one_host(crew, coupling) * chill_of(workers, crew, coupling.lookahead),
                      std::min<size_t>(workers.size(), host.cores));
}

// Fewer than the cores wait for each other less, and leave one for the relay. More take turns, each with few
// enough guests to keep them in the cache.
std::set<size_t> worker_counts(uint32_t cores, size_t guests) {
  const size_t turns = std::max<size_t>(guests / (cores * kGuestsThatStayWarm), 1);
  std::set<size_t> counts = {cores, std::max(cores - 1, 1U), cores * turns};
  for (size_t count = 2; count < cores; count *= 2) {
    counts.insert(count);
  }
  return counts;
}

}  // namespace

double slowdown_of(const std::vector<Row>& workers, const cost::Crew& host, Duration window) {
  cost::Coupling coupling = coupling_of(workers);
  coupling.lookahead += window;
  return cost::on_one_host(crew_of(workers, host), coupling);
}

std::vector<Row> split_among_workers(Row row, const cost::Crew& host) {
  std::vector<Row> best;
  double best_rating = std::numeric_limits<double>::infinity();
  const auto consider = [&](std::vector<Row> workers) {
    const double rating = rating_of(workers, host);
    if (rating < best_rating) {
      best = std::move(workers);
      best_rating = rating;
    }
  };
  for (const auto& groups : groupings(row)) {
    if (!std::ranges::all_of(groups, fits_in_a_worker)) {
      continue;
    }
    for (const size_t count : worker_counts(host.cores, row.size())) {
      consider(pack(groups, count));
    }
    // Where the groups do not divide evenly among the cores, the host's scheduler can even them out.
    if (groups.size() <= kMostTurns * host.cores) {
      consider(groups);
    }
    if (divide_evenly(groups, host.cores)) {
      break;
    }
  }
  return best;
}

}  // namespace simclock::engine
