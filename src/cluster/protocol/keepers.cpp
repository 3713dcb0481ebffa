#include "cluster/protocol/keepers.h"

#include <algorithm>

#include "base/disk_reserve.h"

namespace simclock::cluster {
namespace {

// A third copy of a log is kept for as long as it takes less than this share of what is free.
constexpr int64_t kShareForSpareLogs = 16;

class KeeperChoice {
 public:
  KeeperChoice(const Team& team, const Holdings& holdings, const History& history, const engine::Plan& plan)
      : team_(team), holdings_(holdings), readers_(readers_of_packs(history.manifest, plan)) {
    const StockBook& stocks = team.roster.stocks();
    std::map<HostId, uint64_t> files;
    for (const engine::WorkerSummary& worker : plan.workers) {
      for (const GuestId guest : worker.guests) {
        files[worker.host] += stocks.sizes().contains(guest) ? stocks.sizes().at(guest).file_bytes : 0;
      }
    }
    for (const HostId host : team.members) {
      const Stock* stock = stocks.of(host);
      room_[host] = stock == nullptr ? DiskSpace::kNoLimit
                                     : stock->disk_free_bytes + stock->passing_bytes - files[host] -
                                           kept_from_recoveries(stock->disk_size_bytes, files[host]);
    }
    for (const StoredFile& file : history.files()) {
      for (const HostId host : members_with(file)) {
        room_[host] -= unseen_bytes(host, file);
      }
    }
  }

  [[nodiscard]] Hosts members_with(const StoredFile& file) const {
    const std::vector<HostId> holders = holdings_.holders(file);
    return only({holders.begin(), holders.end()}, [this](HostId host) { return team_.members.contains(host); });
  }

  void place(const StoredFile& file, const Hosts& candidates) {
    const Hosts holders = members_with(file);
    const auto pack = engine::pack_at(file.name);
    const Hosts readers = pack ? readers_[*pack] : Hosts{};
    const auto best_of = [&](const Hosts& hosts) {
      return std::ranges::max(hosts, {}, [&](HostId host) { return std::pair(readers.contains(host), room_[host]); });
    };
    const HostId first = best_of(holders.empty() ? candidates : holders);
    Hosts keepers{first};
    if (const Hosts partners = partners_of(first, candidates, file, holders); !partners.empty()) {
      const Hosts ready = only(partners, [&](HostId host) { return holders.contains(host); });
      keepers.insert(ready.empty() ? new_keeper(first, partners, file) : best_of(ready));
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

  // What the host did not have of the file when it took stock.
  [[nodiscard]] int64_t unseen_bytes(HostId host, const StoredFile& file) const {
    const Stock* stock = team_.roster.stocks().of(host);
    const bool is_seen = stock != nullptr && stock->inventory.contains(file.name);
    return file.length - (is_seen ? std::min(stock->inventory.at(file.name), file.length) : 0);
  }

  // Room comes before another machine, since a copy that is refused is none.
  [[nodiscard]] Hosts partners_of(HostId first, const Hosts& candidates, const StoredFile& file,
                                  const Hosts& holders) const {
    Hosts partners = only(candidates, [&](HostId host) { return host != first; });
    const auto narrow_to = [&](auto is_better) {
      const Hosts better = only(partners, is_better);
      partners = better.empty() ? partners : better;
    };
    narrow_to([&](HostId host) { return holders.contains(host) || unseen_bytes(host, file) <= room_.at(host); });
    narrow_to([&](HostId host) { return !team_.roster.share_a_machine(host, first); });
    return partners;
  }

  // A host's copies stay with one partner, so that few pairs of hosts have both copies of anything.
  [[nodiscard]] HostId new_keeper(HostId first, const Hosts& partners, const StoredFile& file) const {
    const auto room_after = [&](HostId host) { return room_.at(host) - unseen_bytes(host, file); };
    const HostId usual = team_.roster.partner_of(first, partners);
    const HostId roomiest = std::ranges::max(partners, {}, room_after);
    return 4 * room_after(usual) >= 3 * room_after(roomiest) ? usual : roomiest;
  }

  const Team& team_;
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
  for (const StoredFile& file : files) {
    choice.place(file, team.members);
  }
  return choice.keeping();
}

Keeping choose_surplus(const Team& team, const Holdings& holdings, const History& history) {
  KeeperChoice choice(team, holdings, history, {});
  for (const StoredFile& file : history.files()) {
    if (const Hosts holders = choice.members_with(file); holders.size() > 2) {
      choice.place(file, holders);
    }
  }
  return choice.keeping();
}

}  // namespace simclock::cluster
