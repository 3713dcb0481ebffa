#pragma once

#include <filesystem>

#include "cluster/detached/canvass.h"

namespace simclock::cluster {

class NoQuorum : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A command's view of a run that may have been left to its hosts.
class Onlooker {
 public:
  // Takes a first look. Throws InputError if there is no such cluster file.
  Onlooker(const std::filesystem::path& cluster_file, const std::string& run);

  void look();
  // Throws NoQuorum unless a quorum has it afterwards, or a newer one.
  void proclaim(const Charter& charter);
  // Throws InputError, with the cause, if no host that answers has one.
  void require_charter() const;

  [[nodiscard]] const Charter& charter() const { return charter_; }
  // With those that have been added to the run.
  [[nodiscard]] const AddressBook& hosts() const { return hosts_; }
  // Both are empty while nobody coordinates.
  [[nodiscard]] std::string coordinator() const;
  [[nodiscard]] Bulletin bulletin() const;
  [[nodiscard]] bool is_over() const { return charter_.is_over && !canvass_.coordinator(); }
  // It has waited as long for a quorum as a coordinator would.
  [[nodiscard]] bool has_given_up() const;
  [[nodiscard]] std::string describe_lack_of_quorum() const;

 private:
  void ask_all();

  AddressBook hosts_;
  Charter charter_;
  Canvass canvass_;
  WallTime hopeful_at_ = WallClock::now();
};

}  // namespace simclock::cluster
