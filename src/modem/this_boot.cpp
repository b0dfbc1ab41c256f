#include "modem/this_boot.h"

#include <fstream>

#include "core/base/require.h"

namespace emberline {

const std::string& this_boot() {
    static const std::string id = [] {
        std::string text;
        // Some boards boot with the id of the last boot, so the packages' services draw a name of their own.
        if (!(std::ifstream{"/run/emberline-boot"} >> text) &&
            !(std::ifstream{"/proc/sys/kernel/random/boot_id"} >> text)) {
            throw InputError("cannot read /proc/sys/kernel/random/boot_id, which names the machine's boot");
        }
        return text;
    }();
    return id;
}

}  // namespace emberline
