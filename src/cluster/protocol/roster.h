#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/protocol/host_standing.h"
#include "cluster/protocol/ledger.h"
#include "cluster/protocol/stock_book.h"

namespace simclock::cluster {

// The coordinator's view of the hosts: the standing of each, which cannot reach each other, and what room they have.
class Roster {
 public:
  explicit Roster(Duration host_timeout) : host_timeout_(host_timeout) {}

  HostStanding& of(HostId host) { return standings_.try_emplace(host, host_timeout_).first->second; }
  [[nodiscard]] const HostStanding& of(HostId host) const { return standings_.at(host); }
  [[nodiscard]] Hosts where(const std::function<bool(const HostStanding&)>& holds) const;

  void connect(HostId host, uint32_t machine, WallTime now);
  // `was_plain`: the loss showed at once, so it did not hold up the run.
  void disconnect(HostId host, bool was_plain, WallTime now);

  [[nodiscard]] bool is_connected(HostId host) const { return connected_.contains(host); }
  [[nodiscard]] bool is_silent(HostId host, WallTime now) const { return now - last_heard(host) > host_timeout_; }
  // It has missed several heartbeats.
  [[nodiscard]] bool is_quiet(HostId host, WallTime now) const { return now - last_heard(host) > host_timeout_ / 4; }
  [[nodiscard]] const Hosts& connected() const { return connected_; }
  [[nodiscard]] WallTime last_heard(HostId host) const { return of(host).last_heard; }
  // What a connected host says has stood still on it, if anything.
  [[nodiscard]] const Stall* stall_of(HostId host, WallTime now) const {
    return is_connected(host) ? of(host).stalls.stall(now) : nullptr;
  }
  // Empty, or in brackets: `last_cause`, and why hosts could not join.
  [[nodiscard]] std::string explain_absences(const std::string& last_cause) const;

  // Those that no plan may give guests.
  [[nodiscard]] Hosts barred() const;
  void avoid(const Hosts& hosts);
  // Their files may be back. Returns false if there are none, or if this was tried since the run last got further.
  bool lift_bars(Instant shown_until);
  // Why none of them can have guests, if so. It lifts the bars if it must.
  std::optional<std::string> find_lack_of_runners(Hosts members, Instant shown_until);

  // Nothing but trying shows that a cut has healed, so it is believed for a time, and for longer when it comes again.
  void report_cut(HostId one, HostId other, WallTime now, Duration believed_for);
  // Each for as long as any, even if its own time is up. Those that forget_cuts has explained stay forgotten.
  void believe_together(const std::set<std::pair<HostId, HostId>>& cuts);
  // The host's own failure explains why others could not reach it.
  void forget_cuts(HostId host);

  [[nodiscard]] bool is_cut_from(HostId host, const Hosts& others, WallTime now) const;
  // `candidates`, less as few as it takes for all the rest to reach each other.
  [[nodiscard]] Hosts reachable_group(Hosts candidates, WallTime now) const;

  [[nodiscard]] StockBook& stocks() { return stocks_; }
  [[nodiscard]] const StockBook& stocks() const { return stocks_; }
  // Of a host that has been connected.
  [[nodiscard]] uint32_t machine_of(HostId host) const { return of(host).machine; }
  // Hosts whose racks' names look alike all get the first such name.
  void put_in_rack(HostId host, const std::string& rack);
  // From then on, a host without a sure rack may be in any.
  void expect_racks() { has_racks_ = true; }
  [[nodiscard]] bool has_racks() const { return has_racks_; }
  [[nodiscard]] bool share_a_rack(HostId one, HostId other) const {
    return !of(one).rack.empty() && of(one).rack == of(other).rack;
  }
  [[nodiscard]] uint32_t numbers_in_use() const { return standings_.empty() ? 0 : standings_.rbegin()->first + 1; }

 private:
  struct Cut {
    WallTime believed_until;
    Backoff belief;
  };

  Duration host_timeout_;
  bool has_racks_ = false;
  std::map<std::string, std::string> racks_by_looks_;
  Hosts connected_;
  std::map<HostId, HostStanding> standings_;
  std::optional<Instant> bars_lifted_at_;
  std::map<std::pair<HostId, HostId>, Cut> cuts_;
  StockBook stocks_;
};

}  // namespace simclock::cluster
