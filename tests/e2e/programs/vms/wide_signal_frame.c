// Fills a register of each component of AVX-512, takes a signal whose handler clears them, and prints where the frame
// held each, and whether each came back.
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <ucontext.h>

enum { FRAME_BYTES = 2696, XFEATURES_AT = 512 };

static const uint64_t marks[] = {0x1111, 0x2222222222222222, 0x3333333333333333};
static unsigned char frame[FRAME_BYTES];

static void handle(int signal, siginfo_t* info, void* context) {
  memcpy(frame, ((ucontext_t*)context)->uc_mcontext.fpregs, sizeof frame);
  asm volatile("kxorw %k1, %k1, %k1; vpxord %zmm2, %zmm2, %zmm2; vpxord %zmm17, %zmm17, %zmm17");
}

int main(void) {
  uint64_t after[3][8] = {0};
  sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO}, NULL);
  asm volatile(
      "kmovw (%0), %%k1; vpbroadcastq 8(%0), %%zmm2; vpbroadcastq 16(%0), %%zmm17; int3;"
      "kmovw %%k1, (%1); vmovdqu64 %%zmm2, 64(%1); vmovdqu64 %%zmm17, 128(%1)"
      :
      : "r"(marks), "r"(after)
      : "memory", "xmm2");
  printf("components %#x\n", frame[XFEATURES_AT]);
  for (int index = 0; index < 3; ++index) {
    int last = FRAME_BYTES - 8;
    while (last > 0 && memcmp(frame + last, &marks[index], 8) != 0) {
      last -= 8;
    }
    printf("%d %s\n", last, after[index][index == 0 ? 0 : 7] == marks[index] ? "kept" : "lost");
  }
}
