#pragma once

#include <deque>
#include <future>

#include "cluster/coordinator/host_link.h"
#include "cluster/coordinator/reporter.h"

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

  HostNumbers& numbers() { return numbers_; }
  // `join` is for any host, and `contacts` are how the first tries to enlist them went.
  void open(HostList list, Join join, std::vector<Contact> contacts);
  void close();
  void send(HostId host, ByteView order);
  void drop(HostId host, Duration rest) { links_[host].drop(rest); }
  [[nodiscard]] const Charter& charter() const { return charter_; }
  [[nodiscard]] const std::string& rack_of(HostId host) const { return charter_.hosts[host].rack; }
  [[nodiscard]] bool has_released(HostId host) const {
    return host < charter_.hosts.size() && (charter_.hosts[host].is_released() || vacant_.contains(host));
  }

  // It has no data, and the machine id of a host that is away. It may be that one or its clone, so its rack is in
  // doubt.
  [[nodiscard]] bool may_be_another(HostId host, const Facts& facts) const;
  void on_joined(HostId host, uint64_t disk, uint64_t machine_id);
  void on_broken(HostId host);
  void on_committed(const Ledger& ledger);
  // Sends the list to those who lack it. Call it only once an election is won.
  void inform_hosts();
  void on_request(HostId sender, const HostRequest& request);
  void tick();

 private:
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
  void enter(HostId host, const HostAddress& address, const std::string& rack, const Facts& facts);
  // Takes back what `enter` did, unless the host has had a vote since.
  HostAnswer turn_away(HostId host, const HostAddress& address, HostAnswer refusal);
  [[nodiscard]] bool counts(HostId host) const;
  void note_disk(HostId host, uint64_t disk);
  [[nodiscard]] std::optional<HostId> absent_host_on_machine(const Facts& facts) const;
  void note_machine(HostId host, uint64_t machine_id, uint64_t disk);
  void publish_list();
  [[nodiscard]] bool is_committed() const { return committed_revision_ == charter_.revision; }
  [[nodiscard]] std::optional<std::string> why_needed_for_majority(HostId host) const;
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
  Hosts terminated_;                                    // Their agents have had SIGTERM.
  std::map<HostId, bool> draining_;                     // And whether for good.
  std::map<std::string, std::future<Contact>> checks_;  // Of the hosts to add, by address.
  std::map<HostId, ListedHost>
      entered_;  // Those that are being added and have no vote yet, as they were listed before.
  // By address, each with when it was last asked for. One is told once the ledger no longer lists its host.
  std::map<std::string, std::pair<HostAnswer, WallTime>> refusals_;
  Hosts vacant_;  // The numbers of new hosts that were turned away.
  // Those that are drained, but keep their links until they have been told. Each with when it was, if it has been.
  std::map<HostId, std::optional<WallTime>> releasing_;
  HostNumbers numbers_;
  std::deque<Trunk> trunks_;
  std::deque<HostLink> links_;
};

}  // namespace simclock::cluster
