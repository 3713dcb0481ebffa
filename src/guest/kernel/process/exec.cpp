#include <fcntl.h>
#include <sys/syscall.h>

#include <climits>

#include "base/hash.h"
#include "guest/kernel/antithesis/sdk_outlets.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/file.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/node.h"
#include "guest/kernel/futex/futex.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/kernel/memory/page_charges.h"
#include "guest/kernel/process/lifecycle.h"
#include "guest/kernel/process/process_syscalls.h"
#include "guest/kernel/signals/signals.h"
#include "guest/kernel/time/cpu_limits.h"
#include "guest/kernel/time/process_timers.h"
#include "guest/machine/machine.h"
#include "scenario/program_places.h"

namespace simclock::kernel {

// All that the new program needs, found while failing is still possible.
struct ExecImage {
  machine::Program program;
  machine::ElfInfo elf;
  std::shared_ptr<File> file;
};

namespace {

constexpr int kMaxScriptDepth = 5;
constexpr size_t kMaxStringBytes = 128 << 10;
constexpr uint64_t kLeastStackBytes = 512 << 10;
constexpr uint64_t kMaxStackBytes = 1 << 30;
constexpr size_t kNameLength = 15;
constexpr std::string_view kBlanks = " \t";

std::string_view trim(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

// The name under which the program, or a script's interpreter, can find the file again.
std::string visible_path(const ExecRequest& request) {
  if (request.folder == AT_FDCWD || request.path.starts_with('/')) {
    return request.path;
  }
  return "/dev/fd/" + std::to_string(request.folder) + (request.path.empty() ? "" : "/" + request.path);
}

// Turns a request to run a script into one to run its interpreter.
Status follow_script(ExecRequest& request, std::string_view head) {
  const std::string_view line = trim(head.substr(2, head.find_first_of(std::string_view{"\n\0", 2}) - 2));
  const std::string_view interpreter = line.substr(0, line.find_first_of(kBlanks));
  const std::string_view option = trim(line.substr(interpreter.size()));
  if (interpreter.empty()) {
    return Errno{ENOEXEC};
  }
  std::vector<std::string>& arguments = request.arguments;
  arguments.front() = visible_path(request);
  if (!option.empty()) {
    arguments.emplace(arguments.begin(), option);
  }
  arguments.emplace(arguments.begin(), interpreter);
  request.folder = AT_FDCWD;
  request.path = interpreter;
  request.flags = 0;
  return {};
}

Result<FileSystem::Executable> open_binary(Process& process, ExecRequest& request) {
  for (int depth = 0; depth <= kMaxScriptDepth; ++depth) {
    auto file = process.kernel().files().open_executable(process, request.folder, request.path, request.flags,
                                                         FileSystem::Role::kProgram);
    if (!file || !file->head.starts_with("#!")) {
      return file;
    }
    TRY(follow_script(request, file->head));
  }
  return Errno{ELOOP};
}

uint64_t stack_bytes(const Process& process) {
  return std::clamp<uint64_t>(process.limits[RLIMIT_STACK].rlim_cur, kLeastStackBytes, kMaxStackBytes);
}

// The host's files have made-up owners, so only in an image do the set-id bits count.
void choose_ids(const Process& process, const Attributes& file, machine::Program& program) {
  const Credentials& who = process.credentials;
  const uint32_t mode = process.kernel().spec().image.empty() || process.settings.no_new_privileges ? 0 : file.mode;
  program.uid = who.uid;
  program.gid = who.gid;
  program.effective_uid = (mode & S_ISUID) != 0 ? file.uid : who.effective_uid;
  program.effective_gid = (mode & (S_ISGID | S_IXGRP)) == (S_ISGID | S_IXGRP) ? file.gid : who.effective_gid;
}

Result<ExecImage> find_image(Process& process, ExecRequest request) {
  ExecImage image;
  machine::Program& program = image.program;
  program.path = visible_path(request);
  if (request.arguments.empty()) {
    request.arguments.emplace_back();
  }
  FileSystem::Executable file = TRY(open_binary(process, request));
  image.elf = TRY(machine::inspect_elf(*file.contents));
  if (!image.elf.interpreter.empty()) {
    FileSystem& files = process.kernel().files();
    program.interpreter =
        TRY(files.open_executable(process, AT_FDCWD, image.elf.interpreter, 0, FileSystem::Role::kLoader)).contents;
    if (!machine::inspect_elf(*program.interpreter)) {
      return Errno{ELIBBAD};
    }
  }
  image.file = std::move(file.opened);
  program.executable = std::move(file.contents);
  program.arguments = std::move(request.arguments);
  program.environment = std::move(request.environment);
  add_sdk_variables(process.kernel(), program.environment);
  choose_ids(process, image.file->backing_node()->attributes(), program);
  program.stack_bytes = stack_bytes(process);
  process.kernel().random().fill(program.random_bytes);
  return image;
}

// Drops all that does not outlive an exec.
void shed_old_program(Thread& thread) {
  Process& process = thread.process();
  release_futexes(thread);
  thread.kernel().processes().make_leader(thread);
  if (process.descriptors.use_count() > 1) {
    process.descriptors = std::make_shared<DescriptorTable>(*process.descriptors);
  }
  process.descriptors->close_for_exec(process);
  process.signals.actions = std::make_shared<SignalActions>(*process.signals.actions);
  process.signals.forget_handlers();
  thread.signals.alternate_stack = {};
  if (process.timers) {
    process.timers->created.clear();
  }
  process.signals.pending.discard_those_of_timers();
  thread.signals.pending.discard_those_of_timers();
  refresh_signal_pending(thread);
  release_parent(process);
}

void take_identity(Thread& thread, const ExecImage& image) {
  Process& process = thread.process();
  const std::string& path = image.program.path;
  process.name = thread.name = path.substr(path.rfind('/') + 1, kNameLength);
  process.executable = image.file;
  process.credentials.effective_uid = image.program.effective_uid;
  process.credentials.effective_gid = image.program.effective_gid;
  if (image.program.effective_uid != image.program.uid || image.program.effective_gid != image.program.gid) {
    process.parent_death_signal = 0;
  }
  process.credentials.follow_exec(process.settings.no_new_privileges);
  process.settings.dumpable = true;
  process.settings.registered_barriers = 0;
  process.exit_signal = SIGCHLD;
  process.has_execed = true;
  uint64_t command = 0;
  for (const std::string& argument : image.program.arguments) {
    command = hash64(as_view(argument), command);
  }
  process.command = static_cast<uint32_t>(command);
  process.kernel().processes().init->on_exec(process);
}

// The old program is gone, and the thread's next step is Step::kLoad.
Status begin_exec(Thread& thread, ExecImage image) {
  Process& process = thread.process();
  shed_old_program(thread);
  take_identity(thread, image);
  process.async_io.reset();
  process.pinned_pages.reset();
  note_leaving(process);
  process.memory.reset();
  Result<std::shared_ptr<machine::AddressSpace>> memory = thread.kernel().machine().new_address_space(image.elf);
  if (!memory) {
    // Past this point Linux too has no program to return to.
    thread.kernel().warn("the host had no room for another process");
    doom(process, SIGSEGV);
    return memory.error();
  }
  process.memory = std::move(*memory);
  process.memory->largest_commitment = std::max(total_memory(thread.kernel()), machine::kGuestRamBytes);
  process.memory->counts_copies = has_memory_limit(thread.kernel());
  thread.program = std::make_unique<machine::Program>(std::move(image.program));
  if (!process.exit_status) {
    thread.step = Step::kLoad;
  }
  return {};
}

// As on Linux, the other threads are killed first, and nothing is closed until the disk has let go of the process.
SyscallResult exec_when_alone(Thread& thread) {
  Process& process = thread.process();
  if (process.threads().size() > 1) {
    thread.wait_on(process.thread_exits);
    return thread.block(OnSignal::kIgnore);
  }
  if (waits_for_async_io(thread)) {
    return thread.block(OnSignal::kIgnore);
  }
  return begin_exec(thread, std::move(*std::exchange(process.next_image, nullptr)));
}

// `room` is what is left of the limit on arguments and environment together.
Result<std::vector<std::string>> read_strings(UserPtr<UserString> list, int64_t& room) {
  std::vector<std::string> strings;
  for (; list; list = list + 1) {
    const UserString pointer = TRY(list.read());
    if (!pointer) {
      break;
    }
    Result<std::string> text = machine::read_user_string(pointer.address, kMaxStringBytes);
    if (!text) {
      return text.is(ENAMETOOLONG) ? Errno{E2BIG} : text.error();
    }
    room -= static_cast<int64_t>(text->size() + 1 + sizeof pointer);
    if (room < 0) {
      return Errno{E2BIG};
    }
    strings.push_back(std::move(*text));
  }
  return strings;
}

SyscallResult sys_execveat(Thread& thread, int folder, UserString path, UserPtr<UserString> arguments,
                           UserPtr<UserString> environment, int flags) {
  if ((flags & ~(AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW)) != 0) {
    return Errno{EINVAL};
  }
  if (thread.call.retried) {
    return exec_when_alone(thread);
  }
  auto room = static_cast<int64_t>(stack_bytes(thread.process()) / 4);
  ExecRequest request{.folder = folder, .flags = flags};
  request.path = TRY(machine::read_user_string(path.address, PATH_MAX));
  request.arguments = TRY(read_strings(arguments, room));
  request.environment = TRY(read_strings(environment, room));
  Process& process = thread.process();
  process.next_image = std::make_shared<ExecImage>(TRY(find_image(process, std::move(request))));
  exit_other_threads(thread);
  drop_ring_work(process, thread.tid());
  return exec_when_alone(thread);
}

SyscallResult sys_execve(Thread& thread, UserString path, UserPtr<UserString> arguments,
                         UserPtr<UserString> environment) {
  return sys_execveat(thread, AT_FDCWD, path, arguments, environment, 0);
}

void drop_process(Thread& thread) {
  ProcessTable& processes = thread.kernel().processes();
  Process& process = thread.process();
  processes.remove(thread);
  processes.remove(process);
}

}  // namespace

void finish_exec(Thread& thread) {
  thread.kernel().charge(&scenario::Profile::exec);
  const std::unique_ptr<machine::Program> program = std::move(thread.program);
  const Result<machine::Context> context = machine::load_program(*thread.process().memory, *program);
  if (!context) {
    thread.kernel().warn("could not load " + program->path + ": " + strerrordesc_np(context.error().code));
    doom(thread.process(), SIGSEGV);
    return;
  }
  thread.context = *context;
  thread.step = Step::kRun;
}

Result<int> spawn_process(Kernel& kernel, ExecRequest request, const std::vector<std::string>& places,
                          const scenario::User& user, const scenario::Bounds& bounds) {
  Thread& thread = kernel.processes().add_process();
  Process& process = thread.process();
  // As though a shell with job control had started it.
  process.session = kInitPid;
  kernel.processes().set_parent(process, kInitPid);
  kernel.processes().set_group(process, process.pid);
  process.credentials = Credentials::of(user.uid, user.gid, user.groups);
  process.credentials.capabilities.bounding &= ~bounds.dropped_capabilities;
  process.credentials.follow_exec(/*no_new_privileges=*/false);
  process.limits = default_limits();
  kernel.files().set_up_process(process);
  for (const auto& [resource, soft, hard] : bounds.limits) {
    process.limits[resource] = {soft, hard};
  }
  watch_cpu_limits(process);
  const auto has_program = [&](const std::string& place) {
    const auto file = kernel.files().open_executable(process, AT_FDCWD, place, 0, FileSystem::Role::kProgram);
    return file || !scenario::means_no_program(file.error().code);
  };
  if (const auto place = std::ranges::find_if(places, has_program); place != places.end()) {
    request.path = *place;
  }
  Result<ExecImage> image = find_image(process, std::move(request));
  if (const Status begun = image ? begin_exec(thread, std::move(*image)) : image.error(); !begun) {
    drop_process(thread);
    return begun.error();
  }
  thread.wake();
  return process.pid;
}

void add_exec_syscalls(SyscallTable& table) {
  table.add<sys_execve>(SYS_execve);
  table.add<sys_execveat>(SYS_execveat);
}

}  // namespace simclock::kernel
