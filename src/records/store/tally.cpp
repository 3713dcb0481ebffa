#include "records/store/tally.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "records/format/stream_hash.h"

namespace simclock::records {
namespace {

// Version 4 named the kept packets that were lost by their count, and by when they were lost.
uint64_t fingerprint_of_loss(int64_t interval, uint64_t packets) {
  const std::array<uint64_t, 2> words = {static_cast<uint64_t>(interval), packets};
  return packets == 0 ? 0 : hash64(bytes_of(words));
}

}  // namespace

void Tally::add(GuestId guest, int64_t interval, const Block& block, Instant limit) {
  const bool has_final_fates = block.version >= kVersionWithFinalFates;
  guest_digests_[guest] += block.packet_sum + block.withheld;
  // A block with no records only tells when a pause ended, or that a line was broken off.
  if ((block.stream != Stream::kPackets && block.count > 0) || !has_final_fates ||
      (block.count > 0 && block.version < kVersionWithPacketSums)) {
    guest_digests_[guest] += block.fingerprint(interval);
  }
  if (block.stream == Stream::kSends) {
    sent_ += block.count;
  } else if (block.stream == Stream::kPackets) {
    not_dropped_ += block.count - block.dropped;
    dropped_ += block.dropped;
    kept_ += block.more_kept;
    kept_and_lost_ += block.kept_and_lost;
    if (block.version == kVersionWithLossesInDigest) {
      kept_by_guest_[guest] += block.more_kept;
      guest_digests_[guest] += fingerprint_of_loss(interval, block.kept_and_lost);
    }
    least_lateness_ = std::min(least_lateness_, block.least_lateness);
    most_lateness_ = std::max(most_lateness_, block.most_lateness);
    for (const std::vector<Instant>* instants : {&block.overhang, &block.late_drops}) {
      for (const Instant due : *instants) {
        if (due >= limit) {
          in_flight_.push_back({due, guest, has_final_fates, instants == &block.late_drops});
        }
      }
    }
  }
}

void Tally::merge(const Tally& other) {
  std::ranges::transform(guest_digests_, other.guest_digests_, guest_digests_.begin(), std::plus());
  std::ranges::transform(kept_by_guest_, other.kept_by_guest_, kept_by_guest_.begin(), std::plus());
  sent_ += other.sent_;
  not_dropped_ += other.not_dropped_;
  dropped_ += other.dropped_;
  kept_ += other.kept_;
  kept_and_lost_ += other.kept_and_lost_;
  least_lateness_ = std::min(least_lateness_, other.least_lateness_);
  most_lateness_ = std::max(most_lateness_, other.most_lateness_);
  in_flight_.insert(in_flight_.end(), other.in_flight_.begin(), other.in_flight_.end());
}

void Tally::land_before(Instant limit) {
  std::erase_if(in_flight_, [&](const InFlight& packet) { return packet.due < limit; });
}

Totals Tally::totals(bool has_ended) const {
  std::vector<uint64_t> words = guest_digests_;
  for (size_t guest = 0; has_ended && guest < words.size(); ++guest) {
    words[guest] += fingerprint_of_loss(kNoInterval, kept_by_guest_[guest]);
  }
  for (const InFlight& packet : in_flight_) {
    words[packet.guest] += has_ended && packet.is_in_digest ? in_flight_hash(packet.due) : 0;
  }
  const XXH128_hash_t digest = XXH3_128bits(words.data(), words.size() * sizeof(uint64_t));
  const uint64_t to_be_dropped = std::ranges::count_if(in_flight_, &InFlight::is_to_be_dropped);
  return {.digest = fmt::format("{:016x}{:016x}", digest.high64, digest.low64),
          .sent = sent_,
          .delivered = not_dropped_ - (in_flight_.size() - to_be_dropped) - kept_ - kept_and_lost_,
          .dropped = dropped_ - to_be_dropped + kept_and_lost_ + (has_ended ? kept_ : 0),
          .least_lateness = not_dropped_ > 0 ? least_lateness_ : 0ns,
          .most_lateness = not_dropped_ > 0 ? most_lateness_ : 0ns};
}

}  // namespace simclock::records
