#include "tcp/pacer.h"

namespace simclock::tcp {

void Pacer::on_sent(Instant now, uint32_t size, uint64_t rate, bool ends_batch) {
  if (!is_in_batch_) {
    batch_began_at_ = std::max(next_at_, now);
    lateness_ = batch_began_at_ - next_at_;
    batch_bytes_ = 0;
  }
  is_in_batch_ = !ends_batch;
  is_exempt_ = false;
  batch_bytes_ += size;
  free_segments_ -= free_segments_ != 0 && size != 0 ? 1 : 0;
  // To Linux, a rate of zero is none.
  const Duration span(free_segments_ == 0 && rate != 0 ? batch_bytes_ * std::nano::den / rate : 0);
  // A batch that went late shortens the wait after it, by half at most.
  next_at_ = batch_began_at_ + span - std::min(span / 2, lateness_);
}

}  // namespace simclock::tcp
