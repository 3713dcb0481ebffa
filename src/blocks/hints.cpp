#include "blocks/hints.h"

#include <immintrin.h>

#include <bit>

#include "base/hash.h"
#include "blocks/tables.h"

namespace simclock::blocks {
namespace {

constexpr size_t kAnchorBytes = 16;
// One place in 256 passes the first test and a quarter of those the second, unless the bytes repeat themselves.
constexpr char kAnchorSum = 0x5b;
constexpr uint64_t kCandidatesForAnAnchor = 4;
constexpr int kMostCandidates = 48;

// Until it returns true.
template <class Visit>
[[gnu::target("avx2")]] bool visit_anchors(const uint8_t* block, Visit visit) {
  int candidates = 0;
  for (size_t at = 0; at + sizeof(__m256i) + kAnchorBytes <= kBlockBytes; at += sizeof(__m256i)) {
    __m256i sums = _mm256_setzero_si256();
    for (const size_t ahead : {0, 1, 3}) {
      sums = _mm256_add_epi8(_mm256_add_epi8(sums, sums),
                             _mm256_loadu_si256(reinterpret_cast<const __m256i*>(block + at + ahead)));
    }
    for (uint32_t found = _mm256_movemask_epi8(_mm256_cmpeq_epi8(sums, _mm256_set1_epi8(kAnchorSum))); found != 0;
         found &= found - 1) {
      const uint32_t offset = at + std::countr_zero(found);
      const uint64_t hash = hash64({block + offset, kAnchorBytes});
      if (hash % kCandidatesForAnAnchor == 0 && visit(offset, hash / kCandidatesForAnAnchor)) {
        return true;
      }
      if (++candidates == kMostCandidates) {
        return false;
      }
    }
  }
  return false;
}

// It is never 0, and leaves so many values for the rest of an entry.
uint32_t tag_of(uint64_t hash, uint32_t values) { return static_cast<uint32_t>(hash >> 24) / values * values | values; }

}  // namespace

void Hints::note_block(const uint8_t* block) {
  visit_anchors(block, [this](uint32_t offset, uint64_t hash) {
    anchors_[hash % anchors_.size()].store(tag_of(hash, kBlockBytes) + offset, std::memory_order_relaxed);
    return true;
  });
}

bool Hints::try_shifts(const uint8_t* page, const std::function<bool(uint32_t)>& take) const {
  return visit_anchors(page, [&](uint32_t offset, uint64_t hash) {
    const uint32_t in_block =
        anchors_[hash % anchors_.size()].load(std::memory_order_relaxed) - tag_of(hash, kBlockBytes);
    return in_block < kBlockBytes && in_block != offset && take((in_block - offset) % kBlockBytes);
  });
}

bool Hints::note_sample(const Name& name, uint32_t writer) {
  std::atomic<uint32_t>& entry = samples_[name.low % samples_.size()];
  const uint32_t tag = tag_of(name.low, kMostWriters);
  if (const uint32_t first = entry.load(std::memory_order_relaxed) - tag; first < kMostWriters) {
    return first != writer;
  }
  entry.store(tag + writer, std::memory_order_relaxed);
  return false;
}

}  // namespace simclock::blocks
