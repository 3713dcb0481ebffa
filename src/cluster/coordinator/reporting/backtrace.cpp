#include "cluster/coordinator/reporting/backtrace.h"

#include <elfutils/libdwfl.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <boost/core/demangle.hpp>
#include <memory>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "guest/core_folder.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostFrames = 24;

ByteView note_of(Elf* core, uint32_t type) {
  GElf_Phdr segment;
  Elf_Data* notes =
      gelf_getphdr(core, 0, &segment) == nullptr
          ? nullptr
          : elf_getdata_rawchunk(core, static_cast<int64_t>(segment.p_offset), segment.p_filesz, ELF_T_NHDR);
  GElf_Nhdr note;
  size_t name_at = 0, contents_at = 0;
  for (size_t next = 0; notes != nullptr && (next = gelf_getnote(notes, next, &note, &name_at, &contents_at)) != 0;) {
    if (note.n_type == type) {
      return {static_cast<const uint8_t*>(notes->d_buf) + contents_at, note.n_descsz};
    }
  }
  return {};
}

// The note has a count and a page size; a start, an end and an offset for each mapping; and then their paths.
void report_mapped_files(Dwfl* session, ByteView list, const fs::path& folder) {
  const auto word = [&](size_t index) { return load<uint64_t>(&list[index * sizeof(uint64_t)]); };
  const size_t count = list.empty() ? 0 : word(0);
  std::string_view paths = count == 0 ? "" : as_text(list.subspan((2 + 3 * count) * sizeof(uint64_t)));
  std::set<fs::path> seen;
  for (size_t index = 0; index < count; ++index) {
    const fs::path path = paths.substr(0, paths.find('\0'));
    paths.remove_prefix(path.native().size() + 1);
    const fs::path copy = folder / path.filename();
    // The path is the guest's, and may be closed to us on the host. The frames in that file then have no names.
    std::error_code unreadable;
    const fs::path file = fs::exists(copy, unreadable) ? copy : path;
    if (word(4 + 3 * index) == 0 && fs::is_regular_file(file, unreadable) && seen.insert(path).second) {
      dwfl_report_elf(session, path.filename().c_str(), file.c_str(), -1, word(2 + 3 * index), false);
    }
  }
}

// The addresses in the first thread's stack. One to return to is moved back into its call.
std::vector<Dwarf_Addr> unwind_first_thread(Dwfl* session) {
  using Stack = std::vector<Dwarf_Addr>;
  static constexpr auto kOnFrame = [](Dwfl_Frame* frame, void* context) -> int {
    auto& stack = *static_cast<Stack*>(context);
    Dwarf_Addr address = 0;
    bool is_innermost = false;
    if (!dwfl_frame_pc(frame, &address, &is_innermost)) {
      return DWARF_CB_ABORT;
    }
    stack.push_back(is_innermost ? address : address - 1);
    return stack.size() < kMostFrames ? DWARF_CB_OK : DWARF_CB_ABORT;
  };
  Stack stack;
  dwfl_getthreads(
      session,
      [](Dwfl_Thread* thread, void* context) -> int {
        dwfl_thread_getframes(thread, kOnFrame, context);
        return DWARF_CB_ABORT;
      },
      &stack);
  return stack;
}

std::string describe_address(Dwfl* session, Dwarf_Addr address) {
  Dwfl_Module* module = dwfl_addrmodule(session, address);
  if (module == nullptr) {
    return fmt::format("{:#x}", address);
  }
  Dwarf_Addr start = 0;
  const char* file = dwfl_module_info(module, nullptr, &start, nullptr, nullptr, nullptr, nullptr, nullptr);
  const char* symbol = dwfl_module_addrname(module, address);
  // A short name in C could be read as a mangled type.
  const std::string name = symbol == nullptr                            ? "??"
                           : std::string_view(symbol).starts_with("_Z") ? boost::core::demangle(symbol)
                                                                        : symbol;
  int line = 0;
  Dwfl_Line* place = dwfl_module_getsrc(module, address);
  const char* source = place != nullptr ? dwfl_lineinfo(place, nullptr, &line, nullptr, nullptr, nullptr) : nullptr;
  return source != nullptr ? fmt::format("{} at {}:{}", name, fs::path(source).filename().string(), line)
                           : fmt::format("{} in {}+{:#x}", name, file, address - start);
}

std::string backtrace_of(const fs::path& folder) {
  // The library's own search for debugging files may ask a server.
  static constexpr Dwfl_Callbacks kCallbacks{.find_debuginfo = [](Dwfl_Module*, void**, const char*, Dwarf_Addr,
                                                                  const char*, const char*, GElf_Word,
                                                                  char**) { return -1; }};
  elf_version(EV_CURRENT);
  const FileDescriptor file(open((folder / guest::kCoreName).c_str(), O_RDONLY | O_CLOEXEC));
  const std::unique_ptr<Elf, decltype(&elf_end)> core(elf_begin(file.get(), ELF_C_READ_MMAP, nullptr), elf_end);
  const std::unique_ptr<Dwfl, decltype(&dwfl_end)> session(dwfl_begin(&kCallbacks), dwfl_end);
  if (!core || !session) {
    return {};
  }
  report_mapped_files(session.get(), note_of(core.get(), NT_FILE), folder);
  dwfl_report_end(session.get(), nullptr, nullptr);
  std::string text;
  if (dwfl_core_file_attach(session.get(), core.get()) >= 0) {
    for (int depth = 0; const Dwarf_Addr address : unwind_first_thread(session.get())) {
      text += fmt::format("\n  #{} {}", depth++, describe_address(session.get(), address));
    }
  }
  return text;
}

}  // namespace

std::string describe_crashes(const fs::path& results, const std::string& guest) {
  const fs::path files = fs::path("guests") / guest / "files";
  std::set<std::string> names;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(results / files, missing)) {
    if (const std::string name = entry.path().filename(); name.starts_with(guest::kCrashFolderPrefix)) {
      names.insert(name);
    }
  }
  std::string text;
  for (const std::string& name : names) {
    text += fmt::format("\nA process of {} crashed here, and its core file is in {}:{}", guest, (files / name).string(),
                        backtrace_of(results / files / name));
  }
  return text;
}

void add_backtraces(Summary& summary, const scenario::Scenario& scenario, const std::filesystem::path& results) {
  for (const scenario::Guest& guest : scenario.guests) {
    const bool is_named = ("; " + summary.reason).find("; " + guest.name + ": ") != std::string::npos;
    if (const std::string crashes = is_named ? describe_crashes(results, guest.name) : ""; !crashes.empty()) {
      summary.reason += crashes;
      return;
    }
  }
}

}  // namespace simclock::cluster
