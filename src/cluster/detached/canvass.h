#pragma once

#include <map>
#include <stop_token>

#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// What the hosts of a detached run have answered, by their positions in a list of addresses. It only keeps coordinators
// out of each other's way. That no two commit at once rests on the votes, as it does for `resume`.
struct Canvass {
  static constexpr uint32_t kMostFailedTries = 4;

  std::map<size_t, CaretakerNews> answers;

  [[nodiscard]] Charter newest_charter() const;
  // Both are of the newest ledger.
  [[nodiscard]] Instant final_until() const;
  [[nodiscard]] uint32_t epoch() const;
  // Whether those that answer could elect a coordinator.
  [[nodiscard]] bool has_quorum() const;
  [[nodiscard]] std::optional<size_t> coordinator() const;
  // Who should begin to coordinate now, if anyone.
  [[nodiscard]] std::optional<size_t> successor() const;
  // Why the run has failed, if too many have tried in vain since it last got further.
  [[nodiscard]] std::optional<std::string> lasting_failure() const;
};

// Nothing if the host does not answer.
std::optional<CaretakerNews> call_caretaker(const AddressBook& hosts, size_t position, CaretakerCall call,
                                            const std::stop_token& stop = {});
Canvass canvass(const AddressBook& hosts, const CaretakerCall& call, const std::stop_token& stop = {});

}  // namespace simclock::cluster
