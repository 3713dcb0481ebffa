#pragma once

#include <map>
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

  // The address of the next guest to be added.
  [[nodiscard]] Ipv4Address next_address() const;
  // `written` is the entry that describes it, whose key is its group. Refuses a name or address that is taken.
  void add(Guest guest, const Field& written);
  // One that a guest gets later.
  void count_process(const Process& process, const Field& written);
  // A group may be empty, and still be named by events.
  void add_group(const std::string& name) { groups_[name]; }

  // A guest, or all of a group. Throws InputError.
  [[nodiscard]] std::vector<GuestId> named(const std::string& name) const;
  [[nodiscard]] std::vector<Guest>& guests() const { return guests_; }

  // Refuses guests that no route could ever join.
  void check_connected(const Topology& topology) const;
  // Refuses a `host` that the run does not have.
  void check_hosts(uint32_t hosts) const;

 private:
  void count_size(const Guest& guest, const Field& written);
  void check_limits(size_t guests, const Field& written) const;

  std::vector<Guest>& guests_;
  std::vector<Field> written_;          // For messages only: their scopes are gone.
  std::map<std::string, GuestId> ids_;  // By lower-case name, since name look-up ignores case.
  std::map<std::string, std::vector<GuestId>> groups_;
  std::map<uint32_t, GuestId> by_address_;
  int64_t processes_ = 0;
  uint64_t command_bytes_ = 0;
};

}  // namespace simclock::scenario
