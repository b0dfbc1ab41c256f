#include "table/files.h"

#include <cerrno>
#include <fstream>
#include <system_error>

namespace emberline {

void write_text_file(const std::filesystem::path& path, std::string_view text) {
    std::ofstream file{path, std::ios::binary};
    if (!(file << text).flush()) {
        throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
    }
}

}  // namespace emberline
