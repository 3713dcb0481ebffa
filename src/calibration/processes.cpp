// The prices of pages and processes.

#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <optional>

#include "calibration/anonymous_memory.h"
#include "calibration/calibration.h"
#include "calibration/stopwatch.h"

namespace simclock::calibration {
namespace {

// The CPU time that it has used.
Picoseconds await(pid_t child) {
  rusage usage{};
  check_call(wait4(child, nullptr, 0, &usage), "waiting for a child");
  return std::chrono::seconds{usage.ru_utime.tv_sec + usage.ru_stime.tv_sec} +
         std::chrono::microseconds{usage.ru_utime.tv_usec + usage.ru_stime.tv_usec};
}

Picoseconds time_fork() {
  pid_t child = 0;
  const Picoseconds time = time_once([&] {
    if ((child = check_call(fork(), "forking")) == 0) {
      _exit(0);
    }
  });
  await(child);
  return time;
}

Picoseconds time_child(const char* program) {
  pid_t child = 0;
  std::array<char*, 2> arguments{const_cast<char*>(program), nullptr};
  if ((errno = posix_spawn(&child, program, nullptr, nullptr, arguments.data(), &arguments[1])) != 0) {
    throw_errno(std::string("starting ") + program);
  }
  return await(child);
}

void measure_pages(Profile& profile) {
  std::optional<AnonymousMemory> memory(std::in_place, size_t{64} << 20);
  const int64_t pages = memory->pages();
  profile.page_touched = time_once([&] { memory->touch(); }) / pages;
  // Only the first fork has to write-protect them.
  profile.page_forked = (time_fork() - profile.fork) / pages;
  profile.page_freed = time_once([&] { memory.reset(); }) / pages;
  // Most mappings are used, and then need page tables.
  profile.map_call =
      (time_each(200, [] { AnonymousMemory(kPageBytes).touch(); }) - profile.page_touched - profile.page_freed) / 3;
}

}  // namespace

void measure_processes(Profile& profile) {
  profile.fork = undisturbed(time_fork);
  measure_pages(profile);
  // Of the smallest program's life, the rest goes on its loader's instructions, calls and pages, which have their own
  // prices. These two stand for the pages of files too.
  const Picoseconds life = undisturbed([] { return time_child("/bin/true"); });
  profile.exec = life / 2;
  profile.exit = life / 8;
}

}  // namespace simclock::calibration
