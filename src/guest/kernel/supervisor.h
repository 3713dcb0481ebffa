#pragma once

#include <map>
#include <vector>

#include "events/timeline.h"
#include "guest/caught_signals.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/mailbox.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/net/inet/name_server.h"
#include "guest/kernel/services.h"

namespace simclock::kernel {

class Cpu;

// A process guest's init. It carries out the orders of its Services, and the guest's events: power loss, power on,
// pauses and changes of its settings.
class Supervisor final : private InitProcess, private Services::Init {
 public:
  Supervisor(Kernel& kernel, Cpu& cpu);

  void note_picked(scenario::PickId pick) { timeline_.note_picked(pick); }
  void note_void_move(uint32_t address, Instant at) { timeline_.note_void_move(address, at); }
  void note_cue(scenario::CueId cue, Instant at);

  // When it next has something to do.
  [[nodiscard]] Instant next_action() const { return next_action_; }
  void act();
  // A checkpoint may be restored under other events to come than it was taken under.
  void foresee();
  [[nodiscard]] bool is_at_rest() const { return services_.is_at_rest(); }

  // While so, no thread runs and no timer fires.
  [[nodiscard]] bool paused() const { return paused_; }
  // From the end of a pause until the timers that came due in it have fired, and sent their signals.
  [[nodiscard]] bool resuming() const { return resuming_; }
  void finish_resuming();

  // As if the run were to end now.
  void trace_footprint(Footprint& footprint) const { footprint.add_between(&next_action_, &powered_); }
  void add_to(guest::Report& report) const { services_.add_to(report); }

 private:
  void on_child_exit(int pid, int status) override;
  void on_listening(uint16_t port) override;
  void on_signal_spent(int pid, int signal) override;
  void on_death(const Process& process, int status) override;
  void on_exec(const Process& process) override;
  void on_parting_words(const Process& process, std::string_view bytes) override;
  void on_signal_sent(uint32_t origin, Process& target, int signal, bool is_to_itself) override;
  void on_changes_lost(const guest::Authors& authors) override { services_.on_changes_lost(authors); }
  void on_change_in_memory() override;
  [[nodiscard]] bool is_of_earlier_life(const Process& process) const override;
  [[nodiscard]] bool may_interrupt() const override;

  [[nodiscard]] const scenario::Guest& spec() const override { return kernel_.spec(); }
  [[nodiscard]] const events::Timeline& timeline() const override { return timeline_; }
  [[nodiscard]] Instant now() const override { return kernel_.now(); }
  Random& random() override { return kernel_.random(); }
  [[nodiscard]] Instant turn_of(size_t process) const override;
  void start(size_t process) override;
  void signal(size_t process, int signal) override;
  void kill_group(size_t process) override;
  void kill_all() override;
  [[nodiscard]] bool has_family(size_t process) const override;
  void note(std::string_view text) override { kernel_.outbox().add_note(now(), text); }
  void settle() override { kernel_.outbox().add_settled(now()); }
  void fail(std::string_view reason) override { kernel_.outbox().add_failure(now(), reason); }

  void plan();
  void look_for_survivors();
  void note_signal_from_kin(Process& target, int signal);
  // As ChildDeath has it.
  bool is_spare(const Process& child, int status);
  void apply(const scenario::GuestEvent& event);
  void renew(const scenario::Renewal& renewal);
  void follow_settings(const scenario::GuestEvent& event);
  NameServer::State& names();
  void power_on();
  void power_off();
  void set_paused(bool paused);
  [[nodiscard]] bool waits_for_turn(size_t index) const;

  Instant next_action_;
  bool paused_ = false;
  bool resuming_ = false;
  bool powered_ = false;
  Kernel& kernel_;
  Cpu& cpu_;
  events::Timeline timeline_;
  Services services_;
  std::map<int, size_t> running_;  // The scenario's processes, by pid.
  std::vector<int> last_pids_;
  std::vector<uint32_t> lives_;
  Instant last_started_;
  guest::CaughtSignals caught_;
};

}  // namespace simclock::kernel
