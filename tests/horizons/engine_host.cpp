#include "horizons/engine_host.h"

#include <fmt/format.h>

#include "horizons/toy_guest.h"

namespace simclock::horizons {

using namespace engine;

EngineHost::EngineHost(HostJob job, Links links, const EngineHost* earlier)
    : job_(std::move(job)),
      layout_(guest::world().scenario(), job_.plan, job_.host),
      memory_(Exchange::create(job_.plan, job_.host, {})),
      exchange_(job_.plan, job_.host, memory_) {
  for (const WorkerId id : exchange_.local_workers()) {
    const bool is_heir = earlier != nullptr && seats_.size() < earlier->seats_.size();
    Seat& seat = seats_.emplace_back(*this, id, is_heir ? earlier->seats_[seats_.size()].residents : *new Residents);
    desk_of(seat).permitted_until = job_.permitted_until;
    fibers->start(&workers, [this, &seat] { run_worker(seat); });
  }
  if (!links.empty()) {
    with_threads_on(relay_thread, [&] {
      relay_ = new RelayThread(job_, exchange_, memory_.relay_bell, std::move(links), on_event_);
    });
  }
}

void EngineHost::run_worker(Seat& seat) {
  const auto leaves = [&](const auto& each) {
    return std::ranges::count(job_.plan.workers[seat.id].guests, each.first) == 0;
  };
  std::erase_if(seat.residents.guests, leaves);
  std::erase_if(seat.residents.images.pages, leaves);
  Exchange view(job_.plan, job_.host, memory_);
  const auto worker = std::make_unique<Worker>(Worker::Setup{guest::world(), job_.plan, layout_, seat.id, job_.restore,
                                                             job_.hold_at, job_.stop_at, job_.replays_from.value_or(0)},
                                               view, seat, make_toy_guest, seat.residents);
  workers_left_ += worker->run() == Worker::Ending::kLeftPlan ? 1 : 0;
}

void EngineHost::Seat::report(const EngineEvent& event) {
  if (!std::holds_alternative<Recorded>(event)) {
    host.events.push_back(event);
  }
}

WorkerCommand EngineHost::Seat::next_order() {
  WorkerCommand order = std::move(orders.front());
  orders.pop_front();
  return order;
}

void EngineHost::order(const WorkerCommand& order) {
  for (Seat& seat : seats_) {
    seat.orders.push_back(order);
    ++desk_of(seat).orders;
    exchange_.call(exchange_.local_index_of(seat.id));
  }
}

void EngineHost::permit(Instant until) {
  for (const Seat& seat : seats_) {
    desk_of(seat).permitted_until = std::max(desk_of(seat).permitted_until.load(), until);
    exchange_.call(exchange_.local_index_of(seat.id));
  }
}

std::string EngineHost::describe() {
  std::string text = fmt::format("host {}, idle until {}:\n", job_.host, to_ns(exchange_.idle_until()));
  for (const WorkerId id : exchange_.watched_workers()) {
    const ClockBoard& board = exchange_.board(id);
    const Outlook outlook = board.outlook();
    text += fmt::format("  worker {} at {}, quiet until {}, outlook {} {} {}", id, to_ns(board.clock.load()),
                        to_ns(board.quiet_until.load()), to_ns(outlook.clock), to_ns(outlook.sent_until),
                        to_ns(outlook.next_event));
    if (const LocalIndex local = exchange_.local_index_of(id); local != exchange_.relay()) {
      const Desk& desk = exchange_.desk(local);
      text += fmt::format(", here, waits for {} at {}{}", desk.asleep_on.load(), to_ns(desk.wake_at.load()),
                          exchange_.is_stirred(local) ? ", stirred" : "");
    }
    text += '\n';
  }
  for (const EngineEvent& event : events) {
    if (const auto* broken = std::get_if<Broken>(&event)) {
      text += fmt::format("  its link to host {} broke: {}\n", broken->peer, broken->reason);
    }
  }
  return text;
}

}  // namespace simclock::horizons
