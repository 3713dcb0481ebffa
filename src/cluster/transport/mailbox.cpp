#include "cluster/transport/mailbox.h"

#include <future>

namespace simclock::cluster {

void MailboxThread::drain() {
  const auto reached = std::make_shared<std::promise<void>>();
  std::future<void> done = reached->get_future();
  mailbox_.post([reached] { reached->set_value(); });
  done.wait();
}

bool sleep_for(Duration span, const std::stop_token& stop) {
  Mailbox().run_next(span, stop);
  return !stop.stop_requested();
}

}  // namespace simclock::cluster
