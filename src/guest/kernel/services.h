#pragma once

#include <array>
#include <bitset>
#include <csignal>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/random.h"
#include "events/process_notes.h"
#include "events/timeline.h"
#include "guest/authors.h"
#include "guest/guest.h"
#include "guest/kernel/children.h"
#include "guest/kernel/restarts.h"

namespace simclock::kernel {

// The mind of a guest's init: when each of the scenario's processes starts, stops and starts again, whether the guest
// is ready, and whether a process ended as the scenario expects. It runs nothing itself, so process guests and VMs
// share it. Processes go by their places in scenario::Guest::processes.
class Services {
 public:
  // What carries its orders out.
  class Init {
   public:
    // Asked each time, since an arena may keep no pointer into the scenario.
    [[nodiscard]] virtual const scenario::Guest& spec() const = 0;
    [[nodiscard]] virtual const events::Timeline& timeline() const = 0;
    [[nodiscard]] virtual Instant now() const = 0;
    virtual Random& random() = 0;

    // A process that is due may have to wait until then.
    [[nodiscard]] virtual Instant turn_of(size_t /*process*/) const { return now(); }
    virtual void start(size_t process) = 0;
    virtual void signal(size_t process, int signal) = 0;
    // With SIGKILL: a process and its group, even once it has gone; and all that the guest has.
    virtual void kill_group(size_t process) = 0;
    virtual void kill_all() = 0;
    // Whether it lives, or anything that descends from it in any of its lives.
    [[nodiscard]] virtual bool has_family(size_t process) const = 0;

    // As guest::Sink has them.
    virtual void note(std::string_view text) = 0;
    virtual void settle() = 0;
    virtual void fail(std::string_view reason) = 0;

   protected:
    ~Init() = default;
  };

  // A VM runs on for up to this long after it has told of an exit, so nothing that follows from one comes sooner.
  static constexpr Duration kLeastReaction = 1ms;

  Services(Init& init, const scenario::Guest& spec);

  // After a restore, which may be under other events to come. Under the same ones, it decides nothing anew.
  void foresee();
  void power_on();
  void power_off();
  void set_paused(bool paused);
  // Takes the timeline's next event, applies it if it is about the guest's processes, and notes its outcome. Gives any
  // other that has an effect, for init to apply.
  std::optional<scenario::GuestEvent> take_event(events::Timeline& timeline, GuestId guest);

  [[nodiscard]] Instant next_action() const;
  // Does what is due. Call it after events too.
  void act();

  // An exit follows.
  void on_cannot_start(size_t process, int error);
  // A signal that it was sent does not kill it outright.
  void on_signal_caught(size_t process, int signal);
  // And it has gone back to sleep since.
  void on_signal_survived(size_t process, int signal);
  // Or the handler has returned without raising it, and then either was no longer in place or has been called again.
  void on_signal_spent(size_t process, int signal);
  void on_signal_ignored(size_t process, int signal);
  // It, or something that it has started, has not ignored a signal from another of the scenario's processes.
  void on_signal_from_another(size_t process, int signal);
  // These three are for something that it has started in its present life. That has begun a program;
  void on_command(size_t process, uint32_t command);
  // writes to a pipe on its standard output, after another family has asked it to leave;
  void on_parting_words(size_t process, int pid, std::string_view bytes);
  // or dies.
  void on_child_death(size_t process, const ChildDeath& child);
  // See events::UndoneNote.
  void on_changes_lost(const guest::Authors& authors);
  // To a file or a folder of a file system in memory.
  void on_change_in_memory(size_t process);
  // It is bound to exit. That is judged now, since its disk may hold it while other events come.
  void on_death(size_t process, int status);
  // It has gone.
  void on_exit(size_t process, int status);
  // These two are for an address that other guests can reach.
  void on_listening(uint16_t port);
  void on_family_listening(size_t process, uint32_t command, uint16_t port);
  // Whether it is a server, and that command of its family has listened and not been seen to end.
  [[nodiscard]] bool listens_with(size_t process, uint32_t command) const;
  // Something that one of the processes had left behind has ended.
  void on_orphans_end();

  // Whether it is a reporter for any check that a scenario could have.
  [[nodiscard]] bool may_report(size_t process) const;
  [[nodiscard]] bool is_due_to_start(size_t process) const { return services_[process].start != kNever; }
  // No awaited process runs and nothing waits to start, unless by an event to come.
  [[nodiscard]] bool is_at_rest() const;
  [[nodiscard]] bool has_settled() const { return has_settled_; }
  // As if the run were to end now.
  void add_to(guest::Report& report) const;

 private:
  // As it was judged at its instant.
  struct Death {
    int status = 0;
    bool is_own_doing = false;
    bool was_told_to_stop = false;
    Duration restart_after = kForever;  // If its `restart` follows, which excuses it.

    [[nodiscard]] bool restarts() const { return restart_after != kForever; }
  };

  struct Service {
    Instant start = kNever;  // While it waits to start.
    Instant stop = kNever;   // While it waits to be stopped.
    Instant sweep = kNever;  // While what it has left behind waits to be killed.
    Instant leave = kNever;  // While a server has time to obey its `stop`.
    Instant started_at = kNever;
    bool runs = false;
    bool has_died = false;  // It still runs until its disk lets it go.
    bool has_listened = false;
    bool has_lost_a_child = false;
    bool told_to_stop = false;
    bool has_defied_stop = false;  // Its time to leave was over when an event struck.
    bool has_ended = false;        // And nothing is to start it again.
    bool has_succeeded = false;
    bool is_detached = false;                  // It has finished, and left something running.
    bool is_crashed = false;                   // A crash has killed it, or is about to.
    bool is_swept = false;                     // So has the restart of another process.
    bool is_family_killed = false;             // It does not start again until all of that has gone.
    bool is_kept_down = false;                 // Until the end of a crash.
    bool is_recalled = false;                  // The crash has ended before it had died.
    std::map<int, Instant> signals_sent;       // By events, with until when each may be the cause of its end.
    std::multiset<int> signals_felt;           // Those of them that it did not ignore, and that did not just stop it.
    std::bitset<NSIG> signals_from_others;     // See on_signal_from_another.
    std::map<int, std::string> parting_words;  // The last whole lines of each child, and what follows them.
    Death death;
    std::optional<int> failure_to_tell;  // The last, under `expect: warn`.
    std::optional<int> failure_to_mend;  // Its own, until the restart that excuses it.
    Restarts restarts;

    [[nodiscard]] bool lives() const { return runs && !has_died; }
    [[nodiscard]] bool is_dying() const { return runs && has_died; }
    [[nodiscard]] events::StageNote::Stage at_best() const {
      return signals_from_others.any() ? events::StageNote::Stage::kStruck : events::StageNote::Stage::kFinished;
    }
  };

  [[nodiscard]] const scenario::Process& spec_of(size_t process) const {
    return init_.spec().processes_in(init_.timeline().version())[process];
  }
  [[nodiscard]] bool is_run(size_t process) const { return spec_of(process).role == scenario::Process::Role::kRun; }
  [[nodiscard]] bool is_program(size_t process) const { return process != check_ && !spec_of(process).is_carrier(); }
  [[nodiscard]] bool all_that_run(bool (*is_so)(const Service&)) const;
  // The present, less the time spent in pauses.
  [[nodiscard]] Instant time_awake() const { return std::min(init_.now(), paused_at_) - paused_for_; }

  void launch(Instant earliest);
  // Unless its `stop` has passed by then.
  void schedule(size_t process, Instant earliest);
  void release(Instant earliest);
  void note_who_defies_stop();
  // Each returns whether it has found a process.
  bool signal_all(int signal);
  bool crash(bool keeps_down);
  bool recover();
  void note_outcome(events::EventPlace place, events::Outcome outcome);
  void start(size_t process);
  void stop(size_t process);
  void sweep(size_t process);
  [[nodiscard]] bool is_excused(const Service& service, int status) const;
  void note_stage(size_t process, events::StageNote::Stage stage);
  [[nodiscard]] events::StageNote::Stage stage_at_exit(size_t process) const;
  [[nodiscard]] bool has_crashed(size_t process, const ChildDeath& child) const;
  // If it is a server that lives, makes the change to its ServersPrograms and notes what comes of that.
  void follow_programs(size_t process, auto change);
  // What it had left running is about to be killed.
  void cut_off_family(size_t process);
  // Nothing if the scenario allows its death.
  [[nodiscard]] std::optional<std::string> objection_to_death(size_t process) const;
  void on_program_exit(size_t process);
  // Its port is awaited, or a try of its command has failed.
  void note_unready();
  void note_stage_of_each_run(events::StageNote::Stage stage);
  void on_last_exit(size_t process);
  void schedule_check();
  void on_check_end(int status);
  void on_carrier_end(size_t process, int status);
  void give(scenario::Sign::Kind sign);
  // Of a Compose service, whose names resolve only while it runs.
  void note_presence();
  void review();

  Init& init_;
  std::vector<Service> services_;
  std::map<size_t, ServersPrograms> programs_;
  std::map<size_t, events::EventPlace> open_execs_;  // Whose commands have yet to start.
  guest::Authors authors_in_memory_;                 // Only if the results have such files.
  Instant resumed_at_ = kNever;
  std::optional<size_t> check_;
  std::optional<size_t> taker_;  // Until it has filled the mounts.
  std::optional<size_t> giver_;
  std::optional<int> last_check_;  // Its status.
  Instant checking_since_ = kNever;
  uint32_t failed_checks_ = 0;
  Instant paused_at_ = kNever;
  Duration paused_for_{};
  uint32_t presence_changes_ = 0;
  size_t listed_starts_;  // How many of the guest's events start programs, in the scenario that it last ran under.
  bool is_listed_at_first_;
  bool is_powered_ = false;
  bool is_held_ = false;  // By its `after`.
  bool has_settled_ = false;
  bool is_unready_ = false;
  bool has_one_died_ = false;  // Of a signal, since the power came on.
  std::array<bool, events::kSignNotes.size()> signs_given_{};
};

}  // namespace simclock::kernel
