#pragma once

#include <boost/intrusive/list.hpp>

#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

// Linux holds an open file's position for the whole of a call, so a write that fails can take its move back. The calls
// that wait for it go in order.
struct PositionTurn : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  ~PositionTurn() { next.notify(); }

  WaitQueue next;
};
using PositionTurns = boost::intrusive::list<PositionTurn, boost::intrusive::constant_time_size<false>>;

}  // namespace simclock::kernel
