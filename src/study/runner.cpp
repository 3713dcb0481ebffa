#include "study/runner.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <list>
#include <map>
#include <span>
#include <thread>

#include "base/anchored.h"
#include "base/child_process.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/folders.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/commands/warm_up.h"
#include "cluster/results/results_folder.h"
#include "records/analysis/past_events.h"
#include "records/analysis/text.h"
#include "records/format/interval.h"
#include "records/store/folder_tree.h"
#include "scenario/units.h"
#include "study/blamed_hosts.h"
#include "study/branches.h"
#include "study/false_starts.h"
#include "study/inputs.h"
#include "study/lanes.h"
#include "study/table.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

constexpr int kExitOfARefusal = 2;
constexpr const char* kFolderOfStudy = "--study-fd=3";

// A warm-up, for as long as runs need it.
struct SharedPast {
  // While it is unknown when its cues fall, its runs begin at the start.
  enum class State : uint8_t { kUntimed, kWanted, kRunning, kOver };

  // From one of its runs that has ended.
  void learn_time_from(const fs::path& results) try {
    const records::SavedRun run(results);
    const events::Decisions decisions = records::decisions_of(run);
    Instant last = kStart + until;
    for (const auto& [cue, after] : plan->after_cues_ns) {
      last = std::min(last, cue < run.scenario.cues.size() ? decisions.instant_of_cue(cue) + Duration(after) : kStart);
    }
    if (run.manifest.complete && last >= kStart + records::kInterval && last < run.manifest.limit()) {
      until = records::start_of(records::interval_of(last)) - kStart;
      state = State::kWanted;
    }
  } catch (const std::runtime_error&) {
    return;  // Another run may tell.
  }

  const WarmUp* plan = nullptr;
  Duration until{};
  fs::path results;
  size_t runs_left = 0;
  State state = State::kWanted;
};

// A `simclock` command that is under way.
struct Launch {
  const Point* point = nullptr;
  std::unique_ptr<StudyLane> lane;
  pid_t pid = 0;
  SharedPast* warms = nullptr;  // If it is no run, but a warm-up.
  uint64_t log_begins = 0;
  fs::path results;
};

std::unique_ptr<Lanes> lanes_for(const Study& study, size_t runs, const fs::path& folder) {
  return study.cluster_file.empty() || study.needs_whole_cluster
             ? lanes_on_this_machine(study, runs, folder)
             : lanes_on_the_cluster(study, runs, study.has_begun_in(folder));
}

cluster::FailureCause cause_of_failure(const fs::path& results) try {
  return cluster::ResultsFolder(results).summary().value_or(cluster::Summary{}).cause;
} catch (const std::runtime_error&) {
  return cluster::FailureCause::kOther;
}

// Each run starts simclock afresh, so all would not be of one build if it changed.
class BuildWatch {
 public:
  BuildWatch() {
    for (const fs::path& path : {fs::read_symlink("/proc/self/exe"), cluster::worker_program()}) {
      written_at_[path] = fs::last_write_time(path);
    }
  }

  [[nodiscard]] std::optional<fs::path> find_changed() const {
    std::error_code gone;
    const auto changed = std::ranges::find_if(
        written_at_, [&](const auto& input) { return fs::last_write_time(input.first, gone) != input.second; });
    return changed == written_at_.end() ? std::nullopt : std::optional(changed->first);
  }

 private:
  std::map<fs::path, fs::file_time_type> written_at_;
};

class StudyRunner {
 public:
  StudyRunner(const Study& study, std::span<const Point> points, const fs::path& folder)
      : study_(study),
        folder_(folder),
        lanes_(lanes_for(study, std::min<size_t>(points.size(), study.jobs > 0 ? study.jobs : SIZE_MAX), folder)) {
    for (const Point& point : points) {
      waiting_.push_back(&point);
    }
    remove_shared_code(folder_.path());
    find_shared_pasts();
  }

  void run(const std::function<int()>& interrupts) {
    fmt::print(stderr, "Running {} {}{}, {} at a time\n", waiting_.size(),
               study_.varies_only_the_seed() ? "seed" : "combination", waiting_.size() == 1 ? "" : "s",
               lanes_->most_at_once());
    for (int passed_on = 0; !waiting_.empty() || !launches_.empty();) {
      for (; passed_on < interrupts(); ++passed_on) {
        interrupt();
      }
      launches_.remove_if([this](const Launch& launch) { return collect(launch); });
      if (needs_room_of_warm_ups_ && launches_.empty() && !is_stopping_) {
        give_up_warm_ups();
      }
      while (interrupts() == passed_on && !needs_room_of_warm_ups_ && start_next()) {
      }
      if (const auto why = waiting_.empty() || !launches_.empty() ? std::nullopt : lanes_->dead_end()) {
        start_no_more(*why);
      }
      std::this_thread::sleep_for(2ms);
    }
    remove_shared_code(folder_.path());
    if (!is_stopping_) {
      give_up_warm_ups();
      std::ranges::for_each(study_.points, [this](const Point& point) { release_set_aside(results_of(point)); });
    }
    if (!first_refusal_.empty() && !study_.has_begun_in(folder_.path())) {
      throw InputError(first_refusal_);
    }
    // So that each has a row.
    for (const auto& [point, refusals] : refusals_) {
      if (refusals.is_final) {
        anchored::create_directories(results_of(*point));
      }
    }
    fmt::print(stderr, "{}", first_refusal_);
  }

 private:
  struct Refusals {
    size_t count = 0;
    bool is_final = false;
  };

  [[nodiscard]] fs::path results_of(const Point& point) const { return folder_.path() / study_.name_of(point); }
  [[nodiscard]] fs::path results_of(const WarmUp& warm_up) const { return folder_.path() / study_.name_of(warm_up); }
  [[nodiscard]] RunKind kind_of_runs() const {
    return study_.goes_on_from_a_state() ? RunKind::kFromAState : RunKind::kPlain;
  }

  // A new warm-up gains nothing for a single run, or if all runs go at once anyway.
  void find_shared_pasts() {
    std::map<Point, const Point*> unbegun;
    for (const Point* point : waiting_) {
      clear_false_start(results_of(*point), kind_of_runs());
      if (!fs::exists(results_of(*point))) {
        unbegun[*point] = point;
      }
    }
    const bool must_take_turns = waiting_.size() > lanes_->most_at_once();
    for (const WarmUp& warm_up : study_.warm_ups) {
      std::vector<const Point*> runs;
      for (const Point& point : warm_up.points) {
        if (const auto found = unbegun.extract(point)) {
          runs.push_back(found.mapped());
        }
      }
      if (fs::exists(results_of(warm_up)) ? !runs.empty() : runs.size() > 1 && must_take_turns) {
        pasts_.push_back({&warm_up, Duration(warm_up.until_ns), results_of(warm_up), runs.size(),
                          warm_up.after_cues_ns.empty() ? SharedPast::State::kWanted : SharedPast::State::kUntimed});
        std::ranges::for_each(runs, [this](const Point* point) { past_by_run_[point] = &pasts_.back(); });
      }
    }
  }

  static void remove_warm_up(const fs::path& results) {
    if (!cluster::release_warm_up(results)) {
      fmt::print(stderr, "simclock: a host that is away may still have a warm-up, so {} is kept for `discard`\n",
                 move_aside(results).string());
      return;
    }
    records::remove_tree(results);
    anchored::remove(cluster_file_of(results));
  }

  // No run may be under way, since it could be taking its links to one.
  void give_up_warm_ups() {
    std::ranges::for_each(study_.warm_ups, [this](const WarmUp& each) { remove_warm_up(results_of(each)); });
    past_by_run_.clear();
    pasts_.clear();
    needs_room_of_warm_ups_ = false;
  }

  // A run that gives up its checkpoint frees nothing while a warm-up has links to the same files.
  [[nodiscard]] bool may_fit_without_warm_ups(const Point& point) const {
    return cause_of_failure(results_of(point)) == cluster::FailureCause::kFullDisks &&
           (!pasts_.empty() ||
            std::ranges::any_of(study_.warm_ups, [this](const WarmUp& each) { return fs::exists(results_of(each)); }));
  }

  [[nodiscard]] SharedPast* past_of(const Point* point) const {
    const auto found = past_by_run_.find(point);
    return found == past_by_run_.end() ? nullptr : found->second;
  }

  [[nodiscard]] std::vector<std::string> command_for(const Point& point, const fs::path& folder,
                                                     const StudyLane& lane) const {
    const std::string results = fs::absolute(folder);
    if (fs::exists(folder / "summary.json")) {
      std::vector<std::string> command{fs::read_symlink("/proc/self/exe"), "resume", results, kFolderOfStudy};
      command.insert(command.end(), lane.resume_arguments.begin(), lane.resume_arguments.end());
      return command;
    }
    std::vector<std::string> command{
        fs::read_symlink("/proc/self/exe"),      "run",         "--out=" + results, "--of-study",
        "--study-mark=" + study_.mark_of(point), kFolderOfStudy};
    command.insert(command.end(), study_.arguments.begin(), study_.arguments.end());
    command.insert(command.end(), study_.host_arguments.begin(), study_.host_arguments.end());
    command.insert(command.end(), lane.arguments.begin(), lane.arguments.end());
    std::ranges::copy(study_.flags_for(point), std::back_inserter(command));
    return command;
  }

  // If it has gone, the flags have whole paths.
  [[nodiscard]] std::string working_folder() const {
    std::error_code gone;
    return fs::is_directory(study_.working_folder, gone) ? study_.working_folder : "/";
  }

  void interrupt() {
    is_stopping_ = true;
    waiting_.clear();
    for (const Launch& launch : launches_) {
      kill(launch.pid, SIGINT);
    }
  }

  void start_no_more(const std::string& why) {
    if (!waiting_.empty()) {
      fmt::print(stderr, "simclock: no run from {} on is started, since {}\n", study_.describe(*waiting_.front()),
                 records::harmless(why));
    }
    waiting_.clear();
  }

  // While one run finds out when the cues fall, those that could share its past let all others go first.
  [[nodiscard]] std::deque<const Point*>::const_iterator choose_next() const {
    const auto may_go = [this](const Point* point) {
      return past_of(point) == nullptr || past_of(point)->state != SharedPast::State::kRunning;
    };
    std::set<const SharedPast*> being_timed;
    for (const Launch& launch : launches_) {
      if (const SharedPast* past = past_of(launch.point);
          past != nullptr && past->state == SharedPast::State::kUntimed) {
        being_timed.insert(past);
      }
    }
    const auto best = std::ranges::find_if(
        waiting_, [&](const Point* point) { return may_go(point) && !being_timed.contains(past_of(point)); });
    return best != waiting_.end() ? best : std::ranges::find_if(waiting_, may_go);
  }

  // As in find_shared_pasts.
  [[nodiscard]] bool is_worth_a_warm_up(const SharedPast& past) const {
    return waiting_.size() > lanes_->most_at_once() &&
           std::ranges::count_if(waiting_, [&](const Point* point) { return past_of(point) == &past; }) > 1;
  }

  bool start_next() {
    if (waiting_.empty() || launches_.size() >= lanes_->most_at_once()) {
      return false;
    }
    const auto next = choose_next();
    if (next == waiting_.end()) {
      return false;
    }
    const Point& point = **next;
    if (const auto changed = build_.find_changed()) {
      start_no_more(changed->string() + " has changed");
      return false;
    }
    SharedPast* const past = past_of(&point);
    SharedPast* const warms = past != nullptr && past->state == SharedPast::State::kWanted ? past : nullptr;
    const fs::path results = warms != nullptr ? warms->results : results_of(point);
    clear_false_start(results, warms != nullptr ? RunKind::kWarmUp : kind_of_runs());
    std::unique_ptr<StudyLane> lane =
        lanes_->open(results, sizes_.of(results),
                     study_.jobs > 0 ? std::min<size_t>(waiting_.size(), study_.jobs) : waiting_.size());
    if (!lane) {
      return false;
    }
    if (warms != nullptr) {
      warms->state = SharedPast::State::kRunning;
      if (launches_.empty() && warms->runs_left == waiting_.size()) {
        lane->cpus.reset();  // Nothing else can run meanwhile.
      }
      lane->arguments.insert(lane->arguments.end(), {fmt::format("--until={}ns", warms->until.count()),
                                                     "--save=" + fs::absolute(results).string()});
      fmt::print(stderr, "{} runs share their first {}\n", warms->runs_left, scenario::format_duration(warms->until));
    } else {
      waiting_.erase(next);
      if (past != nullptr && past->state == SharedPast::State::kOver) {
        lane->arguments.push_back("--warm-up=" + fs::absolute(past->results).string());
      }
    }
    const fs::path log_path = warms != nullptr ? fs::path("/dev/null") : log_of(results);
    detach_from_hard_links(log_path);
    // It gets the last lines of a guest that fails.
    const auto log = FileDescriptor::open(log_path, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW, S_IRUSR | S_IWUSR);
    if (warms == nullptr) {
      fchmod(log.get(), S_IRUSR | S_IWUSR);  // It may be from an earlier release, or on a file system without modes.
    }
    const uint64_t log_begins = lseek(log.get(), 0, SEEK_END);
    take_blamed_hosts(results);  // Of a study that was killed.
    const pid_t pid =
        start_child({.arguments = command_for(warms != nullptr ? warms->plan->points.front() : point, results, *lane),
                     .descriptors = {STDIN_FILENO, log.get(), log.get(), folder_.descriptor()},
                     .cpus = lane->cpus,
                     .folder = working_folder(),
                     .environment = environment_of_branch(folder_.path(), warms != nullptr)});
    launches_.push_back({&point, std::move(lane), pid, warms, log_begins, results});
    return true;
  }

  // Returns whether that is the end of the run. The others go on, unless they would all be of another experiment.
  bool take_refusal(const Launch& launch) {
    const Point& point = *launch.point;
    const std::string log = read_file(log_of(results_of(point)));
    const std::string words = log.substr(std::min(launch.log_begins, log.size()));
    const cluster::ProblemsByAddress blamed = take_blamed_hosts(results_of(point));
    Refusals& refusals = refusals_[&point];
    if (is_stopping_) {
      return false;
    }
    if (const auto changed =
            InputBook(folder_.path(), study_.scenario_file).find_changed(study_.cluster_file.empty())) {
      waiting_.push_front(&point);
      start_no_more(changed->string() + " has changed");
      return false;
    }
    if (launch.lane->is_worth_another_try(blamed, refusals.count++)) {
      waiting_.push_front(&point);
      return false;
    }
    refusals.is_final = true;
    if (first_refusal_.empty()) {
      first_refusal_ = fmt::format("{} was refused:\n{}", study_.describe(point), words);
    }
    return true;
  }

  // For a run that has ended. Returns whether it has failed for a lack of room, and will have more.
  bool may_get_more_room(const Launch& launch) {
    const fs::path results = results_of(*launch.point);
    const cluster::FailureCause cause = cause_of_failure(results);
    const bool lacks_memory = cause == cluster::FailureCause::kFullMemory;
    cramped_.erase(results);
    if (!lacks_memory && cause != cluster::FailureCause::kFullDisks) {
      return false;
    }
    if (!launch.lane->has_had_all_room()) {
      sizes_.note_shortage(results, lacks_memory);
    } else if (lacks_memory || study_.cluster_file.empty() || cramped_.empty()) {
      return false;
    } else {
      std::ranges::for_each(std::exchange(cramped_, {}), set_aside_for_room);
    }
    cramped_.insert(results);
    fmt::print(stderr, "{}: short of {}, so it will go on with more\n", study_.describe(*launch.point),
               lacks_memory ? "memory" : "disk");
    return true;
  }

  // Hosts that keep coming and going must not keep the study going for ever.
  bool begins_again_elsewhere(const Launch& launch) {
    constexpr size_t kMostBeginnings = 4;
    if (!launch.lane->has_stranded(results_of(*launch.point)) || ++strandings_[launch.point] >= kMostBeginnings) {
      return false;
    }
    set_aside(results_of(*launch.point));
    return true;
  }

  // Returns whether it has ended.
  bool collect(const Launch& launch) {
    int status = 0;
    if (waitpid(launch.pid, &status, WNOHANG) == 0) {
      launch.lane->tend(launch.results);
      return false;
    }
    if (launch.warms != nullptr) {
      // If it has failed, its runs begin at the start, and show why.
      take_blamed_hosts(launch.warms->results);
      launch.warms->state = SharedPast::State::kOver;
      return true;
    }
    const Point& point = *launch.point;
    const bool was_refused = WIFEXITED(status) && WEXITSTATUS(status) == kExitOfARefusal;
    if (was_refused && !take_refusal(launch)) {
      return true;
    }
    if (is_stopping_ && !fs::exists(results_of(point) / "summary.json")) {
      clear_false_start(results_of(point), kind_of_runs());  // The interrupt came before it had begun.
      return true;
    }
    if (!was_refused && !is_stopping_ && may_fit_without_warm_ups(point)) {
      fmt::print(stderr, "{}: short of disk, so it will go on without the shared warm-ups\n", study_.describe(point));
      needs_room_of_warm_ups_ = true;
      waiting_.push_front(&point);
      return true;
    }
    if (!was_refused && !is_stopping_ && (may_get_more_room(launch) || begins_again_elsewhere(launch))) {
      waiting_.push_front(&point);
      return true;
    }
    if (status_of(results_of(point)) == "completed") {
      sizes_.note_ended(results_of(point));
    }
    if (SharedPast* past = past_of(&point); past != nullptr && !is_stopping_ && --past->runs_left == 0) {
      remove_warm_up(past->results);
    } else if (past != nullptr && past->state == SharedPast::State::kUntimed && is_worth_a_warm_up(*past)) {
      past->learn_time_from(results_of(point));
    }
    if (!was_refused) {
      // So that even a run that died before it made its folder has a row.
      anchored::create_directories(results_of(point));
    }
    const std::string outcome = was_refused ? "refused" : status_of(results_of(point));
    const std::string verdict = was_refused ? "" : verdict_of(results_of(point));
    fmt::print(stderr, "{}: {}{}{}\n", study_.describe(point), outcome, verdict.empty() ? "" : ", verdict " + verdict,
               was_refused || outcome == "failed" ? "; see " + log_of(results_of(point)).string() : "");
    if (!was_refused && cause_of_failure(results_of(point)) == cluster::FailureCause::kUnlikeOtherRuns) {
      start_no_more(reason_of(results_of(point)));
    }
    if (study_.stops_on_failure && (verdict == "failed" || outcome == "failed")) {
      start_no_more(study_.describe(point) + " has failed");
    }
    return true;
  }

  const Study& study_;
  HeldFolder folder_;
  BuildWatch build_;
  std::unique_ptr<Lanes> lanes_;
  RunSizes sizes_{study_.guests};
  std::set<fs::path> cramped_;  // Runs that wait for more room, and keep their checkpoints meanwhile.
  std::map<const Point*, size_t> strandings_;
  std::deque<const Point*> waiting_;
  std::list<SharedPast> pasts_;
  std::map<const Point*, SharedPast*> past_by_run_;
  std::list<Launch> launches_;
  bool is_stopping_ = false;
  bool needs_room_of_warm_ups_ = false;
  std::map<const Point*, Refusals> refusals_;
  std::string first_refusal_;
};

}  // namespace

void run_points(const Study& study, const std::vector<Point>& points, const fs::path& folder,
                const std::function<int()>& interrupts) {
  const HeldFolder held(folder);
  std::vector<Study> parts = study.by_command(points);
  for (Study& part : parts) {
    const std::vector<Point> own = std::exchange(part.points, study.points);
    try {
      StudyRunner(part, own, held.path()).run(interrupts);
    } catch (const InputError& refusal) {
      if (parts.size() == 1) {
        throw;
      }
      // One command's hosts must not hold up another's runs.
      fmt::print(stderr, "simclock: no run from {} on is started with its flags:\n{}\n", study.describe(own.front()),
                 refusal.what());
    }
    if (interrupts() > 0) {
      return;
    }
  }
}

}  // namespace simclock::study
