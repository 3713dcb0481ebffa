#include "tcp/receive_window.h"

#include <bit>
#include <utility>

namespace simclock::tcp {
namespace {

constexpr uint32_t kMaxBuffer = 6 << 20;
constexpr uint32_t kWholeShare = 256;
constexpr uint32_t kUsualSize = kEthernetMtu - kIpHeaderBytes - kHeaderBytes - kTimestampOptionBytes;
constexpr uint32_t kPage = 4096;

// A VM's NIC adds whole pages for the rest of a jumbo frame.
uint32_t further_pages(uint32_t size) {
  const bool is_jumbo = size > kUsualSize + kTimestampOptionBytes && size < kLargestMtu;
  return is_jumbo ? (size - kUsualSize + kPage - 1) / kPage : 0;
}

// Linux charges the buffer for a packet's whole allocation.
uint32_t memory_for_segment(uint32_t size) {
  constexpr uint32_t kOverhead = 728;
  return kOverhead + (further_pages(size) > 0 ? kUsualSize + further_pages(size) * kPage : size);
}

uint32_t clamped(uint32_t window, const Options& options) {
  return options.window_clamp != 0 ? std::min(window, options.window_clamp) : window;
}

}  // namespace

uint8_t ReceiveWindow::scale_for(const Options& options) {
  const uint32_t largest = clamped(options.receive_buffer != 0 ? options.receive_buffer / 2 : kMaxBuffer, options);
  return std::clamp(static_cast<int>(std::bit_width(largest)) - 16, 0, 14);
}

uint16_t ReceiveWindow::initial_size(const Options& options, uint32_t segment_size) {
  const uint32_t buffer = options.receive_buffer != 0 ? options.receive_buffer : kDefaultReceiveBuffer;
  const uint32_t window = std::min<uint32_t>(clamped(buffer / 2, options), UINT16_MAX);
  return window > segment_size ? window - window % segment_size : window;
}

void ReceiveWindow::start(uint32_t offered, const Options& options, const Terms& terms) {
  segment_size_ = terms.receive_size;
  scale_ = terms.receive_scale;
  // Until data has come, Linux takes half of the buffer to be payload, and keeps one segment of that back.
  const uint32_t half = (options.receive_buffer != 0 ? options.receive_buffer : buffer_size_) / 2;
  ramp_ = std::min(offered, std::max(half, 3U * segment_size_) - segment_size_);
  most_read_ = std::clamp(10U * segment_size_, 1U, std::max(ramp_, 1U));
  // A peer puts no more than half of a window in a segment, and smaller segments cost more memory.
  is_below_two_segments_ = offered > kDefaultSegmentSize && offered < 2U * segment_size_ && segment_size_ < kLargestMtu;
  segment_size_ = is_below_two_segments_ ? offered / 2 : segment_size_;
  apply(options);
}

void ReceiveWindow::apply(const Options& options) {
  if (options.receive_buffer != 0) {
    buffer_size_ = options.receive_buffer;
  }
  make_room_for(2 * uint64_t{options.receive_low_water}, options);
}

uint64_t ReceiveWindow::payload_share() const {
  return std::max(kWholeShare * segment_size_ / memory_for_segment(segment_size_), 1U);
}

// A segment that is joined to the one before it needs no record of its own.
uint32_t ReceiveWindow::free_beside(Held held) const {
  constexpr uint64_t kRecordBytes = 256;
  const uint64_t joined = held.bytes - std::min<uint64_t>(held.bytes, uint64_t{held.records} * segment_size_);
  const uint64_t memory =
      (uint64_t{held.bytes} * memory_for_segment(segment_size_) - joined * kRecordBytes) / segment_size_;
  return capacity_ - std::min<uint64_t>(memory * payload_share() / kWholeShare, capacity_);
}

uint16_t ReceiveWindow::largest_record() const {
  constexpr uint32_t kMostPieces = 18;
  return std::min(kMostPieces / (1 + further_pages(segment_size_)), uint32_t{UINT16_MAX} / segment_size_) *
         segment_size_;
}

void ReceiveWindow::make_room_for(uint64_t payload, const Options& options) {
  if (options.receive_buffer == 0) {
    const uint64_t wanted = payload * kWholeShare / payload_share();
    buffer_size_ = std::max<uint64_t>(buffer_size_, std::min<uint64_t>(wanted, kMaxBuffer));
  }
  capacity_ =
      std::max<uint32_t>(buffer_size_ * payload_share() / kWholeShare, is_below_two_segments_ ? 0 : buffer_size_ / 2);
  limit_ = clamped(std::min(capacity_, uint32_t{UINT16_MAX} << scale_), options);
  ramp_ = std::min(ramp_, limit_);
}

bool ReceiveWindow::on_data(uint32_t size, Held held) {
  constexpr uint32_t kLeastToGrow = 128;
  const uint32_t most = std::min(limit_, free_beside(held));
  if (size < kLeastToGrow || ramp_ >= most) {
    return false;
  }
  ramp_ = std::min(ramp_ + 2 * segment_size_, most);
  return true;
}

void ReceiveWindow::add_round_trip(Duration sample, uint32_t echo) {
  if (std::exchange(last_echo_, echo) != echo && sample != Duration::zero()) {
    const bool is_new_low = round_trip_ == Duration::zero() || sample < round_trip_;
    round_trip_ = to_microseconds(is_new_low ? sample : (7 * round_trip() + sample) / 8);
  }
}

// A whole window takes a round trip at least. This is all there is on a path too short for timestamps.
void ReceiveWindow::time_window(Instant now, Sequence next, uint32_t offered) {
  if (timed_since_ != kNever) {
    if (next < timed_end_) {
      return;
    }
    const Microseconds sample = to_microseconds(microseconds_between(timed_since_, now));
    round_trip_ = round_trip_ == Duration::zero() ? sample : std::min(round_trip_, sample);
  }
  timed_since_ = now;
  timed_end_ = next + offered;
}

void ReceiveWindow::on_read(Instant now, uint32_t count, uint32_t unread, const Options& options) {
  constexpr uint32_t kMostCounted = 1 << 30;
  read_this_round_ = std::min(read_this_round_ + count, kMostCounted);
  if (round_trip_ == Duration::zero() || microseconds_between(round_start_, now) < round_trip_) {
    return;
  }
  // A reader that leaves data waiting has no need of more.
  if (const uint32_t read = read_this_round_ - std::min(unread, read_this_round_); read > most_read_) {
    // Room for two rounds, and for the sender to go on speeding up as it just did.
    const uint64_t steady = 2 * uint64_t{read} + 16 * segment_size_;
    make_room_for(steady + 2 * (steady * (read - most_read_) / most_read_), options);
    most_read_ = read;
  }
  read_this_round_ = 0;
  round_start_ = now;
}

uint32_t ReceiveWindow::available(Held held, uint32_t full_size, uint32_t offered) const {
  full_size = std::clamp(full_size, 1U, std::max(limit_, 1U));
  const uint32_t unit = 1U << scale_;
  const uint32_t free = is_filling(held) ? free_beside(held) & -unit : free_beside(held);
  if (is_filling(held) && (free < capacity_ / 16 || free < full_size)) {
    return 0;
  }
  const uint32_t most = std::min(free, ramp_);
  if (scale_ != 0) {
    return (most + unit - 1) & -unit;
  }
  if (offered + full_size <= most || offered > most) {
    return most - most % full_size;
  }
  return full_size == limit_ && most > offered + limit_ / 2 ? most : offered;
}

}  // namespace simclock::tcp
