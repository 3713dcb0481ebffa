#include "engine/plan/worker_split.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

namespace simclock::engine {
namespace {

// Finer cuts than these have less lookahead.
constexpr size_t kEnoughGroups = 8;
// In one data centre few of a store's guests compute in the same microseconds. More workers then only spread its code
// over more caches, and translate it more often.
constexpr size_t kWidestIfTight = 8;

cost::Crew crew_of(const std::vector<Row>& workers, cost::Crew host) {
  for (const Row worker : workers) {
    host.add_worker(load_of(worker));
  }
  return host;
}

// Half of a cut's gap is counted, as the ports that its two sides share may take the rest. Nor do those ports gain from
// a window, which would make a cut through a pod look cheap.
double rating_of(const std::vector<Row>& workers, const cost::Crew& host) {
  cost::Coupling coupling = coupling_of(workers);
  coupling.lookahead /= 2;
  return cost::rating(cost::on_one_host(crew_of(workers, host), coupling), workers.size());
}

bool is_one_data_centre(Row row) { return is_flat(row) && cost::is_tight(row.back().gap_before); }

// Fewer than the cores wait for each other less, and leave one for the relay.
std::set<size_t> worker_counts(const cost::Crew& host) {
  const uint32_t cores = host.cores;
  std::set<size_t> counts = {cores, host.quiet_cores, std::max(cores - 1, 1U)};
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
    // All the counts that are too few to hold the guests give the same workers.
    for (size_t packed = 0; const size_t count : worker_counts(host)) {
      if (count > packed) {
        std::vector<Row> workers = pack(groups, count);
        packed = workers.size();
        consider(std::move(workers));
      }
    }
    // Where the groups do not divide evenly among the cores, the host's scheduler can even them out.
    if (groups.size() <= 2 * host.cores) {
      consider(groups);
    }
    if (divide_evenly(groups, host.cores)) {
      break;
    }
  }
  return best;
}

std::vector<Row> widened(std::vector<Row> workers, Row row, const cost::Crew& host) {
  constexpr size_t kWidest = 16;
  const size_t wanted =
      std::min({is_one_data_centre(row) ? kWidestIfTight : kWidest, row.size() / 2, size_t{host.quiet_cores}});
  if (row.size() < cost::kGuestsWorthAWideStart || workers.size() >= wanted) {
    return workers;
  }
  for (const auto& groups : groupings(row)) {
    if (groups.size() >= std::min(wanted, kEnoughGroups) && std::ranges::all_of(groups, fits_in_a_worker)) {
      const std::vector<Row> wide = pack(groups, wanted);
      return wide.size() > workers.size() ? wide : workers;
    }
  }
  return workers;
}

std::vector<Row> few_tight_workers(Row row, const cost::Crew& host) {
  if (row.size() < cost::kGuestsWorthAWideStart || !is_one_data_centre(row)) {
    return {};
  }
  const std::vector<Row> workers = widened(split_among_workers(row, host), row, host);
  return workers.size() <= kWidestIfTight ? workers : std::vector<Row>{};
}

bool has_room_to_deal(size_t guests, size_t cores) {
  // With fewer, the ports' worker takes too large a part of them.
  constexpr size_t kLeastCores = 6;
  return guests >= cost::kGuestsWorthAWideStart && cores >= kLeastCores;
}

// Guests of one rack that are on several workers share its ports. A worker that had those and guests too would hold the
// others to half of the lookahead whenever it was busy, so the ports get workers of their own.
std::optional<DealtWorkers> dealt(const std::vector<Row>& workers, Row row, const cost::Crew& host,
                                  bool is_first_guess) {
  // Ports' workers seldom sleep, so few guests get fewer of them.
  constexpr size_t kGuestsForAPortWorker = 64;
  // A large host's agent has a store's checkpoints and files to write meanwhile.
  const size_t for_workers = std::min(host.quiet_cores, host.cores - host.cores / 16 * 2);
  // The most guests that are busy in one lookahead grow far more slowly than the store.
  constexpr double kWorkersForTheRootOfTheGuests = 1.5;
  const size_t guess =
      std::max(static_cast<size_t>(kWorkersForTheRootOfTheGuests * std::sqrt(row.size())), kWidestIfTight);
  const size_t cores = std::min(is_first_guess ? std::min(guess, row.size() / 2) : workers.size(), for_workers);
  if (!has_room_to_deal(row.size(), cores) || !is_flat(row)) {
    return std::nullopt;
  }
  const auto [least, widest] = std::ranges::minmax(row.subspan(1), {}, &Seat::gap_before);
  const bool splits_racks = coupling_of(workers).lookahead < widest.gap_before;
  // Being wider is no reason by itself, unless the racks are too few.
  const size_t alike = std::max(workers.size(), std::min(cores, kEnoughGroups) - 1);
  if (!splits_racks && !are_kinds_uneven(workers, alike)) {
    return std::nullopt;
  }
  // Guests that are all equally far apart are on one router, or each on its own.
  const bool shares_ports = least.gap_before < widest.gap_before;
  const size_t wanted_for_ports =
      std::min((cores + kCoresForAPortWorker / 2) / kCoresForAPortWorker, 1 + row.size() / kGuestsForAPortWorker);
  const size_t for_ports = shares_ports ? wanted_for_ports : 0;
  return DealtWorkers{deal_among_workers(row, cores - for_ports), for_ports};
}

}  // namespace simclock::engine
