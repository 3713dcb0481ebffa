#include "cluster/transport/mailbox.h"

#include <future>

namespace simclock::cluster {

void Mailbox::post_all(std::span<Letter> letters) {
  if (letters.empty()) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  for (Letter& letter : letters) {
    (letter.is_urgent ? urgent_ : others_).push_back(std::move(letter.task));
  }
  posted_.notify_one();
}

bool Mailbox::run_one(Duration limit, const std::stop_token& stop, bool must_be_urgent) {
  std::unique_lock lock(mutex_);
  const auto queue = [&]() -> auto& { return must_be_urgent || !urgent_.empty() ? urgent_ : others_; };
  if (!posted_.wait_for(lock, stop, limit, [&] { return !queue().empty(); })) {
    return false;
  }
  const Task task = std::move(queue().front());
  queue().pop_front();
  lock.unlock();
  task();
  return true;
}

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
