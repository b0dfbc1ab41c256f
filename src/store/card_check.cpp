#include "store/card_check.h"

#include <fcntl.h>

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

std::error_code probe_card(const std::filesystem::path& probe) {
    const std::string content(4096, 'x');
    std::error_code ignored;
    std::filesystem::remove(probe, ignored);  // a kill may have left one
    std::error_code failure;
    try {
        const File file{probe, O_RDWR | O_CREAT | O_EXCL};
        file.write_at_start(content);
        file.sync_content();
        file.drop_from_cache();
        if (file.read_at(0, content.size()) != Bytes{content.begin(), content.end()}) {
            failure = std::make_error_code(std::errc::io_error);
        }
    } catch (const std::system_error& error) {
        failure = error.code();
    }
    std::filesystem::remove(probe, ignored);
    return failure;
}

}  // namespace emberline
