#pragma once

#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/ascii.h"
#include "base/fields.h"
#include "base/packet.h"

namespace simclock::guest {

// Every name and address that the guests have, at any time. A VM's init has one too.
class NameBook {
 public:
  struct Entry {
    std::vector<std::string> names;      // Its own comes first.
    std::vector<Ipv4Address> addresses;  // As does the one that it begins with.
    SIMCLOCK_FIELDS(names, addresses)
  };

  explicit NameBook(std::vector<Entry> entries) : entries_(std::move(entries)) {
    for (GuestId guest = 0; guest < entries_.size(); ++guest) {
      for (const std::string& name : entries_[guest].names) {
        by_name_[lower_case(name)].push_back(guest);
      }
      for (const Ipv4Address address : entries_[guest].addresses) {
        by_address_.emplace(address.value, guest);
      }
    }
  }

  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }
  // In any case, as host names are. Guests may share an alias.
  [[nodiscard]] std::span<const GuestId> find(std::string_view name) const {
    const auto found = by_name_.find(lower_case(name));
    return found == by_name_.end() ? std::span<const GuestId>{} : found->second;
  }
  [[nodiscard]] std::optional<GuestId> find(Ipv4Address address) const {
    const auto found = by_address_.find(address.value);
    return found == by_address_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  std::vector<Entry> entries_;
  std::unordered_map<std::string, std::vector<GuestId>> by_name_;
  std::unordered_map<uint32_t, GuestId> by_address_;
};

}  // namespace simclock::guest
