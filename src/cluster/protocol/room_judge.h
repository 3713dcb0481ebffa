#pragma once

#include <functional>
#include <set>
#include <variant>

#include "cluster/protocol/decision.h"
#include "cluster/protocol/shortages.h"
#include "cluster/protocol/stock_book.h"

namespace simclock::cluster {

// A run that has too little room, once every host that answers has taken stock.
struct Predicament {
  std::set<Shortage> shortages;  // No other plan can help these. There is at least one, and all are members'.
  Hosts members;
  Hosts away;
  Electorate voters;
  const StockBook& stocks;
  const History& history;
  const Policy& policy;
  // Of the emptiest plan that starts from time 0 on those hosts.
  std::function<double(const Hosts&)> least_fill;
};

struct GiveUpCheckpoint {};
using RoomRuling = std::variant<GiveUpCheckpoint, LeaveOut, Verdict>;

// It changes nothing, and knows nothing of who complained first. It leaves a host out only if that one's disk is
// smaller than the others', and those have room for the run. They must have a majority too, or be one host to which it
// can hand over.
RoomRuling judge_room(const Predicament& run);

}  // namespace simclock::cluster
