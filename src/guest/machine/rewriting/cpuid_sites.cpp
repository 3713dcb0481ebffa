#include "guest/machine/rewriting/cpuid_sites.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>

#include "guest/machine/cpu/traps.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/rewriting/decoder.h"

namespace simclock::machine {
namespace {

constexpr std::string_view kCpuid = "\x0f\xa2";
constexpr size_t kGeneratedCodeWindow = 2 * kPageSize;
constexpr size_t kRunUp = 64;
constexpr size_t kInstructionsAfter = 24;

bool rewriting_enabled = false;

// A compiler that has just tested eax for zero knows that it holds leaf 0.
bool sets_leaf(const cs_insn& instruction) {
  const cs_x86& details = instruction.detail->x86;
  const auto is_accumulator = [](const cs_x86_op& operand) {
    return operand.type == X86_OP_REG && (operand.reg == X86_REG_EAX || operand.reg == X86_REG_RAX);
  };
  static constexpr std::array kSetters{X86_INS_MOV,    X86_INS_XOR,   X86_INS_LEA,
                                       X86_INS_MOVABS, X86_INS_MOVZX, X86_INS_TEST};
  return details.op_count == 2 && is_accumulator(details.operands[0]) &&
         std::ranges::find(kSetters, instruction.id) != kSetters.end();
}

// Data, read as code, is soon invalid or full of instructions that no compiler puts near a `cpuid`.
bool is_plausible(const cs_insn* instruction) {
  static constexpr std::array kUnlikely{X86_INS_IN,    X86_INS_OUT,    X86_INS_INSB,  X86_INS_INSD,  X86_INS_OUTSB,
                                        X86_INS_OUTSD, X86_INS_CLI,    X86_INS_STI,   X86_INS_INT1,  X86_INS_INT,
                                        X86_INS_IRETD, X86_INS_RETF,   X86_INS_ENTER, X86_INS_LODSB, X86_INS_LODSD,
                                        X86_INS_SCASB, X86_INS_SCASD,  X86_INS_CMPSB, X86_INS_CMPSD, X86_INS_XLATB,
                                        X86_INS_LOOPE, X86_INS_LOOPNE, X86_INS_LAHF,  X86_INS_SAHF,  X86_INS_STD,
                                        X86_INS_CMC,   X86_INS_WAIT,   X86_INS_RCL,   X86_INS_RCR};
  // Two zero bytes are a valid `add`.
  return instruction != nullptr && load<uint16_t>(instruction->bytes) != 0 &&
         std::ranges::find(kUnlikely, instruction->id) == kUnlikely.end();
}

struct Approach {
  bool lands = false;
  bool sets_leaf = false;
};

// Nothing if decoding from `start` meets something that is not code.
std::optional<Approach> approach(ByteView code, size_t start, size_t site) {
  Approach result;
  while (start < site) {
    const cs_insn* instruction = decode(code.subspan(start), start);
    if (!is_plausible(instruction)) {
      return std::nullopt;
    }
    result.sets_leaf |= sets_leaf(*instruction);
    start += instruction->size;
  }
  result.lands = start == site;
  return result;
}

bool code_follows(ByteView code, size_t start) {
  for (size_t count = 0; count < kInstructionsAfter && start < code.size(); ++count) {
    const cs_insn* instruction = decode(code.subspan(start), start);
    if (!is_plausible(instruction)) {
      return false;
    }
    if (instruction->id == X86_INS_RET) {  // Anything may follow a function.
      break;
    }
    start += instruction->size;
  }
  return true;
}

// x86 decoding falls into step within a few instructions wherever it starts. So we start at several places before the
// site, one of which is a true boundary, and let them vote.
bool is_instruction(ByteView code, size_t site) {
  int votes = 0;
  bool leaf_set = false;
  const size_t first = site - std::min(site, kRunUp);
  for (size_t start = first; start < std::min(first + kLongestInstruction, site); ++start) {
    if (const std::optional<Approach> result = approach(code, start, site)) {
      votes += result->lands ? 1 : -1;
      leaf_set |= result->lands && result->sets_leaf;
    }
  }
  return votes > 0 && leaf_set && code_follows(code, site + kCpuid.size());
}

// Every guest maps the same few libraries, so each stretch of a file is searched once.
const std::vector<size_t>& sites_in_file(const Region& region, int descriptor) {
  struct stat status {};
  fstat(descriptor, &status);
  const Machine::WorkerScope scope;
  static std::map<std::array<uint64_t, 6>, std::vector<size_t>> known;
  const auto [entry, is_new] =
      known.try_emplace({status.st_dev, status.st_ino, uint64_t(status.st_mtim.tv_sec),
                         uint64_t(status.st_mtim.tv_nsec), region.offset, region.range.size()});
  const Range present = Range{region.offset, region.offset + region.range.size()}.within({0, uint64_t(status.st_size)});
  if (is_new && !present.empty()) {
    void* code = mmap(nullptr, present.size(), PROT_READ, MAP_PRIVATE, descriptor, static_cast<off_t>(present.start));
    if (code == MAP_FAILED) {
      fail_on_host("map a guest's program");
    }
    entry->second = find_cpuid_sites({static_cast<const uint8_t*>(code), present.size()});
    munmap(code, present.size());
  }
  return entry->second;
}

bool is_generated_code(const Region& region) {
  return rewriting_enabled && !region.file && region.kind == RegionKind::kPlain && (region.protection & PROT_EXEC) != 0;
}

void rewrite_near(const Region& region, uint64_t address) {
  const Range code = region.range.within({address, address + kGeneratedCodeWindow});
  for (const size_t site : find_cpuid_sites({code.data(), code.size()})) {
    host_memory::overwrite(code.start + site, kCpuidStandIn, region.protection);
  }
}

}  // namespace

std::vector<size_t> find_cpuid_sites(ByteView code) {
  std::vector<size_t> sites;
  const std::string_view text = as_text(code);
  // The first byte starts thousands of other instructions, and the second is rare.
  for (size_t last = text.find(kCpuid.back(), 1); last != text.npos; last = text.find(kCpuid.back(), last + 1)) {
    if (text[last - 1] == kCpuid.front() && is_instruction(code, last - 1)) {
      sites.push_back(last - 1);
    }
  }
  return sites;
}

void enable_cpuid_rewriting() { rewriting_enabled = true; }

bool CpuidRewriter::on_fault(const Region& region, uint64_t address, bool is_fetch) {
  if (!is_generated_code(region) || (!is_fetch && (region.protection & PROT_WRITE) == 0)) {
    return false;
  }
  if (is_fetch && changes_left_ > 0) {
    rewrite_near(region, address);
  }
  changes_left_ -= changes_left_ > 0 ? 1 : 0;
  const int withheld = changes_left_ == 0 ? 0 : is_fetch ? PROT_WRITE : PROT_EXEC;
  host_memory::protect(region.range, (region.protection & ~withheld) | PROT_READ);
  return true;
}

void CpuidRewriter::on_mapped(const Region& region) const {
  if (is_generated_code(region) && changes_left_ > 0) {
    host_memory::protect(region.range, (region.protection & ~PROT_EXEC) | PROT_READ);
  }
  if (!rewriting_enabled || (region.protection & PROT_EXEC) == 0 || !region.file || region.shared) {
    return;
  }
  const Result<int> descriptor = region.file->host_descriptor(false);
  if (!descriptor) {
    return;
  }
  for (const size_t site : sites_in_file(region, *descriptor)) {
    if (as_text({region.range.data() + site, kCpuid.size()}) == kCpuid) {
      host_memory::overwrite(region.range.start + site, kCpuidStandIn, region.protection);
    }
  }
}

}  // namespace simclock::machine
