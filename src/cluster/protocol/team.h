#pragma once

#include <algorithm>
#include <map>

#include "cluster/protocol/copy_places.h"
#include "cluster/protocol/protocol_io.h"
#include "cluster/protocol/receipts.h"
#include "cluster/protocol/roster.h"

namespace simclock::cluster {

using Shipment = std::map<HostId, std::vector<Wanted>>;

// The hosts of one epoch, and the way to them.
struct Team {
  ProtocolIo& io;
  const Roster& roster;
  Epoch epoch;
  Electorate voters;  // All who promised, members or not.
  Hosts members;
  Hosts runners;  // The members that have guests.
  uint32_t wanted_copies = 2;
  Hosts leaving;    // They get nothing more, but vote and keep what they have until the members have it too.
  Hosts witnesses;  // Voters that are cut off from a member. One may leave only if the members are enough.

  void send(HostId host, decltype(Order::body) body) const { io.send(host, {epoch, std::move(body)}); }

  void send(const Hosts& hosts, decltype(Order::body) body) const { io.send_to_all(hosts, {epoch, std::move(body)}); }

  // Who keep the other copies of what `owner` writes. If there are enough members without guests it is best those,
  // since copying then takes nothing from the hosts that set the pace.
  [[nodiscard]] Hosts partners_of(HostId owner) const {
    const auto is_idle = [this](HostId host) {
      return members.size() >= wanted_copies * runners.size() && !runners.contains(host);
    };
    CopyChoice choice{{owner}, keepers(), roster.stocks().roomy_among(members), is_idle};
    for (size_t copy = 1; copy < copies(); ++copy) {
      choice.keepers.insert(next_keeper(roster, choice).value_or(owner));
    }
    choice.keepers.insert(extra_keeper(roster, choice, copies()).value_or(owner));
    choice.keepers.erase(owner);
    return choice.keepers;
  }
  [[nodiscard]] bool keeps_two_copies() const { return members.size() > 1; }
  [[nodiscard]] size_t copies() const { return std::min<size_t>(members.size() + witnesses.size(), wanted_copies); }
  // Those who get copies. A witness gets all its bytes by way of the coordinator, so it serves only if it must.
  [[nodiscard]] Hosts keepers() const {
    Hosts all = members;
    for (auto witness = witnesses.begin(); all.size() < copies(); ++witness) {
      all.insert(*witness);
    }
    return all;
  }
  // For `target` to fetch from `holders`, in that order.
  [[nodiscard]] Wanted want(const StoredFile& file, HostId target, const std::vector<HostId>& holders) const {
    Wanted wanted{file};
    for (const HostId holder : holders) {
      const bool is_reached = !witnesses.contains(target) && !witnesses.contains(holder) &&
                              (members.contains(holder) || leaving.contains(holder));
      if (holder != target) {
        (is_reached ? wanted.sources : wanted.outsiders).push_back(holder);
      }
    }
    return wanted;
  }

  // Returns the id that the hosts will answer with.
  uint64_t ship(Obtain::Purpose purpose, const Shipment& shipment) {
    ++last_shipment;
    for (const auto& [host, files] : shipment) {
      Obtain order{last_shipment, purpose, files};
      if (purpose < Obtain::Purpose::kRestore) {
        receipts.on_ordered(host, order);
        for (const Wanted& wanted : files) {
          may_keep[wanted.file.name].insert(host);
          may_keep[wanted.file.name].insert(wanted.sources.begin(), wanted.sources.end());
        }
      }
      send(host, std::move(order));
    }
    return last_shipment;
  }

  uint64_t last_shipment = 0;
  network::CheckpointNumber checkpoints_ordered = 0;
  // Of each file that was shipped to be kept: its targets and sources. No other host counts as a copy of it.
  std::map<std::string, Hosts> may_keep;
  Receipts receipts;
};

// Files that hosts have been told to obtain, and who has yet to answer.
class Delivery {
 public:
  void send(Team& team, Obtain::Purpose purpose, const Shipment& shipment) {
    id_ = team.ship(purpose, shipment);
    for (const auto& [host, files] : shipment) {
      awaited_.insert(host);
    }
  }

  // Returns whether the answer is to this delivery.
  bool take(HostId host, const Obtained& answer) {
    if (answer.id == id_ && !answer.missing && awaited_.erase(host) > 0 && !answer.fits) {
      refused_by_.insert(host);
    }
    if (answer.id == id_ && answer.missing && awaited_.contains(host)) {
      lacking_[host] = *answer.missing;
    }
    return answer.id == id_;
  }

  [[nodiscard]] uint64_t id() const { return id_.value_or(0); }
  [[nodiscard]] bool sent() const { return id_.has_value(); }
  [[nodiscard]] bool answered() const { return sent() && awaited_.empty(); }
  [[nodiscard]] bool done() const { return answered() && refused_by_.empty(); }
  // A file that some host could not get, once every host has done what it can.
  [[nodiscard]] std::optional<std::string> missing_in_the_end() const {
    const bool is_over = std::ranges::all_of(awaited_, [this](HostId host) { return lacking_.contains(host); });
    return is_over && !lacking_.empty() && !awaited_.empty() ? std::optional(lacking_.begin()->second) : std::nullopt;
  }
  // Those that had no room for their files.
  [[nodiscard]] const Hosts& refused_by() const { return refused_by_; }

 private:
  std::optional<uint64_t> id_;
  Hosts awaited_;
  Hosts refused_by_;
  std::map<HostId, std::string> lacking_;
};

}  // namespace simclock::cluster
