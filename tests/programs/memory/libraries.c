// A library is loaded, used and dropped between moves; iconv brings a read-only shared mapping with it.
#include "check.h"
#include <dlfcn.h>
#include <iconv.h>

int main(void) {
    void *library = dlopen("libm.so.6", RTLD_LAZY);
    CHECK(library);
    move_point();
    double (*log_gamma)(double) = dlsym(library, "lgamma");
    printf("%a\n", log_gamma(10.5));
    EQ(dlclose(library), 0);

    iconv_t converter = OK(iconv_open("UTF-8", "ISO-8859-1"));
    move_point();
    char latin[] = "\xc5ngstr\xf6m", utf8[32] = "", *from = latin, *to = utf8;
    size_t left = strlen(latin), room = sizeof utf8;
    OK(iconv(converter, &from, &left, &to, &room));
    TEXT_EQ(utf8, "Ångström");
    return passed();
}
