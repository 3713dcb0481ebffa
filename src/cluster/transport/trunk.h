#pragma once

#include <list>

#include "cluster/transport/duplex.h"
#include "cluster/transport/mailbox.h"

namespace simclock::cluster {

// One thread that listens to many channels for a mailbox. When all of them speak at once, that wakes two threads, where
// a listener for each would wake two for each.
class Trunk {
 public:
  // Is called on the trunk's thread, and gives what the mailbox is to do about it.
  using Translator = std::function<Mailbox::Letter(std::string)>;

  explicit Trunk(Mailbox& mailbox) : mailbox_(mailbox) {}

  // `of_message` may throw NetworkError, which breaks the line. `of_break` gets the cause, and nothing follows it.
  std::shared_ptr<Duplex> add(std::unique_ptr<Channel> channel, Translator of_message, Translator of_break);

 private:
  struct Line {
    std::shared_ptr<Duplex> duplex;
    Translator of_message;
    Translator of_break;
    bool is_ready = true;  // It may have read ahead while it was being set up.
  };

  void serve(const std::stop_token& stop);
  void hear(std::list<Line>& lines);

  Mailbox& mailbox_;
  std::shared_ptr<Bell> bell_ = std::make_shared<Bell>();
  std::mutex mutex_;
  std::list<Line> added_;
  std::jthread thread_{std::bind_front(&Trunk::serve, this)};
};

}  // namespace simclock::cluster
