#include "modem/this_boot.h"

#include <fstream>

#include "core/base/require.h"

namespace emberline {

const std::string& this_boot() {
    static const std::string id = [] {
        std::string text;
        if (!(std::ifstream{"/proc/sys/kernel/random/boot_id"} >> text)) {
            throw InputError("cannot read /proc/sys/kernel/random/boot_id, which names the machine's boot");
        }
        return text;
    }();
    return id;
}

}  // namespace emberline
