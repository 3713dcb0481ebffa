#include "cluster/coordinator/gathering/blend.h"

#include <algorithm>
#include <optional>
#include <set>

#include "base/block_sum.h"
#include "base/deferred_signals.h"

namespace simclock::cluster {
namespace {

// Each doubles the choices. Parity has already mended all damage that is small and scattered.
constexpr size_t kMostStretches = 10;

// Cuts the file in the widest gaps between the bytes that differ.
std::vector<uint64_t> ends_of_stretches(const Bytes& one, const Bytes& other) {
  std::set<std::pair<uint64_t, uint64_t>> gaps;  // Each has its width and its end.
  std::optional<uint64_t> last;
  for (uint64_t at = 0; at < one.size(); ++at) {
    if (one[at] == other[at]) {
      continue;
    }
    if (last && at - *last > 1) {
      gaps.emplace(at - *last, at);
    }
    if (gaps.size() == kMostStretches) {
      gaps.erase(gaps.begin());
    }
    last = at;
  }
  std::vector<uint64_t> ends{one.size()};
  std::ranges::transform(gaps, std::back_inserter(ends), [](const auto& gap) { return gap.second; });
  std::ranges::sort(ends);
  return ends;
}

}  // namespace

Blend::Blend(uint64_t length, const Read& one, const Read& other) : one_(length), other_(length) {
  for (uint64_t at = 0; at < length; at += kSummedBytes) {
    const uint64_t size = std::min<uint64_t>(kSummedBytes, length - at);
    const MutableByteView first = MutableByteView(one_).subspan(at, size);
    const MutableByteView second = MutableByteView(other_).subspan(at, size);
    const bool has_first = one(at, first);
    if (const bool has_second = other(at, second); has_first != has_second) {
      has_first ? copy_bytes(first, second.data()) : copy_bytes(second, first.data());
    }
  }
  ends_ = ends_of_stretches(one_, other_);
}

bool Blend::try_each(const std::function<bool(const Read&)>& is_sound) const {
  for (uint32_t choice = 0; choice < 1U << ends_.size(); ++choice) {
    DeferredSignals::throw_if_pending();
    const auto read = [&](uint64_t offset, MutableByteView bytes) {
      if (offset > length() || bytes.size() > length() - offset) {
        return false;
      }
      for (size_t stretch = 0; stretch < ends_.size(); ++stretch) {
        const uint64_t size = std::min<uint64_t>(bytes.size(), ends_[stretch] - std::min(offset, ends_[stretch]));
        copy_bytes(ByteView((choice >> stretch & 1) != 0 ? other_ : one_).subspan(offset, size), bytes.data());
        offset += size;
        bytes = bytes.subspan(size);
      }
      return true;
    };
    if (is_sound(read)) {
      return true;
    }
  }
  return false;
}

}  // namespace simclock::cluster
