#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/network/topology.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// Collects a scenario's guests within the limits, and knows them and their groups by name.
class GuestList {
 public:
  explicit GuestList(std::vector<Guest>& guests) : guests_(guests) {}

  // The first, from 10.0.0.1, that no guest has or has reserved.
  [[nodiscard]] Ipv4Address next_address();
  void reserve(Ipv4Address address) { reserved_.insert(address.value); }
  // One that an event gives the guest. Refuses one that another has at any time.
  void add_address(GuestId id, Ipv4Address address, const Field& written);
  // `written` is the entry that describes it, whose key is its group. Refuses a name or address that is taken.
  void add(Guest guest, const Field& written);
  // One that a guest gets later.
  void count_process(const Process& process, const Field& written);
  // A group may be empty, and still be named by events.
  void add_group(const std::string& name) { groups_[name]; }

  // A guest, or all of a group. Throws InputError.
  [[nodiscard]] std::vector<GuestId> named(const std::string& name) const;
  // The fewest names that stand for just these guests, of which none is there twice.
  [[nodiscard]] std::vector<std::string> names_for(const std::vector<GuestId>& guests) const;
  [[nodiscard]] std::vector<Guest>& guests() const { return guests_; }

  // Refuses an alias that is another guest's name.
  void check_aliases() const;
  // Refuses guests that no route could ever join.
  void check_connected(const Topology& topology) const;
  // Refuses a `host` that the run does not have.
  void check_hosts(uint32_t hosts) const;

 private:
  void take_address(Ipv4Address address, GuestId id, const Field& written);
  void count_size(const Guest& guest, const Field& written);
  void check_limits(size_t guests, const Field& written) const;

  std::vector<Guest>& guests_;
  std::vector<Field> written_;          // For messages only: their scopes are gone.
  std::map<std::string, GuestId> ids_;  // By lower-case name, since name look-up ignores case.
  std::map<std::string, std::vector<GuestId>> groups_;
  std::map<uint32_t, GuestId> by_address_;
  std::set<uint32_t> reserved_;
  uint32_t next_address_ = 0x0a000001;
  int64_t processes_ = 0;
  uint64_t command_bytes_ = 0;
};

}  // namespace simclock::scenario
