#pragma once

#include <deque>
#include <future>

#include "cluster/coordinator/hosts/host_link.h"
#include "cluster/coordinator/reporting/reporter.h"

namespace simclock::cluster {

// Keeps the run's charter and the links to its hosts, and answers those who would add or drain one. They ask until a
// committed ledger has the change, so a coordinator that takes over need not know what the last was asked.
class HostDesk {
 public:
  HostDesk(const AddressBook& address_book, const SetupFile& setup, Leader& leader, Reporter& reporter,
           Mailbox& mailbox, HostLink::Listener& listener)
      : address_book_(address_book),
        setup_(setup),
        leader_(leader),
        reporter_(reporter),
        mailbox_(mailbox),
        listener_(listener) {}

  // `join` is for any host, and `contacts` are how the first tries to enlist them went.
  void open(HostList list, std::map<HostId, RackOfAgent> named_racks, Join join, std::vector<Contact> contacts);
  void close();
  void send(HostId host, ByteView order);
  void drop(HostId host, Duration rest) { links_[host].drop(rest); }
  [[nodiscard]] const Charter& charter() const { return charter_; }
  [[nodiscard]] const std::string& rack_of(HostId host) const { return charter_.hosts[host].rack(); }
  [[nodiscard]] bool has_released(HostId host) const {
    return host < charter_.hosts.size() && (charter_.hosts[host].is_drained() || vacant_.contains(host));
  }

  // Both greet the agent, and the first changes only addresses in the table.
  [[nodiscard]] std::optional<std::string> refusal_of(HostId host, const Contact& contact, uint64_t disk);
  void on_joined(HostId host, const Contact& contact);
  void on_broken(HostId host);
  void on_committed(const Ledger& ledger);
  // Sends the list to those who lack it. Call it only once an election is won.
  void inform_hosts();
  void on_request(HostId sender, const HostRequest& request);
  void tick();

 private:
  // A call to an address that a user has named.
  struct Check {
    std::future<Contact> contact;
    bool is_stale = false;  // The hosts have changed since it began, so another agent may be there now.
    WallTime asked_at;      // When its answer was last asked for.
    // Since when a copy of a connected host's disk has answered there.
    std::optional<WallTime> copy_since;
  };

  // A disk that has answered a host's link while it was connected as another host.
  struct Double {
    uint64_t disk = kAnyDisk;
    WallTime since;
    bool is_copy = false;  // The other has been heard since, so the disk has not just moved.
  };

  [[nodiscard]] HostList table() const { return {charter_.hosts, charter_.has_racks}; }
  [[nodiscard]] Hello hello_of(HostId host, const Contact& contact, uint64_t disk) const;
  void take_table(HostList table);
  // From a greeting, in which two hosts may have traded addresses.
  void take_greeted_table(HostList table);
  void note_change();
  void warn_of_unsure_rack(HostId host);
  // Of a host that has a disk. Call it until it is no longer under way.
  HostAnswer name_rack(HostId host, const NamedRack& rack);
  HostAnswer move(const HostRequest& request);
  [[nodiscard]] HostId number_for(const HostAddress& address, const Contact& contact) const;
  bool may_have_moved(HostId host, const HostAddress& address);
  void add_link(Contact contact);
  HostAnswer add(const HostRequest& request);
  HostAnswer drain(const std::string& name);
  HostAnswer drain(HostId host, bool for_good);
  [[nodiscard]] Contact check(const HostAddress& address) const;
  // Call it until it has an answer.
  std::optional<Contact> check_in_background(const HostAddress& address);
  // The lost host that has turned up at a drained one's address, or else that one. Call it until it has an answer.
  std::optional<HostId> host_at_address_of(HostId drained);
  void give_address(HostId host, const HostAddress& address);
  void enter(HostId host, const HostAddress& address, HostList greeted);
  // Takes back what `enter` did, unless the host has had a vote since.
  HostAnswer turn_away(HostId host, const HostAddress& address, HostAnswer refusal);
  void seat(HostId host);
  void publish_list();
  [[nodiscard]] bool is_committed() const { return committed_revision_ == charter_.revision; }
  [[nodiscard]] std::optional<std::string> why_needed_for_majority(HostId host) const;
  void call_hosts();
  void drain_lost_hosts();
  void release_drained();
  void hang_up_on_released(HostId host);

  const AddressBook& address_book_;
  const SetupFile& setup_;
  Leader& leader_;
  Reporter& reporter_;
  Mailbox& mailbox_;
  HostLink::Listener& listener_;
  Charter charter_;
  uint64_t committed_revision_ = 0;
  Join join_;
  Hosts uninformed_;
  std::map<HostId, RackOfAgent> named_racks_;  // Until each has a vote.
  std::map<HostId, Double> doubles_;
  std::map<std::string, Check> checks_;  // By address.
  std::map<HostId, ListedHost>
      entered_;  // Those that are being added and have no vote yet, as they were listed before.
  // By address, each with when it was last asked for. One is told once the ledger no longer lists its host.
  std::map<std::string, std::pair<HostAnswer, WallTime>> refusals_;
  Hosts vacant_;      // The numbers of new hosts that were turned away.
  Hosts displacers_;  // Drained disks that have answered for another host, which may be at their own addresses.
  // A drained host keeps its link until it has been told. Each has when it was, if it has been.
  std::map<HostId, std::optional<WallTime>> farewells_;
  struct Absence {
    WallTime since;
    bool is_replaced = false;  // A new host has had its first vote since.
  };
  std::map<HostId, Absence> absences_;  // Of the undrained hosts that are not connected.
  HostId last_called_ = 0;              // Of those that may return.
  std::deque<Trunk> trunks_;
  std::deque<HostLink> links_;
};

}  // namespace simclock::cluster
