#pragma once

#include <deque>
#include <future>

#include "cluster/coordinator/host_link.h"
#include "cluster/coordinator/reporter.h"

namespace simclock::cluster {

// Keeps the run's list of hosts and the links to them, and answers those who would add or drain one. They ask until it
// is done, so a coordinator that takes over need not know what the last was asked.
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
  [[nodiscard]] const std::string& rack_of(HostId host) const { return list_.hosts[host].rack; }

  void on_joined(HostId host) { uninformed_.insert(host); }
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
  void enter(HostId host, const HostAddress& address, const std::string& rack);
  void publish_list();

  const AddressBook& address_book_;
  const SetupFile& setup_;
  Leader& leader_;
  Reporter& reporter_;
  Mailbox& mailbox_;
  HostLink::Listener& listener_;
  HostList list_;
  Join join_;
  Hosts uninformed_;
  std::map<HostId, bool> draining_;                     // And whether for good.
  std::map<std::string, std::future<Contact>> checks_;  // Of the hosts to add, by address.
  HostNumbers numbers_;
  std::deque<Trunk> trunks_;
  std::deque<HostLink> links_;
};

}  // namespace simclock::cluster
