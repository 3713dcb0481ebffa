#include "cluster/protocol/stock_book.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <numeric>
#include <utility>
#include <vector>

#include "base/disk_reserve.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

constexpr double kClearlyLarger = 1.25;

uint64_t bytes_under(const Stock& stock, std::string_view prefix) {
  uint64_t bytes = 0;
  for (const auto& [name, length] : stock.inventory) {
    bytes += name.starts_with(prefix) ? length : 0;
  }
  return bytes;
}

uint64_t capacity_of(const Stock& stock) {
  return std::min(stock.disk_size_bytes, stock.disk_free_bytes + bytes_of_run(stock));
}

}  // namespace

uint64_t total_length(const std::vector<StoredFile>& files) {
  return std::transform_reduce(files.begin(), files.end(), uint64_t{0}, std::plus{},
                               [](const StoredFile& file) { return file.length; });
}

uint64_t bytes_of_checkpoints(const Stock& stock) { return bytes_under(stock, kCheckpointsFolder); }

uint64_t bytes_of_logs(const Stock& stock) { return bytes_under(stock, kLogsFolder); }

uint64_t bytes_of_final_files(const Stock& stock) {
  std::map<std::filesystem::path, uint64_t> lengths;
  // Checkpoints come first.
  for (const auto& [name, length] : stock.inventory) {
    if (is_final_file(name) || name.starts_with(kCheckpointsFolder)) {
      lengths.try_emplace(std::filesystem::path(name).filename(), is_final_file(name) ? length : 0);
    }
  }
  return std::transform_reduce(lengths.begin(), lengths.end(), uint64_t{0}, std::plus{},
                               [](const auto& file) { return file.second; });
}

uint64_t bytes_of_run(const Stock& stock) {
  return stock.passing_bytes + stock.unlisted_bytes + bytes_under(stock, "");
}

Stock within(const RoomLimits& limits, Stock stock) {
  if (const uint64_t most = limits.memory_bytes; most > 0) {
    stock.memory_free_bytes = std::min(stock.memory_free_bytes, most - std::min(most, stock.memory_held_bytes));
    stock.memory_held_bytes = std::min(stock.memory_held_bytes, most);
    stock.memory_before_bytes = std::min(stock.memory_before_bytes, most);
  }
  if (const uint64_t most = limits.disk_bytes; most > 0) {
    stock.disk_free_bytes = std::min(stock.disk_free_bytes, most - std::min(most, bytes_of_run(stock)));
    stock.disk_size_bytes = std::min(stock.disk_size_bytes, most);
  }
  return stock;
}

bool has_more_records_than(const RoomLimits& limits, const Stock* stock) {
  return stock != nullptr && limits.disk_bytes > 0 && bytes_of_logs(*stock) > limits.disk_bytes;
}

std::optional<std::string> blame_on_records(const Stock& stock) {
  const uint64_t logs = bytes_of_logs(stock);
  if (logs <= bytes_of_run(stock) / 2 || !matters_beside(logs, stock.disk_size_bytes)) {
    return std::nullopt;
  }
  return fmt::format(
      "the records would fill its disk, where they take {}. `simclock free` takes them off the hosts while a run goes "
      "on",
      scenario::format_bytes(logs));
}

// No call tells of every kind of quota, so the limit is learnt by meeting it.
Stock StockBook::within_quota(HostId host, Stock stock) {
  const uint64_t used = bytes_of_run(stock);
  if (stock.has_refused_files && stock.disk_free_bytes > kDiskReserve) {
    quotas_[host] = used;
  } else if (used > quotas_[host] * kClearlyLarger) {
    quotas_[host] = 0;
  }
  return within({.disk_bytes = quotas_[host]}, std::move(stock));
}

// Guests that are being restored, or are repeating what they did, will be as large again as they have been seen.
void StockBook::note(HostId host, Stock stock) {
  stock = within_quota(host, std::move(stock));
  uint64_t memory_now = 0;
  uint64_t memory_known = 0;
  bool is_later = true;
  for (const auto& [guest, size] : stock.guests) {
    memory_now += size.memory_bytes;
    memory_known += sizes_[guest].memory_bytes;
    is_later &= stock.clock > sized_at_[guest];
  }
  for (const auto& [guest, size] : stock.guests) {
    engine::GuestSize& known = sizes_[guest];
    // Only the sum is measured, so the shares of two measurements must not be mixed.
    known.memory_bytes = is_later || memory_now > memory_known ? size.memory_bytes : known.memory_bytes;
    known.file_bytes = std::max(size.file_bytes, is_later ? 0 : known.file_bytes);
    known.block_bytes = size.block_bytes;
    sized_at_[guest] = std::max(sized_at_[guest], stock.clock);
  }
  if (const auto small = too_small_.find(host);
      small != too_small_.end() && capacity_of(stock) > small->second * kClearlyLarger) {
    too_small_.erase(small);
  }
  stocks_[host] = std::move(stock);
}

void StockBook::recall(const CheckpointManifest& manifest) {
  for (const auto& [guest, size] : manifest.sizes) {
    if (sizes_.emplace(guest, size).second) {
      sized_at_[guest] = manifest.id.at;
    }
  }
}

void StockBook::note_shortage(const Shortage& shortage) {
  // Final files lie where their guests ran, so a crowded plan leaves their copies no room either.
  has_run_short_ |= shortage.is_of_guests() || shortage.of == Shortage::Of::kFinalFiles;
  if (const Stock* stock = of(shortage.host); stock != nullptr && shortage.of == Shortage::Of::kFinalFiles) {
    too_small_[shortage.host] = capacity_of(*stock);
  }
}

const Stock* StockBook::of(HostId host) const {
  const auto stock = stocks_.find(host);
  return stock == stocks_.end() ? nullptr : &stock->second;
}

Hosts StockBook::roomy_among(const Hosts& hosts) const {
  std::vector<uint64_t> free;
  for (const HostId host : hosts) {
    free.push_back(of(host) != nullptr ? of(host)->disk_free_bytes : 0);
  }
  std::ranges::sort(free);
  Hosts roomy = hosts;
  std::erase_if(roomy, [&](HostId host) {
    return too_small_.contains(host) || (of(host) != nullptr && of(host)->disk_free_bytes < free[free.size() / 2] / 2);
  });
  return roomy.empty() ? hosts : roomy;
}

bool StockBook::is_filled_by_others(HostId host) const {
  constexpr uint64_t kSmallPart = 4;
  const Stock* stock = of(host);
  if (stock == nullptr) {
    return false;
  }
  return capacity_of(*stock) < stock->disk_size_bytes / kSmallPart;
}

}  // namespace simclock::cluster
