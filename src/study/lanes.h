#pragma once

#include <sched.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "study/study.h"

namespace simclock::study {

// The cores that one run has to itself, for as long as this object lives.
class StudyLane {
 public:
  virtual ~StudyLane() = default;

  // Whether a run that was refused may have been so only because a host has failed since.
  virtual bool has_lost_a_host() { return false; }

  std::optional<cpu_set_t> cpus;       // Of this machine.
  std::vector<std::string> arguments;  // For a new run.
};

// Where a study's runs go. Separate runs never wait for each other, so many narrow lanes beat a few wide ones.
class Lanes {
 public:
  virtual ~Lanes() = default;

  // Null if there is no room now; never so while no lane is open. `waiting` counts the runs that are yet to start, this
  // one included.
  virtual std::unique_ptr<StudyLane> open(const std::filesystem::path& results, size_t waiting) = 0;
  [[nodiscard]] virtual size_t most_at_once() const = 0;
};

// `runs` is how many there are to be. A study that needs its whole cluster has one lane here.
std::unique_ptr<Lanes> lanes_on_this_machine(const Study& study, size_t runs, const std::filesystem::path& folder);
// Throws InputError if too few hosts answer.
std::unique_ptr<Lanes> lanes_on_the_cluster(const Study& study, size_t runs);

}  // namespace simclock::study
