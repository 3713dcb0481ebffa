#pragma once

#include "cluster/protocol/keepers.h"

namespace simclock::cluster {

// Every keeper is asked, since its answer also shows that it has finished pruning.
inline void shed(Team& team, Shipment surplus, Delivery& delivery) {
  for (const HostId keeper : team.keepers()) {
    surplus.try_emplace(keeper);
  }
  delivery.send(team, Obtain::Purpose::kShed, surplus);
}

// Frees what the members' disks hold beyond two copies, in an epoch that has run short and is about to end.
// Start it only once a ledger of the epoch is committed, and no fetch is under way.
class Tidying {
 public:
  Tidying(Team& team, History history) : team_(team), history_(std::move(history)), unlisted_(team.keepers()) {
    team_.send(unlisted_, List{});
  }

  void on_listed(HostId host, const Listed& answer) {
    if (unlisted_.erase(host) == 0) {
      return;
    }
    holdings_.claim(host, answer.inventory);
    if (unlisted_.empty()) {
      keeping_ = choose_surplus(team_, holdings_, history_);
      check_.send(team_, Obtain::Purpose::kKeep, keeping_.kept);
      shed_when_checked();
    }
  }

  // Returns whether the answer is to one of its orders.
  bool on_obtained(HostId host, const Obtained& answer) {
    const bool is_ours = check_.take(host, answer) || shed_.take(host, answer);
    shed_when_checked();
    return is_ours;
  }

  [[nodiscard]] bool done() const { return shed_.done(); }

 private:
  void shed_when_checked() {
    if (check_.answered() && !shed_.sent()) {
      shed(team_, check_.done() ? keeping_.surplus : Shipment{}, shed_);
    }
  }

  Team& team_;
  History history_;
  Hosts unlisted_;
  Holdings holdings_;
  Keeping keeping_;
  Delivery check_;
  Delivery shed_;
};

}  // namespace simclock::cluster
