#include "profile/unwinding.h"

#include <dwarf.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/file_descriptor.h"
#include "profile/code_file.h"
#include "records/format/columns.h"

namespace simclock::profile {
namespace {

namespace fs = std::filesystem;
using namespace guest::samples;

constexpr size_t kMostFrames = 1000;

struct Process {
  std::vector<Mapping> mappings;
  std::unordered_map<uint64_t, Chunk> stacks;  // By address.
  std::optional<AddressMap<Place>> generated;

  [[nodiscard]] std::optional<uint64_t> word_at(uint64_t address) const {
    const auto chunk = stacks.find(address - address % Chunk::kBytes);
    return chunk == stacks.end() || address % sizeof(uint64_t) != 0
               ? std::nullopt
               : std::optional(load<uint64_t>(&chunk->second.bytes[address % Chunk::kBytes]));
  }
};

// It knows the few operations that compilers and the C library use for unwinding, none of which needs a stack.
std::optional<uint64_t> evaluate(const UnwindRule::Expression& expression, const Process& process,
                                 const Registers& registers, uint64_t frame_address) {
  std::optional<uint64_t> value;
  for (const Dwarf_Op& step : expression) {
    if (step.atom == DW_OP_call_frame_cfa) {
      value = frame_address;
    } else if (step.atom == DW_OP_bregx && step.number < registers.size()) {
      value = registers[step.number] + step.number2;
    } else if (step.atom >= DW_OP_breg0 && step.atom < DW_OP_breg0 + int{kRip}) {
      value = registers[step.atom - DW_OP_breg0] + step.number;
    } else if (value && step.atom == DW_OP_plus_uconst) {
      *value += step.number;
    } else if (value && step.atom == DW_OP_deref) {
      value = process.word_at(*value);
    } else {
      // What a linker's stub goes on to work out from rip is 0, once its function has been looked up.
      return step.atom == DW_OP_stack_value || step.atom == DW_OP_breg0 + int{kRip} ? value : std::nullopt;
    }
  }
  return value;
}

std::optional<Registers> caller_of(const Registers& registers, const UnwindRule& rule, const Process& process) {
  const auto frame_address = evaluate(rule.frame_address, process, registers, 0);
  if (!frame_address || rule.saved[kRip].empty() || (*frame_address < registers[kRsp] && !rule.is_of_signal)) {
    return std::nullopt;
  }
  Registers caller = registers;
  caller[kRsp] = *frame_address;
  for (size_t number = 0; number < caller.size(); ++number) {
    if (const UnwindRule::Expression& saved = rule.saved[number]; !saved.empty()) {
      const uint64_t place = evaluate(saved, process, registers, *frame_address).value_or(0);
      caller[number] = saved.back().atom == DW_OP_stack_value ? place
                       : saved.back().atom == DW_OP_regx      ? registers[saved.back().number % registers.size()]
                                                              : process.word_at(place).value_or(0);
    }
  }
  return caller == registers ? std::nullopt : std::optional(caller);
}

// Each line has a start and a size in hex, and a name.
AddressMap<Place> read_perf_map(const fs::path& path) {
  AddressMap<Place> map;
  std::ifstream file(path);
  for (std::string line, name; std::getline(file, line);) {
    uint64_t start = 0, size = 0;
    if (std::istringstream words(line); std::getline(words >> std::hex >> start >> size >> std::ws, name)) {
      map.add(start, start + size, {frame_name(name)});
    }
  }
  return map;
}

class Unwinder {
 public:
  explicit Unwinder(const fs::path& folder) : folder_(folder) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      if (const std::string name = entry.path().filename(); std::isdigit(name.front()) != 0) {
        copies_[std::stoll(name)] = name;
      }
    }
  }

  void add_sample(records::ColumnReader& in, Duration weight) {
    const auto head = in.fixed<Head>();
    std::string stack(as_text(in.raw(head.outer_bytes)));
    const std::string_view inner = as_text(in.raw(head.inner_bytes));
    Process& process = processes_[head.pid];
    if (head.mappings != Head::kAsBefore) {
      process.mappings.resize(head.mappings);
      std::ranges::generate(process.mappings, [&] { return in.fixed<Mapping>(); });
    }
    for (uint32_t left = head.chunks; left > 0; --left) {
      const auto chunk = in.fixed<Chunk>();
      process.stacks[chunk.address] = chunk;
    }
    for (std::vector<const Place*> places = walk(head); !places.empty(); places.pop_back()) {
      // Frames that have only their file's name would say the same again and again.
      if (const std::string& frames = places.back()->frames; !frames.starts_with('[') || !stack.ends_with(frames)) {
        stack.append(";").append(frames);
      }
    }
    stack.append(inner.empty() ? "" : ";").append(inner);
    std::ranges::replace_if(
        stack, [](unsigned char each) { return std::iscntrl(each) != 0; }, '?');
    if (weight > 0ns) {
      profile.stacks[stack] += weight;
    }
  }

  Profile profile;

 private:
  // From the innermost frame on.
  std::vector<const Place*> walk(const Head& head) {
    std::vector<const Place*> places;
    if (const Place* callee = place_at(head.pid, head.returned_from)) {
      places.push_back(callee);
    }
    // An address to return to may lie just past the end of the function that made the call.
    bool has_called = head.returned_from != 0;
    for (std::optional<Registers> frame = head.registers; frame && places.size() < kMostFrames;) {
      const Place* place = place_at(head.pid, (*frame)[kRip] - (has_called ? 1 : 0));
      if (place == nullptr) {
        break;
      }
      places.push_back(place);
      has_called = !place->rule.is_of_signal;
      frame = caller_of(*frame, place->rule, processes_[head.pid]);
    }
    return places;
  }

  // Null if there is no code.
  const Place* place_at(int64_t pid, uint64_t address) {
    static const Place kInVdso{"[vdso]", UnwindRule::plain(kRsp, 0)};
    static const Place kUnnamed{"[generated code]"};
    Process& process = processes_[pid];
    const auto mapping = std::ranges::upper_bound(process.mappings, address, {}, &Mapping::end);
    if (mapping == process.mappings.end() || address < mapping->start) {
      return nullptr;
    }
    if (mapping->file == Mapping::kVdso) {
      return &kInVdso;
    }
    if (mapping->file != Mapping::kGenerated) {
      return &file(mapping->file).place_at(address - mapping->start + mapping->offset);
    }
    if (!process.generated) {
      const fs::path map = folder_ / fmt::format("perf-{}.map", pid);
      process.generated = read_perf_map(map);
      profile.lacks_perf_map |= !fs::exists(map);
    }
    const Place* named = process.generated->find(address);
    return named != nullptr ? named : &kUnnamed;
  }

  CodeFile& file(int64_t number) {
    const auto known = files_.find(number);
    if (known != files_.end()) {
      return known->second;
    }
    const std::string& copy = copies_.at(number);
    return files_.try_emplace(number, folder_ / copy, copy.substr(copy.find('.') + 1)).first->second;
  }

  fs::path folder_;
  std::map<int64_t, std::string> copies_;
  std::map<int64_t, CodeFile> files_;
  std::map<int64_t, Process> processes_;
};

}  // namespace

Profile unwind_samples(const fs::path& folder) {
  const std::string stacks_file = read_file(folder / kStacksName);
  const std::string weights_file = read_file(folder / kWeightsName);
  records::ColumnReader stacks(as_view(stacks_file));
  Unwinder unwinder(folder);
  for (records::ColumnReader weights(as_view(weights_file)); !weights.at_end();) {
    unwinder.add_sample(stacks, weights.fixed<Duration>());
  }
  return std::move(unwinder.profile);
}

}  // namespace simclock::profile
