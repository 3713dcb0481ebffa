#pragma once

#include "schedules/schedule.h"

namespace simclock::schedules {

// Follows a run's ledgers, and holds each against what its operator has asked for and been told. It knows hosts by
// their place in the schedule, whatever numbers and addresses the run gives them.
class Chronicle {
 public:
  explicit Chronicle(Schedule& schedule) : schedule_(schedule) {}

  void on_sent(const Order& order);
  void on_sent(const Notice& notice);

  // The most that any coordinator may have announced.
  [[nodiscard]] Instant saved_until() const { return std::max(saved_until_, schedule_.audit.saved_until()); }
  [[nodiscard]] bool has_end() const { return schedule_.ledger().outcome.has_value(); }
  [[nodiscard]] bool has_proposed(const Process& process) const { return proposers_.contains(&process); }
  [[nodiscard]] bool has_saved_in_one_rack(const Process& process) const { return in_one_rack_.contains(&process); }
  [[nodiscard]] bool has_seated_unsure_host(const Process& process) const {
    return with_unsure_host_.contains(&process);
  }
  // Of the newest proposal.
  [[nodiscard]] Hosts members() const;
  [[nodiscard]] Hosts voters() const;
  [[nodiscard]] Hosts hosts_in(const Electorate& electorate) const;
  // The one that prevails among those that are synced. Changes of custody show only here.
  [[nodiscard]] Ledger ledger_on_disks() const;
  // How many more seats those machines have among the undrained hosts than one each.
  [[nodiscard]] size_t count_former_seats(const Hosts& machines) const;
  [[nodiscard]] size_t count_racks(const Hosts& hosts) const;
  // Whether each file of the newest proposal lies on so many voters.
  [[nodiscard]] bool has_copies(size_t copies) const;

  void expect_nothing_forgotten() const;

  // What commands have reported.
  void expect_released(HostId host) const;
  void note_drained(HostId host);
  void note_stopped(const Ledger& ledger);
  void note_leaving(HostId host);
  void allow_back(HostId host);

  std::map<HostId, std::string> racks;              // Where each machine truly stands. Empty in a run without racks.
  std::map<const Process*, uint32_t> copies_asked;  // By each command that may coordinate.
  bool may_displace_hosts = false;  // An empty disk at a silent host's address retires it, with its rack.
  bool may_lack_room = false;
  bool has_shown_unsaved = false;  // As a lone host does.
  Machine* coordinator = nullptr;  // Of the newest proposal.
  Hosts members_since_asked;       // The storm takes out a host that it asks to add.
  // The fewest that the ledgers have promised, from the last that saved more.
  size_t copies_promised = 0;
  size_t racks_promised = 0;
  // The same, since the storm last set them.
  size_t fewest_copies = 0;
  size_t fewest_racks = 0;
  size_t deaths_of_workers = 0;

 private:
  void on_proposed(const Ledger& ledger);
  void check_settings(const Ledger& ledger);
  // Returns the members whose racks the run is sure of.
  Hosts check_racks(const Ledger& ledger);
  void check_copies(const Ledger& ledger) const;

  Schedule& schedule_;
  std::map<uint64_t, HostId> hosts_by_disk_;
  std::set<uint64_t> drained_disks_;
  std::map<Epoch, uint32_t> copies_by_epoch_;
  std::set<const Process*> proposers_;
  std::set<const Process*> in_one_rack_;
  std::set<const Process*> with_unsure_host_;
  std::set<uint64_t> first_disks_;  // The user has named the rack of each.
  Hosts unreleased_;                // They have voted without a break since they were asked to leave.
  Ledger last_;
  Ledger stopped_;
  Instant saved_until_;
};

}  // namespace simclock::schedules
