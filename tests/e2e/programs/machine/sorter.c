#include <stdio.h>
#include <stdlib.h>
#include <time.h>
int numbers[200000];
int compare(const void* left, const void* right) { return *(int*)left - *(int*)right; }
int main(void) {
  for (int round = 0; round < 4; ++round) {
    for (int index = 0; index < 200000; ++index) numbers[index] = rand() % 1000000;
    qsort(numbers, 200000, sizeof *numbers, compare);
    printf("%ld\n", clock());
  }
}
