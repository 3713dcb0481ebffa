#include "guest/kernel/net/ip/reassembler.h"

namespace simclock::kernel {
namespace {

constexpr Duration kLifetime = 30s;        // ipfrag_time
constexpr size_t kMaxHeldBytes = 4 << 20;  // ipfrag_high_thresh
// ipfrag_max_dist. Ids soon wrap on a fast link; without this, the remains of a lost datagram would join a later one.
constexpr uint64_t kMaxDistance = 64;

}  // namespace

void Reassembler::expire(Instant now) {
  while (!partials_.empty() && (partials_.front().expires <= now || held_bytes_ > kMaxHeldBytes)) {
    timeouts_ += partials_.front().expires <= now ? 1 : 0;
    ++failures_;
    forget(partials_.begin());
  }
}

Reassembler::Figures Reassembler::figures(Instant now) {
  expire(now);
  return {timeouts_, failures_, partials_.size(), held_bytes_};
}

std::optional<Reassembler::Whole> Reassembler::add(Instant now, const IpPacket& fragment) {
  expire(now);
  const auto partial = partial_for(now, fragment.header);
  const uint16_t offset = fragment.header.fragment_offset;
  if (partial->pieces.try_emplace(offset, fragment.payload.begin(), fragment.payload.end()).second) {
    partial->held_bytes += fragment.payload.size();
    held_bytes_ += fragment.payload.size();
  }
  if (offset == 0) {
    partial->options.assign(fragment.options.begin(), fragment.options.end());
  }
  if (!fragment.header.more_fragments) {
    partial->total_bytes = offset + fragment.payload.size();
  }
  if (partial->total_bytes == 0 || partial->held_bytes < partial->total_bytes) {
    return std::nullopt;
  }
  Whole whole{.options = partial->options};
  bool contiguous = true;
  for (const auto& [start, piece] : partial->pieces) {
    contiguous = contiguous && start == whole.payload.size();
    append(whole.payload, piece);
    whole.largest_fragment =
        std::max<size_t>(whole.largest_fragment, kIpHeaderBytes + whole.options.size() + piece.size());
  }
  forget(partial);
  if (!contiguous || whole.payload.size() + kIpHeaderBytes > kMaxIpPacketBytes) {
    ++failures_;
    return std::nullopt;
  }
  return whole;
}

Reassembler::Partials::iterator Reassembler::partial_for(Instant now, const IpHeader& header) {
  const Key key{header.source.value, header.protocol, header.id};
  const uint64_t serial = ++fragments_from_[header.source.value];
  if (const auto found = by_key_.find(key); found != by_key_.end()) {
    const auto partial = found->second;
    if (serial - partial->last_serial <= kMaxDistance) {
      partial->last_serial = serial;
      return partial;
    }
    ++failures_;
    forget(partial);
  }
  return by_key_[key] = partials_.insert(partials_.end(), {key, now + kLifetime, serial});
}

void Reassembler::forget(Partials::iterator partial) {
  held_bytes_ -= partial->held_bytes;
  by_key_.erase(partial->key);
  partials_.erase(partial);
}

}  // namespace simclock::kernel
