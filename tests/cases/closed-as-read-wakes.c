#include "closed-as-wakes.h"

int main(void) {
    return judge(SYS_read);
}
