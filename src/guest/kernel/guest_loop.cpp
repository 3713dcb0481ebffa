#include "guest/kernel/guest_loop.h"

#include "guest/kernel/crash/core_dumps.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/tcp/tcp_protocol.h"

namespace simclock::kernel {

GuestLoop::GuestLoop(GuestId id, machine::Machine& machine)
    : kernel_(id, machine),
      snapshot_due_(kernel_.files().core_dumps().snapshot_due()),
      cpu_(kernel_),
      supervisor_(kernel_, cpu_) {
  if (const auto& sampling = guest::world().scenario().sampling; sampling && sampling->guest == id) {
    stacks_ = std::make_unique<StackSampler>(kernel_, cpu_.resting(), *sampling);
    cpu_.sample_with(*stacks_);
  }
}

Instant GuestLoop::deliver(Instant due, ByteView packet) {
  due = std::max(due, kernel_.now() + 1ns);
  inbox_.push(due, packet);
  return due;
}

machine::AddressSpace* GuestLoop::advance() {
  for (bool was_quick = false;;) {
    Instant event = std::min(supervisor_.next_action(), inbox_.next_due());
    Instant step = kNever;
    if (!supervisor_.paused()) [[likely]] {
      event = std::min(event, kernel_.timers().next_deadline());
      step = kernel_.scheduler().next_step();
    }
    const Instant next = std::max(std::min(event, step), kernel_.now());
    if (snapshot_due_ <= next && snapshot_due_ < horizon_) [[unlikely]] {
      kernel_.files().core_dumps().take_snapshot();
      snapshot_due_ = kernel_.files().core_dumps().snapshot_due();
    }
    if (stacks_) [[unlikely]] {
      stacks_->pass_until(std::min(next, horizon_), supervisor_.paused());
    }
    if (next >= horizon_ || kernel_.outbox().full() || (!was_quick && owes_sign_of_life())) {
      next_wakeup_ = std::min({next, snapshot_due_, stacks_ ? stacks_->due() : kNever});
      return nullptr;
    }
    kernel_.advance_to(next);
    cpu_.book_time();
    was_quick = inbox_.next_due() <= next;
    steps_in_grant_ += was_quick ? 0 : 1;
    if (event <= next) {
      handle_event();
    } else if (machine::AddressSpace* space = cpu_.step(std::min({event, horizon_, snapshot_due_}))) {
      return space;
    }
    if (stacks_) [[unlikely]] {
      stacks_->after_step();
    }
    const Waiter* spinner = kernel_.scheduler().spinners.first();
    has_spun_ |= std::exchange(first_spinner_, spinner) != spinner && spinner != nullptr;
    cpu_.dispatch();
    cpu_.watch_quota();
  }
}

void GuestLoop::give_sign_of_life(guest::Sink& sink) {
  last_sign_of_life_ = coarse_wall_time();
  sink.still_running(kernel_.now(), std::exchange(has_spun_, false));
}

void GuestLoop::trace_footprint(Footprint& footprint) {
  footprint.clear();
  footprint.add_between(this, &cpu_);
  cpu_.trace_footprint(footprint);
  supervisor_.trace_footprint(footprint);
  kernel_.network().trace_footprint(footprint);
  if (const Thread* thread = kernel_.scheduler().last_sleeper) {
    thread->trace_footprint(footprint);
  }
  kernel_.timers().trace_footprint(footprint);
  kernel_.machine().trace_footprint(footprint);
}

void GuestLoop::handle_event() {
  if (supervisor_.next_action() <= kernel_.now()) [[unlikely]] {
    supervisor_.act();
  } else if (inbox_.next_due() <= kernel_.now()) {
    move_packet_on();
  } else {
    kernel_.timers().fire_next();
  }
  if (supervisor_.resuming() && kernel_.timers().next_deadline() > kernel_.now()) [[unlikely]] {
    supervisor_.finish_resuming();
  }
}

// Taken through the steps side by side, the packets' cache misses overlap.
void GuestLoop::anticipate_packets() {
  constexpr size_t kMostAtOnce = 8;
  std::array<ByteView, kMostAtOnce> packets;
  anticipated_ = inbox_.peek(horizon_, packets);
  for (int step = anticipated_ > 1 ? 1 : 2; step < EndpointTable::kFetchSteps; ++step) {
    for (const ByteView packet : std::span(packets).first(anticipated_)) {
      kernel_.network().tcp().endpoints().fetch_for(packet, step);
    }
  }
}

void GuestLoop::move_packet_on() {
  switch (inbox_.next_step()) {
    case Inbox::Step::kKeep:
      return inbox_.keep();
    case Inbox::Step::kBeginWork:
      return begin_work_on(inbox_.next());
    case Inbox::Step::kEndWork:
      return end_work_on(inbox_.next());
  }
}

// The core is charged first, and the protocols get the packet once that is over. So whatever it causes leaves no
// sooner.
void GuestLoop::begin_work_on(const Inbox::Entry& entry) {
  if (FreeComputing* computing = cpu_.free_computing()) {
    computing->hidden_load().note_packet();
  }
  IpLayer& ip = kernel_.network().ip();
  if (ip.is_in_train(entry.packet)) {
    return inbox_.begin_work({kernel_.now(), entry.due + receive_delay_});
  }
  ip.charge_for_arrival(entry.packet);
  cpu_.dispatch();
  const Scheduler& scheduler = kernel_.scheduler();
  const uint8_t core = scheduler.latest_interrupted();
  const Instant ends = std::max(entry.due + receive_delay_, scheduler.cores()[core].interrupt_ended);
  inbox_.begin_work({kernel_.now(), ends, core});
}

void GuestLoop::end_work_on(const Inbox::Entry& entry) {
  if (anticipated_ == 0) {
    anticipate_packets();
  }
  --anticipated_;
  IpLayer& ip = kernel_.network().ip();
  entry.work.core ? kernel_.scheduler().go_on_with_interrupt(*entry.work.core) : ip.charge_for_arrival(entry.packet);
  ip.time_in_work = kernel_.now() - entry.work.began;
  kernel_.network().receive(entry.packet);
  ip.time_in_work = 0ns;
  inbox_.end_work();
}

}  // namespace simclock::kernel
