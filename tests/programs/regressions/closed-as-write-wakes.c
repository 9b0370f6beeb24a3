// A small write to a full pipe keeps its file, even if another thread replaces the descriptor just after an ignored signal. Instead,
// the keeper did not find a writer that was awake at that moment, and the bytes went to the other file.
//
// $ roam run
//
#include "closed-as-wakes.h"

int main(void) {
    return judge(SYS_write);
}
