#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/protocol/backoff.h"
#include "cluster/protocol/ledger.h"
#include "cluster/protocol/stock_book.h"

namespace simclock::cluster {

// The coordinator's view of the hosts: which answer it, which cannot reach each other, and what room they have.
class Roster {
 public:
  void connect(HostId host, uint32_t machine, WallTime now);
  void disconnect(HostId host, bool silent, WallTime now);
  void heard(HostId host, WallTime now) { entries_[host].last_heard = now; }

  [[nodiscard]] bool is_connected(HostId host) const { return connected_.contains(host); }
  // Whether any host was lost without a word. It may be alive behind a cut, unlike one whose connection closed.
  [[nodiscard]] bool any_silent() const { return !silent_.empty(); }
  [[nodiscard]] const Hosts& connected() const { return connected_; }
  // Those that are worth a new epoch. A host that is lost again and again has to wait longer and longer for that.
  [[nodiscard]] Hosts trusted(WallTime now) const;
  [[nodiscard]] WallTime last_heard(HostId host) const { return entries_.at(host).last_heard; }

  // Nothing but trying shows that a cut has healed, so it is believed for a time, and for longer when it comes again.
  void report_cut(HostId one, HostId other, WallTime now, Duration believed_for);
  // Each for as long as any, even if its own time is up. Those that forget_cuts has explained stay forgotten.
  void believe_together(const std::set<std::pair<HostId, HostId>>& cuts);
  // The host's own failure explains why others could not reach it.
  void forget_cuts(HostId host);

  // `candidates`, less as few as it takes for all the rest to reach each other.
  [[nodiscard]] Hosts reachable_group(Hosts candidates, WallTime now) const;

  [[nodiscard]] StockBook& stocks() { return stocks_; }
  [[nodiscard]] const StockBook& stocks() const { return stocks_; }
  // Of a host that has been connected.
  [[nodiscard]] uint32_t machine_of(HostId host) const { return entries_.at(host).machine; }
  [[nodiscard]] uint32_t numbers_in_use() const { return entries_.empty() ? 0 : entries_.rbegin()->first + 1; }

 private:
  struct Entry {
    uint32_t machine = 0;
    WallTime last_heard;
    WallTime trusted_from;
    Backoff probation;
  };
  struct Cut {
    WallTime believed_until;
    Backoff belief;
  };

  Hosts connected_;
  Hosts silent_;
  std::map<HostId, Entry> entries_;
  std::map<std::pair<HostId, HostId>, Cut> cuts_;
  StockBook stocks_;
};

}  // namespace simclock::cluster
