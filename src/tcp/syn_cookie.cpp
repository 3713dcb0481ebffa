#include "tcp/syn_cookie.h"

#include <algorithm>
#include <array>

#include "base/hash.h"

namespace simclock::tcp {
namespace {

constexpr std::array<uint16_t, 4> kCookieSizes{536, 1300, 1440, 1460};  // Linux's.

// The cookie's low byte.
enum CookieBits : uint32_t {
  kSizeBits = 3,
  kSackBit = 4,
  kEcnBit = 8,
  kScaleShift = 4,
  kUnscaled = 15,
  kOfferBits = 255
};

uint32_t offer_of(const Segment& syn) {
  const uint32_t size = std::max<ptrdiff_t>(std::ranges::upper_bound(kCookieSizes, syn.mss) - kCookieSizes.begin(), 1);
  const uint32_t options = (syn.sack_permitted ? kSackBit : 0U) | (syn.has(kEce) && syn.has(kCwr) ? kEcnBit : 0U) |
                           std::min<uint32_t>(syn.window_scale, kUnscaled) << kScaleShift;
  return (size - 1) | (syn.has_timestamps ? options : kUnscaled << kScaleShift);
}

Segment with_offer(Segment syn, uint32_t offer) {
  syn.flags = kSyn | ((offer & kEcnBit) != 0 ? kEce | kCwr : 0);
  syn.mss = kCookieSizes[offer & kSizeBits];
  syn.sack_permitted = (offer & kSackBit) != 0;
  syn.window_scale = offer >> kScaleShift == kUnscaled ? kNoWindowScale : offer >> kScaleShift;
  syn.payload = {};
  return syn;
}

Sequence cookie_at(Instant now, uint64_t secret, Sequence of_syn, uint32_t offer) {
  const uint64_t hash = mix64(mix64(secret + now.time_since_epoch() / 1min) + (uint64_t{offer} << 32 | of_syn.value));
  return {(static_cast<uint32_t>(hash) & ~uint32_t{kOfferBits}) | offer};
}

}  // namespace

Sequence make_cookie(Instant now, uint64_t secret, const Segment& syn) {
  return cookie_at(now, secret, syn.sequence, offer_of(syn));
}

Segment as_cookie_keeps(const Segment& syn) { return with_offer(syn, offer_of(syn)); }

std::optional<Segment> redeem_cookie(Instant now, uint64_t secret, const Segment& segment) {
  const Sequence cookie = segment.acknowledgement - 1;
  const uint32_t offer = cookie.value & kOfferBits;
  Segment syn = with_offer(segment, offer);
  syn.sequence = segment.sequence - 1;
  const auto was_made_at = [&](Instant then) { return cookie_at(then, secret, syn.sequence, offer) == cookie; };
  return segment.has(kAck) && !segment.has(kSyn | kRst) && (was_made_at(now) || was_made_at(now - 1min))
             ? std::optional(syn)
             : std::nullopt;
}

}  // namespace simclock::tcp
