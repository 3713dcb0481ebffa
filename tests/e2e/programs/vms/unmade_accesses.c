// unmade_accesses CASE ADDRESS: names that address in ways that do not reach for it, and prints what they have read.
#include <immintrin.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int count, char** words) {
  static const long long number = 7;
  const long long wild = strtoull(words[2], NULL, 0);
  long long result = 0;
  if (strcmp(words[1], "strings") == 0) {
    asm volatile("rep movsb; rep stosq; repe cmpsb" : "+c"(result) : "S"(wild), "D"(wild) : "memory");
  } else if (strcmp(words[1], "masks") == 0) {
    asm volatile(
        "vpxor %%ymm0, %%ymm0, %%ymm0; vpmaskmovd %%ymm0, %%ymm0, (%1); vmaskmovpd (%1), %%xmm0, %%xmm1; vmovq %%xmm1, "
        "%0"
        : "=r"(result)
        : "c"(wild)
        : "xmm0", "xmm1", "memory");
  } else if (strcmp(words[1], "gather") == 0) {
    // Only the sign of a whole element counts.
    const __m256i mask = _mm256_setr_epi64x(0xffffffff, 0, -1, 0);
    const __m256i places = _mm256_setr_epi64x(wild, wild, (long long)&number, wild);
    result = _mm256_extract_epi64(_mm256_mask_i64gather_epi64(mask, NULL, places, mask, 1), 2);
  } else if (strcmp(words[1], "stack_pointer") == 0) {
    result = wild;
    asm volatile("xchg %0, %%rsp; xchg %0, %%rsp" : "+r"(result));
    result -= wild;
  }
  printf("%lld", result);
}
