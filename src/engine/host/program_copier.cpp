#include "engine/host/program_copier.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "base/parallel.h"
#include "guest/mapped_copy.h"

namespace simclock::engine {
namespace {

constexpr size_t kThreads = 4;
// This host's guests may never run some of them.
constexpr size_t kMostPrograms = 64;
constexpr uint64_t kMostBytes = 128 << 20;

struct Program {
  FileDescriptor file;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

// The largest come first.
std::vector<Program> find_programs(const std::vector<guest::Sighting>& answers, const std::stop_token& stop) {
  std::vector<Program> programs;
  uint64_t room = kMostBytes;
  for (const auto& [kind, path, answer] : answers) {
    if (stop.stop_requested() || programs.size() == kMostPrograms) {
      break;
    }
    if (kind != guest::Sighting::Kind::kContents || answer.size() != sizeof(uint64_t)) {
      continue;
    }
    FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    struct stat status {};
    std::array<char, SELFMAG> magic{};
    if (fstat(file.get(), &status) == 0 && static_cast<uint64_t>(status.st_size) <= room &&
        pread(file.get(), magic.data(), magic.size(), 0) == SELFMAG &&
        std::string_view(magic.data(), SELFMAG) == ELFMAG) {
      room -= status.st_size;
      programs.push_back(
          {std::move(file), static_cast<uint64_t>(status.st_size), load<uint64_t>(as_view(answer).data())});
    }
  }
  std::ranges::sort(programs, std::greater{}, &Program::size);
  return programs;
}

// False unless what it wrote has the checksum by which workers will ask for it.
bool copy_checked(const Program& program, int copy) {
  XXH3_state_t whole;
  XXH3_64bits_reset(&whole);
  std::array<uint8_t, 64 << 10> chunk;
  for (ssize_t size = 0; whole.totalLen < program.size;) {
    size = read(program.file.get(), chunk.data(), chunk.size());
    if (size <= 0 || write(copy, chunk.data(), size) != size) {
      return false;
    }
    XXH3_64bits_update(&whole, chunk.data(), size);
  }
  return XXH3_64bits_digest(&whole) == program.checksum;
}

std::string path_for_others(int descriptor) { return fmt::format("/proc/{}/fd/{}", getpid(), descriptor); }

}  // namespace

ProgramCopier::ProgramCopier(const HostJob& job)
    : thread_([this, answers = job.known_answers, scratch = job.scratch_folder](const std::stop_token& stop) {
        try {
          const std::vector<Program> programs = find_programs(answers, stop);
          copies_.resize(programs.size());
          compute_in_parallel(programs.size(), kThreads, [&](size_t index) {
            const Program& program = programs[index];
            const auto fill = [&](int copy) { return !stop.stop_requested() && copy_checked(program, copy); };
            copies_[index] = FileDescriptor(guest::open_mapped_copy(scratch, program.checksum, path_for_others, fill));
          });
        } catch (const std::exception&) {
          // A worker makes any copy that it lacks.
        }
      }) {}

}  // namespace simclock::engine
