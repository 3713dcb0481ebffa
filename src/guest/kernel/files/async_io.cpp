#include "guest/kernel/files/async_io.h"

#include "guest/kernel/ipc/event_fd.h"

namespace simclock::kernel {

void AsyncIoContext::complete(const Request& request) {
  completed.push_back(request.event);
  completed.back().res = request.wait.work.failed ? -EIO : request.event.res;
  if (request.doorbell) {
    request.doorbell->ring();
  }
  waiters.notify();
}

void AsyncIoContext::start(Request request) {
  const Instant next = request.wait.advance(kernel_);
  if (next <= kernel_.now()) {
    return complete(request);
  }
  const auto place = in_flight_.emplace(in_flight_.end(), *this, std::move(request));
  place->place = place;
  place->set(next);
}

void AsyncIoContext::InFlight::on_expiry() {
  if (const Instant next = request.wait.advance(context.kernel_); next > context.kernel_.now()) {
    return set(next);
  }
  context.complete(request);
  context.in_flight_.erase(place);
}

AsyncIoContext* AsyncIoContexts::one_at_disk() {
  for (auto& [id, context] : by_id) {
    if (context.is_at_disk()) {
      return &context;
    }
  }
  return nullptr;
}

}  // namespace simclock::kernel
