#pragma once

#include <functional>

#include "cluster/protocol/messages.h"

namespace simclock::schedules {

// Hears the protocol's messages, each on the thread that sends or takes it, and at that very moment.
class Wiretap {
 public:
  // There is one at a time.
  Wiretap();
  virtual ~Wiretap() = default;

  virtual void on_sent(const cluster::Order& order) = 0;
  virtual void on_taken(const cluster::Order& order) = 0;
  virtual void on_sent(const cluster::Notice& notice) = 0;
  // For how long the notice's sender first stands still.
  std::function<Duration(const cluster::Notice&)> delay_of = [](const cluster::Notice&) { return Duration{}; };
};

// For people.
std::string describe(const cluster::Order& order);
std::string describe(const cluster::Notice& notice);

}  // namespace simclock::schedules
