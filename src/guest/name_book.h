#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/ascii.h"
#include "base/fields.h"
#include "base/packet.h"
#include "scenario/container.h"

namespace simclock::guest {

// A class of DNS that is for private use. A question in it also finds a service that has stopped, as the carrier must.
inline constexpr uint16_t kClassOfAllGuests = 0xff00;

// Every name and address that the guests have, at any time. A VM's init has one too.
class NameBook {
 public:
  struct Entry {
    std::vector<std::string> names;      // Its own comes first.
    std::vector<Ipv4Address> addresses;  // As does the one that it begins with.
    scenario::ScopedNames scoped;
    bool is_service = false;  // Of a Compose project.
    SIMCLOCK_FIELDS(names, addresses, scoped, is_service)
  };
  // Whether a guest's names resolve just now.
  using IsListed = std::function<bool(GuestId)>;

  explicit NameBook(std::vector<Entry> entries) : entries_(std::move(entries)) {
    for (GuestId guest = 0; guest < entries_.size(); ++guest) {
      for (const std::string& name : entries_[guest].names) {
        add(by_name_, name, guest);
      }
      for (const auto& [network, names] : entries_[guest].scoped.networks) {
        for (const std::string& name : names) {
          for (Names* scope : {&by_network_[network], &on_any_network_}) {
            add(*scope, name, guest);
            add(*scope, with_network(name, network), guest);
          }
        }
      }
      for (const Ipv4Address address : entries_[guest].addresses) {
        by_address_.emplace(address.value, guest);
      }
    }
  }

  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }
  static std::string with_network(const std::string& name, const std::string& network) { return name + "." + network; }

  // In any case, as host names are. Guests may share an alias, and then come in order. As in Docker, the asker's links
  // come first, and then the first of its networks that has the name. A guest on no network knows the names of all.
  // A link or network is passed over if none of its guests of that name is listed.
  [[nodiscard]] std::span<const GuestId> find(
      std::string_view name, GuestId asker, const IsListed& is_listed = [](GuestId) { return true; }) const {
    const std::string folded = lower_case(name);
    const scenario::ScopedNames& own = entries_[asker].scoped;
    for (const auto& [link, meaning] : own.links) {
      if (const auto found = lower_case(link) == folded ? find_in(by_name_, lower_case(meaning)) : Guests{};
          std::ranges::any_of(found, is_listed)) {
        return found;
      }
    }
    for (const auto& [network, names] : own.networks) {
      if (const auto found = find_in(by_network_.at(network), folded); std::ranges::any_of(found, is_listed)) {
        return found;
      }
    }
    const auto found = find_in(by_name_, folded);
    return found.empty() && own.networks.empty() ? find_in(on_any_network_, folded) : found;
  }
  // If so, neither is told of the other, whatever `find` gives.
  [[nodiscard]] bool are_apart(GuestId one, GuestId other) const {
    return scenario::are_apart(entries_[one].scoped.networks, entries_[other].scoped.networks,
                               [](const auto& network) -> const std::string& { return network.first; });
  }
  [[nodiscard]] std::optional<GuestId> find(Ipv4Address address) const {
    const auto found = by_address_.find(address.value);
    return found == by_address_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  using Guests = std::span<const GuestId>;
  using Names = std::unordered_map<std::string, std::vector<GuestId>>;

  static void add(Names& names, const std::string& name, GuestId guest) {
    if (std::vector<GuestId>& guests = names[lower_case(name)]; guests.empty() || guests.back() != guest) {
      guests.push_back(guest);
    }
  }
  static Guests find_in(const Names& names, const std::string& folded) {
    const auto found = names.find(folded);
    return found == names.end() ? Guests{} : found->second;
  }

  std::vector<Entry> entries_;
  Names by_name_;
  std::unordered_map<std::string, Names> by_network_;
  Names on_any_network_;
  std::unordered_map<uint32_t, GuestId> by_address_;
};

}  // namespace simclock::guest
