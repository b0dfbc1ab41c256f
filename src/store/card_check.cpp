#include "store/card_check.h"

#include <fcntl.h>

#include <system_error>

#include "store/files.h"

namespace emberline {

bool reads_to_end(const std::filesystem::path& file) {
    constexpr std::size_t step_bytes = std::size_t{64} << 10U;
    try {
        const File opened{file, O_RDONLY};
        // A read stops short at a bad sector, and only the next one fails.
        std::size_t offset = 0;
        while (const std::size_t count = opened.read_at(offset, step_bytes).size()) {
            offset += count;
        }
        return true;
    } catch (const std::system_error& error) {
        return error.code() == std::errc::no_such_file_or_directory;
    }
}

bool reads_back(const std::filesystem::path& probe) {
    const std::string content(4096, 'x');
    std::error_code ignored;
    std::filesystem::remove(probe, ignored);  // a kill may have left one
    bool is_same = false;
    try {
        const File file{probe, O_RDWR | O_CREAT | O_EXCL};
        file.write_at_start(content);
        file.sync_content();
        file.drop_from_cache();
        is_same = file.read_at(0, content.size()) == Bytes{content.begin(), content.end()};
    } catch (const std::system_error&) {
        is_same = false;
    }
    std::filesystem::remove(probe, ignored);
    return is_same;
}

}  // namespace emberline
