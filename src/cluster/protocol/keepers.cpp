#include "cluster/protocol/keepers.h"

#include <algorithm>
#include <limits>

#include "base/disk_reserve.h"

namespace simclock::cluster {
namespace {

// A third copy of a log is kept for as long as it takes less than this share of what is free.
constexpr int64_t kShareForSpareLogs = 16;

class KeeperChoice {
 public:
  KeeperChoice(const Team& team, const Holdings& holdings, const History& history, const engine::Plan& plan)
      : team_(team), hosts_(team.keepers()), holdings_(holdings), readers_(readers_of_packs(history.manifest, plan)) {
    const StockBook& stocks = team.roster.stocks();
    std::map<HostId, uint64_t> files;
    std::map<HostId, uint64_t> in_packs;
    for (const engine::WorkerSummary& worker : plan.workers) {
      for (const GuestId guest : worker.guests) {
        const engine::GuestSize size = stocks.sizes().contains(guest) ? stocks.sizes().at(guest) : engine::GuestSize{};
        files[worker.host] += size.file_bytes;
        in_packs[worker.host] += history.manifest.bytes_in_packs(guest, size);
      }
    }
    for (const HostId host : hosts_) {
      const Stock* stock = stocks.of(host);
      room_[host] = stock == nullptr ? DiskSpace::kNoLimit
                                     : stock->disk_free_bytes + stock->passing_bytes + in_packs[host] - files[host] -
                                           kept_from(RoomFor::kRecovery, stock->disk_size_bytes, files[host]);
    }
    for (const StoredFile& file : history.files()) {
      for (const HostId host : members_with(file)) {
        room_[host] -= unseen_bytes(host, file);
      }
    }
  }

  [[nodiscard]] Hosts members_with(const StoredFile& file) const {
    const std::vector<HostId> holders = holdings_.holders(file);
    return only({holders.begin(), holders.end()}, [this](HostId host) { return hosts_.contains(host); });
  }

  void place(const StoredFile& file, const Hosts& candidates) {
    const Hosts holders = members_with(file);
    const auto pack = engine::pack_at(file.name);
    const Hosts readers = pack ? readers_[*pack] : Hosts{};
    const auto convenience = [&](HostId host) {
      using Limits = std::numeric_limits<int64_t>;
      return !holders.contains(host) ? Limits::min() : readers.contains(host) ? Limits::max() : room_[host];
    };
    Hosts keepers{std::ranges::max(holders.empty() ? candidates : holders, {},
                                   [&](HostId host) { return std::pair(convenience(host), room_[host]); })};
    Hosts roomy = still_roomy();
    // A copy is not moved just for room, which would take more at first.
    if (candidates != holders) {
      roomy.insert(holders.begin(), holders.end());
    }
    const HostId first = *keepers.begin();
    // A copy that is refused is none.
    const auto with_room = [&] {
      return only(candidates, [&](HostId host) {
        return !keepers.contains(host) && (holders.contains(host) || unseen_bytes(host, file) <= room_[host]);
      });
    };
    for (size_t copy = 1; copy < team_.copies(); ++copy) {
      const Hosts fitting = with_room();
      keeping_.fits &= !fitting.empty();
      keepers.insert(next_keeper(team_.roster, {keepers, fitting.empty() ? candidates : fitting, roomy, convenience})
                         .value_or(first));
    }
    if (spread_of(team_.roster, keepers, team_.copies()).racks < racks_) {
      keepers.insert(
          extra_keeper(team_.roster, {keepers, with_room(), roomy, convenience}, team_.copies()).value_or(first));
    }
    if (const size_t racks = spread_of(team_.roster, keepers, team_.copies()).racks; racks < racks_) {
      keeping_.crowded[file.name] = racks;
    }
    for (const HostId keeper : keepers) {
      room_[keeper] -= holders.contains(keeper) ? 0 : unseen_bytes(keeper, file);
      holdings_.add_to(keeping_.kept, team_, keeper, file);
    }
    for (const HostId host : only(holders, [&](HostId each) { return !keepers.contains(each); })) {
      const bool is_log = file.name.starts_with(kLogsFolder);
      if (pack ? !readers.contains(host)
               : is_log && (spare_logs_[host] += file.length) > room_[host] / kShareForSpareLogs) {
        keeping_.surplus[host].push_back({file});
      }
    }
  }

  [[nodiscard]] const Keeping& keeping() const { return keeping_; }

 private:
  template <class Predicate>
  static Hosts only(Hosts hosts, Predicate keeps) {
    std::erase_if(hosts, std::not_fn(keeps));
    return hosts;
  }

  // By what is left after the copies placed so far. One partner would else take all of a lost host's, and be full.
  [[nodiscard]] Hosts still_roomy() const {
    std::vector<int64_t> rooms;
    std::ranges::transform(room_, std::back_inserter(rooms), [](const auto& each) { return each.second; });
    const auto typical = rooms.begin() + std::ssize(rooms) / 2;
    std::ranges::nth_element(rooms, typical);
    return only(hosts_, [&](HostId host) { return room_.at(host) >= *typical / 2; });
  }

  // What the host did not have of the file when it took stock.
  [[nodiscard]] int64_t unseen_bytes(HostId host, const StoredFile& file) const {
    const Stock* stock = team_.roster.stocks().of(host);
    const bool is_seen = stock != nullptr && stock->inventory.contains(file.name);
    return file.length - (is_seen ? std::min(stock->inventory.at(file.name), file.length) : 0);
  }

  const Team& team_;
  Hosts hosts_;
  size_t racks_ = spread_of(team_.roster, hosts_, team_.copies()).racks;
  const Holdings& holdings_;
  std::map<engine::PackId, Hosts> readers_;
  std::map<HostId, int64_t> room_;
  std::map<HostId, int64_t> spare_logs_;
  Keeping keeping_;
};

}  // namespace

Keeping choose_keepers(const Team& team, const Holdings& holdings, const History& history, const engine::Plan& plan) {
  KeeperChoice choice(team, holdings, history, plan);
  std::vector<StoredFile> files = history.files();
  std::ranges::stable_sort(files, std::greater{}, &StoredFile::length);
  for (const Hosts candidates = team.keepers(); const StoredFile& file : files) {
    choice.place(file, candidates);
  }
  return choice.keeping();
}

Keeping choose_surplus(const Team& team, const Holdings& holdings, const History& history) {
  KeeperChoice choice(team, holdings, history, {});
  for (const StoredFile& file : history.files()) {
    if (const Hosts holders = choice.members_with(file); holders.size() > team.copies()) {
      choice.place(file, holders);
    }
  }
  return choice.keeping();
}

}  // namespace simclock::cluster
