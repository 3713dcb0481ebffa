#include "cluster/protocol/receipts.h"

#include <algorithm>

namespace simclock::cluster {

void Receipts::note(HostId host, const StoredFile& file) {
  uint64_t& length = lengths_[file.name][host];
  length = std::max(length, file.length);
}

void Receipts::on_ordered(HostId host, const Obtain& order) {
  std::ranges::transform(order.files, std::back_inserter(ordered_[host][order.id]), &Wanted::file);
}

void Receipts::on_obtained(HostId host, const Obtained& answer) {
  if (const auto order = ordered_[host].extract(answer.id); order && answer.fits && !answer.missing) {
    std::ranges::for_each(order.mapped(), [&](const StoredFile& file) { note(host, file); });
  }
}

void Receipts::forget(HostId host) {
  ordered_.erase(host);
  for (auto& [name, lengths] : lengths_) {
    lengths.erase(host);
  }
}

void Receipts::forget(const Pruning& pruning) {
  std::erase_if(lengths_, [&](const auto& file) { return pruning.removes(file.first); });
}

Hosts Receipts::holders_of(const StoredFile& file) const {
  Hosts holders;
  if (const auto held = lengths_.find(file.name); held != lengths_.end()) {
    for (const auto& [host, length] : held->second) {
      if (length >= file.length) {
        holders.insert(host);
      }
    }
  }
  return holders;
}

}  // namespace simclock::cluster
