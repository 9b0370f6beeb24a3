// A blocked read keeps its file, even if another thread replaces the descriptor just after an ignored signal.
//
// $ roam run
// $ roam run --on n1
#include "closed-as-wakes.h"

int main(void) {
    return judge(SYS_read);
}
