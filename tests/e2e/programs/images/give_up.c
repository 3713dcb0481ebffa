// Dies of an illegal instruction.
void give_up(void) { __builtin_trap(); }

int main(void) { give_up(); }
