#include "guest/machine/telltales/sites.h"

#include <emmintrin.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>

#include "base/hash.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/telltales/telltale.h"

namespace simclock::machine {
namespace {

constexpr size_t kRunUp = 64;
constexpr size_t kInstructionsAfter = 24;
// The opcodes' second bytes.
constexpr uint8_t kCpuid = 0xa2, kXgetbvGroup = 0x01, kXsaveGroup = 0xae, kRdrandGroup = 0xc7, kLsl = 0x03;
constexpr uint8_t kRegisterOperand = 3;

bool rewrites_cpuid = false;

// What searches of files have found, for a worker and all its host processes: a key, a count, that many sites, and
// so on to a key of zero.
std::span<uint64_t> findings;

// A compiler that has just tested eax for zero knows that it holds leaf 0.
bool sets_leaf(const Decoded& decoded) {
  static constexpr std::array kSetters{ZYDIS_MNEMONIC_MOV, ZYDIS_MNEMONIC_XOR, ZYDIS_MNEMONIC_LEA, ZYDIS_MNEMONIC_MOVZX,
                                       ZYDIS_MNEMONIC_TEST};
  const ZydisDecodedOperand& first = decoded.operands[0];
  return std::ranges::count(kSetters, decoded.instruction.mnemonic) > 0 && first.type == ZYDIS_OPERAND_TYPE_REGISTER &&
         (first.reg.value == ZYDIS_REGISTER_EAX || first.reg.value == ZYDIS_REGISTER_RAX);
}

// Data, read as code, is soon invalid or full of instructions that no compiler puts near a telltale.
std::optional<Decoded> decode_plausible(ByteView code) {
  static constexpr std::array kUnlikelyKinds{ZYDIS_CATEGORY_IO, ZYDIS_CATEGORY_IOSTRINGOP, ZYDIS_CATEGORY_X87_ALU};
  static constexpr std::array kUnlikely{
      ZYDIS_MNEMONIC_CLI,   ZYDIS_MNEMONIC_STI,   ZYDIS_MNEMONIC_INT1,  ZYDIS_MNEMONIC_INT,   ZYDIS_MNEMONIC_IRETD,
      ZYDIS_MNEMONIC_ENTER, ZYDIS_MNEMONIC_LODSB, ZYDIS_MNEMONIC_LODSD, ZYDIS_MNEMONIC_SCASB, ZYDIS_MNEMONIC_SCASD,
      ZYDIS_MNEMONIC_CMPSB, ZYDIS_MNEMONIC_CMPSD, ZYDIS_MNEMONIC_XLAT,  ZYDIS_MNEMONIC_LOOPE, ZYDIS_MNEMONIC_LOOPNE,
      ZYDIS_MNEMONIC_LAHF,  ZYDIS_MNEMONIC_SAHF,  ZYDIS_MNEMONIC_STD,   ZYDIS_MNEMONIC_CMC,   ZYDIS_MNEMONIC_RCL,
      ZYDIS_MNEMONIC_RCR};
  const std::optional<Decoded> decoded = Decoded::from(code);
  // Two zero bytes are a valid `add`.
  const bool plausible = decoded && (code[0] != 0 || code[1] != 0) &&
                         decoded->instruction.meta.branch_type != ZYDIS_BRANCH_TYPE_FAR &&
                         std::ranges::count(kUnlikelyKinds, decoded->instruction.meta.category) == 0 &&
                         std::ranges::count(kUnlikely, decoded->instruction.mnemonic) == 0;
  return plausible ? decoded : std::nullopt;
}

// A linker fills the gap before a section with zeros.
size_t skip_padding(ByteView code, size_t start) {
  constexpr size_t kAlignment = 16;
  const size_t aligned = std::min(start + -start % kAlignment, code.size());
  return std::all_of(&code[start], code.data() + aligned, std::logical_not{}) ? aligned : start;
}

// Where the telltale whose opcode is at `site` ends, or `site` if this way in finds no telltale there. Nothing if
// decoding from `start` meets something that is not code.
std::optional<size_t> approach(ByteView code, size_t start, size_t site) {
  for (bool leaf_set = false;;) {
    start = skip_padding(code, start);
    const std::optional<Decoded> decoded = decode_plausible(code.subspan(start));
    if (!decoded) {
      return std::nullopt;
    }
    const size_t end = start + decoded->instruction.length;
    if (end > site) {
      const Telltale kind = telltale_of(decoded->instruction);
      const bool lands = kind != Telltale::kNone && start + decoded->instruction.raw.prefix_count == site;
      return !lands ? std::optional{site} : kind != Telltale::kCpuid || leaf_set ? std::optional{end} : std::nullopt;
    }
    leaf_set |= sets_leaf(*decoded);
    start = end;
  }
}

bool code_follows(ByteView code, size_t start) {
  for (size_t count = 0; count < kInstructionsAfter && start < code.size(); ++count) {
    const std::optional<Decoded> decoded = decode_plausible(code.subspan(start));
    if (!decoded || decoded->instruction.mnemonic == ZYDIS_MNEMONIC_RET) {  // Anything may follow a function.
      return decoded.has_value();
    }
    start += decoded->instruction.length;
  }
  return true;
}

// x86 decoding falls into step within a few instructions wherever it starts. So we start at several places before the
// site, one of which is a true boundary, and let them vote.
bool is_telltale(ByteView code, size_t site) {
  int votes = 0;
  size_t end = site;
  const size_t first = site - std::min(site, kRunUp);
  for (size_t start = first; start < std::min(first + kLongestInstruction, site + 1); ++start) {
    if (const std::optional<size_t> found = approach(code, start, site)) {
      votes += *found > site ? 1 : -1;
      end = std::max(end, *found);
    }
  }
  return votes > 0 && code_follows(code, end);
}

// The three bytes that make one of these are so rare that every page with them can be treated as if it had one.
bool is_rare_by_chance(const ZydisDecodedInstruction& instruction) {
  return (instruction.attributes & ZYDIS_ATTRIB_HAS_MODRM) != 0 && instruction.raw.modrm.mod == kRegisterOperand;
}

// Tables of data lie among some libraries' code, and must not be changed. So the opcodes that no program has a use for,
// and that match the most bytes, are left out.
bool needs_stand_in(const ZydisDecodedInstruction& instruction) {
  const Telltale kind = telltale_of(instruction);
  if (kind == Telltale::kSegmentLimit) {
    return instruction.raw.modrm.mod == kRegisterOperand;
  }
  return kind == Telltale::kForbidden ? instruction.mnemonic == ZYDIS_MNEMONIC_RDPRU : kind != Telltale::kRdtscp;
}

std::optional<TelltaleSite::Kind> judge(ByteView code, size_t site) {
  const std::optional<Decoded> alone = decode_telltale(code.subspan(site));
  if (!alone || telltale_of(alone->instruction) == Telltale::kRdtscp) {
    return std::nullopt;
  }
  const bool is_rewritten = needs_stand_in(alone->instruction);
  if (is_telltale(code, site)) {
    return is_rewritten ? TelltaleSite::Kind::kCertain : TelltaleSite::Kind::kLikely;
  }
  return is_rewritten && is_rare_by_chance(alone->instruction) ? std::optional(TelltaleSite::Kind::kUnlikely)
                                                               : std::nullopt;
}

// A bit for each of the first 16 places at which the first two bytes of such an opcode stand.
uint32_t candidates_in(ByteView code, bool with_cpuid) {
  std::array<uint8_t, sizeof(__m128i) + 1> last{};
  if (code.size() < last.size()) {
    std::ranges::copy(code, last.begin());
    code = last;
  }
  const auto matches = [&](size_t offset, uint8_t value) {
    const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&code[offset]));
    return _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(static_cast<char>(value))));
  };
  return matches(0, kOpcodeEscape) & (matches(1, kXgetbvGroup) | matches(1, kXsaveGroup) | matches(1, kRdrandGroup) |
                                      matches(1, kLsl) | (with_cpuid ? matches(1, kCpuid) : 0));
}

// `fnstenv` or `fnsave`. Their first two bytes are common, as in a comparison and a jump, so decoding must arrive
// there. Nothing is rewritten for them, so a false find does no harm.
bool stores_x87_site(ByteView code, size_t site) {
  constexpr uint8_t kFnstenv = 0xd9, kFnsave = 0xdd, kExtension = 6;
  if ((code[site] != kFnstenv && code[site] != kFnsave) || site + 1 == code.size() ||
      code[site + 1] >> 6 == kRegisterOperand || (code[site + 1] >> 3 & 7) != kExtension) {
    return false;
  }
  return std::ranges::any_of(std::array{kRunUp, kRunUp / 2 - 1}, [&](size_t run_up) {
    for (size_t start = site - std::min(site, run_up); start <= site;) {
      const std::optional<Decoded> decoded = Decoded::from(code.subspan(start));
      if (decoded && start + decoded->instruction.raw.prefix_count == site) {
        return true;
      }
      start += decoded ? decoded->instruction.length : 1;
    }
    return false;
  });
}

std::vector<TelltaleSite> search_file(int descriptor, Range part) {
  void* code = mmap(nullptr, part.size(), PROT_READ, MAP_PRIVATE, descriptor, static_cast<off_t>(part.start));
  if (code == MAP_FAILED) {
    fail_on_host("map a guest's program");
  }
  std::vector<TelltaleSite> sites =
      find_telltale_sites({static_cast<const uint8_t*>(code), part.size()}, rewrites_cpuid);
  munmap(code, part.size());
  return sites;
}

// Every guest maps the same few libraries, so each stretch of a file is searched once.
std::vector<TelltaleSite> search_once(const Region& region, Range offsets) {
  const Result<int> descriptor = is_code_of_a_file(region) ? region.file->host_descriptor(false) : Errno{ENOEXEC};
  if (!descriptor) {
    return {};
  }
  struct stat status {};
  fstat(*descriptor, &status);
  const Range present = offsets.within({0, uint64_t(status.st_size)});
  const std::array<uint64_t, 6> identity{
      status.st_dev, status.st_ino, uint64_t(status.st_mtim.tv_sec), uint64_t(status.st_mtim.tv_nsec),
      present.start, present.end};
  const uint64_t key = hash64(bytes_of(identity)) | 1;
  std::span<uint64_t> rest = findings;
  for (; rest[0] != 0; rest = rest.subspan(2 + rest[1])) {
    if (rest[0] == key) {
      std::vector<TelltaleSite> sites(rest[1]);
      std::ranges::transform(rest.subspan(2, rest[1]), sites.begin(), std::bit_cast<TelltaleSite, uint64_t>);
      return sites;
    }
  }
  std::vector<TelltaleSite> sites = present.empty() ? std::vector<TelltaleSite>{} : search_file(*descriptor, present);
  if (sites.size() + 3 <= rest.size()) {
    rest[0] = key;
    rest[1] = sites.size();
    std::ranges::transform(sites, &rest[2], std::bit_cast<uint64_t, TelltaleSite>);
  }
  return sites;
}

// `mprotect` may have cut the region out of longer code, and dropped its stand-ins. One at its edge is found again
// only beside what surrounds it.
std::vector<TelltaleSite> sites_in(const Region& region) {
  const uint64_t margin = region.ever_writable ? kPageSize : 0;
  const uint64_t before = std::min(margin, region.offset);
  std::vector<TelltaleSite> sites =
      search_once(region, {region.offset - before, region.offset + region.range.size() + margin});
  std::erase_if(sites, [&](TelltaleSite site) { return site.offset - before >= region.range.size(); });
  for (TelltaleSite& site : sites) {
    site.offset -= before;
  }
  return sites;
}

void put_stand_in(const Region& region, uint64_t address, CodeCopies& copies) {
  if (*reinterpret_cast<const uint8_t*>(address) == kOpcodeEscape) {
    copies.claim(region, address);  // The program's own page needs one too.
    host_memory::overwrite(address, bytes_of(kTelltaleStandIn), region.protection);
  }
}

// A stand-in makes its page a copy. Where the program can write too, we could not tell whether that may be dropped.
bool takes_stand_ins(const Region& region) {
  return (region.protection & PROT_WRITE) == 0 && region.file->allow_rewriting();
}

// A timed guest would be charged for the translations, and its results do not repeat in any case.
void withhold(const Region& region, Range part, std::span<const TelltaleSite> sites) {
  const bool changes = is_code_of_a_file(region) && !region.file->allow_rewriting();
  if (changes && !Machine::current().is_timed()) {
    // A telltale may yet be written anywhere.
    return host_memory::protect({page_floor(part.start), page_ceil(part.end)},
                                (region.protection & ~PROT_EXEC) | PROT_READ);
  }
  for (const TelltaleSite site : sites) {
    const uint64_t page = page_floor(region.range.start + site.offset);
    const bool is_doubtful = site.kind == TelltaleSite::Kind::kLikely ||
                             (site.kind == TelltaleSite::Kind::kCertain && !takes_stand_ins(region)) ||
                             (site.kind == TelltaleSite::Kind::kUnlikely && !Machine::current().is_timed());
    if (is_doubtful && !part.within({page, page + kPageSize}).empty()) {
      host_memory::protect({page, page + kPageSize}, (region.protection & ~PROT_EXEC) | PROT_READ);
    }
  }
}

}  // namespace

std::vector<TelltaleSite> find_telltale_sites(ByteView code, bool with_cpuid) {
  std::vector<TelltaleSite> sites;
  for (size_t block = 0; block < code.size(); block += sizeof(__m128i)) {
    for (uint32_t found = candidates_in(code.subspan(block), with_cpuid); found != 0; found &= found - 1) {
      const size_t site = block + std::countr_zero(found);
      if (const std::optional<TelltaleSite::Kind> kind = judge(code, site)) {
        sites.push_back({site, *kind});
      }
    }
  }
  for (size_t site = 0; site < code.size(); ++site) {
    if (stores_x87_site(code, site)) {
      sites.push_back({site, TelltaleSite::Kind::kUnlikely});
    }
  }
  return sites;
}

void prepare_telltale_rewriting(bool with_cpuid) {
  constexpr size_t kFindingWords = 1 << 15;
  rewrites_cpuid = with_cpuid;
  findings = {static_cast<uint64_t*>(host_memory::allocate(kFindingWords * sizeof(uint64_t), MAP_SHARED)),
              kFindingWords};
}

bool may_hold_telltale(ByteView code, size_t starts) {
  for (size_t site = 0; site < starts && site + 1 < code.size(); ++site) {
    if (!Machine::current().is_timed() && stores_x87_site(code, site)) {
      return true;
    }
    if (code[site] != kOpcodeEscape) {
      continue;
    }
    const bool is_candidate = (candidates_in(code.subspan(site), rewrites_cpuid) & 1) != 0;
    if (const auto alone = is_candidate ? decode_telltale(code.subspan(site)) : std::nullopt;
        alone && (needs_stand_in(alone->instruction) || telltale_of(alone->instruction) == Telltale::kSegmentLimit)) {
      return true;
    }
  }
  return false;
}

bool is_code_of_a_file(const Region& region) {
  return (region.protection & PROT_EXEC) != 0 && region.file && !region.shared;
}

void rewrite_telltales(const Region& region, CodeCopies& copies) {
  const std::vector<TelltaleSite> sites = sites_in(region);
  for (const TelltaleSite site : sites) {
    if (site.kind == TelltaleSite::Kind::kCertain && takes_stand_ins(region)) {
      put_stand_in(region, region.range.start + site.offset, copies);
    }
  }
  withhold(region, region.range, sites);
}

void withhold_doubtful_pages(const Region& region, Range part) { withhold(region, part, sites_in(region)); }

}  // namespace simclock::machine
