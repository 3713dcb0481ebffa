#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/random.h"
#include "scenario/scenario.h"

namespace simclock::kernel {

// Where each of a guest's `run` processes stands, and whether it ended as the scenario expects. It runs nothing itself,
// so process guests and VMs share it. Each call is handed the guest's part of the scenario, which an arena may not
// keep.
class Services {
 public:
  struct Service {
    Instant start = kNever;  // While it waits to start.
    Instant stop = kNever;   // While it waits to be stopped.
    int pid = 0;             // While it runs.
    bool told_to_stop = false;
    uint64_t signals_sent = 0;  // By events: a bit for each, from the lowest.
  };

  explicit Services(const scenario::Guest& spec) : services_(spec.processes.size()) {}

  void power_on(const scenario::Guest& spec, Instant now, Random& random);
  void power_off();
  // A pid of 0 means that it could not start.
  void on_started(size_t index, int pid);
  // It starts then instead, and is stopped no sooner.
  void put_off(size_t index, Instant start);
  void on_told_to_stop(size_t index);
  // An event sends it to every process that runs.
  void on_signalled(int signal);
  // Gives the reason to fail the run, if there is one. Other pids are ignored.
  std::optional<std::string> on_exit(const scenario::Guest& spec, int pid, int status);

  [[nodiscard]] std::span<const Service> all() const { return services_; }
  [[nodiscard]] bool is_settled(const scenario::Guest& spec) const;
  // None runs, and none has died of a signal: so what they printed is all that they meant to.
  [[nodiscard]] bool have_finished() const;
  // If the run were to end now.
  [[nodiscard]] std::vector<std::string> unmet_expectations(const scenario::Guest& spec) const;

 private:
  std::vector<Service> services_;
  bool has_one_died_ = false;  // Of a signal, since the power came on.
};

std::string describe_failed_start(const scenario::Process& spec, int error);

}  // namespace simclock::kernel
