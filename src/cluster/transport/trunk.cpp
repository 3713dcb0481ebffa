#include "cluster/transport/trunk.h"

namespace simclock::cluster {

std::shared_ptr<Duplex> Trunk::add(std::unique_ptr<Channel> channel, Translator of_message, Translator of_break) {
  auto duplex = std::make_shared<Duplex>(std::move(channel), bell_);
  const std::scoped_lock lock(mutex_);
  added_.push_back({duplex, std::move(of_message), std::move(of_break)});
  bell_->ring();
  return duplex;
}

void Trunk::serve(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] { bell_->ring(); });
  std::list<Line> lines;
  while (!stop.stop_requested()) {
    if (const std::scoped_lock lock(mutex_); !added_.empty()) {
      lines.splice(lines.end(), added_);
    }
    hear(lines);
    std::vector<pollfd> wanted{bell_->watch()};
    std::ranges::transform(lines, std::back_inserter(wanted), [](const Line& line) { return line.duplex->flush(); });
    poll(wanted.data(), wanted.size(), -1);
    if (wanted.front().revents != 0) {
      bell_->silence();
    }
    for (size_t at = 0; Line & line : lines) {
      line.is_ready = wanted[++at].revents != 0;
    }
  }
}

void Trunk::hear(std::list<Line>& lines) {
  std::vector<Mailbox::Letter> letters;
  lines.remove_if([&](const Line& line) {
    try {
      if (line.is_ready) {
        line.duplex->receive([&](std::string message) { letters.push_back(line.of_message(std::move(message))); });
      }
      return false;
    } catch (const NetworkError& error) {
      letters.push_back(line.of_break(error.what()));
      return true;
    }
  });
  mailbox_.post_all(letters);
}

}  // namespace simclock::cluster
