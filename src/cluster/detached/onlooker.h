#pragma once

#include <filesystem>

#include "cluster/detached/custody_change.h"

namespace simclock::cluster {

class NoQuorum : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A command's view of a run that may have been left to its hosts.
class Onlooker {
 public:
  // Takes a first look. `results` may be empty. Throws InputError if there is no such cluster file.
  Onlooker(const std::filesystem::path& cluster_file, const std::filesystem::path& results, const std::string& run);

  // The first asks only the coordinator, while that is well.
  void look();
  void look_at_all();
  // Throws InputError, with the cause, if no host that answers knows it as a run that has been left to its hosts.
  void require_detached() const;
  CustodyChange::Result commit(const CustodyChange& change) { return change.commit(hosts(), found_); }
  // Returns whether a coordinator has taken the request.
  bool ask_to_stop(uint64_t term);

  [[nodiscard]] const Site& site() const { return site_; }
  [[nodiscard]] const Canvass& found() const { return found_; }
  [[nodiscard]] const Custody& custody() const { return found_.ledger().custody; }
  // With those that have been added to the run.
  [[nodiscard]] const AddressBook& hosts() const { return site_.address_book(); }
  // Both are empty while nobody coordinates.
  [[nodiscard]] std::string coordinator() const;
  [[nodiscard]] Bulletin bulletin() const;
  // Enough for a takeover, or for the coordinator that is there.
  [[nodiscard]] bool has_quorum() const;
  // The hosts no longer keep it going, as far as those that answer can tell.
  [[nodiscard]] bool is_over() const;
  // It has waited as long for a coordinator that can go on as one would wait for hosts.
  [[nodiscard]] bool has_given_up() const;
  // A coordinator that this command cannot reach has lately committed something, with a majority that it can reach.
  [[nodiscard]] bool goes_on_unseen() const;
  // The first is for as long as no coordinator reports progress, and the second for once it has given up.
  [[nodiscard]] std::string describe_wait() const;
  [[nodiscard]] std::string describe_standstill() const;

 private:
  Site site_;
  Canvass found_;
  Duration host_timeout_{};  // As the last ledger had it.
  std::optional<WallTime> stands_still_since_;
  std::optional<WallTime> moved_unseen_at_;
  HindranceWatch hindrances_;
  Duration hindered_for_{};
};

}  // namespace simclock::cluster
