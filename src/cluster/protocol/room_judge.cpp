#include "cluster/protocol/room_judge.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/disk_reserve.h"

namespace simclock::cluster {
namespace {

using enum Shortage::Of;

// What is free depends on how far each host had come when the epoch stopped. What the run could have does not.
uint64_t capacity_of(const Predicament& run, HostId host) {
  const Stock* own = run.stocks.of(host);
  if (own == nullptr) {
    return DiskSpace::kNoLimit;
  }
  uint64_t bytes = own->disk_free_bytes;
  for (const HostId member : run.members) {
    const Stock* stock = run.stocks.of(member);
    bytes += stock != nullptr && stock->disk == own->disk ? bytes_of_run(*stock) : 0;
  }
  return std::min(bytes, own->disk_size_bytes);
}

bool is_smaller_than(const Predicament& run, HostId host, const Hosts& others) {
  constexpr double kClearlySmaller = 0.75;
  std::vector<uint64_t> capacities;
  std::ranges::transform(others, std::back_inserter(capacities), std::bind_front(capacity_of, std::cref(run)));
  std::ranges::sort(capacities);
  return !others.empty() && capacity_of(run, host) < kClearlySmaller * capacities[capacities.size() / 2];
}

bool have_room(const Predicament& run, const Hosts& hosts, bool keeps_checkpoint) {
  uint64_t files = 0;
  for (const auto& [guest, size] : run.stocks.sizes()) {
    files += size.file_bytes;
  }
  // A checkpoint shares its packs with the guests' files.
  const uint64_t pieces = keeps_checkpoint ? total_length(run.history.manifest.pieces) : 0;
  const uint64_t copied_files = std::ranges::count(run.shortages, kFinalFiles, &Shortage::of) > 0 ? files : 0;
  const uint64_t one_copy = total_length(run.history.ledger.results()) + std::max(pieces, copied_files);

  std::map<uint64_t, uint64_t> room_by_disk;
  for (const HostId host : hosts) {
    const uint64_t capacity = capacity_of(run, host);
    const Stock* stock = run.stocks.of(host);
    uint64_t& room = room_by_disk[stock != nullptr ? stock->disk : host];
    room = std::min(capacity - std::min(capacity, kVotesDiskReserve), room + one_copy);
  }
  const uint64_t room = std::transform_reduce(room_by_disk.begin(), room_by_disk.end(), uint64_t{0}, std::plus{},
                                              [](const auto& disk) { return disk.second; });
  return room >= one_copy * std::min<size_t>(hosts.size(), run.policy.copies) &&
         (run.history.ledger.outcome || run.least_fill(hosts) <= 1);
}

bool can_do_without(const Predicament& run, HostId host, bool keeps_checkpoint) {
  Hosts others = run.members;
  others.erase(host);
  Electorate voters = run.voters;
  voters.erase(host);
  return is_smaller_than(run, host, others) && (others.size() == 1 || !unmet_electorate(run.history.ledger, voters)) &&
         have_room(run, others, keeps_checkpoint);
}

// What was saved of a run that does not repeat rests on its checkpoint.
bool would_fit_without_checkpoint(const Predicament& run, const Shortage& shortage) {
  const std::vector<StoredFile>& pieces = run.history.manifest.pieces;
  if (!run.policy.repeatable || pieces.empty() || shortage.of == kMemory) {
    return false;
  }
  if (shortage.of == kDisk) {
    return run.least_fill(run.members) <= engine::kFullHost;
  }
  if (shortage.of == kCopies) {
    // At most one host's logs lack a copy.
    return total_length(pieces) * run.members.size() >= total_length(run.history.ledger.logs());
  }
  const Stock* stock = run.stocks.of(shortage.host);
  return stock != nullptr && bytes_of_checkpoints(*stock) > kDiskReserve;
}

// By what they last said. One that this coordinator has never heard from may have any amount.
bool may_lost_hosts_have_room(const Predicament& run) {
  constexpr double kEmptier = 0.9;
  if (run.away.empty() || std::ranges::any_of(run.away, [&](HostId host) {
        return run.stocks.of(host) == nullptr || run.stocks.is_filled_by_others(host);
      })) {
    return !run.away.empty();
  }
  Hosts all = run.members;
  all.insert(run.away.begin(), run.away.end());
  return run.least_fill(all) <= std::max(engine::kFullHost, kEmptier * run.least_fill(run.members));
}

Verdict failure_for(const Predicament& run, const Shortage& shortage) {
  const size_t members = run.members.size();
  const uint64_t limit = run.policy.limits.disk_bytes;
  // Whatever was refused last is seldom what has taken the room.
  const Stock* stock = shortage.of == kMemory ? nullptr : run.stocks.of(shortage.host);
  const bool is_over_limit = stock != nullptr && limit > 0 && bytes_of_run(*stock) > limit;
  const std::optional<std::string> records = stock != nullptr ? blame_on_records(*stock) : std::nullopt;
  const bool is_true_too = is_over_limit || shortage.of == kCopies;
  const std::string reason = !records ? shortage.reason : is_true_too ? shortage.reason + "; " + *records : *records;
  return {
      .reason = fmt::format("the run does not fit on {} host{} ({}){}; once there is room, `simclock resume` can go on",
                            members, members == 1 ? "" : "s", blame(shortage.host, reason),
                            run.away.empty() ? "" : ", and has lost " + host_names(run.away)),
      .remedy = shortage.is_of_guests() && !may_lost_hosts_have_room(run) ? Remedy::kNone : Remedy::kMoreHosts,
      .cause = shortage.of == kMemory ? FailureCause::kFullMemory : FailureCause::kFullDisks};
}

}  // namespace

RoomRuling judge_room(const Predicament& run) {
  const auto find = [&](const auto& holds) {
    const auto found = std::ranges::find_if(run.shortages, holds);
    return found == run.shortages.end() ? nullptr : &*found;
  };
  // Neither fewer hosts nor an older state gives guests more memory, or the records a higher limit.
  if (const Shortage* shortage = find([&](const Shortage& each) {
        return each.of == kMemory || has_more_records_than(run.policy.limits, run.stocks.of(each.host));
      })) {
    return failure_for(run, *shortage);
  }
  // A disk that other things have filled is not worth the checkpoint.
  if (const Shortage* shortage = find([&](const Shortage& each) {
        return each.of == kCopies && run.stocks.is_filled_by_others(each.host) && can_do_without(run, each.host, true);
      })) {
    return LeaveOut{shortage->host, shortage->reason, true};
  }
  if (find([&](const Shortage& each) { return would_fit_without_checkpoint(run, each); }) != nullptr) {
    return GiveUpCheckpoint{};
  }
  const auto cannot_be_second = [&](const Shortage& each) {
    return each.of == kCopies && run.members.size() == 2 &&
           capacity_of(run, each.host) < total_length(run.history.ledger.results()) + kLastDiskReserve;
  };
  // Older copies go wherever there is room, so a host that is still given some has what no other could keep.
  // But of two hosts, each is given all the records.
  if (const Shortage* shortage = find([&](const Shortage& each) {
        return (each.of == kRecords || each.of == kFinalFiles || cannot_be_second(each)) &&
               can_do_without(run, each.host, !run.policy.repeatable);
      })) {
    return LeaveOut{shortage->host, shortage->reason, true};
  }
  return failure_for(run, *run.shortages.begin());
}

}  // namespace simclock::cluster
