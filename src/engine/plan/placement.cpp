#include "engine/plan/placement.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <set>
#include <utility>

#include "engine/plan/dealing.h"
#include "engine/plan/reseating.h"
#include "engine/plan/worker_split.h"

namespace simclock::engine {
namespace {

constexpr double kInfinite = std::numeric_limits<double>::infinity();
// Hosts to a group of guests, or groups to a host, up to which the counts that divide evenly are tried.
constexpr size_t kMostWaysToDivide = 5;
// Where no plan fits, one this much fuller than the least full is as good.
constexpr double kAboutAsFull = 1.1;
// Another shortage costs one recovery, but guests that are parted to spare it may be slow for the rest of the run.
constexpr double kWorthATightFit = 2;
// So much slower may a plan be that moves few guests.
constexpr double kWorthStaying = 1.08;
constexpr double kUnevenLoad = 1.25;

// By rank, a position among the chosen hosts.
using Seating = std::vector<uint32_t>;
constexpr uint32_t kFree = ~uint32_t{0};

// Guests move by a checkpoint, so a disk that has no room for one can only go on filling.
void keep_room_for_checkpoints(std::vector<GuestPlacement>& placements) {
  constexpr double kTightFill = 0.7;
  // More than uneven loads can explain: it is the price of parting guests that belong together.
  constexpr double kFarSlower = 30;
  const double least = std::ranges::min_element(placements, {}, &GuestPlacement::checkpoint_fill)->checkpoint_fill;
  const double limit = least <= kFullHost ? std::max(kTightFill, least * kAboutAsFull) : kInfinite;
  double with_room = kInfinite;
  for (const GuestPlacement& placement : placements) {
    with_room = placement.checkpoint_fill <= limit ? std::min(with_room, placement.slowdown) : with_room;
  }
  std::erase_if(placements, [&](const GuestPlacement& placement) {
    return placement.checkpoint_fill > limit && (least <= kTightFill || placement.slowdown * kFarSlower > with_room);
  });
}

class GuestPlacer {
 public:
  GuestPlacer(const scenario::Scenario& scenario, const network::GuestOrder& order, const Workload& workload,
              const PlanRequest& request)
      : scenario_(scenario),
        order_(order),
        request_(request),
        workload_(workload),
        pool_(scenario, request),
        kinds_(kinds_of_guests(scenario)) {
    Duration gap{};
    for (network::Rank rank = 0; rank < order.guests.size(); ++rank) {
      const GuestId guest = order.guests[rank];
      gap = std::max(gap, order.gap_before[rank]);
      if (!pool_.pin_of(scenario.guests[guest])) {
        free_seats_.push_back({rank, std::exchange(gap, 0ns), workload.of_guest(guest), kinds_[guest]});
      }
    }
    if (!free_seats_.empty()) {
      free_groupings_ = groupings(free_seats_);
    }
  }

  [[nodiscard]] std::vector<GuestPlacement> place() const {
    std::vector<GuestPlacement> placements = place_by_load();
    if (placements.front().surcharge > 1) {
      place_by_bytes(placements);
    }
    const double least = std::ranges::min_element(placements, {}, &GuestPlacement::fill)->fill;
    const double nearly_least = least <= kFullHost ? std::min(least * kAboutAsFull, kFullHost) : least;
    const double limit = least <= request_.most_fill ? request_.most_fill : nearly_least;
    double least_slowdown = kInfinite;
    for (const GuestPlacement& placement : placements) {
      least_slowdown = placement.fill <= limit ? std::min(least_slowdown, placement.slowdown) : least_slowdown;
    }
    std::erase_if(placements, [&](const GuestPlacement& placement) {
      const bool is_worth_the_risk =
          placement.fill <= kFullHost && placement.slowdown * kWorthATightFit < least_slowdown;
      return placement.fill > limit && !is_worth_the_risk;
    });
    keep_room_for_checkpoints(placements);
    std::ranges::stable_sort(placements, {}, &GuestPlacement::rating);
    if (auto staying = reseated(placements.front())) {
      placements.insert(placements.begin(), std::move(*staying));
    }
    return placements;
  }

 private:
  // A row that is cut afresh shifts every boundary, and each guest that changes worker is restored while the clock
  // stands still. Workers in one memory are dealt by kind, which this would not keep up.
  [[nodiscard]] std::optional<GuestPlacement> reseated(const GuestPlacement& afresh) const {
    if (request_.present.empty() || afresh.shares_memory || free_seats_.empty()) {
      return std::nullopt;
    }
    HostSelection selection{.round_trip = afresh.host_round_trip};
    std::ranges::transform(afresh.shares, std::back_inserter(selection.hosts), &GuestPlacement::Share::host);
    Seating present(order_.guests.size(), kNoBerth);
    for (const SeatedWorker& worker : request_.present) {
      const auto host = std::ranges::find(selection.hosts, worker.host, &ChosenHost::index);
      for (const GuestId guest : host == selection.hosts.end() ? std::vector<GuestId>{} : worker.guests) {
        present[order_.ranks[guest]] = host - selection.hosts.begin();
      }
    }
    std::vector<Berth> berths;
    std::ranges::for_each(fair_shares(selection.hosts, guests_bytes()),
                          [&](double share) { berths.push_back({share}); });
    Seating seating = seat_pinned_guests(selection.hosts);
    for (network::Rank rank = 0; rank < seating.size(); ++rank) {
      if (seating[rank] != kFree) {
        berths[seating[rank]].load += workload_.of_guest(order_.guests[rank]);
      }
    }
    const std::vector<Row> groups = cut_at_gaps(free_seats_, afresh.host_gap);
    for (size_t group = 0; const uint32_t host : reseat(groups, present, berths)) {
      std::ranges::for_each(groups[group++], [&](const Seat& seat) { seating[seat.rank] = host; });
    }
    GuestPlacement staying = weighed(finish(selection, seating, scenario_.window));
    const auto fits = [&](double GuestPlacement::*fill) {
      return staying.*fill <= std::max(afresh.*fill, kComfortableFill);
    };
    if (staying.shares.size() != afresh.shares.size() || staying.rating() > afresh.rating() * kWorthStaying ||
        !fits(&GuestPlacement::fill) || !fits(&GuestPlacement::checkpoint_fill)) {
      return std::nullopt;
    }
    for (size_t host = 0; const std::vector<Seat>& row : rows_of(seating, selection.hosts.size())) {
      const GuestPlacement::Share& share = staying.shares[host++];
      reseat_workers(row, std::span(staying.workers).first(share.end_worker).subspan(share.first_worker));
    }
    staying.is_reseated = true;
    return staying;
  }

  // `workers` have one host's `row` between them. They keep it as it is if they would else be less even.
  void reseat_workers(Row row, std::span<WorkerSummary> workers) const {
    std::vector<const SeatedWorker*> earlier;
    for (const SeatedWorker& worker : request_.present) {
      worker.host == workers.front().host ? earlier.push_back(&worker) : void();
    }
    std::ranges::stable_sort(earlier, std::greater{}, [](const SeatedWorker* worker) { return worker->guests.size(); });
    Seating present(order_.guests.size(), kNoBerth);
    for (uint32_t berth = 0; berth < std::min(earlier.size(), workers.size()); ++berth) {
      std::ranges::for_each(earlier[berth]->guests, [&](GuestId guest) { present[order_.ranks[guest]] = berth; });
    }
    std::vector<Row> parts;
    for (Row rest = row; const WorkerSummary& worker : workers) {
      parts.push_back(rest.first(worker.guests.size()));
      rest = rest.subspan(worker.guests.size());
    }
    const std::vector<Row> groups = cut_at_gaps(row, coupling_of(parts).lookahead);
    std::vector<std::vector<Seat>> hands(workers.size());
    for (size_t group = 0; const uint32_t berth : reseat(groups, present, std::vector<Berth>(workers.size()))) {
      std::ranges::copy(groups[group++], std::back_inserter(hands[berth]));
    }
    const double most_load = load_of(std::ranges::max(parts, {}, load_of)) * kWorthStaying;
    if (std::ranges::all_of(
            hands, [&](Row hand) { return !hand.empty() && fits_in_a_worker(hand) && load_of(hand) <= most_load; })) {
      for (size_t berth = 0; berth < workers.size(); ++berth) {
        workers[berth].guests.clear();
        std::ranges::for_each(hands[berth],
                              [&](const Seat& seat) { workers[berth].guests.push_back(order_.guests[seat.rank]); });
      }
    }
  }

  [[nodiscard]] std::vector<GuestPlacement> place_by_load() const {
    const size_t most = std::min(pool_.size(), std::max(order_.guests.size(), pool_.pinned_count()));
    if (request_.placement == Placement::kSpread) {
      std::vector<GuestPlacement> spread = place_on_each(counts_to_spread_on(most), most);
      if (pool_.size() == request_.hosts.size() || !is_lopsided(spread.front())) {
        return spread;
      }
    }
    return place_on_each(counts_worth_trying(most), most);
  }

  // On all the hosts, in ever smaller groups until there is plenty of room.
  void place_by_bytes(std::vector<GuestPlacement>& placements) const {
    const HostSelection selection = pool_.best(pool_.size());
    const Seating pins = seat_pinned_guests(selection.hosts);
    std::set<Seating> tried;
    for (const auto& grouping : free_groupings_.empty() ? std::vector<std::vector<Row>>(1) : free_groupings_) {
      std::vector<std::vector<network::Rank>> ranks;
      const std::vector<Group> groups = groups_of(grouping, pins, ranks);
      bool has_plenty = false;
      for (const DealingLimits limits : {DealingLimits{kComfortableFill, kUnevenLoad},
                                         {kComfortableFill, kInfinite},
                                         {kFullHost, kUnevenLoad},
                                         {kFullHost, kInfinite},
                                         {kComfortableFill, kInfinite, true},
                                         {kFullHost, kInfinite, true},
                                         {}}) {
        Seating seating = pins;
        for (size_t group = 0; const uint32_t host : deal(groups, selection.hosts, request_, limits)) {
          std::ranges::for_each(ranks[group++], [&](network::Rank rank) { seating[rank] = host; });
        }
        if (tried.insert(seating).second) {
          has_plenty |= placements.emplace_back(weighed(finish(selection, seating, scenario_.window))).surcharge == 1;
        }
      }
      if (has_plenty) {
        return;
      }
    }
  }

  // The rows, and each pinned guest by itself.
  [[nodiscard]] std::vector<Group> groups_of(const std::vector<Row>& rows, const Seating& pins,
                                             std::vector<std::vector<network::Rank>>& ranks) const {
    for (const Row row : rows) {
      std::ranges::transform(row, std::back_inserter(ranks.emplace_back()), &Seat::rank);
    }
    for (network::Rank rank = 0; rank < pins.size(); ++rank) {
      if (pins[rank] != kFree) {
        ranks.push_back({rank});
      }
    }
    const Room room(request_);
    std::vector<Group> groups;
    for (const std::vector<network::Rank>& members : ranks) {
      std::vector<GuestId> guests;
      double load = 0;
      for (const network::Rank rank : members) {
        load += workload_.of_guest(guests.emplace_back(order_.guests[rank]));
      }
      const uint32_t pin = pins[members.front()];
      groups.push_back({room.party_of(guests), load, pin == kFree ? std::nullopt : std::optional(pin)});
    }
    return groups;
  }

  [[nodiscard]] GuestPlacement weighed(GuestPlacement placement) const {
    if (!request_.guest_sizes.empty() || !request_.packs.empty()) {
      const Room room(request_, placement.workers);
      placement.fill = room.fill();
      placement.checkpoint_fill = room.checkpoint_fill();
      placement.surcharge = room.surcharge();
    }
    return placement;
  }

  [[nodiscard]] uint64_t guests_bytes() const {
    return std::max(request_.guests_bytes, order_.guests.size() * cost::kAssumedGuestBytes);
  }

  // Guests that were spread a group to a host no longer divide once a few hosts are lost. The host with two groups then
  // sets the pace, and fewer hosts may well be faster.
  [[nodiscard]] bool is_lopsided(const GuestPlacement& placement) const {
    constexpr double kLopsided = 1.7;
    double total_load = 0;
    double total_cores = 0;
    double worst = 0;
    for (const GuestPlacement::Share& share : placement.shares) {
      double load = 0;
      for (uint32_t worker = share.first_worker; worker < share.end_worker; ++worker) {
        for (const GuestId guest : placement.workers[worker].guests) {
          load += workload_.of_guest(guest);
        }
      }
      total_load += load;
      total_cores += share.host.cores;
      worst = std::max(worst, load / share.host.cores);
    }
    return worst * total_cores > kLopsided * total_load;
  }

  [[nodiscard]] std::vector<GuestPlacement> place_on_each(const std::set<size_t>& counts, size_t most) const {
    std::vector<GuestPlacement> placements;
    double best = kInfinite;
    for (const size_t count : counts) {
      if (const HostSelection selection = pool_.best(count); have_memory(selection.hosts, guests_bytes())) {
        if (auto placement = place_on(selection, best)) {
          const GuestPlacement& its = placements.emplace_back(weighed(std::move(*placement)));
          best = its.fill <= request_.most_fill ? std::min(best, its.slowdown * its.surcharge) : best;
        }
      }
    }
    if (placements.empty()) {
      placements.push_back(weighed(place_on(pool_.best(most), kInfinite).value_or(GuestPlacement{})));
    }
    std::ranges::stable_sort(placements, {}, &GuestPlacement::rating);
    return placements;
  }

  // Counts a quarter apart, and those among which the network's own groups of guests divide evenly.
  [[nodiscard]] std::set<size_t> counts_worth_trying(size_t most) const {
    std::set<size_t> counts = {most};
    for (size_t count = 1; count < most; count += 1 + count / 4) {
      counts.insert(count);
    }
    for (const auto& groups : std::span(free_groupings_).first(std::min<size_t>(free_groupings_.size(), 3))) {
      for (size_t ways = 1; ways <= kMostWaysToDivide; ++ways) {
        counts.insert({groups.size() * ways, (groups.size() + ways - 1) / ways});
      }
    }
    counts.insert({pool_.pinned_count(), pool_.near_count()});
    std::erase_if(counts, [&](size_t count) { return count == 0 || count < pool_.pinned_count() || count > most; });
    return counts;
  }

  // All the hosts; or, when guests are being moved, all but the stragglers. One that has been emptied stays so, since
  // guests that are light enough for it now may be the next to be busy.
  [[nodiscard]] std::set<size_t> counts_to_spread_on(size_t most) const {
    const std::vector<uint32_t> stragglers = request_.guest_load.empty() ? std::vector<uint32_t>{} : pool_.stragglers();
    const size_t sound = std::clamp(pool_.size() - stragglers.size(), pool_.pinned_count(), most);
    const auto is_emptied = [&](uint32_t host) {
      return !request_.present.empty() && std::ranges::count(request_.present, host, &SeatedWorker::host) == 0;
    };
    return {std::ranges::any_of(stragglers, is_emptied) ? sound : most, sound};
  }

  [[nodiscard]] Seating seat_pinned_guests(const std::vector<ChosenHost>& hosts) const {
    Seating seating;
    for (const GuestId guest : order_.guests) {
      const auto pin = pool_.pin_of(scenario_.guests[guest]);
      seating.push_back(pin ? std::ranges::find(hosts, *pin, &ChosenHost::index) - hosts.begin() : kFree);
    }
    return seating;
  }

  // Every host, or if there are too few free guests for that, those with the fewest pinned to them.
  [[nodiscard]] std::vector<uint32_t> takers_of_free_guests(size_t hosts, const Seating& seating) const {
    std::vector<uint32_t> takers(hosts);
    std::iota(takers.begin(), takers.end(), 0);
    if (hosts > free_seats_.size()) {
      std::ranges::stable_sort(takers, {}, [&](uint32_t host) { return std::ranges::count(seating, host); });
      takers.resize(free_seats_.size());
    }
    return takers;
  }

  // None if waiting for other hosts would by itself cost more than `to_beat`.
  [[nodiscard]] std::optional<GuestPlacement> place_on(const HostSelection& selection, double to_beat) const {
    Seating seating = seat_pinned_guests(selection.hosts);
    if (free_seats_.empty()) {
      return finish(selection, seating, scenario_.window);
    }
    const std::vector<uint32_t> takers = takers_of_free_guests(selection.hosts.size(), seating);
    const std::vector<double> shares = fair_shares(selection.hosts, guests_bytes());
    std::vector<double> capacities(takers.size());
    std::ranges::transform(takers, capacities.begin(), [&](uint32_t at) { return shares[at]; });
    const auto seat_on_takers = [&](const std::vector<Row>& parts) {
      for (size_t part = 0; const size_t taker : match_to_capacities(parts, capacities)) {
        std::ranges::for_each(parts[part++], [&](const Seat& seat) { seating[seat.rank] = takers[taker]; });
      }
    };

    if (const std::vector<Row> workers = few_workers_in_one_memory(selection.hosts); !workers.empty()) {
      seat_on_takers(share_out(workers, capacities));
      return finish(selection, seating, scenario_.window, workers);
    }
    if (const std::optional<Seating> seated = dealt_among(selection.hosts, takers, capacities, seating)) {
      return finish(selection, *seated, scenario_.window);
    }
    double least_slowdown = kInfinite;
    Seating best;
    for (const auto& groups : free_groupings_) {
      if (groups.size() < takers.size()) {
        continue;
      }
      const std::vector<Row> parts = share_out(groups, capacities);
      seat_on_takers(parts);
      const cost::Coupling coupling = coupling_of(parts);
      if (seating != best && waiting(selection, coupling, parts.size(), 0ns) < least_slowdown &&
          waiting(selection, coupling, parts.size(), scenario_.window) < to_beat) {
        if (const double slowdown = finish(selection, seating, 0ns).slowdown; slowdown < least_slowdown) {
          least_slowdown = slowdown;
          best = seating;
        }
      }
      if (divide_evenly(groups, takers.size())) {
        break;
      }
    }
    return best.empty() ? std::nullopt : std::optional(finish(selection, best, scenario_.window));
  }

  // Hosts that share a memory gain no more from further workers than one host with all their cores, but each by itself
  // would split its few racks among its own. So if one host would start on a few whole racks, they divide its workers.
  [[nodiscard]] std::vector<Row> few_workers_in_one_memory(const std::vector<ChosenHost>& hosts) const {
    if (hosts.size() < 2 || !share_a_memory(hosts.size()) || !request_.guest_load.empty() ||
        free_seats_.size() < order_.guests.size()) {
      return {};
    }
    cost::Crew all{.cores = 0};
    for (const ChosenHost& host : hosts) {
      all.cores += host.cores;
      all.quiet_cores += host.quiet_cores;
    }
    const std::vector<Row> workers = few_tight_workers(free_seats_, all);
    const bool is_kept = workers.size() >= hosts.size() && !(may_deal() && dealt(workers, free_seats_, all, true));
    return is_kept ? workers : std::vector<Row>{};
  }

  // Hosts that share a memory are as near each other as the workers of one, so their guests may be dealt too.
  [[nodiscard]] std::optional<Seating> dealt_among(const std::vector<ChosenHost>& hosts,
                                                   const std::vector<uint32_t>& takers,
                                                   const std::vector<double>& capacities, Seating seating) const {
    const auto would_deal = [&](const ChosenHost& host) {
      return has_room_to_deal(free_seats_.size() / hosts.size(), host.quiet_cores);
    };
    if (hosts.size() < 2 || !share_a_memory(hosts.size()) || !may_deal() || !is_flat(free_seats_) ||
        !std::ranges::all_of(hosts, would_deal) ||
        !are_kinds_uneven(share_out(free_groupings_.back(), capacities), takers.size())) {
      return std::nullopt;
    }
    for (size_t taker = 0; const Hand& hand : deal_among_hosts(free_seats_, capacities)) {
      std::ranges::for_each(hand, [&, host = takers[taker++]](const Seat& seat) { seating[seat.rank] = host; });
    }
    return seating;
  }

  [[nodiscard]] bool share_a_memory(size_t hosts) const {
    return hosts == 1 || (request_.hosts_are_local && hosts <= cost::kMostHostsToShareMemory);
  }

  // Dealing makes every way a shared one, which is too dear where ways are long.
  [[nodiscard]] bool may_deal() const { return workload_.share_of_hops() * kCoresForAPortWorker <= 1; }

  static double waiting(const HostSelection& selection, cost::Coupling near, size_t hosts, Duration window) {
    near.lookahead += window;
    return cost::between_hosts(near, hosts, selection.round_trip);
  }

  // Each host's guests. A seat's gap is the widest between it and the host's seat before.
  [[nodiscard]] std::vector<std::vector<Seat>> rows_of(const Seating& seating, size_t hosts) const {
    std::vector<std::vector<Seat>> rows(hosts);
    for (network::Rank rank = 0; rank < seating.size(); ++rank) {
      std::vector<Seat>& row = rows[seating[rank]];
      const auto gaps = order_.gap_before.begin();
      const Duration gap = row.empty() ? gaps[rank] : *std::max_element(gaps + row.back().rank + 1, gaps + rank + 1);
      row.push_back({rank, gap, workload_.of_guest(order_.guests[rank]), kinds_[order_.guests[rank]]});
    }
    return rows;
  }

  [[nodiscard]] cost::Coupling coupling_of_hosts(const Seating& seating, size_t hosts) const {
    std::vector<Duration> cuts;
    for (size_t rank = 1; rank < seating.size(); ++rank) {
      if (seating[rank] != seating[rank - 1]) {
        cuts.push_back(order_.gap_before[rank]);
      }
    }
    cost::Coupling coupling = coupling_across(cuts);
    coupling.parts = std::min(coupling.parts, hosts);
    return coupling;
  }

  // Each host's guests are cut among workers here, unless `workers` gives all of them.
  [[nodiscard]] GuestPlacement finish(const HostSelection& selection, const Seating& seating, Duration window,
                                      const std::vector<Row>& workers = {}) const {
    const std::vector<ChosenHost>& hosts = selection.hosts;
    const auto rows = rows_of(seating, hosts.size());
    const size_t busy_hosts = std::ranges::count_if(rows, [](Row row) { return !row.empty(); });
    const auto is_elsewhere = [&](const ChosenHost& host) {
      return request_.hosts[host.index].machine != request_.hosts[hosts.front().index].machine;
    };
    const bool has_far_peers =
        busy_hosts > cost::kMostHostsToShareMemory || (busy_hosts > 1 && std::ranges::any_of(hosts, is_elsewhere));
    GuestPlacement placement{.host_round_trip = selection.round_trip, .shares_memory = share_a_memory(busy_hosts)};
    for (size_t host = 0; host < hosts.size(); ++host) {
      if (!rows[host].empty()) {
        std::vector<Row> its_workers;
        std::ranges::copy_if(workers, std::back_inserter(its_workers),
                             [&](Row worker) { return seating[worker.front().rank] == host; });
        add_share({hosts[host], workload_.of_relay(rows[host].size(), busy_hosts), has_far_peers}, rows[host], window,
                  std::move(its_workers), placement);
      }
    }
    const cost::Coupling coupling = coupling_of_hosts(seating, busy_hosts);
    placement.host_gap = coupling.lookahead;
    placement.worker_gap = std::min(placement.worker_gap, placement.host_gap);
    placement.slowdown += waiting(selection, coupling, busy_hosts, window);
    return placement;
  }

  void add_share(GuestPlacement::Share share, Row row, Duration window, std::vector<Row> worker_rows,
                 GuestPlacement& placement) const {
    const bool is_first_guess_for_one_host = request_.guest_load.empty() && row.size() == order_.guests.size();
    const bool is_cut = !worker_rows.empty();
    if (!is_cut) {
      worker_rows = split_among_workers(row, share.crew());
    }
    placement.slowdown =
        std::max(placement.slowdown, slowdown_of(worker_rows, share.crew(), window) / share.host.speed);
    if (is_first_guess_for_one_host) {
      worker_rows = widened(std::move(worker_rows), row, share.crew());
    }
    const auto dealt_workers = !is_cut && placement.shares_memory && may_deal()
                                   ? dealt(worker_rows, row, share.crew(), request_.guest_load.empty())
                                   : std::nullopt;
    if (dealt_workers) {
      worker_rows.assign(dealt_workers->hands.begin(), dealt_workers->hands.end());
    }
    const Duration gap = coupling_of(worker_rows).lookahead;
    worker_rows.resize(worker_rows.size() + (dealt_workers ? dealt_workers->for_ports : 0));
    if (cost::is_tight(gap) && worker_rows.size() > share.host.quiet_cores) {
      share.host.cores = share.host.quiet_cores;
    }
    placement.worker_gap = std::min(placement.worker_gap, gap);
    share.first_worker = placement.workers.size();
    for (const Row worker_row : worker_rows) {
      auto& worker =
          placement.workers.emplace_back(WorkerSummary{.host = share.host.index, .host_cores = share.host.cores});
      for (const Seat& seat : worker_row) {
        worker.guests.push_back(order_.guests[seat.rank]);
      }
    }
    share.end_worker = placement.workers.size();
    placement.shares.push_back(share);
  }

  const scenario::Scenario& scenario_;
  const network::GuestOrder& order_;
  const PlanRequest& request_;
  const Workload& workload_;
  HostPool pool_;
  std::vector<uint32_t> kinds_;   // By guest.
  std::vector<Seat> free_seats_;  // Of the guests that are not pinned.
  std::vector<std::vector<Row>> free_groupings_;
};

}  // namespace

std::vector<GuestPlacement> place_guests(const scenario::Scenario& scenario, const network::GuestOrder& order,
                                         const Workload& workload, const PlanRequest& request) {
  return GuestPlacer(scenario, order, workload, request).place();
}

}  // namespace simclock::engine
