#pragma once

#include <sched.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/results/documents.h"
#include "study/run_sizes.h"
#include "study/study.h"

namespace simclock::study {

// The cores and the room that one run has to itself, for as long as this object lives.
class StudyLane {
 public:
  virtual ~StudyLane() = default;

  // Whether a run that was refused with these problems of its hosts, after so many earlier refusals, may fare better if
  // it is tried again.
  virtual bool is_worth_another_try(const cluster::ProblemsByAddress& problems, size_t earlier_refusals) = 0;
  // Call it often while its run is under way.
  virtual void tend(const std::filesystem::path& /*results*/) {}
  // Whether no run of the study could have more room than this one has had throughout.
  [[nodiscard]] virtual bool has_had_all_room() const = 0;
  // Whether its run has broken off beside hosts of its own that are lost, although the study has others.
  virtual bool has_stranded(const std::filesystem::path& /*results*/) { return false; }

  std::optional<cpu_set_t> cpus;       // Of this machine.
  std::vector<std::string> arguments;  // For a new run.
  std::vector<std::string> resume_arguments;
};

// Tells whether one lane has been the only one for all of its life.
class Company {
 public:
  struct Count {
    size_t open = 0;
    size_t ever = 0;
  };

  explicit Company(Count& count) : count_(count), was_first_(count.open++ == 0), number_(++count.ever) {}
  Company(const Company&) = delete;
  ~Company() { --count_.open; }

  [[nodiscard]] bool has_been_alone() const { return was_first_ && count_.ever == number_; }

 private:
  Count& count_;
  bool was_first_;
  size_t number_;
};

// Where a study's runs go. Separate runs never wait for each other, so many narrow lanes beat a few wide ones.
class Lanes {
 public:
  virtual ~Lanes() = default;

  // Null if there is no room now. `waiting` counts the runs that are yet to start, this one included.
  // A run that needs more room than there is gets all, once no other has any.
  virtual std::unique_ptr<StudyLane> open(const std::filesystem::path& results, const Room& needed, size_t waiting) = 0;
  [[nodiscard]] virtual size_t most_at_once() const = 0;
  // Why no more runs can be expected to start, if so.
  [[nodiscard]] virtual std::optional<std::string> dead_end() const { return std::nullopt; }
};

// `runs` is how many there are to be. A study that needs its whole cluster has one lane here.
std::unique_ptr<Lanes> lanes_on_this_machine(const Study& study, size_t runs, const std::filesystem::path& folder);
// Throws InputError if too few hosts answer. A study that has begun makes do with two.
std::unique_ptr<Lanes> lanes_on_the_cluster(const Study& study, size_t runs, bool has_begun);

}  // namespace simclock::study
