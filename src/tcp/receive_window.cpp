#include "tcp/receive_window.h"

#include <bit>
#include <utility>

namespace simclock::tcp {
namespace {

constexpr uint32_t kMaxBuffer = 6 << 20;
// Linux charges the buffer for a packet's whole allocation, which is about this much more than its payload.
constexpr uint32_t kOverheadPerSegment = 732;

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

void ReceiveWindow::start(Instant now, const Options& options, const Terms& terms) {
  segment_size_ = terms.receive_size;
  scale_ = terms.receive_scale;
  ramp_ = initial_size(options, terms.offered_size());
  most_read_ = std::clamp(10U * segment_size_, 1U, std::max(ramp_, 1U));
  round_start_ = now;
  apply(options);
}

void ReceiveWindow::apply(const Options& options) {
  if (options.receive_buffer != 0) {
    buffer_size_ = options.receive_buffer;
  }
  make_room_for(2 * uint64_t{options.receive_low_water}, options);
}

uint32_t ReceiveWindow::payload_in(uint64_t buffer_bytes) const {
  return buffer_bytes * segment_size_ / (segment_size_ + kOverheadPerSegment);
}

void ReceiveWindow::make_room_for(uint64_t payload, const Options& options) {
  if (options.receive_buffer == 0) {
    const uint64_t wanted = payload * (segment_size_ + kOverheadPerSegment) / segment_size_;
    buffer_size_ = std::max<uint64_t>(buffer_size_, std::min<uint64_t>(wanted, kMaxBuffer));
  }
  capacity_ = std::max(payload_in(buffer_size_), buffer_size_ / 2);
  limit_ = clamped(std::min(capacity_, uint32_t{UINT16_MAX} << scale_), options);
  ramp_ = std::min(ramp_, limit_);
}

bool ReceiveWindow::on_data(uint32_t size) {
  constexpr uint32_t kLeastToGrow = 128;
  if (size < kLeastToGrow || ramp_ == limit_) {
    return false;
  }
  ramp_ = std::min(ramp_ + 2 * segment_size_, limit_);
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
    const Microseconds sample = to_microseconds(now - timed_since_);
    round_trip_ = round_trip_ == Duration::zero() ? sample : std::min(round_trip_, sample);
  }
  timed_since_ = now;
  timed_end_ = next + offered;
}

void ReceiveWindow::on_read(Instant now, uint32_t count, const Options& options) {
  constexpr uint32_t kMostCounted = 1 << 30;
  read_this_round_ = std::min(read_this_round_ + count, kMostCounted);
  if (round_trip_ == Duration::zero() || now - round_start_ < round_trip_) {
    return;
  }
  if (read_this_round_ > most_read_) {
    // Room for two rounds, and for the sender to go on speeding up as it just did.
    const uint64_t steady = 2 * uint64_t{read_this_round_} + 16 * segment_size_;
    make_room_for(steady + 2 * (steady * (read_this_round_ - most_read_) / most_read_), options);
    most_read_ = read_this_round_;
  }
  read_this_round_ = 0;
  round_start_ = now;
}

uint32_t ReceiveWindow::available(uint32_t unread, uint32_t full_size) const {
  const uint32_t free = capacity_ - std::min(unread, capacity_);
  if (free < limit_ / 2 && (free < capacity_ / 16 || free < full_size)) {
    return 0;
  }
  return std::min(free, ramp_) >> scale_ << scale_;
}

}  // namespace simclock::tcp
