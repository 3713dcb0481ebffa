#include "guest/kernel/files/async_io.h"

#include "guest/kernel/files/tree/node.h"
#include "guest/kernel/ipc/event_fd.h"

namespace simclock::kernel {

void AsyncIoContext::complete(const Request& request) {
  if (request.synced) {
    request.synced->node()->finish_sync();
  }
  completed.push_back(request.event);
  if (request.doorbell) {
    request.doorbell->ring();
  }
  waiters.notify();
}

void AsyncIoContext::complete_at(Instant done, Request request) {
  const auto place = in_flight_.emplace(in_flight_.end(), *this, std::move(request));
  place->place = place;
  place->set(done);
}

void AsyncIoContext::InFlight::on_expiry() {
  context.complete(request);
  context.in_flight_.erase(place);
}

}  // namespace simclock::kernel
